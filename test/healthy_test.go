package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func isHealthy(site admin.SiteStatus) bool {
	return len(site.UnderReplicatedShards) == 0 && !site.IsMapUnderReplicated
}

// startClusterWithDamagedRow returns a healthy site of one shard with fileCount files. The content of one is damaged at vancouver-1.
func startClusterWithDamagedRow(t *testing.T, fileCount uint64) *harness.Cluster {
	topology := buildTopology(1, 1)
	topology.ShardCount = 1
	cluster := harness.StartCluster(t, topology)
	for index := range fileCount {
		harness.RequireNoError(t, saveFile(cluster.GetPath("vancouver-1", fmt.Sprint(index)), generateContent(index, 10_000)))
	}
	cluster.RunSimCommand("down") // It flushes the state databases.
	paths, err := filepath.Glob(cluster.Directory.GetDataDirectory("vancouver-1") + "/raft/state/*.blob")
	if len(paths) == 0 {
		t.Fatalf("the state database has no blob file (error %v)", err)
	}
	harness.RequireNoError(t, writeAt(openTestFile(t, paths[0], os.O_WRONLY), []byte("damage"), 5000))
	cluster.StartProcesses(topology)
	waitForSiteStatus(t, cluster, "vancouver", "the site is healthy", isHealthy)
	time.Sleep(6 * time.Second) // The leadership returns to its preferred node, vancouver-1, after 5 s.
	return cluster
}

// TestNodeWithDamagedRowVotesWhileTheSiteNeedsIt makes requests and log entries read the row while another node is down.
func TestNodeWithDamagedRowVotesWhileTheSiteNeedsIt(t *testing.T) {
	const fileCount = 100
	cluster := startClusterWithDamagedRow(t, fileCount)
	cluster.RunSimCommand("node", "kill", "vancouver-2")
	for index := range fileCount {
		file := openTestFile(t, cluster.GetPath("vancouver-1", fmt.Sprint(index)), os.O_WRONLY)
		harness.RequireNoError(t, errors.Join(writeAt(file, []byte("end"), 10_000), file.Sync()))
	}
	waitForSiteStatus(t, cluster, "vancouver", "vancouver-1 reports its damage", func(site admin.SiteStatus) bool {
		return site.Nodes[0].State == "degraded" && strings.Contains(site.Nodes[0].Degradation.Detail, "damaged; keep this node running until it exits")
	})
	// A follower that is not damaged refuses entries beyond a backlog of 64 MiB.
	var saves errgroup.Group
	for writer := range 8 {
		saves.Go(func() (err error) {
			for index, content := 0, generateContent(0, 60_000); index < 180 && err == nil; index++ {
				err = os.WriteFile(cluster.GetPath("vancouver-1", fmt.Sprint("backlog-", writer)), content, 0o644)
			}
			return err
		})
	}
	harness.RequireNoError(t, saves.Wait())
	cluster.RunSimCommand("node", "wipe", "vancouver-2")
	cluster.RunSimCommand("node", "start", "vancouver-2")
	waitForSiteStatus(t, cluster, "vancouver", "vancouver-1 has exited", func(site admin.SiteStatus) bool { return site.Nodes[0].State == "down" })
	cluster.RunSimCommand("node", "wipe", "vancouver-1")
	cluster.RunSimCommand("node", "start", "vancouver-1")
	waitForSiteStatus(t, cluster, "vancouver", "the site is healthy", isHealthy)
	restartMounts(t, cluster, "vancouver-1")
	for index := range uint64(fileCount) {
		harness.RequireNoError(t, harness.CheckContent(cluster.GetPath("vancouver-1", fmt.Sprint(index)), append(generateContent(index, 10_000), "end"...)))
	}
}

// TestDamagedLeaderStaysUntilARebuildHasEnded damages a block that only the snapshot for an emptied node reads.
func TestDamagedLeaderStaysUntilARebuildHasEnded(t *testing.T) {
	const fileCount = 100
	cluster := startClusterWithDamagedRow(t, fileCount)
	for _, action := range []string{"kill", "wipe", "start"} {
		cluster.RunSimCommand("node", action, "vancouver-2")
	}
	// The site becomes healthy if load has kept the leadership away from vancouver-1.
	waitForSiteStatus(t, cluster, "vancouver", "vancouver-2 votes", func(site admin.SiteStatus) bool {
		return isHealthy(site) || site.Nodes[0].State == "down" && len(site.LeaderlessShards) == 0
	})
	for index := range uint64(fileCount) {
		harness.RequireNoError(t, harness.CheckContent(cluster.GetPath("vancouver-1", fmt.Sprint(index)), generateContent(index, 10_000)))
	}
}
