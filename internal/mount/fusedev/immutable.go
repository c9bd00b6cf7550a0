package fusedev

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// immutableFlag is FS_IMMUTABLE_FL of ioctl_iflags(2).
const immutableFlag = 0x10

// ProtectMountPoint makes the directory mountPoint immutable, so that not even root can save to it while it is uncovered. The flag
// outlasts the mount. An error names why saves remain possible. It does nothing if a roamfs mount covers the directory.
func ProtectMountPoint(mountPoint string) error {
	mountPoint, err := resolveMountPoint(mountPoint)
	if err != nil {
		return err
	}
	if mounts, err := listMounts(mountPoint); err != nil || len(mounts) > 0 {
		return err
	}
	if isMounted, err := mountinfo.Mounted(mountPoint); err != nil || isMounted {
		return cmp.Or(err, fmt.Errorf("another file system is mounted at %q", mountPoint))
	}
	directory, err := os.OpenFile(mountPoint, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	flags, err := unix.IoctlGetUint32(int(directory.Fd()), unix.FS_IOC_GETFLAGS)
	if err == nil && flags&immutableFlag == 0 {
		err = unix.IoctlSetPointerInt(int(directory.Fd()), unix.FS_IOC_SETFLAGS, int(flags|immutableFlag))
	}
	if err != nil && !errors.Is(err, unix.EROFS) {
		return fmt.Errorf("make %q immutable: %w", mountPoint, err)
	}
	names, err := directory.Readdirnames(1)
	if len(names) > 0 {
		return fmt.Errorf("%q contains %q on the local disk: unmount, run \"chattr -i\" on it, and empty it", mountPoint, names[0])
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
