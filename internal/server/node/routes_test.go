package node_test

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

func TestHeartbeatConnectionGetsOnlyItsRepliesAndProbes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 1, ShardCount: 1})
	writer, reader := newTestMount(c, 1), newTestMount(c, 1)
	endpoint, received := c.NewEndpoint(pki.Identity{Role: pki.RoleMount, Site: 1, Name: "mount"}), make(chan *pb.Message, 1000)
	endpoint.HandleMessages(transport.ServiceShard, pki.RoleNode, func(_ *transport.Conn, payload []byte) {
		if message := new(pb.Message); message.UnmarshalVT(payload) == nil {
			received <- message
		}
	})
	receiveMessage := func() *pb.Message {
		select {
		case message := <-received:
			return message
		case <-time.After(testCallTimeout):
			return nil
		}
	}
	conn, err := endpoint.Dial(t.Context(), c.GetConfig(1).GetDialAddress(1, 1), 1)
	if err != nil {
		t.Fatal(err)
	}
	conn.Send(transport.ServiceShard, state.Encode(&pb.Message{
		From: writer.address, To: &pb.Address{Site: 1}, RequestId: 1, IsPeriodic: true, Body: &pb.Message_Heartbeat{Heartbeat: new(pb.Heartbeat)},
	}))
	if message := receiveMessage(); message.GetReply() == nil {
		t.Fatalf("got {%v}, expected the reply to the heartbeat", message)
	}

	acquire := &pb.Operation{Fragment: fragment.RootID, Kind: &pb.Operation_AcquireWrite{AcquireWrite: new(pb.AcquireWrite)}}
	mutation := &pb.Mutation{Site: 1, Mount: writer.address.Mount, Sequence: 1, Floor: 1, Kind: &pb.Mutation_Update{Update: acquire}}
	if _, err := writer.callShard(&pb.Message{Fragment: fragment.RootID, Body: &pb.Message_Mutation{Mutation: mutation}}); err != nil {
		t.Fatal(err)
	}
	reader.sendOnce(1, &pb.Message{Fragment: fragment.RootID, Body: &pb.Message_Read{Read: new(pb.Read)}})
	if message := receiveMessage(); message.GetProbe() == nil {
		t.Errorf("got {%v}, expected a probe", message)
	}
}
