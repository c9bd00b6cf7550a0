package fusefs

import (
	"strings"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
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

// stackTimeout is the time that a thread gets between sending its request and waiting for the reply.
const stackTimeout = 5 * time.Millisecond

func (request request) getRequester() kernelcache.Requester {
	return kernelcache.Requester{Thread: request.Pid, UID: request.Uid, GID: request.Gid, IsStat: func() bool { return request.getAttributeUse() == useForStat }}
}

// getAttributeUse must be called before the reply.
func (request request) getAttributeUse() attributeUse {
	if !procfs.CanReadStacks() {
		return useUnknown
	}
	stack, _ := procfs.Thread(request.Pid).ReadWhenAsleep("stack", stackTimeout) // An empty stack has no frame.
	return parseAttributeUse(stack)
}

// parseAttributeUse looks for the kernel's two inode operations. fuse_getattr may have ended in a tail call.
func parseAttributeUse(stack string) attributeUse {
	hasFrame := func(function string) bool { return strings.Contains(stack, " "+function+"+") }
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
