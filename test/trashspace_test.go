package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func buildSmallTrashTopology(nodeCount, capacityMiB uint32) *sim.Topology {
	topology := buildTrashTopology(1)
	topology.Sites[0].NodeCount = &nodeCount
	for range nodeCount {
		topology.Sites[0].CapacitiesMiB = append(topology.Sites[0].CapacitiesMiB, capacityMiB)
	}
	return topology
}

func countTrashEntries(t *testing.T, directory, path string) (count int) {
	for _, entry := range listTrash(t, directory) {
		if strings.HasPrefix(entry.Path, path) {
			count++
		}
	}
	return count
}

// The oldest entries are another user's, the writer's own last version of a name, and one whose bytes a live file has.
func TestDiscardTakesSupersededVersionsOfTheLargestUser(t *testing.T) {
	cluster := startClusterForUsers(t, buildSmallTrashTopology(3, 100))
	root := cluster.GetPath("vancouver-1")
	requireScript(t, root, "chmod 777 .")
	for _, step := range []struct {
		uid    uint32
		script string
	}{
		{secondUID, "for version in 1 2 3; do head -c 1M /dev/urandom >other; done"},
		{firstUID, "head -c 1M /dev/urandom >last; : >last"},
		{firstUID, `head -c 1M /dev/urandom >shared; : >shared; "$0" trash restore shared --as restored; echo >shared; : >shared`},
		{firstUID, "for version in $(seq 30); do head -c 8M /dev/urandom >cache; done"},
	} {
		if output, isSuccess := runScript(root, step.uid, step.script); !isSuccess {
			t.Fatalf("%s has failed: %s", step.script, output)
		}
	}
	for path, expected := range map[string]int{"other": 2, "last": 1, "shared": 2} {
		if actual := countTrashEntries(t, root, path); actual != expected {
			t.Errorf("the trash has %d entries of %q, expected %d", actual, path, expected)
		}
	}
}

func TestRestoreNamesWhatWasDiscarded(t *testing.T) {
	cluster := startClusterForUsers(t, buildSmallTrashTopology(3, 100))
	root := cluster.GetPath("vancouver-1")
	requireScript(t, root, `mkdir -p shot/frames; echo small >shot/scene; for frame in 1 2 3 4; do head -c 15M /dev/urandom >shot/frames/$frame; done
rm -r shot; head -c 55M /dev/urandom >live`)
	expectScriptFailure(t, root, 0, `"$0" trash restore shot`, `" was discarded for lack of space`)
	requireScript(t, root, `test "$(cat shot/scene)" = small`)
	expectScriptFailure(t, root, 0, `"$0" trash restore shot --since 1h`, `" was discarded for lack of space`)
}

