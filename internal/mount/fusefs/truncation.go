package fusefs

import (
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

// maxTruncationStateCount limits the threads in a truncationFilter.
const maxTruncationStateCount = 16 << 10

var errUnannouncedTruncation = fmt.Errorf("no ftruncate(2) has requested this size: %w", syscall.EPERM)

// truncationFilter tells ftruncate(2) from the truncation with which the kernel undoes a failed asynchronous
// write. That one has the kernel's cached size, and would cut off what other mounts have appended. Their
// SETATTR requests are equal, but only ftruncate(2) first reads the file's capabilities (journal/kernel-writes.md).
type truncationFilter struct {
	threads *lru.Cache[truncationKey, truncationState]
}

type truncationState int

const (
	isOpening truncationState = iota + 1
	hasAnnounced
)

// truncationKey has thread 0 for all threads of another PID namespace.
type truncationKey struct {
	thread uint32
	nodeID uint64
}

func (request request) getTruncationKey() truncationKey {
	return truncationKey{request.Pid, request.NodeId}
}

func newTruncationFilter() truncationFilter {
	threads, _ := lru.New[truncationKey, truncationState](maxTruncationStateCount) // It fails only for a size below 1.
	return truncationFilter{threads}
}

// recordCapabilityRead records a request that may announce an ftruncate(2).
func (filter truncationFilter) recordCapabilityRead(request request) {
	state, _ := filter.threads.Peek(request.getTruncationKey())
	if state == isOpening {
		filter.threads.Remove(request.getTruncationKey())
	} else {
		filter.threads.Add(request.getTruncationKey(), hasAnnounced)
	}
}

// recordResult follows each request. It discards the capability reads of other calls than ftruncate(2), except
// for thread 0, where they may be another thread's. A WRITE that succeeds may overlap its thread's next call.
func (filter truncationFilter) recordResult(request request, err error) {
	switch request.Opcode {
	case fusedev.OpOpen: // With O_TRUNC, a capability read follows, but no SETATTR.
		if input, _ := fusedev.ParseInput[fuse.OpenIn](request.Request); input.Flags&syscall.O_TRUNC != 0 && err == nil && request.Pid != 0 {
			filter.threads.Add(request.getTruncationKey(), isOpening)
		}
	case fusedev.OpSetattr, fusedev.OpFallocate:
		if request.Pid != 0 {
			filter.threads.Remove(request.getTruncationKey())
		}
	case fusedev.OpWrite:
		if err != nil {
			filter.threads.Remove(request.getTruncationKey())
		}
	}
}

// checkRequest refuses the kernel's own truncation, whose result the kernel ignores.
func (filter truncationFilter) checkRequest(request request, input *fuse.SetAttrIn) error {
	const truncationFields = fuse.FATTR_SIZE | fuse.FATTR_FH | fuse.FATTR_LOCKOWNER
	if state, _ := filter.threads.Peek(request.getTruncationKey()); input.Valid == truncationFields && state != hasAnnounced {
		return errUnannouncedTruncation
	}
	return nil
}
