package fusefs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// offsetSource says who chose the offset of a WRITE. The request does not: the kernel sends a call with
// RWF_APPEND as a write at its cached size, and one with RWF_NOAPPEND with the O_APPEND of its descriptor (journal/append-offsets.md).
type offsetSource int

const (
	offsetFromCaller offsetSource = iota
	offsetFromKernel
	// offsetUnknown is that of io_uring, of an io_submit(2) that has both kinds, and of a thread that has gone on to another call.
	offsetUnknown
	// offsetHidden is that of a thread whose system call this process cannot read.
	offsetHidden
)

// copyTargetIndexes has, by system call, the index of the argument with the descriptor that it writes.
var copyTargetIndexes = map[int]int{unix.SYS_SENDFILE: 0, unix.SYS_SPLICE: 2, unix.SYS_COPY_FILE_RANGE: 2}

// errOvertaken has an errno after which most runtimes repeat a synchronous write.
var errOvertaken = fmt.Errorf("another mount has changed the file's size during a write that may have RWF_APPEND: %w", syscall.EINTR)

// errUnknownOffset has the errno of kernels that lack the flag.
var errUnknownOffset = fmt.Errorf("a write with O_APPEND is not at the kernel's file size, and its call cannot be read to confirm RWF_NOAPPEND: %w", syscall.EOPNOTSUPP)

// storeWrite writes data where its caller expects it, and returns that offset.
func (fs *fileSystem) storeWrite(ctx context.Context, request request, input *fuse.WriteIn, data []byte, write *kernelcache.Write) (uint64, error) {
	handle, offset := fs.getHandle(input.Fh), input.Offset
	ctx = fs.requireDatabaseLocks(ctx, fs.cache.ListDentries(request.NodeId), func(lock *sharedLock) bool {
		return lock.owner == input.LockOwner || request.Pid != 0 && request.holdsLock(lock) // The locks of smbd belong to descriptors.
	})
	switch {
	case input.Flags&syscall.O_APPEND != 0:
		return fs.storeAppend(ctx, request, input, data, write)
	case write.IsAtMarker && !isExplicitOffset(request, input):
		return handle.Append(ctx, data)
	case !write.MayBeAtEnd || write.IsAtMarker:
		return offset, handle.Write(ctx, data, offset)
	}
	err := handle.WriteAtEnd(ctx, data, offset)
	if !errors.Is(err, volume.ErrSizeChanged) {
		return offset, err
	}
	write.Suspend()
	switch fs.getOffsetSource(request, input, data) {
	case offsetFromKernel:
		return handle.Append(ctx, data)
	case offsetFromCaller:
		return offset, handle.Write(ctx, data, offset)
	case offsetHidden:
		err = errOvertaken
	case offsetUnknown:
	}
	write.Reject(ctx)
	return offset, err
}

// storeAppend is storeWrite for a descriptor with O_APPEND. It moves data from the offset of the request only with proof that
// the call is an append: the marker as that offset, or a traced call without RWF_NOAPPEND.
func (fs *fileSystem) storeAppend(ctx context.Context, request request, input *fuse.WriteIn, data []byte, write *kernelcache.Write) (uint64, error) {
	handle, offset := fs.getHandle(input.Fh), input.Offset
	if fs.isLeasedSize(ctx, request.id, offset) { // Both kinds then have one result.
		if err := handle.WriteAtEnd(ctx, data, offset); !errors.Is(err, volume.ErrSizeChanged) {
			return offset, err
		}
		write.Suspend()
	}
	source := fs.getOffsetSource(request, input, data)
	switch {
	case source == offsetFromCaller:
		return offset, handle.Write(ctx, data, offset)
	case source == offsetFromKernel, write.IsAtMarker:
		return handle.Append(ctx, data)
	case !fs.cache.MayHaveReadSize(request.id, offset):
		return offset, errUnknownOffset
	case source == offsetHidden && fs.allowsUntraceableCallers: // The shell and stdio would not repeat a plain append that fails.
		return handle.Append(ctx, data)
	}
	err := handle.WriteAtEnd(ctx, data, offset)
	if errors.Is(err, volume.ErrSizeChanged) {
		write.Suspend()
		// Each further change then sets the marker, which is proof. So the repetition need not win a race with the other mounts.
		if file := fs.files.getState(input.Fh); file.kind.NeedsNoLease && !file.isSizeUser.Swap(true) {
			fs.cache.AddSizeUser(request.id)
		}
		write.Reject(ctx)
		fs.cache.StartLockWait(request.id) // After that no append can have read offset, so a repetition with RWF_NOAPPEND fails for good.
	}
	return offset, err
}

