package session

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki/pkitest"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// An evicted mount has such a connection after each dial, until the node's alert arrives.
func TestHandshakeIsNoReceipt(t *testing.T) {
	site, authority := startFakeSite(t), pkitest.NewAuthority(t)
	site.waitUntil("a node that answers has a receipt", func() bool { return (&environment{connection: site.session.connection}).GetLastReceipt(1) != 0 })

	serverConfig := authority.IssueNode(testSite, 1).NewServerConfig()
	serverConfig.NextProtos = []string{fmt.Sprintf("roamfs/%d", format.Latest)}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = io.Copy(io.Discard, conn) // It ends when the client closes conn.
			_ = conn.Close()
		}
	}()
	nodes := []cluster.Node{{Number: 1, Name: "node", Address: listener.Addr().String()}}
	config := &cluster.Config{ShardCount: 1, Sites: []cluster.Site{{Number: testSite, Name: "site", Nodes: nodes}}}
	connection, err := Connect(config, authority.IssueMount(testSite), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	site.waitUntil("the handshake has ended", func() bool { return connection.getPeer(1, transport.LaneControl).GetConn() != nil })
	if lastReceipt := (&environment{connection: connection}).GetLastReceipt(1); lastReceipt != 0 {
		t.Errorf("GetLastReceipt is %v for a node that has sent no frame, expected 0", lastReceipt)
	}
}
