package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// stopProcess returns once the mount process has exited.
func (fixture *mountFixture) stopProcess(signal syscall.Signal) {
	harness.RequireNoError(fixture.t, fixture.process.Process.Signal(signal))
	if err := fixture.process.Wait(); signal == syscall.SIGTERM || signal == syscall.SIGINT {
		harness.RequireNoError(fixture.t, err)
	}
}

func (fixture *mountFixture) listMounts() []*mountinfo.Info {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(fixture.mountPoint))
	harness.RequireNoError(fixture.t, err)
	return mounts
}

// watchDirectoryBelow polls for a file in the directory that the first mount will cover. The function that it returns ends that,
// unmounts mountCount times, and requires that the file was never visible before, and is visible then.
func (fixture *mountFixture) watchDirectoryBelow() (finishWatch func(mountCount int)) {
	t, path := fixture.t, fixture.getPath("local")
	harness.RequireNoError(t, os.WriteFile(path, nil, 0o644))
	fixture.startProcess()
	watcher := exec.CommandContext(t.Context(), "sh", "-c", `until [ -e "$0" ]; do :; done`, path)
	harness.RequireNoError(t, watcher.Start())
	return func(mountCount int) {
		_ = watcher.Process.Kill() // Wait reports an earlier exit.
		if watcher.Wait() == nil {
			t.Error("the directory below the mount was visible")
		}
		for range mountCount {
			expectOutput(t, exec.Command("umount", fixture.mountPoint), true, "")
		}
		harness.RequireNoError(t, unix.Access(path, unix.F_OK))
	}
}

func newRootMountFixture(t *testing.T) *mountFixture {
	if os.Geteuid() != 0 {
		t.Skip("only root can mount on a dead mount")
	}
	return newMountFixture(t)
}

// The test needs Linux 6.5.
func TestRestartsNeverUncoverTheDirectoryBelow(t *testing.T) {
	t.Setenv("GOTRACEBACK", "none") // SIGABRT stands for a crash.
	fixture := newRootMountFixture(t)
	finishWatch, expected := fixture.watchDirectoryBelow(), fixture.listMounts()[0]
	for index, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGKILL, syscall.SIGABRT, syscall.SIGTERM, syscall.SIGKILL} {
		if isBusy := index >= 4; isBusy {
			harness.RequireNoError(t, os.WriteFile(fixture.getPath("log"), nil, 0o644))
			openTestFile(t, fixture.getPath("log"), os.O_RDONLY)
		}
		fixture.stopProcess(signal)
		if err := os.WriteFile(fixture.getPath("frame"), nil, 0o644); !errors.Is(err, syscall.ENOTCONN) && !errors.Is(err, syscall.ECONNABORTED) {
			t.Errorf("a save after signal %d returned %v, expected ENOTCONN or ECONNABORTED", signal, err)
		}
		fixture.startProcess()
		mounts := fixture.listMounts()
		if actual := mounts[0]; len(mounts) != 1 || actual.Options != expected.Options || actual.VFSOptions != expected.VFSOptions || actual.Source != expected.Source {
			t.Errorf("after signal %d there are %d mounts, the first is %+v, expected one like %+v", signal, len(mounts), actual, expected)
		}
	}
	fixture.stopProcess(syscall.SIGTERM)
	finishWatch(1)
}

// fsconfig(2) rejects a source of over 255 bytes, so the mount cannot go beneath the dead one, as before Linux 6.5.
func TestRestartsOnTopOfADeadMountKeepAtMostTwo(t *testing.T) {
	fixture := newRootMountFixture(t)
	longPath := filepath.Join(t.TempDir(), strings.Repeat("c", 255))
	harness.RequireNoError(t, os.Symlink(fixture.clusterPath, longPath))
	fixture.clusterPath = longPath
	finishWatch := fixture.watchDirectoryBelow()
	for range 3 {
		fixture.stopProcess(syscall.SIGKILL)
		fixture.startProcess()
	}
	fixture.stopProcess(syscall.SIGTERM)
	finishWatch(2)
}

func TestFailedStartLeavesTheMountPointAsItWas(t *testing.T) {
	fixture := newRootMountFixture(t)
	// The first start fails before it mounts. The second fails afterwards, when it has no descriptors left for the clones of the device.
	failStarts := func() {
		arguments := fixture.getMountArguments()
		expectOutput(t, exec.Command(arguments[0], append(arguments[1:], "-o", "fast")...), false, "unknown mount option")
		expectOutput(t, exec.Command("prlimit", append([]string{"--nofile=32"}, arguments...)...), false, "/dev/fuse: too many open files")
	}
	if failStarts(); fixture.isMounted() {
		t.Fatal("a failed first start has left a mount")
	}
	finishWatch := fixture.watchDirectoryBelow()
	fixture.stopProcess(syscall.SIGTERM)
	failStarts()
	finishWatch(1)
}

