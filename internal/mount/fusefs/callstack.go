package fusefs

import (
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
	return kernelcache.Requester{Thread: request.Pid, UID: request.Uid, GID: request.Gid, IsStat: request.isStat}
}

// isStat reports whether a GETATTR is known to be no permission check. It must be called before the reply.
// A stat checks permissions only on the directories of its path.
func (request request) isStat() bool {
	if fragment.IsDirectory(request.id) {
		return false
	}
	call, _ := procfs.Thread(request.Pid).ReadWhenAsleep("syscall", sleepTimeout) // An empty line has no number.
	return isStatCall(call)
}

// isOpenOrStat reports whether the thread is known to be in one of those calls. It must be called before the reply.
func (request request) isOpenOrStat() bool {
	call, _ := procfs.Thread(request.Pid).ReadWhenAsleep("syscall", sleepTimeout) // An empty line has no number.
	return isStatCall(call) || strings.HasPrefix(call, strconv.Itoa(unix.SYS_OPENAT)+" ")
}

// isStatCall takes the content of /proc/TID/syscall, whose number is that of the caller's ABI. These two name no call
// with a permission check in the 32-bit ABI of amd64 or arm64. That of fstat is open on i386.
func isStatCall(call string) bool {
	field, _, _ := strings.Cut(call, " ")
	number, err := strconv.Atoi(field)
	return err == nil && (number == unix.SYS_STATX || number == unix.SYS_NEWFSTATAT)
}

// isPermissionCheck reports whether a GETATTR is known to be a permission check. It must be called before the reply.
// Reading the kernel stack needs CAP_SYS_ADMIN.
func (request request) isPermissionCheck() bool {
	if !procfs.CanReadStacks() {
		return false
	}
	stack, _ := procfs.Thread(request.Pid).ReadWhenAsleep("stack", sleepTimeout) // An empty stack has no frame.
	return isPermissionStack(stack)
}

// isPermissionStack looks for the inode operation "permission" of FUSE, which uses only the mode and the owners.
// The kernel calls it through a pointer, and it goes on after the request, so it has a frame of its own.
func isPermissionStack(stack string) bool { return strings.Contains(stack, " fuse_permission+") }
