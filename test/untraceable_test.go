package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestMountRefusesToStartWithoutTracing(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root has capabilities to drop")
	}
	for cause, launcher := range map[string][]string{
		"CAP_SYS_PTRACE": {"setpriv", "--bounding-set=-sys_ptrace"},
		"CAP_SYS_ADMIN":  {"setpriv", "--bounding-set=-sys_admin"},
		"CAP_KILL":       {"setpriv", "--bounding-set=-kill"},
		"PID namespace":  {"unshare", "--pid", "--fork", "--kill-child"},
	} {
		fixture := newMountFixture(t)
		for _, expected := range []string{cause, "--allow-untraceable-callers"} {
			expectOutput(t, exec.Command("timeout", slices.Concat([]string{"-s", "KILL", "5"}, launcher, fixture.getMountArguments())...), false, expected)
		}
		if fixture.isMounted() {
			t.Errorf("the mount without %s has mounted", cause)
		}
	}
}

// startContainedMount starts a mount with its own PID namespace and /proc. It returns the root, and the process that has started it.
func (fixture *mountFixture) startContainedMount(flags ...string) (root string, launcherPID int) {
	launcher := exec.Command("unshare", slices.Concat([]string{"--pid", "--fork", "--kill-child", "--mount-proc"}, fixture.getMountArguments(), flags)...)
	harness.RequireNoError(fixture.t, launcher.Start())
	fixture.t.Cleanup(func() { _, _ = launcher.Process.Kill(), launcher.Wait() })
	root = fmt.Sprintf("/proc/%d/root%s", launcher.Process.Pid, fixture.mountPoint)
	harness.WaitUntil(fixture.t, "the contained mount answers", func() error { return unix.Access(filepath.Join(root, "scene"), unix.F_OK) })
	return root, launcher.Process.Pid
}

func TestCallerOutsideThePIDNamespaceIsRefused(t *testing.T) {
	first, second := startTwoMounts(t)
	harness.RequireNoError(t, errors.Join(os.WriteFile(first.getPath("scene"), []byte("saved"), 0o644), second.detachMount(), second.process.Wait()))
	root, launcherPID := second.startContainedMount()
	scene, added := filepath.Join(root, "scene"), filepath.Join(root, "added")
	_, readErr := os.ReadFile(scene)
	_, listErr := os.ReadDir(root)
	for call, err := range map[string]error{
		"open": readErr, "opendir": listErr, "create": os.WriteFile(added, nil, 0o644), "mkdir": os.Mkdir(added, 0o755), "symlink": os.Symlink("scene", added),
		"link": os.Link(scene, added), "rename": unix.Rename(scene, added), "unlink": unix.Unlink(scene), "chmod": os.Chmod(scene, 0), "truncate": os.Truncate(scene, 0),
		"setxattr": unix.Setxattr(scene, "user.name", nil, 0),
	} {
		expectErrno(t, call, err, syscall.EACCES)
	}
	expectOutput(t, first.newShellCommand(0, nil, "echo $(ls) $(cat scene)."), true, "scene saved.")

	namespaces := fmt.Sprintf("/proc/%d/ns/", launcherPID)
	expectOutput(t, exec.Command("nsenter", "--pid="+namespaces+"pid_for_children", "--mount="+namespaces+"mnt", "cp", second.getPath("scene"), second.getPath("copy")), true, "")
	harness.RequireNoError(t, harness.CheckContent(first.getPath("copy"), []byte("saved")))

	root, _ = second.startContainedMount("-o", "allow_untraceable_callers")
	harness.RequireNoError(t, harness.CheckContent(filepath.Join(root, "scene"), []byte("saved")))
}

