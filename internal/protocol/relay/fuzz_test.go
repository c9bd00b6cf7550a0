package relay

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var testFile = fragment.NewID(1, 0, 1, false)

// testHost stands for a leader that grants the root and its only file to every Load.
type testHost struct {
	leaderReplies []*pb.Message
	mountReplies  []*pb.Reply
}

func (*testHost) Now() clock.Instant { return clock.Instant(time.Minute) }
func (*testHost) MayRelay() bool     { return true }

func (host *testHost) Send(message *pb.Message) {
	if message.GetLoad() == nil {
		host.mountReplies = append(host.mountReplies, message.GetReply())
		return
	}
	host.leaderReplies = append(host.leaderReplies, &pb.Message{From: message.To, To: message.From, RequestId: message.RequestId, Body: &pb.Message_Reply{Reply: &pb.Reply{
		Session: 1 << 32, Renewal: &pb.Renewal{SentAtNs: message.SentAtNs, Expiries: []*pb.Expiry{{OwnerSite: 1, DurationNs: int64(time.Second)}}},
		Grants: []*pb.Grant{
			{Inode: &pb.Inode{Id: fragment.RootID, DataVersion: 1, EntryCount: 1}, Serial: 1, OwnerSite: 1, HasAllEntries: true, Entries: []*pb.Entry{{Name: []byte("name"), Child: testFile}}},
			{Inode: &pb.Inode{Id: testFile, DataVersion: 1}, Serial: 2, OwnerSite: 1},
		},
	}}})
}

// FuzzMountMessage checks that no message from a mount makes a relay panic, and that each Read and Load is answered.
func FuzzMountMessage(f *testing.F) {
	for _, message := range []*pb.Message{
		{Fragment: fragment.RootID, Body: &pb.Message_Read{Read: &pb.Read{Name: []byte("name")}}},
		{Fragment: testFile, Body: &pb.Message_Read{Read: &pb.Read{List: true}}},
		{Fragment: fragment.NewID(1, 5, 1, false), Body: &pb.Message_Read{Read: new(pb.Read)}},
		{Body: &pb.Message_Load{Load: &pb.Load{Fragments: []uint64{fragment.RootID, fragment.RootID}, KnownDataVersions: []uint64{0, 1}, MaxEntries: 9, ListedFileBytes: 999}}},
		{Body: &pb.Message_Load{Load: &pb.Load{Fragments: []uint64{testFile}}}},
		{Body: &pb.Message_RecallAck{RecallAck: new(pb.RecallAck)}},
	} {
		f.Add(state.Encode(message))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		message, host := new(pb.Message), new(testHost)
		if message.UnmarshalVT(payload) != nil {
			return
		}
		message.From, message.To = &pb.Address{Site: 1, Mount: 1}, &pb.Address{Site: 1, Node: 2}
		relay := New(Config{Site: 1, ShardCount: 1, Node: 2, CacheBytes: 1 << 20, Policy: DefaultPolicy}, host)
		defer relay.Stop()
		for range 2 {
			for relay.Receive(message.CloneVT()); len(host.leaderReplies) > 0; host.leaderReplies = host.leaderReplies[1:] {
				relay.Receive(host.leaderReplies[0])
			}
		}
		answerCount := 0
		for _, reply := range host.mountReplies {
			if reply != nil {
				answerCount++
			}
		}
		if IsStart(message) && answerCount != 2 {
			t.Errorf("two copies of {%v} got the answers %v", message, host.mountReplies)
		}
	})
}
