package node

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki/pkitest"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

func TestLossIsMeasuredOnlyTowardsNodesOfTheSite(t *testing.T) {
	authority, logger := pkitest.NewAuthority(t), slog.New(slog.DiscardHandler)
	sender := transport.NewEndpoint(authority.IssueNode(1, 1), logger)
	defer sender.Close()
	for node, site := range map[uint32]uint32{2: 1, 3: 2} {
		receiver, received := transport.NewEndpoint(authority.IssueNode(site, node), logger), make(chan struct{})
		defer receiver.Close()
		receiver.HandleMessages(transport.ServiceRaft, pki.RoleNode, func(*transport.Conn, []byte) { received <- struct{}{} })
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		receiver.Serve(listener)
		conn, err := sender.Dial(t.Context(), listener.Addr().String(), node)
		if err != nil {
			t.Fatal(err)
		}
		for range 100 {
			conn.Send(transport.ServiceRaft, []byte{1})
			select {
			case <-received:
			case <-time.After(time.Minute):
				t.Fatalf("node %d has not received the message", node)
			}
		}
	}
	var monitor healthMonitor
	monitor.measureLoss(sender)
	rates := monitor.getConditions().LossRates
	if rate, isKnown := rates[2]; !isKnown || rate != 0 || len(rates) != 1 {
		t.Errorf("loss rates are %v, expected only 0 for node 2", rates)
	}
}
