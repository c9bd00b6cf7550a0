package node_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// stopNodes stops those of numbers that run, and then calls changeDisk for each.
func stopNodes(t *testing.T, c *testcluster.Cluster, changeDisk func(string) error, numbers ...uint32) {
	t.Helper()
	for _, number := range numbers {
		if c.GetNode(number) != nil {
			c.StopNode(number)
		}
	}
	for _, number := range numbers {
		requireNoError(t, changeDisk(c.GetDataDirectory(number)))
	}
}

func startNodes(c *testcluster.Cluster, numbers ...uint32) {
	for _, number := range numbers {
		c.StartNode(number)
	}
}

// resetAdminClient discards the removals that c.Admin has learnt of.
func resetAdminClient(c *testcluster.Cluster) {
	c.Admin = admin.NewClient(c.NewEndpoint(pki.Identity{Role: pki.RoleAdmin, Name: "admin"}), c.GetConfig(0))
}

func waitUntilServing(t *testing.T, c *testcluster.Cluster, sites ...uint32) {
	t.Helper()
	for _, site := range sites {
		c.WaitUntil("the site serves", func() bool {
			status := c.Admin.GetSiteStatus(t.Context(), site)
			return status.IsReachable && status.Suspension == "" && len(status.LeaderlessShards) == 0
		})
	}
}

// restoreRemovedSite declares no restore. It returns two serving sites, of which only restoredNodes run. The other nodes have stored the removal of site 2.
func restoreRemovedSite(t *testing.T, restoredNodes ...uint32) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 1})
	stopNodes(t, c, copyToBackup, 1, 2, 3, 4, 5, 6)
	startNodes(c, 1, 2, 3)
	waitUntilServing(t, c, 1)
	requireNoError(t, c.Admin.RemoveSites(t.Context(), 1<<2, nil))
	for number := uint32(1); number <= 3; number++ {
		c.WaitUntil("the node has stored the removal", func() bool {
			response, err := c.Admin.Call(t.Context(), &pb.AdminRequest{Site: 1, Node: number, Kind: &pb.AdminRequest_Query{Query: pb.AdminQuery_ADMIN_QUERY_SITE_MAP}})
			return err == nil && response.Map.RemovedSites != 0
		})
	}
	stopNodes(t, c, keepDisk, 1, 2, 3)
	stopNodes(t, c, parkDisk(restoreBackup), restoredNodes...)
	startNodes(c, restoredNodes...)
	resetAdminClient(c)
	requireNoError(t, c.Admin.AcceptDisks(t.Context(), 1))
	waitUntilServing(t, c, 1, 2)
	return c
}

func TestNodeThatMissedARestoreReportsNoSiteRemoval(t *testing.T) {
	t.Parallel()
	c := restoreRemovedSite(t, 1, 2, 4, 5, 6)
	stopNodes(t, c, keepDisk, 1, 2)
	c.StartNode(3)
	time.Sleep(12 * time.Second) // Site 2 asks a random node of site 1 each second.
	if suspension := c.Admin.GetSiteStatus(t.Context(), 2).Suspension; suspension != "" {
		t.Errorf("site 2 is suspended: %s", suspension)
	}
	if status := c.Admin.GetSiteStatus(t.Context(), 1); !status.IsReachable || c.Admin.GetConfig().GetRemovedSiteMask() != 0 {
		t.Errorf("the status of site 1 has error %q and the removed sites %#x, expected neither", status.Error, status.Map.GetRemovedSites())
	}
}

func TestSiteRemovalByAnAbandonedMajorityIsNotStored(t *testing.T) {
	t.Parallel()
	c := restoreRemovedSite(t, 1, 2, 3, 4, 5, 6)
	files := newTestMount(c, 2).saveFiles(t, 1)
	stopNodes(t, c, func(path string) error {
		return errors.Join(copyToBackup(path), replaceMachine(path), unparkDisk(path))
	}, 1, 2, 3)
	startNodes(c, 1, 2, 3)
	c.WaitUntil("site 2 is suspended", func() bool { return strings.Contains(c.Admin.GetSiteStatus(t.Context(), 2).Suspension, "was removed") })
	time.Sleep(3 * time.Second) // Its leader would store a lasting objection within a second.
	stopNodes(t, c, keepDisk, 4, 5, 6)
	stopNodes(t, c, func(path string) error { return errors.Join(replaceMachine(path), restoreBackup(path)) }, 1, 2, 3)
	startNodes(c, 1, 2, 3, 4, 5, 6)
	waitUntilServing(t, c, 1, 2)
	newTestMount(c, 2).verifyFiles(t, files)
}

func TestNodeThatWasDownDuringItsRemovalExitsAtEachStart(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 4, ShardCount: 1})
	c.StopNode(1)
	requireNoError(t, errors.Join(c.Admin.DrainNode(t.Context(), 1, 1, func(int) {}), c.Admin.RemoveNode(t.Context(), 1, 1)))
	for _, changeDisk := range []func(string) error{keepDisk, keepDisk, replaceMachine} {
		requireNoError(t, changeDisk(c.GetDataDirectory(1)))
		c.StartNode(1)
		if err := c.WaitForNodeExit(1); err == nil || !strings.Contains(err.Error(), "was removed") {
			t.Fatalf("the removed node exited with %v", err)
		}
	}
}

func TestRemovedNodesThatMissedARestoreDoNotSuspendTheSite(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 5, ShardCount: 1})
	stopNodes(t, c, copyToBackup, 1, 2, 3, 4, 5)
	startNodes(c, 1, 2, 3, 4, 5)
	newTestMount(c, 1).saveFiles(t, 1)
	time.Sleep(2 * time.Second) // Each node stores the run of the site history.
	stopNodes(t, c, keepDisk, 1, 2, 3, 4, 5)
	stopNodes(t, c, parkDisk(func(path string) error { return os.Rename(path+".witness", path+".old-witness") }), 1, 2)
	stopNodes(t, c, restoreBackup, 1, 2, 3, 4, 5)
	startNodes(c, 1, 2, 3, 4, 5)
	requireNoError(t, c.Admin.AcceptDisks(t.Context(), 1))
	c.WaitUntilHealthy()
	for number := uint32(1); number <= 2; number++ {
		requireNoError(t, errors.Join(c.Admin.DrainNode(t.Context(), 1, number, func(int) {}), c.Admin.RemoveNode(t.Context(), 1, number)))
		_ = c.WaitForNodeExit(number) // It reports its removal.
	}
	stopNodes(t, c, keepDisk, 3, 4, 5)
	startNodes(c, 3, 4, 5)
	files := newTestMount(c, 1).saveFiles(t, 3)
	stopNodes(t, c, func(path string) error {
		return errors.Join(unparkDisk(path), os.Rename(path+".old-witness", path+".witness"))
	}, 1, 2)
	startNodes(c, 1, 2)
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(testResendInterval) {
		if suspension := c.Admin.GetSiteStatus(t.Context(), 1).Suspension; strings.Contains(suspension, "has seen a state") {
			t.Fatalf("the site is suspended: %s", suspension)
		}
	}
	for range 20 { // Each new mount may ask the removed nodes first.
		newTestMount(c, 1).verifyFiles(t, files)
	}
}