// The test runs the unit's commands as systemd does: ExecStopPost follows a failed start too, and a leading "-" ignores a failure.
func TestMountUnitNeverUncoversTheDirectoryBelow(t *testing.T) {
	fixture := newRootMountFixture(t)
	unit, err := os.ReadFile("../packaging/systemd/roamfs-mount@.service")
	harness.RequireNoError(t, err)
	pidPath := filepath.Join(t.TempDir(), "pid")
	replacer := strings.NewReplacer("/usr/bin/roamfs", string(harness.Program), "/etc/roamfs/cluster.toml", fixture.clusterPath,
		"/etc/roamfs/mount.pem", fixture.certificatePath, "$ROAMFS_MOUNT_FLAGS", "--log-file /dev/null", "%f", `"$1"`,
		"/run/roamfs-mount-%i.pid", pidPath, "$MAINPID", "$(cat "+pidPath+")")
	runCommands := func(keys ...string) error {
		for _, key := range keys {
			for _, line := range regexp.MustCompile(`(?m)^`+key+`=(-?)(.*)$`).FindAllStringSubmatch(string(unit), -1) {
				if err := exec.Command("sh", "-c", replacer.Replace(line[2]), "sh", fixture.mountPoint).Run(); err != nil && line[1] == "" {
					return fmt.Errorf("%s: %w", key, err)
				}
			}
		}
		return nil
	}
	finishWatch := fixture.watchDirectoryBelow()
	if runCommands("ExecStartPre", "ExecStart") == nil {
		t.Fatal("the unit has started on a live mount")
	}
	harness.RequireNoError(t, errors.Join(runCommands("ExecStopPost"), os.WriteFile(fixture.getPath("scene"), []byte("saved"), 0o644)))
	fixture.stopProcess(syscall.SIGKILL)
	harness.RequireNoError(t, runCommands("ExecStop", "ExecStopPost", "ExecStartPre", "ExecStart"))
	started, startedErr := os.ReadFile(pidPath)
	harness.RequireNoError(t, errors.Join(startedErr, runCommands("ExecReload")))
	if reloaded, err := os.ReadFile(pidPath); err != nil || string(reloaded) == string(started) {
		t.Errorf("after the reload the PID file has %q (error %v), expected another process than %q", reloaded, err, started)
	}
	harness.RequireNoError(t, unix.Access(fixture.getPath("scene"), unix.R_OK))
	finishWatch(1)
}

// systemd restarts the unit of a line in /etc/fstab with umount and mount.
func TestNoSaveLandsBelowAnFstabMount(t *testing.T) {
	fixture := newRootMountFixture(t)
	t.Cleanup(func() {
		harness.RequireNoError(t, errors.Join(fixture.detachMount(), exec.Command("chattr", "-i", fixture.mountPoint).Run()))
	})
	for _, name := range []string{"first", "second"} {
		helper := exec.Command(string(harness.Program), fixture.clusterPath, fixture.mountPoint, "-o", "_netdev,log_file=/dev/null,cert="+fixture.certificatePath)
		expectOutput(t, helper, true, "")
		harness.RequireNoError(t, errors.Join(os.WriteFile(fixture.getPath(name), nil, 0o644), fixture.detachMount()))
		expectErrno(t, "a save below the mount point", os.WriteFile(fixture.getPath("frame"), nil, 0o644), syscall.EPERM)
		expectErrno(t, "mkdir below the mount point", os.Mkdir(fixture.getPath("shot"), 0o755), syscall.EPERM)
	}
}

func TestStoppedMountFailsItsLockWaiters(t *testing.T) {
	first, second := startTwoMounts(t)
	harness.RequireNoError(t, os.WriteFile(first.getPath("lock"), nil, 0o644))
	holder, waiter := openTestFile(t, first.getPath("lock"), os.O_RDONLY), openTestFile(t, second.getPath("lock"), os.O_RDONLY)
	harness.RequireNoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
	time.AfterFunc(200*time.Millisecond, func() { _ = second.process.Process.Signal(syscall.SIGTERM) })
	if err := unix.Flock(int(waiter.Fd()), unix.LOCK_EX); !errors.Is(err, syscall.ENOTCONN) && !errors.Is(err, syscall.ECONNABORTED) {
		t.Errorf("flock returned %v, expected ENOTCONN or ECONNABORTED", err)
	}
}
