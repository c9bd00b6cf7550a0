package mount

import (
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"
)

// maxAnnouncementCount limits the threads in a truncationFilter.
const maxAnnouncementCount = 16 << 10

var errUnannouncedTruncation = fmt.Errorf("no ftruncate(2) has requested this size: %w", syscall.EPERM)

// truncationFilter tells ftruncate(2) from the truncation with which the kernel undoes a failed asynchronous
// write. That one has the kernel's cached size, and would cut off what other mounts have appended. Their
// SETATTR requests are equal, but only ftruncate(2) first reads the file's capabilities (journal/kernel-writes.md).
type truncationFilter struct {
	announcements *lru.Cache[truncationKey, struct{}]
}

// truncationKey has thread 0 for all threads of another PID namespace.
type truncationKey struct {
	thread uint32
	nodeID uint64
}

func newTruncationFilter() truncationFilter {
	announcements, _ := lru.New[truncationKey, struct{}](maxAnnouncementCount) // It fails only for a size below 1.
	return truncationFilter{announcements}
}

// recordCapabilityRead records a request that may announce an ftruncate(2).
func (filter truncationFilter) recordCapabilityRead(request request) {
	filter.announcements.Add(truncationKey{request.Pid, request.NodeId}, struct{}{})
}

// recordChange records that the thread of request is past any ftruncate(2) that it has announced. For thread 0,
// whose announcement may be another thread's, only a failure counts.
func (filter truncationFilter) recordChange(request request, err error) {
	if request.Pid != 0 || err != nil {
		filter.announcements.Remove(truncationKey{request.Pid, request.NodeId})
	}
}

// checkRequest refuses the kernel's own truncation, whose result the kernel ignores.
func (filter truncationFilter) checkRequest(request request, input *fuse.SetAttrIn) error {
	const truncationFields = fuse.FATTR_SIZE | fuse.FATTR_FH | fuse.FATTR_LOCKOWNER
	isAnnounced := filter.announcements.Contains(truncationKey{request.Pid, request.NodeId})
	filter.recordChange(request, nil)
	if input.Valid == truncationFields && !isAnnounced {
		return errUnannouncedTruncation
	}
	return nil
}
