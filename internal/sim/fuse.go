package sim

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

const (
	fuseDevice = "/dev/fuse"
	// mountHelper mounts and unmounts for users other than root.
	mountHelper        = "fusermount3"
	installInstruction = "install FUSE 3 (Debian, Ubuntu: sudo apt-get install fuse3; Fedora, RHEL: sudo dnf install fuse3)"
)

// checkFUSE returns an error that says what to do if this user cannot mount through devicePath.
func checkFUSE(devicePath string) error {
	device, err := os.OpenFile(devicePath, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("FUSE is not available to this user: %w: %s, which gives the device mode 0666, or run as root", err, installInstruction)
	}
	if err != nil {
		return fmt.Errorf("FUSE is not available: %w: %s and run \"sudo modprobe fuse\"; a container needs --device /dev/fuse --cap-add SYS_ADMIN",
			err, installInstruction)
	}
	defer device.Close()
	if _, err := exec.LookPath(mountHelper); err != nil && os.Geteuid() != 0 {
		return fmt.Errorf("FUSE is not available: %w: %s", err, installInstruction)
	}
	return nil
}

// DetachMounts lazily unmounts everything at or below path. It never accesses a mount, so it also
// works when the mount's process is dead.
func DetachMounts(path string) error {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(path))
	for index := range mounts {
		err = errors.Join(err, detachMount(mounts[len(mounts)-1-index].Mountpoint))
	}
	return err
}

func detachMount(path string) error {
	if os.Geteuid() == 0 {
		if err := unix.Unmount(path, unix.MNT_DETACH); err != nil {
			return fmt.Errorf("unmount %q: %w", path, err)
		}
	} else if output, err := exec.Command(mountHelper, "-u", "-z", path).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %q: %w: %s", path, err, bytes.TrimSpace(output))
	}
	return nil
}

// abortConnection fails all requests of the FUSE mount at path.
func abortConnection(path string) error {
	if os.Geteuid() == 0 {
		if err := unix.Unmount(path, unix.MNT_FORCE); !errors.Is(err, unix.EBUSY) {
			return err
		}
		return nil // The connection is aborted although the mount stays.
	}
	mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(path))
	for _, mount := range mounts {
		err = errors.Join(err, os.WriteFile(fmt.Sprintf("/sys/fs/fuse/connections/%d/abort", mount.Minor), []byte("1"), 0))
	}
	if err != nil {
		return fmt.Errorf("abort the connection of %q, which needs root or a mounted fusectl: %w; run \"sudo umount -f\" on it", path, err)
	}
	return nil
}

// abortConnections lets the killed processes of the mounts below path exit, see signalTimeout. The
// caller detects a failure by their remaining.
func abortConnections(path string) {
	mounts, _ := mountinfo.GetMounts(mountinfo.PrefixFilter(path))
	for _, mount := range mounts {
		_ = abortConnection(mount.Mountpoint)
	}
}

func checkMounted(path string) error {
	mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(path))
	if err == nil && len(mounts) == 0 {
		return fmt.Errorf("%q is not mounted", path)
	}
	return err
}
