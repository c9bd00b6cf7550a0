package node_test

import (
	"fmt"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// BenchmarkRead measures reads of one shard over one TLS connection, with a fixed number in flight.
func BenchmarkRead(b *testing.B) {
	c := testcluster.Start(b, testcluster.Options{NodesPerSite: 1, ShardCount: 1})
	endpoint := c.NewEndpoint(pki.Identity{Role: pki.RoleMount, Site: 1, Name: "mount"})
	conn, err := endpoint.Dial(b.Context(), c.GetConfig(1).GetDialAddress(1, 1), 1)
	if err != nil {
		b.Fatal(err)
	}

	request := &pb.Message{
		From: &pb.Address{Site: 1, Mount: 1}, To: &pb.Address{Site: 1}, Fragment: fragment.RootID, Body: &pb.Message_Read{Read: &pb.Read{}},
	}
	for _, inFlightCount := range []int{1, 256} {
		b.Run(fmt.Sprint("inFlight=", inFlightCount), func(b *testing.B) {
			slots := make(chan struct{}, inFlightCount)
			endpoint.HandleMessages(transport.ServiceShard, pki.RoleNode, func(*transport.Conn, []byte) { <-slots })
			b.ReportAllocs()
			for range b.N {
				slots <- struct{}{}
				request.RequestId++
				conn.Send(transport.ServiceShard, state.Encode(request))
			}
			for range inFlightCount {
				slots <- struct{}{}
			}
		})
	}
}