func TestCreateOnAFullSiteWaitsForLaterTrash(t *testing.T) {
	topology := buildSmallTrashTopology(3, 16)
	topology.ShardCount = 1
	cluster := harness.StartCluster(t, topology)
	path, chunk := cluster.GetPath("vancouver-1", "cache"), generateContent(1, 512<<10)
	file := openTestFile(t, path, os.O_CREATE|os.O_WRONLY)
	var err error
	for err == nil {
		_, err = file.Write(chunk)
		err = errors.Join(err, file.Sync())
	}
	expectErrno(t, "append", errors.Join(err, file.Close()), syscall.ENOSPC)
	attemptCount := 0
	harness.WaitUntil(t, "a create gives ENOSPC", func() error {
		attemptCount++
		if err := os.WriteFile(fmt.Sprint(path, attemptCount), []byte("data"), 0o644); !errors.Is(err, syscall.ENOSPC) {
			return fmt.Errorf("it gives %v", err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
	harness.RequireNoError(t, errors.Join(os.Remove(path), saveFile(path+".new", []byte("data"))))
}

// The files of a tree expire before its directories.
func TestRestoreOfPartlyExpiredTreeFails(t *testing.T) {
	const retention = 10 * time.Second
	topology := buildTrashTopology(1)
	topology.TrashRetention.Duration = retention
	root := startClusterForUsers(t, topology).GetPath("vancouver-1")
	harness.RequireNoError(t, errors.Join(os.Mkdir(root+"/shot", 0o755), os.WriteFile(root+"/shot/scene", nil, 0o644), os.Remove(root+"/shot/scene")))
	harness.WaitUntil(t, "the entry has expired", func() error {
		if entries := listTrash(t, root); len(entries) > 0 {
			return fmt.Errorf("the trash has %v", entries)
		}
		return nil
	})
	harness.RequireNoError(t, os.Remove(root+"/shot"))
	expectScriptFailure(t, root, 0, `"$0" trash restore shot`, `"shot" lacks 1 name`)
}

func TestFullTrashYieldsToARebuildUnderSaves(t *testing.T) { checkRebuildWithFullTrash(t, false) }

// The entries of a file and of its copy do not count as free.
func TestTrashOfCopiesYieldsToARebuild(t *testing.T) { checkRebuildWithFullTrash(t, true) }

func checkRebuildWithFullTrash(t *testing.T, copiesVersions bool) {
	const nodeCount, capacityMiB, fileLength = 6, 100, 2 << 20
	topology := buildSmallTrashTopology(nodeCount, capacityMiB)
	topology.ShardCount, topology.ReplacementTimeout.Duration = 16, 3*time.Second
	topology.Sites[0].RackCount, topology.Sites[0].DiskCount = 3, 2
	cluster := harness.StartCluster(t, topology)
	waitForPlacement(t, cluster)
	path, version := cluster.GetPath("vancouver-1", "scene"), uint64(0)
	saveVersion := func() error {
		version++
		cluster.ResetHangTimeout()
		err := os.WriteFile(path, generateContent(version, fileLength), 0o644)
		if copiesVersions && err == nil {
			err = exec.Command("cp", path, path+".copy").Run()
		}
		return err
	}
	for range nodeCount * capacityMiB << 20 / 3 / fileLength {
		harness.RequireNoError(t, saveVersion())
	}
	var saver errgroup.Group
	saver.Go(func() (err error) { // The saves end, because each of their discards could let another copy start.
		for count := 0; err == nil && count < 25; count++ {
			time.Sleep(200 * time.Millisecond)
			err = saveVersion()
		}
		return err
	})
	defer saver.Wait() //nolint:errcheck // The test has failed by then, or has checked it.
	cluster.RunSimCommand("node", "kill", sim.FormatProcessID("vancouver", nodeCount))
	waitForSiteStatus(t, cluster, "vancouver", "the node is replaced", func(site admin.SiteStatus) bool {
		return len(site.UnderReplicatedShards) == 0 && site.Nodes[nodeCount-1].ReplicaCount == 0
	})
	harness.RequireNoError(t, errors.Join(saver.Wait(), harness.CheckContent(path, generateContent(version, fileLength))))
	if len(listTrash(t, cluster.GetPath("vancouver-1"))) == 0 {
		t.Error("the trash is empty, expected the latest versions")
	}
}

func TestRestoreOmitsJournalOfATransactionAcrossATakeover(t *testing.T) {
	run := startRemountRun(t, "--trash-retention", "1h")
	tree := run.mountPoint + "/tree"
	harness.RequireNoError(t, errors.Join(os.Mkdir(tree, 0o755), os.WriteFile(tree+"/undo", []byte("pages"), 0o644)))
	database := openTestFile(t, tree+"/database", os.O_CREATE|os.O_RDWR)
	harness.RequireNoError(t, errors.Join(unix.FcntlFlock(database.Fd(), unix.F_SETLK, &unix.Flock_t{Type: syscall.F_WRLCK}), os.WriteFile(tree+"/undo", []byte("pages"), 0o644)))
	run.takeOver()
	harness.RequireNoError(t, errors.Join(os.Remove(tree+"/undo"), database.Close()))
	run.RunCommand("trash", "restore", tree, "--since", "1h")
	if _, err := os.Stat(tree + "/undo"); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("stat of the journal gives %v, expected ENOENT", err)
	}
}

func TestSiteRemoveStopsForTheTrash(t *testing.T) {
	cluster := startClusterForUsers(t, buildTrashTopology(2))
	requireScript(t, cluster.GetPath("tokyo-1"), `mkdir shot; "$0" move shot --to tokyo --wait; echo data >shot/scene; rm shot/scene; "$0" move shot --to vancouver --wait`)
	expectLoss := func(expected string) {
		t.Helper()
		status := cluster.ReadStatus()
		expectScriptFailure(t, "/", 0, fmt.Sprintf(`"$0" site remove tokyo --cluster %q --cert %q`, status.AdminClusterPath, status.AdminCertificatePath), expected)
	}
	expectLoss(`in the trash of the site: "/shot/scene"`)
	cluster.RunSimCommand("site", "destroy", "tokyo")
	expectLoss("in the trash of the site: the entries of tokyo")
	harness.RequireNoError(t, removeSite(t, cluster, "tokyo"))
}
