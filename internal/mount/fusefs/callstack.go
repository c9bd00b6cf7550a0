package fusefs

import (
	"bytes"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
)

// The kernel sends the same GETATTR for stat(2) and for a permission check, which needs no times. The
// kernel stack of the waiting thread tells them apart. Reading it needs CAP_SYS_ADMIN.

// attributeUse is the kernel's reason for a GETATTR.
type attributeUse int

const (
	useUnknown attributeUse = iota
	useForPermission
	useForStat
)

const (
	// The stack is empty while the thread runs, which it does until it has begun to wait for the reply.
	maxStackReadCount = 20
	stackReadInterval = 50 * time.Microsecond
)

// canReadStacks is false too if /proc belongs to another PID namespace than the thread IDs of requests.
var canReadStacks = sync.OnceValue(func() bool {
	self, _ := os.Readlink("/proc/self")
	_, err := os.ReadFile("/proc/self/stack")
	return err == nil && self == strconv.Itoa(os.Getpid())
})

func (request request) getRequester() kernelcache.Requester {
	return kernelcache.Requester{Thread: request.Pid, UID: request.Uid, GID: request.Gid, IsStat: func() bool { return request.getAttributeUse() == useForStat }}
}

// getAttributeUse must be called before the reply.
func (request request) getAttributeUse() attributeUse {
	for count := 0; count < maxStackReadCount && request.Pid != 0 && canReadStacks(); count++ {
		stack, err := os.ReadFile("/proc/" + strconv.Itoa(int(request.Pid)) + "/stack")
		if err != nil || len(stack) > 0 {
			return parseAttributeUse(stack)
		}
		time.Sleep(stackReadInterval)
	}
	return useUnknown
}

// parseAttributeUse looks for the kernel's two inode operations. fuse_getattr may have ended in a tail call.
func parseAttributeUse(stack []byte) attributeUse {
	hasFrame := func(function string) bool { return bytes.Contains(stack, []byte(" "+function+"+")) }
	isPermission, isStat := hasFrame("fuse_permission"), hasFrame("fuse_getattr") || hasFrame("fuse_update_get_attr")
	switch {
	case isPermission == isStat:
		return useUnknown
	case isPermission:
		return useForPermission
	default:
		return useForStat
	}
}
