package test

import (
	"os"
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// changeFile gives one of files new content of the same length.
func (files library) changeFile(t *testing.T, cluster *harness.Cluster, path string) {
	t.Helper()
	files[path][0]++
	harness.RequireNoError(t, os.WriteFile(cluster.GetPath("vancouver-1", path), files[path], 0o644))
}

func TestSiteCacheSurvivesCrashOfAllNodes(t *testing.T) {
	topology := sim.NewTopology(2)
	topology.SetMountCount(2)
	cluster := harness.StartCluster(t, topology)
	files := writeLibrary(t, cluster, "library", 210, 30_000, 60_000, 200_000)
	cluster.RunCommand("prefetch", cluster.GetPath("tokyo-1", "library"), "--wait")
	for _, action := range []string{"kill", "start"} {
		for index := 1; index <= 3; index++ {
			cluster.RunSimCommand("node", action, sim.FormatProcessID("tokyo", index))
		}
	}
	files.changeFile(t, cluster, "library/0/file 0")
	files.changeFile(t, cluster, "library/2/file 2")
	waitForMount(t, cluster, "tokyo-2")
	files.requireCached(t, cluster, "tokyo-2")
}

// The extents in the dead node's cache are fetched again, so these files have only inline content.
func TestSmallFilesSurviveDeathOfTheirLeader(t *testing.T) {
	topology := sim.NewTopology(2)
	topology.SetMountCount(4)
	cluster := harness.StartCluster(t, topology)
	files := writeLibrary(t, cluster, "library", 210, 30_000, 60_000)
	harness.RequireNoError(t, files.visitFiles(cluster, "tokyo-1", harness.CheckContent))
	// Each shard has one of the three nodes as its leader.
	for index := 1; index <= 3; index++ {
		node, mountID := sim.FormatProcessID("tokyo", index), sim.FormatProcessID("tokyo", index+1)
		// The copies are saved after the read has returned, and the previous node has only just started.
		waitForSiteStatus(t, cluster, "tokyo", "all three nodes serve and have the files", func(site admin.SiteStatus) bool {
			return isFullyReplicated(site) && !slices.ContainsFunc(site.Nodes, func(node admin.NodeStatus) bool { return node.CacheBytes < uint64(files.countBytes()) })
		})
		cluster.RunSimCommand("node", "kill", node)
		files.changeFile(t, cluster, "library/0/file 0")
		waitForMount(t, cluster, mountID)
		files.requireCached(t, cluster, mountID)
		cluster.RunSimCommand("node", "start", node)
	}
}

func waitForMount(t *testing.T, cluster *harness.Cluster, mountID string) {
	t.Helper()
	harness.WaitUntil(t, "the mount reaches the root's shard", func() error {
		_, err := harness.Program.LocateFragment(t.Context(), cluster.GetPath(mountID))
		return err
	})
}
