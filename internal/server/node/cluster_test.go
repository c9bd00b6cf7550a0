package node_test

import (
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/server/fsck"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// waitUntilFullyReplicated also fails the test if any audit on the way finds damage.
func waitUntilFullyReplicated(t *testing.T, c *testcluster.Cluster, fileCount int) {
	t.Helper()
	c.WaitUntil("fsck finds all replicas", func() bool {
		report, err := fsck.Run(t.Context(), c.Admin, fsck.Options{})
		if err != nil || report.GetError() != nil || report.Fragments != 1+2*fileCount || report.Extents != fileCount {
			t.Fatalf("fsck of %d files: %+v, %v", fileCount, report, err)
		}
		return report.UnderReplicated == 0
	})
}

func getNodeStatus(t *testing.T, c *testcluster.Cluster, node uint32) admin.NodeStatus {
	return c.Admin.GetSiteStatus(t.Context(), 1).GetNode(node)
}

func TestFilesAreServedAndMovedAcrossSites(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 5})
	local, remote := newTestMount(c, 1), newTestMount(c, 2)
	files := append(local.saveFiles(t, 5), remote.saveFiles(t, 5)...)
	local.verifyFiles(t, files)
	remote.verifyFiles(t, files)
	for _, file := range files {
		c.WaitUntil("the file has moved", func() bool {
			reply, err := remote.callShard(&pb.Message{Fragment: file, Body: &pb.Message_Move{
				Move: &pb.Move{Fragments: []uint64{file}, DestinationSite: 2, Wait: true},
			}})
			if err != nil {
				t.Fatal(err)
			}
			return len(reply.Fragments) == 0
		})
	}
	local.verifyFiles(t, files)
	waitUntilFullyReplicated(t, c, len(files))
	c.WaitUntil("the source site has released its replicas", func() bool {
		return !slices.ContainsFunc(c.Admin.GetSiteStatus(t.Context(), 1).Nodes, func(node admin.NodeStatus) bool { return node.ExtentBytes > 0 })
	})
}

func TestNonLeaderNamesTheLeader(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 5})
	mount := newTestMount(c, 1)
	for node := uint32(1); node <= 5; node++ {
		c.WaitUntil("the node answers as the leader or names it", func() bool {
			reply := mount.sendOnce(node, &pb.Message{Fragment: fragment.RootID, Body: &pb.Message_Read{Read: &pb.Read{}}})
			leader, term := mount.watcher.GetLeaderAndTerm(0)
			if node == leader {
				return len(reply.GetGrants()) == 1
			}
			return reply.GetCode() == pb.Code_CODE_NOT_LEADER && reply.LeaderNode == leader && leader != 0 && reply.Term == term
		})
	}
}

func TestRollingRestartUnderLoad(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	mount := newTestMount(c, 1)
	stopLoad := mount.startLoad(t)
	for node := uint32(1); node <= 3; node++ {
		c.StopNodeGracefully(node)
		if status := c.Admin.GetSiteStatus(t.Context(), 1); len(status.LeaderlessShards) > 0 {
			t.Errorf("right after the graceful stop of node %d, shards %v have no leader", node, status.LeaderlessShards)
		}
		c.StartNode(node)
		c.WaitUntilHealthy()
	}
	files := stopLoad()
	mount.verifyFiles(t, files)
	waitUntilFullyReplicated(t, c, len(files))
}

func TestEachNodeIsRebuiltAfterLosingItsDisk(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	mount := newTestMount(c, 1)
	files := mount.saveFiles(t, 10)
	stopLoad := newTestMount(c, 1).startLoad(t)
	for node := uint32(1); node <= 3; node++ {
		c.StopNode(node)
		if err := os.RemoveAll(c.GetDataDirectory(node)); err != nil {
			t.Fatal(err)
		}
		c.WaitUntil("status reports the missing replicas", func() bool { return c.Admin.GetStatus(t.Context()).UnderReplicatedShards == 5 })
		c.StartNode(node)
		c.WaitUntilHealthy()
	}
	files = append(files, stopLoad()...)
	mount.verifyFiles(t, files)
	waitUntilFullyReplicated(t, c, len(files))
}

func TestDeadNodesAreReplaced(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 5, ShardCount: 5, Configure: func(config *cluster.Config) {
		config.ReplacementTimeout.Duration = 2 * time.Second
	}})
	mount := newTestMount(c, 1)
	files := mount.saveFiles(t, 10)
	stopLoad := newTestMount(c, 1).startLoad(t)
	// Node 5 leads the site map group, and shares it with node 1.
	for _, node := range []uint32{5, 1} {
		c.StopNode(node)
		c.WaitUntil("the dead node has no replicas", func() bool {
			status := getNodeStatus(t, c, node)
			return status.Membership == "dead" && status.ReplicaCount == 0
		})
		c.WaitUntilHealthy()
	}
	files = append(files, stopLoad()...)
	waitUntilFullyReplicated(t, c, len(files))

	c.StartNode(1)
	c.WaitUntil("the returned node leads a shard again", func() bool { return getNodeStatus(t, c, 1).LeaderCount > 0 })
	mount.verifyFiles(t, files)
}