func TestUntraceableCallersWaitForAHealByDefault(t *testing.T) {
	fixture := newMountFixture(t)
	fixture.extraFlags = []string{"--allow-untraceable-callers"}
	arguments := slices.DeleteFunc(fixture.getMountArguments(), func(argument string) bool { return argument == "--on-unreachable=refuse" })
	process := exec.Command(arguments[0], arguments[1:]...)
	harness.RequireNoError(t, process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	harness.WaitUntil(t, "the mount exists", func() error {
		if !fixture.isMounted() {
			return os.ErrNotExist
		}
		return os.WriteFile(fixture.getPath("scene"), nil, 0o644)
	})
	for node := range uint32(3) {
		fixture.cluster.StopNode(node + 1)
	}
	reader := exec.Command("timeout", "-s", "KILL", "--foreground", "12", "sh", "-c", `while cat "$0"; do sleep 0.2; done`, fixture.getPath("scene"))
	if err := reader.Run(); reader.ProcessState.ExitCode() != 128+int(syscall.SIGKILL) {
		t.Errorf("the reader has ended with %v, expected it to wait", err)
	}
}

func TestUntraceableJournalIsRefusedWhileAFormerMountIsInUse(t *testing.T) {
	fixture := newRootMountFixture(t)
	fixture.startProcess()
	database := openTestFile(t, fixture.getPath("shots.db"), os.O_RDWR|os.O_CREATE)
	fixture.stopProcess(syscall.SIGTERM)
	launcher := exec.Command("unshare", slices.Concat([]string{"--pid", "--fork", "--kill-child"}, fixture.getMountArguments(), []string{"--allow-untraceable-callers"})...)
	harness.RequireNoError(t, launcher.Start())
	t.Cleanup(func() { _, _ = launcher.Process.Kill(), launcher.Wait() })
	harness.WaitUntil(t, "the new mount answers", func() error { return os.WriteFile(fixture.getPath("scene"), nil, 0o644) })
	createJournal := func() error { return os.WriteFile(fixture.getPath("shots.db-journal"), nil, 0o644) }
	expectErrno(t, "the creation of a journal", createJournal(), syscall.EIO)
	harness.RequireNoError(t, os.WriteFile(fixture.getPath("art-journal"), nil, 0o644))
	readLock := unix.Flock_t{Type: unix.F_RDLCK, Start: 0x40000002, Len: 510} // This is SQLite's range for readers.
	harness.RequireNoError(t, unix.FcntlFlock(openTestFile(t, fixture.getPath("shots.db"), os.O_RDONLY).Fd(), unix.F_SETLK, &readLock))
	expectErrno(t, "the creation of a journal beside a reader", createJournal(), syscall.EIO)
	expectOutput(t, exec.Command("sqlite3", fixture.getPath("other.db"), "create table shots(name); insert into shots values('saved'); select * from shots"), true, "saved")
	_ = database.Close() // Its mount is dead.
	harness.WaitUntil(t, "a journal needs no lock", createJournal)
}

func TestOpenIsRefusedOnceTheMountHasLostItsRoot(t *testing.T) {
	first, second := startTwoMounts(t)
	harness.RequireNoError(t, os.WriteFile(first.getPath("scene"), nil, 0o644))
	root := int(openTestFile(t, second.mountPoint, os.O_RDONLY).Fd())
	var status unix.Stat_t
	rootPath := second.listMounts()[0].Root
	harness.RequireNoError(t, errors.Join(unix.Fstat(root, &status), second.detachMount()))
	// A mount namespace that a concurrent test has created has a copy of the mount, through which that still reaches its root.
	harness.WaitUntil(t, "no mount namespace shows the root", func() error {
		for path := range procfs.IterateRootPaths(int(unix.Major(status.Dev)), int(unix.Minor(status.Dev)), rootPath) {
			return fmt.Errorf("%s shows it", path)
		}
		return nil
	})
	for name, flags := range map[string]int{"scene": unix.O_RDONLY, "added": unix.O_CREAT | unix.O_WRONLY} {
		descriptor, err := unix.Openat(root, name, flags|unix.O_CLOEXEC, 0o644)
		expectErrno(t, "open of "+name, err, syscall.EACCES)
		_ = unix.Close(descriptor) // It is -1 unless the test has failed.
	}
	expectErrno(t, "access of the refused name", unix.Access(first.getPath("added"), unix.F_OK), syscall.ENOENT)
}
