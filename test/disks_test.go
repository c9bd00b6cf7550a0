package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// waitForSiteStatus waits until check accepts the status of site.
func waitForSiteStatus(t *testing.T, cluster *harness.Cluster, site, description string, check func(admin.SiteStatus) bool) {
	t.Helper()
	harness.WaitUntil(t, description, func() error {
		status, err := operator.RunJSON[admin.Status](t.Context(), harness.Program, "status", cluster.GetPath(sim.FormatProcessID(site, 1)))
		if err != nil {
			return err
		}
		actual := status.Sites[slices.IndexFunc(status.Sites, func(candidate admin.SiteStatus) bool { return candidate.Name == site })]
		if !actual.IsReachable || !check(actual) {
			return fmt.Errorf("the status is %+v", actual)
		}
		return nil
	})
}

func isFullyReplicated(site admin.SiteStatus) bool {
	return len(site.UnderReplicatedShards) == 0 && site.RebalancingShardCount == 0
}

// restartMounts empties the caches of the mounts, so that later reads come from the nodes.
func restartMounts(t *testing.T, cluster *harness.Cluster, mountIDs ...string) {
	t.Helper()
	for _, id := range mountIDs {
		cluster.RunSimCommand("mount", "kill", id)
		cluster.RunSimCommand("mount", "start", id)
	}
}

// TestSavesSurviveEmptyAndOutdatedDisks damages all three disks of a site in turn, so that every
// surviving byte has been copied by a recovery.
func TestSavesSurviveEmptyAndOutdatedDisks(t *testing.T) {
	cluster := harness.StartCluster(t, sim.NewTopology(2))
	savers := saveDuringFaults(t, cluster, func(waitForSaves func()) {
		for _, node := range []string{"tokyo-1", "tokyo-2", "tokyo-3"} {
			dataDirectory := cluster.Directory.GetDataDirectory(node)
			cluster.RunSimCommand("node", "kill", node)
			if node == "tokyo-2" {
				cluster.RunSimCommand("node", "wipe", node)
			} else {
				backupDirectory := dataDirectory + ".backup"
				harness.RequireNoError(t, os.CopyFS(backupDirectory, os.DirFS(dataDirectory)))
				cluster.RunSimCommand("node", "start", node)
				waitForSiteStatus(t, cluster, "tokyo", node+" has caught up", isFullyReplicated)
				waitForSaves()
				cluster.RunSimCommand("node", "kill", node)
				harness.RequireNoError(t, errors.Join(os.RemoveAll(dataDirectory), os.Rename(backupDirectory, dataDirectory)))
			}
			waitForSaves()
			cluster.RunSimCommand("node", "start", node)
			waitForSiteStatus(t, cluster, "tokyo", node+" is rebuilt", isFullyReplicated)
		}
	})
	restartMounts(t, cluster, "tokyo-1")
	verifyAllSaves(t, cluster, savers)
}

// TestDeadNodesAreReplaced loses three of six nodes for good, which without a rebuild would lose
// all replicas of some shards.
func TestDeadNodesAreReplaced(t *testing.T) {
	topology := sim.NewTopology(2)
	topology.Sites[1].NodeCount, topology.ReplacementTimeout.Duration = new(uint32(6)), 3*time.Second
	cluster := harness.StartCluster(t, topology)
	savers := saveDuringFaults(t, cluster, func(waitForSaves func()) {
		for index := range 3 {
			node := sim.FormatProcessID("tokyo", index+1)
			cluster.RunSimCommand("node", "kill", node)
			waitForSaves()
			waitForSiteStatus(t, cluster, "tokyo", node+" is replaced", func(site admin.SiteStatus) bool {
				return isFullyReplicated(site) && site.Nodes[index].ReplicaCount == 0
			})
		}
	})
	restartMounts(t, cluster, "tokyo-1")
	verifyAllSaves(t, cluster, savers)
}

// TestDirectorySyncSavesNames creates enough files for the mount to buffer their creation.
func TestDirectorySyncSavesNames(t *testing.T) {
	const fileCount = 50
	cluster := harness.StartCluster(t, buildTopology(1, 2))
	directory := cluster.GetPath("vancouver-1", "directory")
	harness.RequireNoError(t, os.Mkdir(directory, 0o755))
	for index := range fileCount {
		openTestFile(t, fmt.Sprint(directory, "/", index), os.O_CREATE|os.O_WRONLY)
	}
	harness.RequireNoError(t, openTestFile(t, directory, os.O_RDONLY).Sync())
	harness.RequireNoError(t, cluster.ControlProcess(sim.KindMount, "vancouver-1", sim.ActionKill))
	if entries, err := os.ReadDir(cluster.GetPath("vancouver-2", "directory")); err != nil || len(entries) != fileCount {
		t.Errorf("the directory has %d entries (error %v), expected %d", len(entries), err, fileCount)
	}
}

