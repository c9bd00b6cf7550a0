package test

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestRestoreAddsOnlyMissingNames(t *testing.T) {
	cluster := startRecoveryCluster(t, 1)
	owner := cmp.Or(os.Geteuid(), 1000)
	getPath := func(path string) string { return cluster.GetPath("tokyo-1", path) }
	writeRecoveryFiles(t, cluster, "tokyo-1", "work/kept/large", "work/kept/small", "work/lost/large", "work/linked/small", "work/sealed/small", "work/sealed/large")
	harness.RequireNoError(t, errors.Join(os.Link(getPath("work/lost/large"), getPath("work/kept/link")), os.Chown(getPath("work"), owner, -1),
		os.Chmod(getPath("work"), 0o770|os.ModeSetgid), os.Mkdir(getPath("elsewhere"), 0o755)))
	cluster.RunCommand("seal", getPath("work"), "--as", getPath("snapshot"))
	harness.RequireNoError(t, errors.Join(
		os.RemoveAll(getPath("work/lost")), os.Remove(getPath("work/kept/small")), os.Remove(getPath("work/sealed/small")), os.Chmod(getPath("work/kept"), 0o700),
		os.Remove(getPath("work/kept/link")), os.WriteFile(getPath("work/kept/link"), []byte("newer"), 0o644),
		os.RemoveAll(getPath("work/linked")), os.Symlink("../elsewhere", getPath("work/linked"))))
	cluster.RunCommand("seal", getPath("work/sealed"))

	for _, target := range []string{"work", "work", "absent"} {
		cluster.RunCommand("restore", getPath("snapshot"), getPath(target), "--force")
	}
	harness.RequireNoError(t, errors.Join(checkRecoveryFiles(cluster, "london-1", "work/kept/large", "work/kept/small", "work/lost/large"),
		harness.CheckContent(getPath("work/kept/link"), []byte("newer")), harness.CheckContent(getPath("absent/kept/link"), buildRecoveryContent("work/lost/large"))))
	for path, expected := range map[string][2]uint32{"absent": {uint32(owner), 0o2770}, "work/kept": {uint32(os.Geteuid()), 0o700}} {
		var status syscall.Stat_t
		harness.RequireNoError(t, syscall.Stat(getPath(path), &status))
		if actual := [2]uint32{status.Uid, status.Mode &^ syscall.S_IFMT}; actual != expected {
			t.Errorf("%s has the owner and mode %o, expected %o", path, actual, expected)
		}
	}
	if _, err := harness.Program.RunCommand(t.Context(), "restore", getPath("missing"), getPath("work")); err == nil {
		t.Error("the restore of a missing snapshot succeeded")
	}
	for _, pattern := range []string{"elsewhere/*", ".roamfs-*", "work/.roamfs-*"} {
		if paths, err := filepath.Glob(getPath(pattern)); err != nil || len(paths) > 0 {
			t.Errorf("the restore has left %q, with error %v", paths, err)
		}
	}
	cluster.RequireCleanAudit("tokyo-1")
}

func runRestoreAsUser(t *testing.T, cluster *harness.Cluster, user int, snapshotPath, targetPath string) (output []byte, err error) {
	harness.RequireNoError(t, errors.Join(os.Chmod(string(cluster.Directory), 0o755), os.Chmod(filepath.Dir(string(harness.Program)), 0o755)))
	command := exec.CommandContext(t.Context(), string(harness.Program), "restore", snapshotPath, targetPath)
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(user), Gid: uint32(user)}}
	}
	return command.CombinedOutput()
}

func changeTreeOwner(t *testing.T, root string, user int) {
	harness.RequireNoError(t, filepath.WalkDir(root, func(path string, _ os.DirEntry, err error) error { return errors.Join(err, os.Lchown(path, user, -1)) }))
}

