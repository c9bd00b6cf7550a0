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
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// The kernel splits a large write, and no field of a WRITE says that another part follows. It holds the inode's lock until
// it has sent the last one, so the call has ended once another request has that lock (journal/bug-313-old-pages-during-write.md).

// partTimeout is how long another mount waits for the next part. The call then returns the length of the earlier ones.
const partTimeout = 2 * time.Second

var errStalledWrite = fmt.Errorf("a write has stalled for %v between two of its parts, and the write lease was released: %w", partTimeout, syscall.EINTR)

// splitWrite implements volume.SplitWrite. It can span consecutive calls.
type splitWrite struct {
	fs       *fileSystem
	file     uint64
	hasEnded atomic.Bool

	mutex sync.Mutex
	// These describe the latest part. partCount increases at the start and at the end of each.
	handle, end uint64
	thread      uint32
	partCount   uint64
	activeCount int
	// isStalled states that partTimeout has ended the call, and that its lock is still held.
	isStalled bool
}

func (call *splitWrite) HasEnded() bool { return call.hasEnded.Load() }

func (call *splitWrite) WaitForEnd() {
	defer call.hasEnded.Store(true)
	passed := call.fs.cache.StartLockWait(call.file)
	for isStalled := false; !isStalled; {
		call.mutex.Lock()
		partCount := call.partCount
		call.mutex.Unlock()
		for range partTimeout / time.Millisecond { // A pause of this process does not count.
			select {
			case <-passed:
				return
			case <-time.After(time.Millisecond):
			}
			if call.HasEnded() {
				return
			}
		}
		call.mutex.Lock()
		isStalled = call.activeCount == 0 && call.partCount == partCount
		call.isStalled = isStalled
		call.mutex.Unlock()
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
	call, err := procfs.Thread(request.Pid).ReadSystemCall()
	write, isTransfer := parseTransfer(call)
	return err != nil || !isTransfer || !write.isWrite || write.isVector
}

// beginWritePart returns the context for a WRITE of length bytes that bypasses the page cache. finish must follow unless it fails.
func (fs *fileSystem) beginWritePart(ctx context.Context, request request, input *fuse.WriteIn, length int) (_ context.Context, finish func(), err error) {
	call := fs.getSplitWrite(request.id)
	if call != nil {
		call.mutex.Lock()
		if call.isStalled && call.handle == input.Fh && call.thread == request.Pid && call.end == input.Offset {
			err = errStalledWrite
		}
		if call.isStalled || call.HasEnded() {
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
	case fusedev.OpSetattr, fusedev.OpSetxattr, fusedev.OpFsync, fusedev.OpFallocate: // These have the inode's lock.
		fs.endSplitWrite(request.id)
	case fusedev.OpFlush, fusedev.OpRelease:
		if call := fs.getSplitWrite(request.id); call != nil && call.isClosedBy(request) {
			fs.endSplitWrite(request.id)
		}
	}
}

func (call *splitWrite) isClosedBy(request request) bool {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	if request.Opcode == fusedev.OpFlush {
		return request.Pid != 0 && request.Pid == call.thread
	}
	input, _ := fusedev.ParseInput[fuse.ReleaseIn](request.Request)
	return input.Fh == call.handle
}