// findStoredBytes returns the segment file of node that contains pattern, and the offset in it.
func findStoredBytes(cluster *harness.Cluster, node string, pattern []byte) (path string, offset int, err error) {
	paths, err := filepath.Glob(cluster.Directory.GetDataDirectory(node) + "/extents/segments/*")
	for _, path := range paths {
		content, readErr := os.ReadFile(path)
		if offset := bytes.Index(content, pattern); offset >= 0 {
			return path, offset, nil
		}
		err = errors.Join(err, readErr)
	}
	return "", 0, errors.Join(fmt.Errorf("no segment of %s contains %x: %w", node, pattern, os.ErrNotExist), err)
}

// corruptionFixture is a file of one extent, of which each node has a replica.
type corruptionFixture struct {
	t       *testing.T
	cluster *harness.Cluster
	content []byte
}

var firstSiteNodes = []string{"vancouver-1", "vancouver-2", "vancouver-3"}

func newCorruptionFixture(t *testing.T, scrubPause time.Duration) *corruptionFixture {
	topology := buildTopology(1, 2)
	topology.ScrubPause.Duration = scrubPause
	fixture := &corruptionFixture{t: t, cluster: harness.StartCluster(t, topology)}
	fixture.writeFile(1)
	return fixture
}

func (fixture *corruptionFixture) writeFile(seed uint64) {
	fixture.content = generateContent(seed, 1<<20)
	harness.RequireNoError(fixture.t, os.WriteFile(fixture.cluster.GetPath("vancouver-1", "file"), fixture.content, 0o644))
}

// getPattern returns bytes from the start of a checksummed block of 64 KiB.
func (fixture *corruptionFixture) getPattern(blockIndex int) []byte {
	return fixture.content[blockIndex<<16:][:32]
}

func (fixture *corruptionFixture) waitForIntactBlock(node string, blockIndex int) (path string, offset int) {
	fixture.t.Helper()
	harness.WaitUntil(fixture.t, fmt.Sprintf("%s stores block %d", node, blockIndex), func() (err error) {
		path, offset, err = findStoredBytes(fixture.cluster, node, fixture.getPattern(blockIndex))
		return err
	})
	return path, offset
}

func (fixture *corruptionFixture) corruptBlock(node string, blockIndex int) {
	fixture.t.Helper()
	path, offset := fixture.waitForIntactBlock(node, blockIndex)
	harness.RequireNoError(fixture.t, writeAt(openTestFile(fixture.t, path, os.O_WRONLY), []byte{^fixture.getPattern(blockIndex)[0]}, offset))
}

func (fixture *corruptionFixture) checkContent() error {
	return harness.CheckContent(fixture.cluster.GetPath("vancouver-2", "file"), fixture.content)
}

func TestReadRepairsCorruptReplicas(t *testing.T) {
	fixture := newCorruptionFixture(t, time.Hour)
	for blockIndex, node := range firstSiteNodes {
		fixture.corruptBlock(node, blockIndex)
	}
	harness.RequireNoError(t, fixture.checkContent())
	for blockIndex, node := range firstSiteNodes {
		fixture.waitForIntactBlock(node, blockIndex)
	}
	fixture.cluster.RequireCleanAudit("vancouver-1")

	fixture.writeFile(2)
	for _, node := range firstSiteNodes {
		fixture.corruptBlock(node, 5)
	}
	expectErrno(t, "read of a block without a good replica", fixture.checkContent(), syscall.EIO)
	if audit, err := harness.Program.AuditCluster(t.Context(), fixture.cluster.GetPath("vancouver-1")); err == nil || audit.Corrupt != 1 {
		t.Errorf("fsck reports %+v and error %v, expected one corrupt extent and a failure", audit, err)
	}
}

func TestScrubRepairsCorruptReplicas(t *testing.T) {
	fixture := newCorruptionFixture(t, time.Second)
	for _, node := range firstSiteNodes {
		fixture.corruptBlock(node, 7)
		fixture.waitForIntactBlock(node, 7)
	}
	harness.RequireNoError(t, fixture.checkContent())
	fixture.cluster.RequireCleanAudit("vancouver-1")
}

func TestFsckAndRestoreNameADamagedFileByItsPath(t *testing.T) {
	topology := buildTopology(2, 1)
	topology.SetRTT(0)
	cluster := harness.StartCluster(t, topology)
	fixture := &corruptionFixture{t: t, cluster: cluster}
	fixture.writeFile(1)
	shot := cluster.GetPath("vancouver-1", "shot")
	harness.RequireNoError(t, errors.Join(os.Mkdir(shot, 0o755), os.Rename(cluster.GetPath("vancouver-1", "file"), shot+"/frame")))
	cluster.RunCommand("seal", shot, "--as", cluster.GetPath("vancouver-1", "snapshot"))
	for _, node := range firstSiteNodes {
		fixture.corruptBlock(node, 5)
	}
	expectOutput(t, exec.Command(string(harness.Program), "fsck", shot), false, `("/shot/frame")`)
	// This takes a snapshot whose extents must be at tokyo.
	expectOutput(t, exec.Command(string(harness.Program), "restore", cluster.GetPath("tokyo-1", "snapshot"), cluster.GetPath("tokyo-1", "restored")), false, `"frame": `)
}
