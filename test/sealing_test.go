package test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// requireSameTree compares all that sealing and unsealing preserve.
func requireSameTree(t *testing.T, expected map[string]storedFile, root string) {
	t.Helper()
	if difference := cmp.Diff(expected, describeTree(t, root), cmpopts.IgnoreFields(storedFile{}, "Inode", "CtimeNs", "Placement")); difference != "" {
		t.Fatalf("%s differs (-expected +actual):\n%s", root, difference)
	}
}

func requireCommandFailure(t *testing.T, expectedText string, arguments ...string) {
	t.Helper()
	if _, err := harness.Program.RunCommand(t.Context(), arguments...); err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("%q returned error %v, expected one with %q", arguments, err, expectedText)
	}
}

// requireReadOnly takes a directory that writeFixtureFiles has filled.
func requireReadOnly(t *testing.T, directory string) {
	t.Helper()
	file, outside := directory+"/extent", filepath.Dir(directory)+"/outside"
	for name, err := range map[string]error{
		"write": os.WriteFile(file, []byte("x"), 0o644), "create": os.WriteFile(directory+"/new", nil, 0o644), "truncate": os.Truncate(file, 1),
		"mkdir": os.Mkdir(directory+"/new", 0o755), "symlink": os.Symlink("x", directory+"/new"), "unlink": unix.Unlink(file),
		"rmdir": unix.Rmdir(directory + "/empty directory"), "rename": os.Rename(file, directory+"/new"), "rename out": os.Rename(file, outside),
		"link out": os.Link(file, outside), "chmod": os.Chmod(file, 0o600), "chmod of the top": os.Chmod(directory, 0o700),
		"utimes": unix.Utimes(file, nil), "setxattr": unix.Setxattr(file, "user.x", nil, 0), "setxattr of the top": unix.Setxattr(directory, "user.x", nil, 0),
	} {
		if !errors.Is(err, syscall.EROFS) {
			t.Errorf("%s in %s returned error %v, expected EROFS", name, directory, err)
		}
	}
}

func locateSeal(t *testing.T, path string) *control.SealInfo {
	t.Helper()
	location, err := operator.RunJSON[control.Location](t.Context(), harness.Program, "where", path)
	harness.RequireNoError(t, err)
	if location.Sealed != (location.Seal != nil) {
		t.Fatalf("where %s reports %+v", path, location)
	}
	return location.Seal
}

func TestSealAndUnsealKeepTheTreeAndItsDescriptors(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	cluster.RunSimCommand("link", "vancouver", "tokyo", "--rtt", "10ms")
	tree, remoteTree := cluster.GetPath("vancouver-1", "library/v1"), cluster.GetPath("tokyo-1", "library/v1")
	writeFixtureFiles(t, tree)
	writeFixtureFiles(t, remoteTree+"/born at tokyo")
	expected := describeTree(t, remoteTree)

	writer := openTestFile(t, remoteTree+"/born at tokyo/inline", os.O_WRONLY)
	requireCommandFailure(t, `"born at tokyo/inline" is open for writing`, "seal", tree)
	harness.RequireNoError(t, writer.Close())
	requireCommandFailure(t, "only a directory can be sealed", "seal", tree+"/inline")
	requireCommandFailure(t, "not sealed", "unseal", tree)

	replaced := openTestFile(t, remoteTree, os.O_RDONLY)
	cluster.RunCommand("seal", tree)
	for _, root := range []string{tree, remoteTree} {
		requireSameTree(t, expected, root)
		requireReadOnly(t, root)
	}
	// A process that resolved the path earlier must not write into the tree that was replaced.
	if _, err := unix.Openat(int(replaced.Fd()), "lost", os.O_CREATE|os.O_WRONLY, 0o644); !errors.Is(err, syscall.EROFS) {
		t.Errorf("a create in the replaced directory returned error %v, expected EROFS", err)
	}
	if err := unix.Rmdir(tree); !errors.Is(err, syscall.EROFS) {
		t.Errorf("rmdir of the sealed root returned error %v, expected EROFS", err)
	}
	if locateSeal(t, remoteTree+"/extent") == nil || locateSeal(t, filepath.Dir(tree)) != nil {
		t.Error("where does not report exactly the sealed tree as sealed")
	}
	requireCommandFailure(t, "not the root of its sealed tree", "unseal", tree+"/born at tokyo")
	cluster.RequireCleanAudit("vancouver-1")

	sealedDirectory, sealedFile := openTestFile(t, tree, os.O_RDONLY), openTestFile(t, tree+"/extent", os.O_RDONLY)
	harness.RequireNoError(t, unix.Flock(int(sealedFile.Fd()), unix.LOCK_SH))
	cluster.RunCommand("unseal", remoteTree)
	for _, root := range []string{tree, remoteTree} {
		requireSameTree(t, expected, root)
	}
	cluster.RequireCleanAudit("vancouver-1")
	harness.RequireNoError(t, errors.Join(os.WriteFile(tree+"/extent", []byte("changed"), 0o644), os.RemoveAll(remoteTree)))
	content, err := io.ReadAll(sealedFile)
	if harness.RequireNoError(t, err); !slices.Equal(content, buildFixtureContent(tree+"/extent", 200_000)) {
		t.Errorf("the descriptor of the sealed file reads %.32q", content)
	}
	harness.RequireNoError(t, harness.CheckContent(fmt.Sprint("/proc/self/fd/", sealedDirectory.Fd(), "/inline"), buildFixtureContent(tree+"/inline", 5000)))
}

