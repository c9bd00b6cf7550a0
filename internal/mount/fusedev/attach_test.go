package fusedev

import (
	"errors"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// Root does not need the helper, but may run it.
func TestHelperPassesDeviceDescriptor(t *testing.T) {
	mountPoint := t.TempDir()
	descriptor, err := attachWithHelper(mountPoint, []string{"subtype=" + subtype, `fsname=a\,b`, "ro"})
	if err != nil {
		t.Fatal(err)
	}
	device := &Device{file: os.NewFile(uintptr(descriptor), devicePath), descriptor: descriptor, mountPoint: mountPoint}
	if err := device.initializeConnection(Options{}); err != nil {
		t.Error(err)
	}
	if mount, err := findMount(mountPoint); err != nil || mount.Source != "a,b" || !strings.HasPrefix(mount.Options, "ro,") {
		t.Errorf("the mount is %+v (error %v), expected a read-only one with source a,b", mount, err)
	}
	if err := errors.Join(device.Close(), device.Unmount()); err != nil {
		t.Error(err)
	}
	if err := device.InvalidateAttributes(1); !errors.Is(err, os.ErrClosed) {
		t.Errorf("a notification after Close returned %v, expected %v", err, os.ErrClosed)
	}
}

func TestMountRejectsBadMountPoints(t *testing.T) {
	for path, expected := range map[string]error{t.TempDir() + "/missing": unix.ENOENT, os.Args[0]: unix.ENOTDIR} {
		if _, err := Mount(path, Options{}); !errors.Is(err, expected) {
			t.Errorf("Mount(%q) returned %v, expected %v", path, err, expected)
		}
	}
}

func TestMissingDeviceErrorNamesThePackage(t *testing.T) {
	if err := checkAvailabilityAt(t.TempDir() + "/fuse"); err == nil || !strings.Contains(err.Error(), "apt install fuse3") {
		t.Fatalf("got error %v, expected installation instructions", err)
	}
}
