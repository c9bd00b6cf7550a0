package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

const smallDiskMiB = 600

func newClusterForSmallDisks(t *testing.T) *harness.Cluster {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("only root can create a tmpfs")
	}
	return harness.NewCluster(t)
}

// attachSmallDisk puts the data directory of node on a new tmpfs.
func attachSmallDisk(t *testing.T, cluster *harness.Cluster, node string) *sim.SmallDisk {
	t.Helper()
	disk, err := cluster.Directory.AttachSmallDisk(node, smallDiskMiB)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = disk.Close() })
	return disk
}

// diskFiller writes files of one length, and knows which of them were saved.
type diskFiller struct {
	directory string
	// content is incompressible. Each file replaces its start by the file's name.
	content []byte

	mutex      sync.Mutex
	savedNames []string
}

func (filler *diskFiller) getFile(name string) (path string, content []byte) {
	content = bytes.Clone(filler.content)
	copy(content, name)
	return filler.directory + "/" + name, content
}

// fillDisk writes in subdirectories, and so to several shards, until each write fails with ENOSPC.
func (filler *diskFiller) fillDisk() error {
	var group errgroup.Group
	for writerIndex := range 8 {
		if err := os.MkdirAll(fmt.Sprint(filler.directory, "/", writerIndex), 0o755); err != nil {
			return err
		}
	}
	for writerIndex := range 8 {
		group.Go(func() error {
			for fileIndex := range smallDiskMiB << 20 / len(filler.content) {
				name := fmt.Sprint(writerIndex, "/", fileIndex)
				path, content := filler.getFile(name)
				if err := os.WriteFile(path, content, 0o644); errors.Is(err, syscall.ENOSPC) {
					return nil
				} else if err != nil {
					return err
				}
				filler.mutex.Lock()
				filler.savedNames = append(filler.savedNames, name)
				filler.mutex.Unlock()
			}
			return fmt.Errorf("%d MiB were written without ENOSPC", smallDiskMiB)
		})
	}
	return group.Wait()
}

func (filler *diskFiller) verifyFiles() error {
	var group errgroup.Group
	group.SetLimit(8)
	for _, name := range filler.savedNames {
		group.Go(func() error { return harness.CheckContent(filler.getFile(name)) })
	}
	return group.Wait()
}

func waitForFreeMiB(t *testing.T, path string, minimumMiB uint64) {
	t.Helper()
	harness.WaitUntil(t, "space is reclaimed", func() error {
		var status unix.Statfs_t
		harness.RequireNoError(t, unix.Statfs(path, &status))
		if freeMiB := status.Bavail * uint64(status.Frsize) >> 20; freeMiB < minimumMiB {
			return fmt.Errorf("%s has %d MiB free, expected at least %d", path, freeMiB, minimumMiB)
		}
		return nil
	})
}

// TestFullDisksRefuseWritesAndRecover fills real file systems. Inline files are stored in the
// shards' databases, and others in extents.
func TestFullDisksRefuseWritesAndRecover(t *testing.T) {
	for name, test := range map[string]struct {
		fileLength int
		fullNodes  []string
	}{
		"extents":      {3 << 20, firstSiteNodes},
		"inline files": {60 << 10, firstSiteNodes[:2]}, // The third node leads shards whose followers are full.
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newClusterForSmallDisks(t)
			for _, node := range test.fullNodes {
				attachSmallDisk(t, cluster, node)
			}
			cluster.StartProcesses(sim.NewTopology(1))
			pids := cluster.ReadStatus().ListPIDs()
			filler := &diskFiller{directory: cluster.GetPath("vancouver-1", "files"), content: generateContent(1, test.fileLength)}
			harness.RequireNoError(t, filler.fillDisk())
			if savedMiB := len(filler.savedNames) * test.fileLength >> 20; savedMiB < smallDiskMiB/4 {
				t.Errorf("a disk of %d MiB was full after %d MiB", smallDiskMiB, savedMiB)
			}
			if actual := cluster.ReadStatus().ListPIDs(); !slices.Equal(actual, pids) {
				t.Fatalf("the processes are %v, expected %v", actual, pids)
			}

			cluster.RunSimCommand("down")
			cluster.StartProcesses(sim.NewTopology(1))
			harness.RequireNoError(t, errors.Join(filler.verifyFiles(), os.RemoveAll(filler.directory)))
			const refillMiB = smallDiskMiB / 6
			for _, node := range test.fullNodes {
				waitForFreeMiB(t, cluster.Directory.GetDataDirectory(node), smallDiskMiB/2+refillMiB)
			}
			waitUntilWritable(t, cluster, generateContent(2, refillMiB<<20/2))
		})
	}
}

