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
	unix.SYS_FALLOCATE, unix.SYS_COPY_FILE_RANGE, unix.SYS_FCHOWN, unix.SYS_FCHOWNAT, unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_FGETXATTR,
}

// truncatingCalls send a SETATTR that checkTruncation passes without a probe.
var truncatingCalls = []int{unix.SYS_FTRUNCATE, unix.SYS_TRUNCATE, unix.SYS_OPENAT}

// recordCapabilityProbe precedes the reply to a request for the length of a file's capabilities.
func (fs *fileSystem) recordCapabilityProbe(request request) {
	call, err := procfs.Thread(request.Pid).ReadSystemCall()
	isKnown := err == nil && !call.MayBe32Bit // On i386, ftruncate has the number of fchown.
	isOtherCall := isKnown && slices.Contains(otherProbingCalls, call.Number)
	isTraceable := isOtherCall || isKnown && slices.Contains(truncatingCalls, call.Number)
	fs.cache.RecordCapabilityProbe(uninterruptible, request.id, !isOtherCall, isTraceable)
	if isKnown && (call.Number == unix.SYS_FALLOCATE || call.Number == unix.SYS_COPY_FILE_RANGE) {
		fs.cache.PrepareAllocation(uninterruptible, request.id)
	}
}

// checkTruncation keeps the kernel's own truncation, whose result the kernel ignores, from changing the size. If the request
// may be either kind, it removes a size from input that the file already has, and refuses another one that the kernel has had.
// It fails for any truncation that meets a dirty page.
func (fs *fileSystem) checkTruncation(request request, input *fuse.SetAttrIn) error {
	mayBeUndo := input.Valid == fuse.FATTR_SIZE|fuse.FATTR_FH|fuse.FATTR_LOCKOWNER
	if mayBeUndo {
		isProbed, isKernelSize := fs.cache.CheckCapabilityProbe(request.id, input.Size)
		call, err := procfs.Thread(request.Pid).ReadSystemCall()
		isExplicit := err == nil && call.Number == unix.SYS_FTRUNCATE
		if mayBeUndo = isKernelSize && !isExplicit; !isExplicit && (!isProbed || err == nil && call.Number == unix.SYS_IO_SUBMIT) {
			return errUnannouncedTruncation
		}
	}
	if err := fs.cache.RequireCleanPages(request.id); err != nil || !mayBeUndo {
		return err
	}
	attributes, err := fs.backend.GetAttributes(uninterruptible, request.id)
	if err == nil && attributes.Size != input.Size {
		return errOvertakenTruncation
	}
	input.Valid &^= fuse.FATTR_SIZE
	return err
}
