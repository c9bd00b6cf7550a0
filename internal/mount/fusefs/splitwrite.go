package fusefs

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// The kernel splits a large write, and no field of a WRITE says that another part follows. It holds the inode's lock until
// it has sent the last one, so the call has ended once another request has that lock (journal/bugs/313-old-pages-during-write.md).

const (
	// partTimeout is how long another mount waits for the next part. The call then returns the length of the earlier ones.
	partTimeout = 2 * time.Second
	// lockQueueDelay lets this process queue for the inode's lock before the thread of a failed call can make another one.
	lockQueueDelay = 50 * time.Millisecond
)

var errStalledWrite = fmt.Errorf("a write has stalled for %v between two of its parts, and the write lease was released: %w", partTimeout, syscall.EINTR)

// splitWrite implements volume.SplitWrite. It can span consecutive calls.
type splitWrite struct {
	fs       *fileSystem
	file     uint64
	hasEnded atomic.Bool
	// lockWait is that of failSplitWrite, or nil.
	lockWait <-chan struct{}

	mutex sync.Mutex
	// These describe the latest part. partCount increases at the start and at the end of each.
	handle, end uint64
	thread      uint32
	partCount   uint64
	activeCount int
	// failure is that of each further part of a call that has ended by an error or by partTimeout, and may still hold the lock.
	failure error
}

func (call *splitWrite) HasEnded() bool { return call.hasEnded.Load() }

func (call *splitWrite) WaitForEnd() {
	defer call.hasEnded.Store(true)
	call.fs.cache.StartLockWait(call.file) // Its request ends call. Its failure proves nothing.
	for isStalled := false; !isStalled; {
		call.mutex.Lock()
		partCount := call.partCount
		call.mutex.Unlock()
		for range partTimeout / time.Millisecond { // A pause of this process does not count.
			if time.Sleep(time.Millisecond); call.HasEnded() {
				return
			}
		}
		call.mutex.Lock()
		if isStalled = call.activeCount == 0 && call.partCount == partCount; isStalled {
			call.failure = errStalledWrite
		}
		call.mutex.Unlock()
	}
}

// getFailure returns nil unless the WRITE request may be the next part of a call that has failed. call may be nil.
func (call *splitWrite) getFailure(request request, input *fuse.WriteIn) error {
	if call == nil {
		return nil
	}
	call.mutex.Lock()
	defer call.mutex.Unlock()
	return call.getFailureLocked(request, input)
}

func (call *splitWrite) getFailureLocked(request request, input *fuse.WriteIn) error {
	if !call.isFollowedBy(request, input) {
		return nil
	}
	return call.failure
}

// isFollowedBy requires mutex.
func (call *splitWrite) isFollowedBy(request request, input *fuse.WriteIn) bool {
	return call.handle == input.Fh && call.thread == request.Pid && call.end == input.Offset
}

// mayBeContinuedBy reports whether the WRITE request may be the next part of call, which may be nil.
func (call *splitWrite) mayBeContinuedBy(request request, input *fuse.WriteIn) bool {
	if call == nil || call.HasEnded() {
		return false
	}
	call.mutex.Lock()
	defer call.mutex.Unlock()
	return call.isFollowedBy(request, input)
}