func TestOwnerRestoresReadOnlyDirectories(t *testing.T) {
	cluster := startRecoveryCluster(t, 1)
	getPath := func(path string) string { return cluster.GetPath("tokyo-1", path) }
	writeRecoveryFiles(t, cluster, "tokyo-1", "home/work/lost/small", "home/work/kept/inner/small")
	owner := cmp.Or(os.Geteuid(), 1000)
	changeTreeOwner(t, getPath("home"), owner)
	harness.RequireNoError(t, errors.Join(os.Chmod(getPath("home/work/lost"), 0o555), os.Chmod(getPath("home/work/kept/inner"), 0o555)))
	cluster.RunCommand("seal", getPath("home/work"), "--as", getPath("home/snapshot"))
	harness.RequireNoError(t, errors.Join(os.Chmod(getPath("home/work/lost"), 0o755), os.RemoveAll(getPath("home/work/lost"))))

	if output, err := runRestoreAsUser(t, cluster, owner, getPath("home/snapshot"), getPath("home/work")); err != nil {
		t.Fatalf("the restore failed with %v: %s", err, output)
	}
	harness.RequireNoError(t, checkRecoveryFiles(cluster, "tokyo-1", "home/work/lost/small"))
	names, globErr := filepath.Glob(getPath("home/work/*"))
	if info, err := os.Stat(getPath("home/work/lost")); err != nil || globErr != nil || info.Mode().Perm() != 0o555 || len(names) != 2 {
		t.Errorf("the restored directory has %v and error %v, and its parent has %q; expected mode 0555 and two names", info, err, names)
	}
}

func TestRestoreResolvesTheParentOfASymbolicLink(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(1, 1))
	root := cluster.GetPath("vancouver-1")
	harness.RequireNoError(t, os.MkdirAll(root+"/show/shot", 0o755))
	harness.RequireNoError(t, os.Symlink("show/shot", root+"/current"))
	harness.RequireNoError(t, saveFile(root+"/current/file", []byte("saved")))
	cluster.RunCommand("seal", root+"/show/shot", "--as", root+"/snapshot")
	for range 2 { // The directory is absent, and then empty.
		cluster.RunCommand("restore", root+"/snapshot", root+"/current/../new/")
		harness.RequireNoError(t, os.Remove(root+"/show/new/file"))
	}
}

func TestRestoreLinksMissingNamesToUnchangedSurvivors(t *testing.T) {
	cluster := startRecoveryCluster(t, 1)
	getPath := func(path string) string { return cluster.GetPath("tokyo-1", "home", path) }
	getInfo := func(path string) os.FileInfo {
		info, err := os.Lstat(getPath(path))
		harness.RequireNoError(t, err)
		return info
	}
	const lost = "work/lost\xff"
	content, owner := generateContent(1, 3<<20), cmp.Or(os.Geteuid(), 1000)
	expectedLinks := map[string]bool{"kept": true, "symlink": true, "rewritten": false, "private": false, "sealed/file": false}
	harness.RequireNoError(t, errors.Join(os.MkdirAll(getPath("work/sealed"), 0o755), os.MkdirAll(getPath(lost+"/sealed"), 0o755), os.Symlink("kept", getPath("work/symlink"))))
	for name := range expectedLinks {
		if name != "symlink" {
			harness.RequireNoError(t, os.WriteFile(getPath("work/"+name), content, 0o644))
		}
		harness.RequireNoError(t, os.Link(getPath("work/"+name), getPath(lost+"/"+name)))
	}
	harness.RequireNoError(t, errors.Join(os.Link(getPath("work/kept"), getPath("work/third")), os.Chmod(getPath(lost), 0o555)))
	changeTreeOwner(t, getPath("."), owner)
	cluster.RunCommand("seal", getPath("work"), "--as", getPath("snapshot"))
	rewritten := append(bytes.Clone(content[:len(content)-1]), ^content[len(content)-1])
	harness.RequireNoError(t, errors.Join(os.Chmod(getPath(lost), 0o755), os.RemoveAll(getPath(lost)), os.Remove(getPath("work/third")), os.Chmod(getPath("work/private"), 0o600),
		os.WriteFile(getPath("work/rewritten"), rewritten, 0o644), os.Chtimes(getPath("work/rewritten"), time.Time{}, getInfo("snapshot/rewritten").ModTime())))
	cluster.RunCommand("seal", getPath("work/sealed"))

	output, err := runRestoreAsUser(t, cluster, owner, getPath("snapshot"), getPath("work"))
	if err != nil || bytes.Count(output, []byte("becomes a separate file")) != 3 {
		t.Errorf("the restore has the error %v and the output %q, expected 3 separate files", err, output)
	}
	for name, expected := range expectedLinks {
		if actual := os.SameFile(getInfo("work/"+name), getInfo(lost+"/"+name)); actual != expected {
			t.Errorf("%s: os.SameFile is %t, expected %t", name, actual, expected)
		}
		harness.RequireNoError(t, harness.CheckContent(getPath(lost+"/"+name), content))
	}
	if count := getInfo("work/kept").Sys().(*syscall.Stat_t).Nlink; count != 3 {
		t.Errorf("the link count is %d, expected 3", count)
	}
	if actual, expected := getInfo(lost), getInfo("snapshot/lost\xff"); actual.Mode() != expected.Mode() || !actual.ModTime().Equal(expected.ModTime()) {
		t.Errorf("the restored directory has %v and %v, expected %v and %v", actual.Mode(), actual.ModTime(), expected.Mode(), expected.ModTime())
	}
	harness.RequireNoError(t, harness.CheckContent(getPath("work/rewritten"), rewritten))
	cluster.RequireCleanAudit("tokyo-1")
}