// TestOneFullNodeCausesNoError saves until the databases of that node have no byte left, and then follows the manual's remedy.
func TestOneFullNodeCausesNoError(t *testing.T) {
	cluster := newClusterForSmallDisks(t)
	disk := attachSmallDisk(t, cluster, faultyNode)
	cluster.StartProcesses(sim.NewTopology(1))
	filler := &diskFiller{directory: cluster.GetPath("vancouver-1"), content: generateContent(1, 60<<10)}
	saveFiles := func() {
		for range 64 {
			name := fmt.Sprint(len(filler.savedNames))
			harness.RequireNoError(t, saveFile(filler.getFile(name)))
			filler.savedNames = append(filler.savedNames, name)
		}
	}
	harness.RequireNoError(t, disk.FillSpace(32<<20))
	for isRunning := true; isRunning; saveFiles() {
		if savedMiB := len(filler.savedNames) * len(filler.content) >> 20; savedMiB > smallDiskMiB {
			t.Fatalf("%s still runs after %d MiB", faultyNode, savedMiB)
		}
		isRunning = cluster.ReadStatus().Sites[0].Nodes[2].PID != 0
	}
	largePath, largeContent := cluster.GetPath("vancouver-1", "large"), generateContent(2, 3<<20)
	harness.RequireNoError(t, errors.Join(saveFile(largePath, largeContent), disk.FreeSpace()))
	cluster.RunSimCommand("node", "start", faultyNode)
	waitForSiteStatus(t, cluster, "vancouver", "the site is healthy", isHealthy)
	cluster.RunSimCommand("node", "kill", "vancouver-1")
	restartMounts(t, cluster, "vancouver-1")
	harness.RequireNoError(t, errors.Join(filler.verifyFiles(), harness.CheckContent(largePath, largeContent)))
}

// TestFullNodeIsProtectedWhileAnotherIsDown keeps the majority, without which nothing could be deleted.
func TestFullNodeIsProtectedWhileAnotherIsDown(t *testing.T) {
	cluster := newClusterForSmallDisks(t)
	disk := attachSmallDisk(t, cluster, faultyNode)
	cluster.StartProcesses(sim.NewTopology(1))
	path := cluster.GetPath("vancouver-1", "small")
	harness.RequireNoError(t, disk.FillSpace(200<<20))
	cluster.RunSimCommand("node", "kill", "vancouver-1")
	harness.WaitUntil(t, "a save gives ENOSPC", func() error {
		if err := saveFile(path, []byte("content")); !errors.Is(err, syscall.ENOSPC) {
			return errors.Join(errors.New("the save has not given ENOSPC"), err)
		}
		return nil
	})
	cluster.RunSimCommand("node", "start", "vancouver-1")
	harness.WaitUntil(t, "a save succeeds", func() error { return saveFile(path, []byte("content")) })
}

func waitUntilWritable(t *testing.T, cluster *harness.Cluster, content []byte) {
	t.Helper()
	path := cluster.GetPath("vancouver-1", "new")
	harness.WaitUntil(t, "a write succeeds", func() error { return os.WriteFile(path, content, 0o644) })
	harness.RequireNoError(t, harness.CheckContent(path, content))
	cluster.RequireCleanAudit("vancouver-1")
}

// TestDisksFilledByAnotherProgram leaves the nodes no free byte, not even their reserve.
func TestDisksFilledByAnotherProgram(t *testing.T) {
	cluster := newClusterForSmallDisks(t)
	var foreignPaths []string
	for _, node := range firstSiteNodes {
		foreignPaths = append(foreignPaths, attachSmallDisk(t, cluster, node).Root+"/foreign")
	}
	cluster.StartProcesses(sim.NewTopology(1))
	savedPath, savedContent := cluster.GetPath("vancouver-1", "saved"), generateContent(1, 1<<20)
	harness.RequireNoError(t, os.WriteFile(savedPath, savedContent, 0o644))
	cluster.RequireCleanAudit("vancouver-1")
	for _, path := range foreignPaths {
		expectErrno(t, "filling the disk", os.WriteFile(path, make([]byte, smallDiskMiB<<20), 0o644), syscall.ENOSPC)
	}
	for index, length := range []int{100, 1 << 20} {
		expectErrno(t, "write", os.WriteFile(cluster.GetPath("vancouver-1", fmt.Sprint(index)), generateContent(2, length), 0o644), syscall.ENOSPC)
	}
	restartMounts(t, cluster, "vancouver-1")
	harness.RequireNoError(t, harness.CheckContent(savedPath, savedContent))
	for _, path := range foreignPaths {
		harness.RequireNoError(t, os.Remove(path))
	}
	waitUntilWritable(t, cluster, savedContent)
}
