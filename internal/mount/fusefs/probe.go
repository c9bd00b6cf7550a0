package fusefs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
)

const (
	// probeNodeID has home site 0 and is no directory, so it is neither a fragment nor an alias.
	probeNodeID = 2
	// probeRetryDelay separates the probes of a mount whose root cannot be searched, as during a cut.
	probeRetryDelay = 5 * time.Second
)

var errUnsupportedKernel = errors.New("this kernel does not let the mount set a file's cached size, so reads could end early or return zeros")

// checkKernel returns an error if the kernel lacks the undocumented behaviour that package kernelcache
// relies on. It returns nil once a probe has passed, or ctx has ended.
func (fs *fileSystem) checkKernel(ctx context.Context) error {
	for isFirst := true; ; isFirst = false {
		err := fs.probeSizeControl(fs.device.RaiseSize)
		if err == nil || errors.Is(err, errUnsupportedKernel) {
			return err
		}
		if isFirst && ctx.Err() == nil {
			fs.logger.Warn("cannot look up a name in the mount's own root; until that works, sendfile, mmap and SEEK_END can fail on a file that another mount changes", "error", err)
		}
		if clock.SleepFor(ctx, probeRetryDelay) != nil {
			return nil //nolint:nilerr // The mount has ended.
		}
	}
}

// probeSizeControl raises and lowers the kernel's size of an inode that is not in the volume.
func (fs *fileSystem) probeSizeControl(raiseSize func(nodeID, size uint64) error) error {
	const initialSize, loweredSize = 1, 2
	addName := func(size uint64) (string, func()) {
		return fs.internalNames.addName(func(request request) error {
			*fusedev.NewOutput[fuse.EntryOut](request.Request) = fuse.EntryOut{NodeId: probeNodeID, Attr: fuse.Attr{Mode: syscall.S_IFREG, Nlink: 1, Size: size}}
			return nil
		})
	}
	firstName, removeFirstName := addName(initialSize)
	defer removeFirstName()
	secondName, removeSecondName := addName(loweredSize)
	defer removeSecondName()
	return fs.device.UseOwnMount(func(mountPoint string) error {
		descriptor, err := unix.Open(filepath.Join(mountPoint, firstName), unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return os.NewSyscallError("open", err)
		}
		defer func() { _ = unix.Close(descriptor) }() // An O_PATH descriptor has nothing to flush.
		raised := make(chan error)
		go func() { raised <- raiseSize(probeNodeID, kernelcache.SizeMarker) }() // This thread has no descriptor of the device.
		raiseErr := <-raised
		if err := expectKernelSize(descriptor, kernelcache.SizeMarker, fmt.Sprintf("FUSE_NOTIFY_STORE (error %v)", raiseErr)); err != nil {
			return err
		}
		if _, err := getKernelSize(unix.AT_FDCWD, filepath.Join(mountPoint, secondName)); err != nil {
			return err
		}
		return expectKernelSize(descriptor, loweredSize, "a LOOKUP")
	})
}

func expectKernelSize(descriptor int, expected uint64, step string) error {
	size, err := getKernelSize(descriptor, "")
	if err == nil && size != expected {
		return fmt.Errorf("%w: after %s it is %d, expected %d", errUnsupportedKernel, step, size, expected)
	}
	return err
}
