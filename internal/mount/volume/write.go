package volume

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ErrSizeChanged is the failure of WriteAtEnd.
var ErrSizeChanged = fmt.Errorf("another mount has changed the file's size during the write: %w", syscall.EAGAIN)

// writeRequest is the arguments of one write. An append has its offset once it has succeeded.
type writeRequest struct {
	data              []byte
	offset            uint64
	isAppend, isAtEnd bool
	needsLease        bool
}

func checkFileRange(offset, length uint64) error {
	if offset > fragment.MaxFileSize || length > fragment.MaxFileSize-offset {
		return syscall.EFBIG
	}
	return nil
}

// Write writes all of data at offset, or nothing. It does not retain data.
func (handle *Handle) Write(ctx context.Context, data []byte, offset uint64) error {
	return handle.writeBytes(ctx, &writeRequest{data: data, offset: offset})
}

// WriteAtEnd is Write if size is the size of the file. Otherwise it writes nothing.
func (handle *Handle) WriteAtEnd(ctx context.Context, data []byte, size uint64) error {
	return handle.writeBytes(ctx, &writeRequest{data: data, offset: size, isAtEnd: true})
}

// Append writes all of data at the end of the file, atomically, and returns the offset it chose.
func (handle *Handle) Append(ctx context.Context, data []byte) (offset uint64, err error) {
	write := &writeRequest{data: data, isAppend: true}
	err = handle.writeBytes(ctx, write)
	return write.offset, err
}

// ReplaceContent truncates the file and writes data as one change.
func (handle *Handle) ReplaceContent(ctx context.Context, data []byte) error {
	return handle.replaceContentAs(ctx, handle.caller, data)
}

func (handle *Handle) replaceContentAs(ctx context.Context, caller *pb.Credentials, data []byte) error {
	return handle.changeFile(ctx, nil, func(writer *fileWriter, _ *pb.Inode) error {
		if writer.truncatingCaller = caller; !writer.hasUnsavedState() {
			writer.setTimer(commitInterval) // An earlier close may have set releaseDelay, which would save the truncation alone.
		}
		timeNs := clock.GetWallTime().UnixNano()
		defer handle.volume.writeLosses.beginTruncation(handle.state)() // A discard of the buffer records a new loss.
		writer.buffer.Truncate(timeNs)
		writer.writeLocked(data, 0, timeNs)
		return nil
	})
}

func (handle *Handle) writeBytes(ctx context.Context, write *writeRequest) error {
	if err := checkFileRange(write.offset, uint64(len(write.data))); err != nil || len(write.data) == 0 && !write.isAppend {
		return err
	}
	access := getMandatoryAccess(ctx, handle.state.id)
	if write.needsLease = access != nil || hasPrecondition(ctx); access != nil {
		if err := handle.volume.commitCreates(handle.state.id); err != nil { // fetchLocks needs the file at its owner.
			return err
		}
	}
	defer access.delayLocalLocks(handle.state)()
	return handle.changeFile(ctx, write, func(writer *fileWriter, base *pb.Inode) error {
		if size := writer.buffer.GetSize(base); write.isAppend {
			write.offset = size
		} else if write.isAtEnd && write.offset != size {
			return ErrSizeChanged
		}
		if err := checkFileRange(write.offset, uint64(len(write.data))); err != nil || len(write.data) == 0 {
			return err
		}
		if err := access.checkRange(handle.volume, pb.LockType_LOCK_TYPE_EXCLUSIVE, write.offset, len(write.data)); err != nil {
			return err
		}
		writer.writeLocked(write.data, write.offset, clock.GetWallTime().UnixNano())
		NotifyWriteObserver(ctx, write.offset, len(write.data))
		return nil
	})
}

// changeLeasedFile is fileWriter.changeBuffer with the locking and the O_DSYNC of the handle. If the file is
// contended, the owner executes write instead, which is nil or has the same effect as change.
func (handle *Handle) changeLeasedFile(ctx context.Context, write *writeRequest, change func(writer *fileWriter, base *pb.Inode) error) error {
	if !isWritable(handle.flags) {
		return syscall.EBADF
	}
	handle.hasChangedFile.Store(true)
	writer, startedAt := handle.volume.getFileWriter(handle.state), clock.Now()
	writer.operation.Lock()
	defer writer.operation.Unlock()
	if writer.runLength++; startedAt.Sub(writer.lastChange) >= maxStreamGap {
		writer.runLength, writer.runBytes = 1, 0
	}
	changeBuffer := func(isLeaseOptional bool) error {
		return writer.changeBuffer(ctx, handle, isLeaseOptional, func(base *pb.Inode) error { return change(writer, base) })
	}
	err := writer.runChange(ctx, handle, func() error {
		err := changeBuffer(writer.mayWriteThrough(handle, write) && !write.needsLease)
		if errors.Is(err, errContended) {
			if err = writer.writeThrough(ctx, handle, write); errors.Is(err, syscall.EBUSY) {
				err = changeBuffer(false)
			}
		}
		return err
	})
	if writer.lastChange = clock.Now(); write != nil && err == nil {
		writer.runBytes += len(write.data)
		writer.turn.length += len(write.data)
	}
	return err
}
