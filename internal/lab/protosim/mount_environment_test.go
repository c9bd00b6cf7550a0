package protosim

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (mount *mount) ResetTimer()                   { mount.timerReset.Notify() }
func (mount *mount) GetLeader(shard uint32) uint32 { return mount.announcedLeaders[shard] }
func (*mount) HasNode(node uint32) bool            { return node >= 1 && node <= nodesPerSite }
func (*mount) ListVoters(shard uint32) []uint32    { return listVoters(shard) }
func (*mount) HasUnreadBytes(uint32) bool          { return false }
func (*mount) DescribeSilentShard(uint32) string   { return "no leader answers" }
func (*mount) LogRefusal(uint64, uint32, string)   {}

// GetLastReceipt reports none, because no simulated node is overloaded.
func (*mount) GetLastReceipt(uint32) clock.Instant { return 0 }

func (mount *mount) IsConnected(number uint32) bool {
	node := mount.site.nodes[number-1]
	return !mount.isIsolated && !node.isIsolated && node.machine.Process != nil
}

func (mount *mount) HasRequestConnection(node uint32) bool { return mount.IsConnected(node) }

func (mount *mount) Send(node uint32, message *pb.Message) {
	if mutation := message.GetMutation(); mutation != nil {
		mount.registerMutation(mutation)
	}
	if !mount.isIsolated {
		mount.sim.network.sendOverNode(mount.site.number, node, message)
	}
}

// nodeSender is a mount's connection to one node.
type nodeSender struct {
	mount *mount
	node  uint32
}

func (sender nodeSender) GetNode() uint32                { return sender.node }
func (sender nodeSender) SendAnswer(message *pb.Message) { sender.mount.Send(sender.node, message) }

func (mount *mount) deliverMessage(node uint32, message *pb.Message) {
	if err := holder.ValidateMessage(message, mount.sim.shardCount); err != nil {
		mount.sim.reportViolation("mount %d got the invalid message %v: %v", mount.id, message, err)
	}
	if !mount.isIsolated {
		mount.scheduleEvent(mount.receiveDelay, func() { mount.session.Receive(nodeSender{mount, node}, message) })
	}
}

func (mount *mount) deliverAnnouncement(shard, node uint32) {
	mount.scheduleEvent(0, func() {
		mount.announcedLeaders[shard] = node
		mount.session.SetLeader(shard, node)
	})
}

func (mount *mount) sleepForInvalidation() {
	mount.scheduler.Sleep(mount.sim.drawDuration(mount.invalidationDelay))
}

func (mount *mount) GetRecallWait(uint64) (wait func()) {
	if mount.invalidationDelay > 0 && mount.sim.drawChance(0.1) {
		return mount.sleepForInvalidation
	}
	return nil
}

func (*mount) WaitForCloses(uint64)   {}
func (*mount) ListWritable() []uint64 { return nil }
func (*mount) RunMaintenance()        {}

func (mount *mount) ListReferenced(orphans []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(orphans), func(id uint64) bool { return !mount.isOpen[id] })
}