func TestAllNodesAreExchangedUnderLoad(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	mount, remote := newTestMount(c, 1), newTestMount(c, 2)
	files := mount.saveFiles(t, 10)
	stopLoad := newTestMount(c, 1).startLoad(t)
	var addedNodes []uint32
	for range 3 {
		added := c.DeclareNode(1, true)
		if err := c.Admin.AddNode(t.Context(), c.GetConfig(0).GetSite(1), added); err != nil {
			t.Fatal(err)
		}
		c.StartNode(added.Number)
		addedNodes = append(addedNodes, added.Number)
	}
	for node := uint32(1); node <= 3; node++ {
		if err := c.Admin.DrainNode(t.Context(), 1, node, func(int) {}); err != nil {
			t.Fatal(err)
		}
		if err := c.Admin.RemoveNode(t.Context(), 1, node); err != nil {
			t.Fatal(err)
		}
		if err := c.WaitForNodeExit(node); err == nil || !strings.Contains(err.Error(), "was removed") {
			t.Fatalf("removed node %d exited with %v", node, err)
		}
	}
	files = append(files, stopLoad()...)
	// The cluster files of both mounts, and of site 2, name only the removed nodes.
	mount.verifyFiles(t, files)
	remote.verifyFiles(t, files[:10])
	waitUntilFullyReplicated(t, c, len(files))

	for _, node := range addedNodes {
		c.StopNode(node)
	}
	for _, node := range addedNodes {
		c.StartNode(node)
	}
	c.WaitUntilHealthy()
	mount.verifyFiles(t, files)
}

func TestAddedSiteReadsAndWrites(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	mount := newTestMount(c, 1)
	files := mount.saveFiles(t, 3)
	for range 3 {
		c.DeclareNode(2, false)
	}
	site := c.GetConfig(0).GetSite(2)
	if err := c.Admin.AddSite(t.Context(), site); err != nil {
		t.Fatal(err)
	}
	for _, node := range site.Nodes {
		c.StartNode(node.Number)
	}
	c.FoundSites(2)
	c.WaitUntilHealthy()
	added := newTestMount(c, 2)
	files = append(files, added.saveFiles(t, 3)...)
	added.verifyFiles(t, files)
	mount.verifyFiles(t, files)
	waitUntilFullyReplicated(t, c, len(files))
}

func TestAuditUnderLoadAndDuringACut(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	client := admin.NewClient(c.NewEndpoint(pki.Identity{Role: pki.RoleMount, Site: 2, Name: "mount"}), c.GetConfig(2))
	stopLocal, stopRemote := newTestMount(c, 1).startLoad(t), newTestMount(c, 2).startLoad(t)
	for range 5 {
		if report, err := fsck.Run(t.Context(), client, fsck.Options{}); err != nil || report.GetError() != nil {
			t.Fatalf("fsck under load: %+v, %v", report, err)
		}
	}
	fileCount := len(stopLocal()) + len(stopRemote())
	waitUntilFullyReplicated(t, c, fileCount)

	c.SetSiteDown(1, true)
	report, err := fsck.Run(t.Context(), client, fsck.Options{})
	if err != nil || len(report.Details) > 0 || len(report.Unreachable) != 1 || !strings.Contains(report.GetError().Error(), "site site1") {
		t.Errorf("fsck through a cut link: %+v, %v", report, err)
	}
	if link := client.GetStatus(t.Context()).Links; len(link) != 1 || link[0].IsUp {
		t.Errorf("links during the cut: %+v", link)
	}
	waitUntilFullyReplicated(t, c, fileCount)
}

func TestCapacityAndMetrics(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	newTestMount(c, 1).saveFiles(t, 1)
	c.WaitUntil("three nodes with three replicas have the capacity of one", func() bool {
		capacity, err := c.Admin.GetCapacity(t.Context(), 1)
		nodeBytes := getNodeStatus(t, c, 1).CapacityBytes
		return err == nil && capacity.TotalBytes > nodeBytes/10*9 && capacity.TotalBytes < nodeBytes/10*11
	})
	response := httptest.NewRecorder()
	c.GetNode(1).NewMetricsHandler().ServeHTTP(response, httptest.NewRequest("GET", "/metrics", nil))
	for _, line := range []string{"roamfs_raft_voters 5", "roamfs_mounts 1", "roamfs_shard_leases{shard=", `roamfs_unreachable_shards{site="site2"} 0`, `roamfs_link_up{site="site2"} 1`} {
		if !strings.Contains(response.Body.String(), line) {
			t.Errorf("the metrics lack %q:\n%s", line, response.Body)
		}
	}
	c.StopNode(3)
	c.WaitUntil("a node reports that the site is not healthy", func() bool {
		response := httptest.NewRecorder()
		for number := range uint32(2) {
			c.GetNode(number+1).NewMetricsHandler().ServeHTTP(response, httptest.NewRequest("GET", "/metrics", nil))
		}
		return strings.Contains(response.Body.String(), `roamfs_site_health{level="warning"} 1`)
	})
}