// failSplitWrite gives err to the parts that follow the WRITE request of length bytes, until its call has released the inode's lock.
func (fs *fileSystem) failSplitWrite(request request, input *fuse.WriteIn, length int, err error) {
	call := &splitWrite{fs: fs, file: request.id, handle: input.Fh, thread: request.Pid, end: input.Offset + uint64(length), failure: err}
	call.hasEnded.Store(true)
	if previous := fs.getSplitWrite(request.id); previous.getFailure(request, input) != nil {
		call.lockWait = previous.lockWait
	}
	fs.endSplitWrite(request.id)
	if call.lockWait == nil || isClosed(call.lockWait) {
		call.lockWait = fs.cache.StartLockWait(request.id) // Its request waits for this handler.
		defer time.Sleep(lockQueueDelay)
	}
	fs.splitWrites.Store(request.id, call)
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// mayContinue reports whether the kernel may have ended the WRITE request of length bytes at one of its limits.
func (fs *fileSystem) mayContinue(request request, length int) bool {
	pageLimit := fs.device.GetPageLimit()
	if length == fusedev.MaxTransferSize || pageLimit >= fusedev.WholeTransferPageCount || length < pageLimit {
		return length == fusedev.MaxTransferSize
	}
	if length > (pageLimit-1)*os.Getpagesize() {
		return true
	}
	input, _ := fusedev.ParseInput[fuse.WriteIn](request.Request)
	call, err := readWritingCall(request, input)
	write, isTransfer := parseTransfer(call)
	return err != nil || !isTransfer || !write.isWrite || write.isVector
}

// beginWritePart returns the context for a WRITE of length bytes that bypasses the page cache. finish must follow unless it fails.
func (fs *fileSystem) beginWritePart(ctx context.Context, request request, input *fuse.WriteIn, length int) (_ context.Context, finish func(), err error) {
	call := fs.getSplitWrite(request.id)
	if call != nil {
		call.mutex.Lock()
		if err = call.getFailureLocked(request, input); call.failure != nil || call.HasEnded() {
			call.mutex.Unlock()
			fs.endSplitWrite(request.id)
			call = nil
		} else {
			defer call.mutex.Unlock()
		}
	}
	mayContinue := err == nil && fs.mayContinue(request, length)
	if call == nil && !mayContinue {
		return ctx, func() {}, err
	} else if call == nil {
		call = &splitWrite{fs: fs, file: request.id}
		defer fs.splitWrites.Store(request.id, call)
	}
	call.handle, call.thread, call.end = input.Fh, request.Pid, input.Offset+uint64(length)
	call.partCount++
	if call.activeCount++; mayContinue {
		ctx = volume.WithSplitWrite(ctx, call)
	}
	return ctx, func() {
		call.mutex.Lock()
		defer call.mutex.Unlock()
		call.partCount++
		if call.activeCount--; !mayContinue {
			call.hasEnded.Store(true)
			fs.splitWrites.CompareAndDelete(call.file, call)
		}
	}, nil
}

// getSplitWrite returns nil if file has none.
func (fs *fileSystem) getSplitWrite(file uint64) *splitWrite {
	value, _ := fs.splitWrites.Load(file)
	call, _ := value.(*splitWrite)
	return call
}

func (fs *fileSystem) endSplitWrite(file uint64) {
	if call := fs.getSplitWrite(file); call != nil {
		call.hasEnded.Store(true)
		fs.splitWrites.CompareAndDelete(file, call)
	}
}

// checkSplitWriteEnd ends the splitWrite that request proves to have returned.
func (fs *fileSystem) checkSplitWriteEnd(request request) {
	switch request.Opcode {
	case fusedev.OpSetattr, fusedev.OpSetxattr, fusedev.OpFsync, fusedev.OpFallocate, fusedev.OpFlush, fusedev.OpRelease:
		if call := fs.getSplitWrite(request.id); call != nil && call.isEndedBy(request) {
			call.hasEnded.Store(true)
			fs.splitWrites.CompareAndDelete(request.id, call)
		}
	}
}

func (call *splitWrite) isEndedBy(request request) bool {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	switch {
	case request.Opcode == fusedev.OpRelease:
		input, _ := fusedev.ParseInput[fuse.ReleaseIn](request.Request)
		return input.Fh == call.handle
	case call.failure != nil: // The parts of an asynchronous call can be waiting for their handlers.
		return false
	case request.Opcode == fusedev.OpFlush:
		return request.Pid != 0 && request.Pid == call.thread
	default: // These have the inode's lock.
		return true
	}
}
