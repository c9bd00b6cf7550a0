package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// waitUntilDemoted waits until status gives cause for node, and other nodes lead all shards.
func waitUntilDemoted(t *testing.T, cluster *harness.Cluster, site, node, cause string) {
	t.Helper()
	waitForSiteStatus(t, cluster, site, node+" is degraded by "+cause, func(status admin.SiteStatus) bool {
		return len(status.LeaderlessShards) == 0 && slices.ContainsFunc(status.Nodes, func(actual admin.NodeStatus) bool {
			return actual.Name == node && actual.Degradation != nil && actual.Degradation.Cause == cause && actual.LeaderCount == 0
		})
	})
}

// TestSlowNodesCauseNoError slows the gateway of each site.
func TestSlowNodesCauseNoError(t *testing.T) {
	topology := sim.NewTopology(2)
	topology.HasLANFaults = true
	cluster := harness.StartCluster(t, topology)
	nodes := map[string]string{"vancouver": "vancouver-1", "tokyo": "tokyo-3"}
	savers := saveDuringFaults(t, cluster, func(waitForSaves func()) {
		for cause, slowdown := range map[string]sim.Slowdown{
			"disk":    {DiskDelay: time.Second},
			"network": {NetworkDelay: 400 * time.Millisecond},
			"cpu":     {StopDuration: 1400 * time.Millisecond, RunDuration: 100 * time.Millisecond},
		} {
			for _, node := range nodes {
				harness.RequireNoError(t, cluster.SetSlowdown(node, slowdown))
			}
			for site, node := range nodes {
				waitUntilDemoted(t, cluster, site, node, cause)
			}
			waitForSaves()
		}
		for _, node := range nodes {
			cluster.RunSimCommand("node", "slow", node)
		}
	})
	for site := range nodes {
		waitForSiteStatus(t, cluster, site, "the node has caught up", isFullyReplicated)
	}
	verifyAllSaves(t, cluster, savers)
}

// TestNodeThatCannotWriteGivesUpItsRoles makes each store of a node immutable, which also fails writes to open files.
func TestNodeThatCannotWriteGivesUpItsRoles(t *testing.T) {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(os.TempDir(), &fileSystem); err != nil || os.Geteuid() != 0 || fileSystem.Type != unix.EXT4_SUPER_MAGIC {
		t.Skip("chattr +i needs root, and fails writes to open files only on ext4")
	}
	stores := map[string]string{"vancouver": "raft/log", "tokyo": "extents/index", "london": "extents/segments", "montreal": "raft/state"}
	topology := sim.NewTopology(len(stores))
	cluster := harness.StartCluster(t, topology)
	for site, store := range stores {
		path := filepath.Join(cluster.Directory.GetDataDirectory(sim.FormatProcessID(site, 2)), store)
		if output, err := exec.Command("chattr", "-R", "+i", path).CombinedOutput(); err != nil {
			t.Errorf("chattr: %v: %s", err, output)
		}
		t.Cleanup(func() { _ = exec.Command("chattr", "-R", "-i", path).Run() }) // The removal reports a failure.
	}
	for site, store := range stores {
		node := sim.FormatProcessID(site, 2)
		// The state database is flushed every 30 s.
		waitForSiteStatus(t, cluster, site, node+" reports "+store, func(status admin.SiteStatus) bool {
			harness.RequireNoError(t, os.WriteFile(cluster.GetPath(sim.FormatProcessID(site, 1), site+time.Now().String()), make([]byte, 1<<20), 0o644))
			degradation := status.Nodes[1].Degradation
			return degradation != nil && strings.Contains(degradation.Detail, store)
		})
		waitUntilDemoted(t, cluster, site, node, "write_failure")
	}
}