// isLeasedSize reports whether file has a lease and size. It includes this mount's buffered writes.
func (fs *fileSystem) isLeasedSize(ctx context.Context, file, size uint64) bool {
	if fs.backend.GetLeaseExpiry(file) == 0 {
		return false
	}
	attributes, err := fs.backend.GetAttributes(ctx, file)
	return err == nil && attributes.Size == size
}

// readWritingCall returns the system call of the thread of a WRITE. Without O_DIRECT, that is the call that has sent it.
func readWritingCall(request request, input *fuse.WriteIn) (procfs.SystemCall, error) {
	if input.Flags&syscall.O_DIRECT == 0 {
		return procfs.Thread(request.Pid).WaitForSystemCall()
	}
	return procfs.Thread(request.Pid).ReadSystemCallOfSubmitter()
}

// isExplicitOffset reports whether the thread of request is known to wait in a positional write at the offset of input.
func isExplicitOffset(request request, input *fuse.WriteIn) bool {
	call, err := readWritingCall(request, input)
	write, isTransfer := parseTransfer(call)
	return err == nil && isTransfer && write.isWrite && !write.isAppend(0) && write.offset == input.Offset
}

// getOffsetSource reads the system call in which the thread of request waits. With O_DIRECT, an asynchronous write that does not extend
// the kernel's size arrives while its thread goes on. An append is such a write if the marker arrives just after it has read its offset.
// So then, and among the writes of io_submit(2), only the caller's memory tells which write has sent the request. A page fault in that
// memory can send a READ of this file, so no Write may be prepared.
func (fs *fileSystem) getOffsetSource(request request, input *fuse.WriteIn, data []byte) offsetSource {
	thread := procfs.Thread(request.Pid)
	call, err := readWritingCall(request, input)
	single, isTransfer := parseTransfer(call)
	isWriteCall, isOwnCall := isTransfer && single.isWrite, input.Flags&syscall.O_DIRECT == 0
	switch {
	case errors.Is(err, procfs.ErrRingWorker) || errors.Is(err, procfs.ErrNoSystemCall):
		return offsetUnknown
	case err != nil || call.MayBe32Bit && !isWriteCall:
		return offsetHidden
	case isWriteCall && isOwnCall && single.isAppend(input.Flags):
		return offsetFromKernel
	case isWriteCall && isOwnCall:
		return offsetFromCaller
	}
	var writes []transfer
	if isWriteCall {
		writes = []transfer{single}
	} else if call.Number == unix.SYS_IO_SUBMIT {
		writes, err = fs.readSubmittedWrites(thread, call.Arguments[1], call.Arguments[2])
	} else if index, isCopy := copyTargetIndexes[call.Number]; isCopy && input.Flags&syscall.O_APPEND == 0 && fs.isDescriptorOf(request, uint32(call.Arguments[index])) {
		return offsetFromCaller
	}
	var isAppended, isPositional bool
	for index := 0; err == nil && index < len(writes); index++ {
		write := &writes[index]
		if !fs.isDescriptorOf(request, write.descriptor) {
			continue
		}
		var flags uint32
		flags, err = write.resolvePosition(thread)
		if write.isAppend(flags) {
			isAppended = isAppended || fs.isPartOf(thread, data, fs.listSegments(thread, *write))
		} else if write.offset <= input.Offset {
			isPositional = isPositional || sliceSegments(fs.listSegments(thread, *write), input.Offset-write.offset, uint64(len(data))) != nil
		}
	}
	switch {
	case err != nil || isAppended == isPositional:
		return offsetUnknown
	case isAppended:
		return offsetFromKernel
	default:
		return offsetFromCaller
	}
}

// isPartOf reports whether data is a part into which the kernel splits the buffers segments of thread.
func (fs *fileSystem) isPartOf(thread procfs.Thread, data []byte, segments []procfs.Segment) (isPart bool) {
	_ = fs.device.UseOwnMount(func(string) error { // Unreadable memory is no match.
		for start := uint64(0); !isPart; start += fusedev.MaxTransferSize {
			parts := sliceSegments(segments, start, uint64(len(data)))
			if parts == nil {
				return nil
			}
			var content []byte
			for _, part := range parts {
				content = append(content, make([]byte, part.Length)...)
				if err := thread.ReadMemory(part.Address, content[uint64(len(content))-part.Length:]); err != nil {
					return err
				}
			}
			isLast := sliceSegments(segments, start, uint64(len(data))+1) == nil
			isPart = bytes.Equal(content, data) && (isLast || len(data) == fusedev.MaxTransferSize)
		}
		return nil
	})
	return isPart
}
