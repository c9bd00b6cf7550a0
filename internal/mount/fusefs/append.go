package fusefs

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// errUncountedPart is no refusal, because a successful repetition of fsync would then confirm the short count.
var errUncountedPart = fmt.Errorf("a short write has stored more bytes than its count: %w", syscall.EIO)

// writeInOrder is writeFile. The kernel sends all parts of an asynchronous append at once, under the inode's
// lock. Each goes to the true end of the file, so it must wait for the previous one, and fail if that did.
// With RWF_APPEND, a part looks like any other write.
func (fs *fileSystem) writeInOrder(request request) (err error) {
	input, data := fusedev.ParseInput[fuse.WriteIn](request.Request)
	if input.WriteFlags&fuse.WRITE_CACHE != 0 {
		return fs.writeFile(request, len(data), nil)
	}
	if input.Flags&syscall.O_DIRECT == 0 { // An asynchronous write may not have the inode's lock, and a truncation waits for it.
		finishGuard := fs.cache.GuardSize(uninterruptible, request.id)
		defer func() { finishGuard(err == nil && !fs.mayContinue(request, len(data))) }()
	}
	fs.endSplitRead(request)
	fs.device.WaitForWrites(request.NodeId, request.Unique)
	err = fs.getSplitWrite(request.id).getFailure(request, input)
	if err == nil {
		err = fs.writePart(request, input, len(data))
	}
	if errors.Is(err, syscall.EDQUOT) {
		if length := fs.getRegainableLength(input); length > 0 {
			data = data[:length]
			err = fs.writePart(request, input, length)
		}
	}
	if err != nil && fs.mayContinue(request, len(data)) {
		fs.failSplitWrite(request, input, len(data), err)
	}
	return err
}

// getRegainableLength returns the short count for a write that a quota has refused: the bytes that a truncated file may regain, or 0. The write
// had no effect if it has O_DSYNC, so the overwrite would leave the file empty. With O_DIRECT, the later parts may be in flight.
func (fs *fileSystem) getRegainableLength(input *fuse.WriteIn) int {
	handle, isVolumeHandle := fs.getHandle(input.Fh).(*volume.Handle)
	if !isVolumeHandle || input.Flags&(syscall.O_DSYNC|syscall.O_DIRECT) != syscall.O_DSYNC {
		return 0
	}
	size := handle.GetRegainableSize(uninterruptible)
	if size <= input.Offset || size-input.Offset >= uint64(input.Size) {
		return 0
	}
	return int(size - input.Offset)
}

// writePart is writeFile for a WRITE of length bytes that bypasses the page cache. After the failure of a later part, a synchronous
// call returns the length of the earlier ones. If the failed one stays in the buffer, writing the rest must not succeed.
func (fs *fileSystem) writePart(request request, input *fuse.WriteIn, length int) error {
	file := fs.files.getState(input.Fh)
	if err := file.unreportedError.Swap(nil); err != nil {
		file.hasUncountedPart.Store(false)
		return *err
	}
	if !fs.getSplitWrite(request.id).mayBeContinuedBy(request, input) {
		return fs.writeFile(request, length, nil)
	}
	continuation := &volume.Continuation{IsNewCall: func() bool { return fs.isFirstPart(request, input, length) }}
	err := fs.writeFile(request, length, continuation)
	if err != nil && continuation.IsApplied && !continuation.IsNewCall() && !isSubmitting(request, input) {
		file.unreportedError.Store(&err)
		file.hasUncountedPart.Store(true)
	}
	return err
}

// isFirstPart reports whether the WRITE request of length bytes is known to begin its call.
func (fs *fileSystem) isFirstPart(request request, input *fuse.WriteIn, length int) bool {
	thread := procfs.Thread(request.Pid)
	call, err := readWritingCall(request, input)
	write, isTransfer := parseTransfer(call)
	if err != nil || !isTransfer || !write.isWrite || write.isVector || !fs.isDescriptorOf(request, write.descriptor) {
		return false
	}
	flags, err := write.resolvePosition(thread)
	return write.buffer.Length == uint64(length) || err == nil && flags&syscall.O_APPEND == 0 && write.offset == input.Offset
}

// isSubmitting reports whether the thread of request is known to wait for an asynchronous write, which fails if any of its parts does.
func isSubmitting(request request, input *fuse.WriteIn) bool {
	call, err := readWritingCall(request, input)
	return errors.Is(err, procfs.ErrRingWorker) || err == nil && !call.MayBe32Bit && call.Number == unix.SYS_IO_SUBMIT
}

func (backend cacheBackend) WatchBacklog() func() bool { return backend.fs.device.WatchBacklog() }