func TestRefusedRestoreLeavesNoStagingTree(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as two users")
	}
	const user, otherUser = 1000, 1001
	cluster := startRecoveryCluster(t, 1)
	for mode, isExpectedToSucceed := range map[os.FileMode]bool{0o755: false, 0o777 | os.ModeSticky: false, 0o777: true} {
		home := "home-" + mode.String()
		getPath := func(path string) string { return cluster.GetPath("tokyo-1", home, path) }
		writeRecoveryFiles(t, cluster, "tokyo-1", home+"/work/other/small")
		changeTreeOwner(t, getPath("."), user)
		changeTreeOwner(t, getPath("work/other"), otherUser)
		harness.RequireNoError(t, os.Chmod(getPath("work/other"), mode))
		cluster.RunCommand("seal", getPath("work"), "--as", getPath("snapshot"))
		harness.RequireNoError(t, os.Remove(getPath("work/other/small")))

		output, err := runRestoreAsUser(t, cluster, user, getPath("snapshot"), getPath("work"))
		names, globErr := filepath.Glob(getPath("work/*"))
		if (err == nil) != isExpectedToSucceed || globErr != nil || len(names) != 1 {
			t.Errorf("mode %v: the restore has the error %v and the output %q, and leaves %q; expected success: %t, and one name", mode, err, output, names, isExpectedToSucceed)
		}
	}
}

func TestRestoreDoesNotLinkToAnUnreadableSurvivor(t *testing.T) {
	fixture := newCorruptionFixture(t, time.Hour)
	cluster, saved := fixture.cluster, fixture.content
	root := cluster.GetPath("vancouver-1")
	harness.RequireNoError(t, errors.Join(os.Mkdir(root+"/work", 0o755), os.Link(root+"/file", root+"/work/kept"), os.Link(root+"/file", root+"/work/lost")))
	cluster.RunCommand("seal", root+"/work", "--as", root+"/snapshot")
	info, err := os.Stat(root + "/file")
	fixture.writeFile(2)
	harness.RequireNoError(t, errors.Join(err, os.Chtimes(root+"/file", time.Time{}, info.ModTime()), os.Remove(root+"/work/lost")))
	for _, node := range firstSiteNodes {
		fixture.waitForIntactBlock(node, 0)
	}
	for _, node := range firstSiteNodes {
		fixture.corruptBlock(node, 0)
	}
	root = cluster.GetPath("vancouver-2")
	cluster.RunCommand("restore", root+"/snapshot", root+"/work")
	harness.RequireNoError(t, harness.CheckContent(root+"/work/lost", saved))
	expectErrno(t, "the read of the survivor", fixture.checkContent(), syscall.EIO)
}
