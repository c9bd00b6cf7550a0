package test

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// systemd runs ExecStopPost after a failed start too, as when the tree is mounted already.
func TestMountUnitRemovesOnlyADeadMount(t *testing.T) {
	_, fixture := startTwoMounts(t)
	unit, err := os.ReadFile("../packaging/systemd/roamfs-mount@.service")
	harness.RequireNoError(t, err)
	line := regexp.MustCompile(`(?m)^ExecStopPost=-(.*)%f$`).FindSubmatch(unit)
	runStopCommand := func() error { return exec.Command("sh", "-c", string(line[1])+`"$1"`, "sh", fixture.mountPoint).Run() }
	if err := runStopCommand(); !fixture.isMounted() {
		t.Fatalf("ExecStopPost has removed a live mount (error %v)", err)
	}
	harness.RequireNoError(t, fixture.process.Process.Kill())
	harness.WaitUntil(t, "ExecStopPost removes the dead mount", func() error {
		if err := runStopCommand(); fixture.isMounted() {
			return errors.Join(err, errors.New("it is mounted"))
		}
		return nil
	})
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
