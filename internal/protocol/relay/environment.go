package relay

import (
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// leaderNode stands for whichever node leads the shard. The host routes to it.
const leaderNode = 1

// environment is the holder.Environment and the holder.Handler of a relay's own session.
type environment struct {
	holder.TaskRuntime
	relay *Relay
}

func (env *environment) Now() clock.Instant                 { return env.relay.host.Now() }
func (env *environment) ResetTimer()                        { env.relay.timerReset.Notify() }
func (env *environment) Send(_ uint32, message *pb.Message) { env.relay.host.Send(message) }
func (*environment) HasNode(uint32) bool                    { return false }
func (*environment) GetLeader(uint32) uint32                { return leaderNode }
func (*environment) ListVoters(uint32) []uint32             { return []uint32{leaderNode} }
func (*environment) IsConnected(uint32) bool                { return true }
func (*environment) HasRequestConnection(uint32) bool       { return true }
func (*environment) GetLastReceipt(uint32) clock.Instant    { return 0 }
func (*environment) HasUnreadBytes(uint32) bool             { return false }
func (*environment) DescribeSilentShard(uint32) string      { return "" }
func (*environment) LogRefusal(uint64, uint32, string)      {}

// A relay has no write leases and no open files.
func (*environment) RequestRelease(_, _ uint64) uint64  { return 0 }
func (*environment) WaitForCloses(uint64)               {}
func (*environment) ListReferenced([]uint64) []uint64   { return nil }
func (*environment) ListOpenFiles() []uint64            { return nil }
func (*environment) ListWritable() []uint64             { return nil }
func (*environment) GetRecallWait(uint64) (wait func()) { return nil }

func (env *environment) RunMaintenance() { env.relay.runMaintenance() }

func (env *environment) InvalidateFragments(ids []uint64) {
	relay := env.relay
	for _, id := range ids {
		relay.table.Recall(id, nil)
		relay.delayLoad(id, relay.config.Policy.RecallBackoff)
	}
	relay.waitForRecalls(ids)
}

func (env *environment) InvalidateShard(uint32) {
	var ids []uint64
	for _, site := range fragment.ListSites(env.relay.ownerSites) {
		ids = append(ids, env.relay.table.RecallOwner(site)...)
	}
	env.relay.waitForRecalls(ids)
}

type leaderSender struct{ host Host }

func (leaderSender) GetNode() uint32                       { return leaderNode }
func (sender leaderSender) SendAnswer(message *pb.Message) { sender.host.Send(message) }
