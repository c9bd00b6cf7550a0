package session_test

import (
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki/pkitest"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

func connectToSite(t *testing.T, c *testcluster.Cluster, config *cluster.Config, credentials *pki.Credentials) *session.Connection {
	t.Helper()
	connection, err := session.Connect(config, credentials, c.Logger)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connection.Close)
	return connection
}

func TestCheckClusterNamesEachMismatch(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	otherShardCount := c.GetConfig(1)
	otherShardCount.ShardCount = 2
	expectError := func(config *cluster.Config, credentials *pki.Credentials, expected string) {
		t.Helper()
		if err := connectToSite(t, c, config, credentials).CheckCluster(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	for _, node := range []uint32{1, 2, 3} {
		expectError(otherShardCount, c.IssueMount(1), "shard_count is 2 in the cluster file and 4 at the node")
		expectError(c.GetConfig(1), pkitest.NewAuthority(t).IssueMount(1), "unknown authority")
		c.StopNode(node)
		if err := connectToSite(t, c, c.GetConfig(1), c.IssueMount(1)).CheckCluster(t.Context()); err != nil {
			t.Errorf("with %d nodes down: %v", node, err)
		}
	}
}

func TestRunningConnectionNamesAnAddedSite(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 1})
	connection := connectToSite(t, c, c.GetConfig(1), c.IssueMount(1))
	c.DeclareNode(2, false)
	if err := c.Admin.AddSite(t.Context(), c.GetConfig(0).GetSite(2)); err != nil {
		t.Fatal(err)
	}
	c.WaitUntil("the mount knows the name of site 2", func() bool { return connection.GetAdminClient().GetSiteName(2) == "site2" })
}
