package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func writeTreeFiles(t *testing.T, root, content string, paths ...string) {
	t.Helper()
	for _, path := range paths {
		harness.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(root+"/"+path), 0o755), saveFile(root+"/"+path, []byte(content))))
	}
}

func requireAbsent(t *testing.T, path string) {
	t.Helper()
	if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("%q gives %v, expected ENOENT", path, err)
	}
}

func TestRestoreRefusesConflictingTargets(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(1, 1))
	// createSnapshot returns a new tree with paths, and its snapshot.
	createSnapshot := func(name string, paths ...string) (work, snapshot string) {
		work = cluster.GetPath("vancouver-1", name)
		writeTreeFiles(t, work, "old", paths...)
		cluster.RunCommand("seal", work, "--as", work+"-snapshot")
		return work, work + "-snapshot"
	}

	work, snapshot := createSnapshot("journal", "scene", "notes.db", "notes.db-wal")
	writeTreeFiles(t, work, "checkpointed", "notes.db")
	harness.RequireNoError(t, errors.Join(os.Remove(work+"/scene"), os.Remove(work+"/notes.db-wal")))
	requireCommandFailure(t, `"notes.db"`, "restore", snapshot, work)
	requireCommandFailure(t, `"notes.db"`, "restore", snapshot+"/notes.db-wal", work)
	requireRestored(t, cluster, work, []string{"scene"}, snapshot+"/scene", work)
	requireRestored(t, cluster, work, []string{"notes.db.old"}, snapshot+"/notes.db", work+"/notes.db.old")
	requireAbsent(t, work+"/notes.db-wal")

	work, snapshot = createSnapshot("packed", "refs/heads/main")
	writeTreeFiles(t, work, "newer", "packed-refs")
	harness.RequireNoError(t, os.Remove(work+"/refs/heads/main"))
	requireCommandFailure(t, `"packed-refs"`, "restore", snapshot, work)
	requireAbsent(t, work+"/refs/heads/main")
	requireRestored(t, cluster, work, []string{"refs/heads/main"}, snapshot, work, "--force")

	work, snapshot = createSnapshot("crashed", "notes.db")
	writeTreeFiles(t, work, "newer", "notes.db-wal")
	requireCommandFailure(t, `"notes.db-wal"`, "restore", snapshot, work, "--overwrite")
	writeTreeFiles(t, work, "newer", "notes.db")
	requireCommandFailure(t, `"notes.db-wal"`, "restore", snapshot, work, "--overwrite")
	requireCommandFailure(t, `"notes.db-wal"`, "restore", snapshot+"/notes.db", work, "--overwrite")
	harness.RequireNoError(t, errors.Join(harness.CheckContent(work+"/notes.db", []byte("newer")), os.Remove(work+"/notes.db-wal")))
	requireRestored(t, cluster, work, []string{"notes.db"}, snapshot, work, "--overwrite")

	harness.RequireNoError(t, os.MkdirAll(cluster.GetPath("vancouver-1", "private/opened"), 0o700))
	harness.RequireNoError(t, os.Mkdir(cluster.GetPath("vancouver-1", "private/replaced"), 0o700))
	work, snapshot = createSnapshot("private", "opened/contract", "replaced/contract")
	harness.RequireNoError(t, errors.Join(os.Remove(work+"/opened/contract"), os.Chmod(work+"/opened", 0o755)))
	requireRestored(t, cluster, work, []string{"opened/contract"}, snapshot, work)
	harness.RequireNoError(t, errors.Join(os.RemoveAll(work+"/replaced"), os.Mkdir(work+"/replaced", 0o755)))
	requireCommandFailure(t, "admit users", "restore", snapshot, work)
	requireAbsent(t, work+"/replaced/contract")

	// A killed command has left its sealed tree, and a repair its mark.
	harness.RequireNoError(t, os.Mkdir(cluster.GetPath("vancouver-1", "marked"), 0o755))
	harness.RequireNoError(t, unix.Setxattr(cluster.GetPath("vancouver-1", "marked"), "user.status", []byte("approved"), 0))
	work, snapshot = createSnapshot("marked", "scene")
	staging := work + "/" + sealedtree.StagingPrefix + "1"
	writeTreeFiles(t, staging, "", "lock", "tree/scene")
	cluster.RunCommand("seal", staging+"/tree")
	harness.RequireNoError(t, errors.Join(
		unix.Setxattr(staging, sealedtree.StagingXattr, nil, 0), unix.Setxattr(work, fragment.RebuiltXattr, nil, 0), unix.Removexattr(work, "user.status")))
	requireRestored(t, cluster, work, nil, snapshot, work)
	requireAbsent(t, staging)
	names := make([]byte, 100)
	if length, err := unix.Listxattr(work, names); err != nil || string(names[:length]) != "user.status\x00" {
		t.Errorf("the rebuilt directory has the attributes %q and the error %v, expected only user.status", names, err)
	}
}

func TestRestoreChecksTheSpaceFirst(t *testing.T) {
	topology := buildTopology(2, 1)
	topology.SetRTT(0)
	topology.Sites[1].CapacitiesMiB = []uint32{40}
	cluster := harness.StartCluster(t, topology)
	work, target := cluster.GetPath("vancouver-1", "work"), cluster.GetPath("tokyo-1", "own")
	harness.RequireNoError(t, errors.Join(os.Mkdir(work, 0o755), os.Mkdir(target, 0o755), saveFile(work+"/cache", generateContent(1, 48<<20))))
	cluster.RunCommand("seal", work, "--as", work+"-snapshot")
	requireCommandFailure(t, "needs 48 MiB", "restore", cluster.GetPath("tokyo-1", "work-snapshot"), target)
	if entries, err := os.ReadDir(target); err != nil || len(entries) > 0 {
		t.Errorf("the refused restore has left %v, with the error %v", entries, err)
	}
}
