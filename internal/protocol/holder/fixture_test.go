package holder

import (
	"context"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	testSite    = 1
	testSession = 1 << 32
)

var testFile, testDirectory = fragment.NewID(testSite, 0, 1, false), fragment.NewID(testSite, 0, 3, true)

// fixture is a Session on tasks, whose only node the test scripts. Only the test advances its clock.
type fixture struct {
	TaskRuntime
	Handler
	t       *testing.T
	session *Session
	sent    []*pb.Message
	elapsed time.Duration
	// lastReceipt is the result of GetLastReceipt.
	lastReceipt clock.Instant
}

func newFixture(t *testing.T) *fixture {
	created := &fixture{t: t}
	created.TaskRuntime = NewTaskRuntime(task.NewScheduler(created.Now))
	created.session = NewSession(Config{Site: testSite, ShardCount: 1, Mount: 1, CacheBytes: 1 << 20}, created, created)
	t.Cleanup(created.scheduler.Stop)
	return created
}

func (site *fixture) Now() clock.Instant           { return clock.Instant(time.Minute + site.elapsed) }
func (*fixture) ResetTimer()                       {}
func (*fixture) HasNode(uint32) bool               { return true }
func (*fixture) GetLeader(uint32) uint32           { return 1 }
func (*fixture) ListVoters(uint32) []uint32        { return []uint32{1} }
func (*fixture) IsConnected(uint32) bool           { return true }
func (*fixture) HasRequestConnection(uint32) bool  { return true }
func (*fixture) HasUnreadBytes(uint32) bool        { return false }
func (*fixture) DescribeSilentShard(uint32) string { return "" }
func (*fixture) LogRefusal(uint64, uint32, string) {}
func (*fixture) GetNode() uint32                   { return 1 }
func (*fixture) GetRecallWait(uint64) func()       { return nil }
func (*fixture) InvalidateFragments([]uint64)      {}

func (site *fixture) GetLastReceipt(uint32) clock.Instant { return site.lastReceipt }

func (site *fixture) Send(_ uint32, message *pb.Message) { site.sent = append(site.sent, message) }
func (site *fixture) SendAnswer(message *pb.Message)     { site.Send(1, message) }

// takeRequest returns the only message that was sent since the previous call.
func (site *fixture) takeRequest() *pb.Message {
	site.t.Helper()
	if len(site.sent) != 1 {
		site.t.Fatalf("got the messages %v, expected one", site.sent)
	}
	request := site.sent[0]
	site.sent = nil
	return request
}

func (site *fixture) deliverMessage(message *pb.Message) {
	site.session.Receive(site, message)
	site.scheduler.Run()
}

func (site *fixture) sendReply(request *pb.Message, reply *pb.Reply) {
	site.deliverMessage(&pb.Message{RequestId: request.RequestId, Body: &pb.Message_Reply{Reply: reply}})
}

// sendGrants answers request and renews the session.
func (site *fixture) sendGrants(request *pb.Message, grants ...*pb.Grant) {
	renewal := &pb.Renewal{SentAtNs: request.SentAtNs, Expiries: []*pb.Expiry{{OwnerSite: testSite, DurationNs: int64(time.Second)}}}
	site.sendReply(request, &pb.Reply{Session: testSession, Renewal: renewal, Grants: grants})
}

func makeGrant(id, version, serial uint64) *pb.Grant {
	return &pb.Grant{Inode: &pb.Inode{Id: id, Version: version}, Serial: serial, OwnerSite: testSite}
}

type readOutcome struct {
	view View
	err  error
}

func (site *fixture) startRead(id uint64) *readOutcome {
	outcome := new(readOutcome)
	site.Go(func() { outcome.view, outcome.err = site.session.Read(context.Background(), id, Query{}) })
	site.scheduler.Run()
	return outcome
}

func (site *fixture) requireVersion(outcome *readOutcome, expected uint64) View {
	site.t.Helper()
	if outcome.err != nil || outcome.view.Inode.GetVersion() != expected {
		site.t.Fatalf("got inode {%v} and error %v, expected version %d", outcome.view.Inode, outcome.err, expected)
	}
	return outcome.view
}
