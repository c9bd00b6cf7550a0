package fusefs

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// The kernel sends the same GETATTR for stat(2) and for a permission check, which needs no times. The state of
// the waiting thread can prove that it is one of them. Without a proof, the reply must be right for both.

// sleepTimeout is the time that a thread gets between sending its request and waiting for the reply.
const sleepTimeout = 5 * time.Millisecond

func (request request) getRequester() kernelcache.Requester {
	return kernelcache.Requester{Thread: request.Pid, UID: request.Uid, GID: request.Gid, ReadCallKind: request.readCallKind}
}

// readCallKind must be called before the reply.
func (request request) readCallKind() kernelcache.CallKind {
	if request.isStat() {
		return kernelcache.CallStat
	} else if !procfs.CanReadStacks() || fragment.IsDirectory(request.id) {
		return kernelcache.CallUnknown
	}
	switch stack, _ := procfs.Thread(request.Pid).ReadWhenAsleep("stack", sleepTimeout); { // An empty stack has no frame.
	case isPermissionStack(stack):
		return kernelcache.CallPermissionCheck
	case strings.Contains(stack, "_sys_newfstat+"): // isStat cannot tell its number from that of open on i386.
		return kernelcache.CallStat
	}
	return kernelcache.CallUnknown
}

// isStat reports whether a GETATTR is known to be no permission check. It must be called before the reply.
// A stat checks permissions only on the directories of its path.
func (request request) isStat() bool {
	if fragment.IsDirectory(request.id) {
		return false
	}
	return isStatCall(request.readSystemCall())
}

// readSystemCall returns the content of /proc/TID/syscall, or "". It must be called before the reply.
func (request request) readSystemCall() string {
	call, _ := procfs.Thread(request.Pid).ReadWhenAsleep("syscall", sleepTimeout) // An empty line has no number.
	return call
}

// mayBeRenameCall takes the result of readSystemCall. A worker of io_uring shows any call, with a program counter of 0.
func mayBeRenameCall(call string) bool {
	// These are rename(2) of x86-64, and the three calls of 32-bit programs on x86 and Arm.
	otherRenameNumbers := []int{82, 38, 302, 353, 329, 382}
	const callNumberLimit = 1024
	field, _, _ := strings.Cut(call, " ")
	number, err := strconv.Atoi(field)
	return err != nil || number < 0 || number >= callNumberLimit || strings.HasSuffix(strings.TrimSpace(call), " 0x0") ||
		number == unix.SYS_RENAMEAT || number == unix.SYS_RENAMEAT2 || slices.Contains(otherRenameNumbers, number)
}

// isRenameCall takes the result of readSystemCall.
func isRenameCall(call string) bool {
	const renameCallNumber = 82 // This is rename(2) of x86-64. On arm64 it is a call without a path.
	return hasCallNumber(call, renameCallNumber, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2)
}

func hasCallNumber(call string, numbers ...int) bool {
	field, _, _ := strings.Cut(call, " ")
	number, err := strconv.Atoi(field)
	return err == nil && slices.Contains(numbers, number)
}

// isStatCall takes the content of /proc/TID/syscall, whose number is that of the caller's ABI. These two name no call
// with a permission check in the 32-bit ABI of amd64 or arm64. That of fstat is open on i386.
func isStatCall(call string) bool {
	return hasCallNumber(call, unix.SYS_STATX, unix.SYS_NEWFSTATAT)
}

// isPermissionCheck reports whether a GETATTR is known to be a permission check. It must be called before the reply.
// It waits up to timeout for the thread to sleep. Reading the kernel stack needs CAP_SYS_ADMIN.
func (request request) isPermissionCheck(timeout time.Duration) bool {
	if !procfs.CanReadStacks() {
		return false
	}
	stack, _ := procfs.Thread(request.Pid).ReadWhenAsleep("stack", timeout) // An empty stack has no frame.
	return isPermissionStack(stack)
}

// isPermissionStack looks for the inode operation "permission" of FUSE, which uses only the mode and the owners.
// The kernel calls it through a pointer, and it goes on after the request, so it has a frame of its own.
func isPermissionStack(stack string) bool { return strings.Contains(stack, " fuse_permission+") }
