package session

import (
	"log/slog"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki/pkitest"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport/transporttest"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

func TestMountDialsItsLanesBeforeItsFirstRequest(t *testing.T) {
	authority, site := pkitest.NewAuthority(t), &fakeSite{t: t}
	endpoint, address := transporttest.StartServer(t, authority.IssueNode(testSite, 1))
	config := &cluster.Config{ShardCount: 1, Sites: []cluster.Site{{Number: testSite, Name: "site", Nodes: []cluster.Node{{Number: 1, Name: "node", Address: address}}}}}
	connection, err := Connect(config, authority.IssueMount(testSite), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	site.waitUntil("the node is connected", func() bool { return connection.getPeer(1, transport.LaneControl).GetConn() != nil })
	connection.DescribeMount("/mnt", "test", nil)
	site.waitUntil("it has three connections", func() bool { return endpoint.GetConnectionCount() >= 3 })
}
