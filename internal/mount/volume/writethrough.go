package volume

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Writers that pass a write lease around wait for each other, for up to three round trips each. So the owner of
// a contended file executes small writes itself, all that are waiting at once (journal/contended-writes.md).
const (
	// maxWriteThroughRun is the number of consecutive writes after which a stream takes the lease all the same. It also does above fragment.MaxInlineLength bytes.
	maxWriteThroughRun = 4
	// maxContendedFileCount bounds Volume.contendedFiles. A file that it lacks costs one more round trip.
	maxContendedFileCount = 1024
)

var errContended = errors.New("other mounts are writing the file, so an optional write lease is not acquired")

func (writer *fileWriter) mayWriteThrough(handle *Handle, write *writeRequest) bool {
	isSmall := write != nil && len(write.data) > 0 && writer.runBytes+len(write.data) <= fragment.MaxInlineLength && writer.runLength <= maxWriteThroughRun
	// The owner recalls this mount's own lease, which replaces the kernel's size unless the file is only appended to. Under a
	// lock, that size is the position of the next append, and no other writer is waiting for the write lease.
	return isSmall && (handle.isAppendOnly() || !writer.state.hasExclusiveLock() && !handle.hasMappingLocks())
}

// HasExclusiveLock reports whether this mount has an exclusive lock on any range of file. It never waits for a request.
func (volume *Volume) HasExclusiveLock(file uint64) bool {
	return volume.states.findState(file).hasExclusiveLock()
}

// hasExclusiveLock reports whether the owner has granted this mount one on any range of file.
func (file *inodeState) hasExclusiveLock() bool {
	table := file.locks.Load()
	if table == nil {
		return false
	}
	table.confirmed.mutex.Lock()
	defer table.confirmed.mutex.Unlock()
	return slices.ContainsFunc(table.confirmed.locks, func(lock *pb.Lock) bool { return lock.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE })
}

// writeThrough fails with EBUSY, and has no effect, if write needs the lease. The caller holds operation, and no lease.
func (writer *fileWriter) writeThrough(ctx context.Context, handle *Handle, write *writeRequest) error {
	volume, file, lockLossCount := writer.volume, writer.state.id, writer.state.getLockLossCount()
	if err := handle.getFailure(); err != nil {
		return err
	}
	// An abandoned request may still be queued for sending, so it needs its own bytes.
	operation := &pb.WriteThrough{Data: bytes.Clone(write.data), IsAtEnd: write.isAtEnd, Cleared: volume.getClearedPrivileges(ctx, handle.caller)}
	if !write.isAppend {
		operation.Offset = new(write.offset)
	}
	mutation := newUpdate(handle.caller, &pb.Operation{Fragment: file, Kind: &pb.Operation_WriteThrough{WriteThrough: operation}})
	reply, err := volume.sendUnderLocks(ctx, writer.state, mutation, lockLossCount)
	switch {
	case errors.Is(err, errLockLost):
		return writer.writeThrough(ctx, handle, write) // It fails if the lost locks were those of handle.
	case errors.Is(err, syscall.EAGAIN):
		return ErrSizeChanged
	case err != nil:
		return err
	case reply.IsContended:
		volume.contendedFiles.Add(file, struct{}{})
	default:
		volume.contendedFiles.Remove(file)
	}
	write.offset = reply.WriteOffset
	if hook := getWriteHook(ctx); hook != nil {
		hook.ObserveWriteThrough()
	}
	return nil
}
