package fusefs

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// The kernel undoes a failed asynchronous write by a truncation to its cached size, which would cut off what other mounts
// have appended. That SETATTR equals the one of ftruncate(2), but no capability probe precedes it (journal/kernel-writes.md).

var (
	errUnannouncedTruncation = fmt.Errorf("no ftruncate(2) has requested this size: %w", syscall.EINTR)
	errOvertakenTruncation   = fmt.Errorf("another mount has changed the file's size during a truncation to its previous size: %w", syscall.EINTR)
)

// otherProbingCalls also ask for the length of a file's capabilities, and truncate nothing.
var otherProbingCalls = []int{
	unix.SYS_FALLOCATE, unix.SYS_FCHOWN, unix.SYS_FCHOWNAT, unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_FGETXATTR,
}

// recordCapabilityProbe precedes the reply to a request for the length of a file's capabilities.
func (fs *fileSystem) recordCapabilityProbe(request request) {
	fs.cache.RecordCapabilityProbe(uninterruptible, request.id, func() bool {
		call, err := procfs.Thread(request.Pid).ReadSystemCall()
		return err != nil || !slices.Contains(otherProbingCalls, call.Number)
	})
}

// checkTruncation keeps the kernel's own truncation, whose result the kernel ignores, from changing the size. If the request
// may be either kind, it removes a size from input that the file already has, and refuses another one that the kernel has had.
func (fs *fileSystem) checkTruncation(request request, input *fuse.SetAttrIn) error {
	if input.Valid != fuse.FATTR_SIZE|fuse.FATTR_FH|fuse.FATTR_LOCKOWNER {
		return nil
	}
	isProbed, isKernelSize := fs.cache.CheckCapabilityProbe(request.id, input.Size)
	if call, err := procfs.Thread(request.Pid).ReadSystemCall(); err == nil && call.Number == unix.SYS_FTRUNCATE {
		return nil
	} else if !isProbed || err == nil && call.Number == unix.SYS_IO_SUBMIT {
		return errUnannouncedTruncation
	} else if !isKernelSize {
		return nil
	}
	attributes, err := fs.backend.GetAttributes(uninterruptible, request.id)
	if err == nil && attributes.Size != input.Size {
		return errOvertakenTruncation
	}
	input.Valid &^= fuse.FATTR_SIZE
	return err
}
