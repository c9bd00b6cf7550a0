package sim

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// SmallDisk is a tmpfs that is in no mount table, so it ends with this process and the node that uses it.
type SmallDisk struct {
	// Root is a path of the file system, which is valid until Close.
	Root       string
	descriptor int
}

// AttachSmallDisk makes the data directory of node, which must not exist, a link into a new file system of sizeMiB. It needs root.
func (d Directory) AttachSmallDisk(node string, sizeMiB int) (*SmallDisk, error) {
	configuration, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a tmpfs for node %q, which needs root: %w", node, err)
	}
	defer unix.Close(configuration) //nolint:errcheck // Nothing is written through it.
	if err := errors.Join(unix.FsconfigSetString(configuration, "size", fmt.Sprint(sizeMiB, "m")), unix.FsconfigCreate(configuration)); err != nil {
		return nil, err
	}
	descriptor, err := unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	disk := &SmallDisk{Root: fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor), descriptor: descriptor}
	if err := errors.Join(os.Mkdir(disk.Root+"/node", 0o700), os.MkdirAll(d.GetDataDirectory(""), 0o755), os.Symlink(disk.Root+"/node", d.GetDataDirectory(node))); err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	return disk, nil
}

// FillSpace allocates a file outside the data directory until only freeBytes are left, as another program would.
func (disk *SmallDisk) FillSpace(freeBytes int64) error {
	filler, err := os.Create(disk.Root + "/filler")
	if err != nil {
		return err
	}
	defer filler.Close()
	for size := int64(0); ; {
		var space unix.Statfs_t
		if err := unix.Statfs(disk.Root, &space); err != nil {
			return err
		}
		step := min(int64(space.Bavail)*space.Frsize-freeBytes, 16<<20)
		if step <= 0 {
			return nil
		}
		switch err := unix.Fallocate(int(filler.Fd()), 0, size, step); {
		case err == nil:
			size += step
		case !errors.Is(err, unix.ENOSPC) && !errors.Is(err, unix.EINTR): // The node may have taken the space meanwhile.
			return err
		}
	}
}

// FreeSpace undoes FillSpace.
func (disk *SmallDisk) FreeSpace() error { return os.Remove(disk.Root + "/filler") }

// Close ends the validity of Root.
func (disk *SmallDisk) Close() error { return unix.Close(disk.descriptor) }
