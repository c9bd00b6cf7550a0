package test

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// These are the numbers that Samba's module uses.
const ioctlSetShareMode, useRead, useWrite, denyWrite = 0x52f3, 2, 4, 4 << 8

func TestShareModeHoldsAtAllSitesUntilTheClose(t *testing.T) {
	run := startRemountRun(t)
	localPath, remotePath := run.GetPath("vancouver-1", "file"), run.GetPath("tokyo-1", "file")
	harness.RequireNoError(t, os.WriteFile(localPath, []byte("content"), 0o644))
	expectResult := func(path string, mode int, expected error) {
		t.Helper()
		file := openTestFile(t, path, os.O_RDWR)
		if err := unix.IoctlSetInt(int(file.Fd()), ioctlSetShareMode, mode); !errors.Is(err, expected) {
			t.Errorf("mode %#x on %s gave %v, expected %v", mode, path, err, expected)
		}
		harness.RequireNoError(t, errors.Join(setRangeLock(file, unix.F_WRLCK, 0, 0), unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), file.Close()))
	}
	expectResult(localPath, 8, syscall.EINVAL)
	for _, mode := range []int{useRead | denyWrite, useRead | useWrite | denyWrite} {
		holder := openTestFile(t, localPath, os.O_RDWR)
		harness.RequireNoError(t, unix.IoctlSetInt(int(holder.Fd()), ioctlSetShareMode, mode))
		expectResult(remotePath, useWrite, syscall.EAGAIN)
		run.takeOver()
		for _, site := range []string{"tokyo", "vancouver"} {
			run.RunCommand("move", "--wait", "--to", site, localPath)
			for _, path := range []string{localPath, remotePath} {
				expectResult(path, useWrite, syscall.EAGAIN)
				expectResult(path, useRead, nil)
			}
		}
		if output := string(run.RunCommand("locks", localPath)); !strings.Contains(output, "shared share_mode") {
			t.Errorf("roamfs locks omits the share mode:\n%s", output)
		}
		harness.RequireNoError(t, holder.Close())
		expectResult(remotePath, useWrite|denyWrite, nil)
	}
}
