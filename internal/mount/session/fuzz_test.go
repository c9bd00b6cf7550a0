package session

import (
	"log/slog"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki/pkitest"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport/transporttest"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

type nullHandler struct{}

func (nullHandler) InvalidateFragments([]uint64)      {}
func (nullHandler) GetRecallWait(uint64) func()       { return nil }
func (nullHandler) InvalidateShard(uint32)            {}
func (nullHandler) ListOpenFiles() []uint64           { return nil }
func (nullHandler) ListWritable() []uint64            { return nil }
func (nullHandler) ListReferenced([]uint64) []uint64  { return nil }
func (nullHandler) WaitForCloses(uint64)              {}
func (nullHandler) RequestRelease(_, _ uint64) uint64 { return 0 }
func (nullHandler) RunMaintenance()                   {}

// FuzzReceiveMessage checks that no message from a node makes a session, or a read of its cache, panic.
func FuzzReceiveMessage(f *testing.F) {
	authority := pkitest.NewAuthority(f)
	_, address := transporttest.StartServer(f, authority.IssueNode(testSite, 1))
	config := &cluster.Config{ShardCount: 1, Sites: []cluster.Site{{Number: testSite, Nodes: []cluster.Node{{Number: 1, Address: address}}}}}
	connection, err := Connect(config, authority.IssueMount(testSite), slog.New(slog.DiscardHandler))
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(connection.Close)
	conn, err := connection.getPeer(1, transport.LaneControl).Connect(f.Context())
	if err != nil {
		f.Fatal(err)
	}
	recalls := []*pb.LeaseSerial{{Fragment: testFile, Serial: 2}}
	f.Add(encodeMessage(&pb.Message{Body: &pb.Message_Recalls{Recalls: &pb.Recalls{Session: testSession, Recalls: recalls}}}))
	f.Add(encodeMessage(&pb.Message{Body: &pb.Message_Reply{Reply: &pb.Reply{
		Session: testSession, Renewal: &pb.Renewal{Recalls: recalls, Expiries: []*pb.Expiry{{OwnerSite: testSite, DurationNs: 1 << 62}}},
		Grants: []*pb.Grant{{
			Inode: &pb.Inode{Id: fragment.RootID}, Serial: 3, OwnerSite: testSite, HasAllEntries: true, Entries: []*pb.Entry{{Name: []byte("name"), Child: testFile}},
		}},
	}}}))
	f.Fuzz(func(_ *testing.T, payload []byte) {
		message := new(pb.Message)
		if message.UnmarshalVT(payload) != nil || holder.ValidateMessage(message, connection.shardCount) != nil {
			return
		}
		session := connection.NewSession(nullHandler{}, 1<<20)
		session.Receive(sender{connection, conn}, message)
		session.Receive(sender{connection, conn}, message)
		for _, query := range []Query{{Content: true}, {List: true}, {Name: "name"}} {
			session.Peek(fragment.RootID, query)
		}
		session.FormatPath(testFile)
	})
}