func TestCopyOfSnapshotServesItsSiteInPartitionAfterRestart(t *testing.T) {
	cluster := harness.NewCluster(t)
	cluster.RunSimCommand("up", "--detach", "--sites", "2", "--shards", "4")
	cluster.RunSimCommand("link", "vancouver", "tokyo", "--rtt", "10ms")
	source, snapshotPath := cluster.GetPath("vancouver-1", "work"), "studio/software/v1"
	writeFixtureFiles(t, source+"/data")
	program, err := exec.LookPath("cat")
	harness.RequireNoError(t, err)
	_, err = runProgram(t.Context(), "", "cp", program, source+"/cat")
	harness.RequireNoError(t, errors.Join(err, os.MkdirAll(filepath.Dir(cluster.GetPath("vancouver-1", snapshotPath)), 0o755)))
	for index := range 40 { // They exceed the content that a manifest holds.
		harness.RequireNoError(t, os.WriteFile(fmt.Sprint(source, "/", index), generateContent(uint64(index), 10_000), 0o644))
	}
	expected := describeTree(t, source)

	snapshot := cluster.GetPath("tokyo-1", snapshotPath)
	cluster.RunCommand("seal", source, "--as", cluster.GetPath("vancouver-1", snapshotPath), "--copy-at", "tokyo", "--wait")
	requireCommandFailure(t, "file exists", "seal", source, "--as", cluster.GetPath("vancouver-1", snapshotPath))
	if seal := locateSeal(t, snapshot); !slices.Equal(seal.Copies, []string{"tokyo"}) || len(seal.PendingCopies) > 0 {
		t.Errorf("where reports %+v, expected a complete copy at tokyo", seal)
	}
	harness.RequireNoError(t, os.RemoveAll(source+"/data"))
	_, err = runProgram(t.Context(), "", "cp", "-a", cluster.GetPath("vancouver-1", snapshotPath, "data"), source)
	harness.RequireNoError(t, errors.Join(err, harness.CheckContent(source+"/data/extent", buildFixtureContent(source+"/data/extent", 200_000))))
	cluster.RequireCleanAudit("vancouver-1")

	cluster.RunSimCommand("down")
	cluster.RunSimCommand("up", "--detach")
	cluster.RunSimCommand("partition", "vancouver", "tokyo")
	for path, file := range expected {
		if file.Mode&syscall.S_IFMT != syscall.S_IFREG {
			continue
		}
		output, err := exec.CommandContext(t.Context(), snapshot+"/cat", filepath.Join(snapshot, path)).Output()
		if harness.RequireNoError(t, err); fmt.Sprintf("%x", sha256.Sum256(output)) != file.Content {
			t.Errorf("%s has %d bytes with another checksum", path, len(output))
		}
	}
	if _, err := os.Stat(snapshot + "/missing"); !errors.Is(err, syscall.ENOENT) {
		t.Errorf("a missing name in the copy returned error %v, expected ENOENT", err)
	}
	if _, err := os.Stat(cluster.GetPath("tokyo-1", "work/cat")); !errors.Is(err, syscall.EHOSTUNREACH) {
		t.Errorf("the unsealed source returned error %v, expected EHOSTUNREACH", err)
	}
}

func TestUnsealKeepsAFutureMtimeOutOfCtime(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(1, 1))
	writeRecoveryFiles(t, cluster, "vancouver-1", "shot/frame")
	path, futureTime := cluster.GetPath("vancouver-1", "shot/frame"), time.Now().AddDate(1, 0, 0)
	harness.RequireNoError(t, os.Chtimes(path, futureTime, futureTime))
	cluster.RunCommand("seal", filepath.Dir(path))
	cluster.RunCommand("unseal", filepath.Dir(path))
	var status syscall.Stat_t
	harness.RequireNoError(t, syscall.Stat(path, &status))
	if status.Mtim.Nano() != futureTime.UnixNano() || status.Ctim.Nano() >= futureTime.UnixNano() {
		t.Errorf("mtime is %d and ctime %d, expected %d and an earlier time", status.Mtim.Nano(), status.Ctim.Nano(), futureTime.UnixNano())
	}
}
