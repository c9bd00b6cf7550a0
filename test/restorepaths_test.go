package test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// requireRestored runs restore, and checks the paths that it prints, relative to root.
func requireRestored(t *testing.T, cluster *harness.Cluster, root string, expected []string, arguments ...string) {
	t.Helper()
	output := string(cluster.RunCommand(append([]string{"restore"}, arguments...)...))
	var expectedLines []string
	for _, path := range expected {
		expectedLines = append(expectedLines, fmt.Sprintf("restored %q\n", root+"/"+path))
	}
	if actual := slices.Sorted(strings.Lines(output)); !slices.Equal(actual, slices.Sorted(slices.Values(expectedLines))) {
		t.Errorf("restore %q has printed %q, expected %q", arguments, actual, expectedLines)
	}
}

func TestRestoreOverwritesOnlyWhatDiffers(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(1, 1))
	root := cluster.GetPath("vancouver-1")
	work, snapshot := root+"/work", root+"/snapshot"
	files := []string{"kept", "edited", "disguised", "private", "tagged", "touched", "linked", "was directory/file", "deep/er/lost", "deep/er/kept"}
	for _, name := range files {
		writeRecoveryFiles(t, cluster, "vancouver-1", "work/"+name)
	}
	harness.RequireNoError(t, os.Link(work+"/linked", work+"/deep/link"))
	cluster.RunCommand("seal", work, "--as", snapshot)
	requireRestored(t, cluster, work, nil, snapshot, work, "--overwrite")

	info, err := os.Stat(work + "/disguised")
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, errors.Join(
		os.WriteFile(work+"/edited", []byte("edited"), 0o644), os.WriteFile(work+"/new", []byte("new"), 0o644), os.Remove(work+"/deep/er/lost"),
		os.WriteFile(work+"/disguised", make([]byte, info.Size()), 0o644), os.Chtimes(work+"/disguised", time.Time{}, info.ModTime()),
		os.Chmod(work+"/private", 0o600), unix.Setxattr(work+"/tagged", "user.tag", []byte("new"), 0), os.Chown(work+"/touched", os.Geteuid(), -1),
		os.Remove(work+"/deep/link"), os.WriteFile(work+"/deep/link", []byte("separate"), 0o644),
		os.RemoveAll(work+"/was directory"), os.Symlink("kept", work+"/was directory")))
	requireCommandFailure(t, `"edited"`, "restore", snapshot, work)
	requireRestored(t, cluster, work, []string{"deep/er/lost"}, snapshot, work, "--force")
	requireCommandFailure(t, `"new"`, "restore", snapshot, work, "--overwrite")
	requireRestored(t, cluster, work, []string{"edited", "disguised", "private", "tagged", "deep/link", "was directory"}, snapshot, work, "--overwrite", "--force")
	requireRestored(t, cluster, work, nil, snapshot, work, "--overwrite", "--force")
	for _, name := range files {
		harness.RequireNoError(t, checkRecoveryFiles(cluster, "vancouver-1", "work/"+name))
	}
	linked, linkedErr := os.Stat(work + "/linked")
	link, linkErr := os.Stat(work + "/deep/link")
	harness.RequireNoError(t, errors.Join(linkedErr, linkErr, harness.CheckContent(work+"/new", []byte("new"))))
	if !os.SameFile(linked, link) {
		t.Error("the overwritten hard link is a separate file, expected it to join its unchanged other name")
	}

	harness.RequireNoError(t, errors.Join(os.Remove(work+"/kept"), os.Mkdir(work+"/kept", 0o755), os.WriteFile(work+"/kept/saved", nil, 0o644)))
	requireCommandFailure(t, "is a directory", "restore", snapshot, work, "--overwrite", "--force")
	harness.RequireNoError(t, harness.CheckContent(work+"/kept/saved", nil))
	cluster.RequireCleanAudit("vancouver-1")
}

func TestRestoreOfSinglePathsNeedsOnlyALocalCopy(t *testing.T) {
	cluster := startRecoveryCluster(t, 1)
	writeRecoveryFiles(t, cluster, "vancouver-1", "work/large", "work/small", "work/shot/large")
	writeRecoveryFiles(t, cluster, "tokyo-1", "own/existing")
	own, snapshot := cluster.GetPath("tokyo-1", "own"), cluster.GetPath("tokyo-1", "snapshot")
	cluster.RunCommand("seal", cluster.GetPath("vancouver-1", "work"), "--as", cluster.GetPath("vancouver-1", "snapshot"), "--copy-at", "tokyo", "--wait")
	cluster.RunSimCommand("node", "kill", "vancouver-1")

	requireRestored(t, cluster, own, []string{"large"}, snapshot+"/large", own)
	requireRestored(t, cluster, own, []string{"renamed"}, snapshot+"/small", own+"/renamed")
	requireRestored(t, cluster, own, []string{"shot"}, snapshot+"/shot", own+"/shot")
	requireRestored(t, cluster, own, nil, snapshot+"/small", own+"/existing")
	requireRestored(t, cluster, own, []string{"existing"}, snapshot+"/small", own+"/existing", "--overwrite")
	for path, source := range map[string]string{"large": "large", "renamed": "small", "shot/large": "shot/large", "existing": "small"} {
		harness.RequireNoError(t, harness.CheckContent(own+"/"+path, buildRecoveryContent("work/"+source)))
	}
	if entries, err := os.ReadDir(own); err != nil || len(entries) != 4 {
		t.Errorf("the directory has %v and the error %v, expected 4 names", entries, err)
	}
}

func TestRestoreOverwritesNeitherThroughLinksNorByEqualTimes(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(1, 1))
	root := cluster.GetPath("vancouver-1")
	work, snapshot := root+"/work", root+"/snapshot"
	harness.RequireNoError(t, errors.Join(os.MkdirAll(work+"/v1", 0o755), os.Mkdir(work+"/v2", 0o755), os.Mkdir(work+"/published", 0o755), os.Symlink("v1", work+"/latest")))
	for name, content := range map[string]string{"v1/a": "first", "v1/b": "other", "v2/a": "newer", "published/a": "draft"} {
		harness.RequireNoError(t, errors.Join(saveFile(work+"/"+name, []byte(content)), os.Chtimes(work+"/"+name, time.Unix(1, 0), time.Unix(1, 0))))
	}
	cluster.RunCommand("chmod", "-R", "o-r", work+"/v1") // Its files get one change time.
	cluster.RunCommand("seal", work, "--as", snapshot)
	harness.RequireNoError(t, errors.Join(os.Remove(work+"/latest"), os.Symlink("v2", work+"/latest")))

	requireCommandFailure(t, "is a symbolic link", "restore", snapshot+"/v1", work+"/latest", "--overwrite")
	requireCommandFailure(t, "no such file", "restore", snapshot+"/v1/a", work+"/absent/")
	requireRestored(t, cluster, work, []string{"latest"}, snapshot+"/latest", work+"/latest", "--overwrite")
	requireRestored(t, cluster, work, []string{"v1/b"}, snapshot+"/v1/a", work+"/v1/b", "--overwrite")
	harness.RequireNoError(t, errors.Join(harness.CheckContent(work+"/v2/a", []byte("newer")), harness.CheckContent(work+"/latest/b", []byte("first"))))

	harness.RequireNoError(t, saveFile(work+"/published/a", []byte("final")))
	cluster.RunCommand("seal", work+"/published")
	requireCommandFailure(t, "is in a sealed tree", "restore", snapshot, work, "--overwrite")
}
