package node

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki/pkitest"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport/transporttest"
)

// Bug 607. The mount reads nothing until all replies are sent, as behind a full link.
func TestRefusalPassesTheRepliesToPrefetchesAndIsNoBarrierForThem(t *testing.T) {
	const prefetchCount, prefetchShard, otherShard = 200, 1, 2
	authority, isSent, received := pkitest.NewAuthority(t), make(chan struct{}), make(chan *pb.Message, prefetchCount+2)
	server, address := transporttest.StartServer(t, authority.IssueNode(1, 1))
	server.HandleMessages(transport.ServiceShard, pki.RoleMount, func(conn *transport.Conn, _ []byte) {
		defer close(isSent)
		sendReply := func(shard uint32, class pb.Class, reply *pb.Reply) {
			message := &pb.Message{From: &pb.Address{Shard: shard}, To: &pb.Address{Mount: 1}, Class: class, Body: &pb.Message_Reply{Reply: reply}}
			if forwarded, err := parseEnvelope(state.Encode(message), 1); err != nil || !forwarded.sendToMount(conn) {
				t.Errorf("a reply was dropped, with the error %v", err)
			}
		}
		for range prefetchCount {
			sendReply(prefetchShard, pb.Class_CLASS_PREFETCH, &pb.Reply{Grants: []*pb.Grant{{InlineContent: make([]byte, 256<<10)}}})
		}
		sendReply(prefetchShard, pb.Class_CLASS_CONTROL, &pb.Reply{Code: pb.Code_CODE_UNREACHABLE})
		sendReply(otherShard, pb.Class_CLASS_CONTROL, &pb.Reply{Code: pb.Code_CODE_UNREACHABLE})
	})
	client := transporttest.NewEndpoint(t, authority.IssueMount(1))
	client.HandleMessages(transport.ServiceShard, pki.RoleNode, func(_ *transport.Conn, payload []byte) {
		<-isSent
		message, _ := decodeMessage(payload) // A nil message fails the test below.
		received <- message
	})
	conn, err := client.Dial(t.Context(), address, 1)
	if err != nil {
		t.Fatal(err)
	}
	conn.SetMinSilenceTimeout(time.Minute)
	conn.Send(transport.ServiceShard, nil)
	for index, refusalCount := 0, 0; refusalCount < 2; index++ {
		if index == prefetchCount {
			t.Fatalf("%d of 2 refusals have passed the %d replies to prefetches", refusalCount, prefetchCount)
		}
		if message := <-received; message.GetReply().Code == pb.Code_CODE_UNREACHABLE {
			refusalCount++
			if expected := message.From.Shard == prefetchShard; message.IsPeriodic != expected {
				t.Errorf("the refusal of shard %d has is_periodic %t, expected %t", message.From.Shard, message.IsPeriodic, expected)
			}
		}
	}
}
