package workload

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// A client that makes no call while its mount is dead must not find that out later.
func TestMountSwitchesToItsSuccessorWithoutAFailedCall(t *testing.T) {
	mountPoint := t.TempDir()
	mountWithFile := func(content string) error {
		if err := unix.Mount("tmpfs", mountPoint, "tmpfs", 0, ""); err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(mountPoint, "file"), []byte(content), 0o644)
	}
	if err := mountWithFile("1"); errors.Is(err, unix.EPERM) {
		t.Skip("mounting a tmpfs needs CAP_SYS_ADMIN")
	}
	defer unix.Unmount(mountPoint, unix.MNT_DETACH) //nolint:errcheck // The removal of the directory reports a failure.
	mount, err := OpenMount(mountPoint, "")
	if err != nil {
		t.Fatal(err)
	}
	defer mount.Close()
	expectSize := func(stepErr error, expected int64) {
		t.Helper()
		if size, err := mount.GetSize("file"); errors.Join(stepErr, err) != nil || size != expected {
			t.Errorf("the size is %d (error %v), expected %d", size, errors.Join(stepErr, err), expected)
		}
	}
	expectSize(unix.Unmount(mountPoint, unix.MNT_DETACH), 1)
	expectSize(mountWithFile("22"), 2)
}
