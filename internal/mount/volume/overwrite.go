package volume

import (
	"cmp"
	"context"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// An overwrite is a truncation to 0 bytes that is the first change through a handle. At a byte quota the owner refuses it, and
// the mount buffers it like a write. It is then saved or discarded together with the new bytes. See journal/quota-overwrites.md.
//
// Invariant: a truncation stays unsaved only if it is known to be the change of one handle that still has a descriptor, and it
// removes no refused write. In any other or unknown case it is saved before the call returns.

// CallingThread is the sender of a truncation by path or a Flush. Its functions run only at a quota, and return false if they cannot tell.
type CallingThread struct {
	ID uint32
	// IsInOpen reports whether the thread waits in open(2). The kernel sends O_TRUNC as a truncation by path, after the open.
	IsInOpen func() bool
	// HasWritableDescriptor reports whether the thread has a writable descriptor of the file on this mount.
	HasWritableDescriptor func() bool
}

type callingThreadKey struct{}

// WithCallingThread returns a context for a truncation by path or a Flush.
func WithCallingThread(ctx context.Context, thread CallingThread) context.Context {
	return context.WithValue(ctx, callingThreadKey{}, thread)
}

// recordOpeningThread ends an Open by the thread of handle.
func (handle *Handle) recordOpeningThread() {
	lastHandle := &handle.state.lastWritableHandle
	if isWritable(handle.flags) {
		lastHandle.Store(handle)
	} else if previous := lastHandle.Load(); previous != nil && previous.thread == handle.thread {
		lastHandle.CompareAndSwap(previous, nil) // An O_TRUNC of this open is no change through previous.
	}
}

// findOverwritingHandle returns the handle whose overwrite of file may begin with change, or nil.
func (volume *Volume) findOverwritingHandle(ctx context.Context, file uint64, change *pb.SetAttributes) *Handle {
	if change.Size == nil || *change.Size != 0 || change.Mode != nil || change.Uid != nil || change.Gid != nil || change.AtimeNs != nil {
		return nil
	}
	handle, isBound := ctx.Value(truncatingHandleKey{}).(*Handle)
	if !isBound {
		handle = volume.states.findState(file).lastWritableHandle.Load()
		if thread, isKnown := ctx.Value(callingThreadKey{}).(CallingThread); !isKnown || handle == nil || handle.thread != thread.ID {
			return nil
		}
	}
	if !handle.mayBufferTruncation() {
		return nil
	}
	return handle
}

// mayBufferTruncation is false for a mapped file, because the discard of its buffer would not restore the pages of its mappings.
func (handle *Handle) mayBufferTruncation() bool {
	writer := handle.state.fileWriter.Load()
	return !handle.hasChangedFile.Load() && isWritable(handle.flags) && (writer == nil || !writer.hasMappedLease()) &&
		handle.volume.config.Connection.IsFormatActive(format.Version5)
}

func (writer *fileWriter) hasMappedLease() bool {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.Fence != 0 && writer.isMappedLocked()
}

// retryRefusedTruncation follows the owner's refusal of change, which has starts_overwrite for handle.
func (handle *Handle) retryRefusedTruncation(ctx context.Context, caller *pb.Credentials, change *pb.SetAttributes) (*pb.Reply, error) {
	if thread, isByPath := ctx.Value(callingThreadKey{}).(CallingThread); !isByPath || thread.IsInOpen() {
		return nil, handle.bufferTruncation(ctx, caller)
	}
	change = change.CloneVT()
	change.StartsOverwrite = false
	return handle.volume.sendAttributes(ctx, caller, handle.state.id, change)
}

// bufferTruncation begins an overwrite by caller. With O_DSYNC, the first write commits it.
func (handle *Handle) bufferTruncation(ctx context.Context, caller *pb.Credentials) error {
	return handle.replaceContentAs(WithSynchronousChange(ctx), caller, nil)
}

// hasOnlyTruncation reports whether the buffer has an overwrite without any new bytes. The caller holds operation.
func (writer *fileWriter) hasOnlyTruncation() bool {
	return writer.buffer.IsTruncated() && writer.buffer.GetSize(new(pb.Inode)) == 0
}

// hasOverwriteWithout reports whether the buffer has an overwrite, and no change that can be of handle. The caller holds operation.
func (writer *fileWriter) hasOverwriteWithout(handle *Handle) bool {
	_, hasChange := writer.unsavedHandles[handle]
	return writer.buffer.IsTruncated() && !hasChange && writer.lastMappableHandle == 0 && writer.pending == nil
}

// continuesOverwrite reports whether a Flush closes only a duplicate before the first write, as the redirection of a shell does.
func (handle *Handle) continuesOverwrite(ctx context.Context) bool {
	thread, isKnown := ctx.Value(callingThreadKey{}).(CallingThread)
	writer := handle.state.fileWriter.Load()
	if !isKnown || writer == nil || handle.state.writableCount.Load() != 1 { // With one handle, each writable descriptor is its duplicate.
		return false
	}
	writer.operation.Lock()
	hasOnlyTruncation := writer.hasOnlyTruncation()
	writer.operation.Unlock()
	return hasOnlyTruncation && thread.HasWritableDescriptor()
}

// commitOverwriteWithSize precedes a truncation to size. If that extends a buffered overwrite, the owner accepts both or neither.
// The caller holds operation.
func (writer *fileWriter) commitOverwriteWithSize(ctx context.Context, size uint64) error {
	if ctx.Value(truncatingHandleKey{}) == nil || !writer.buffer.IsTruncated() || writer.isUncertain || size <= writer.buffer.GetSize(new(pb.Inode)) {
		return nil
	}
	if err := cmp.Or(checkFileRange(0, size), getTruncationFailure(ctx), CheckPrecondition(ctx)); err != nil {
		return err
	}
	writer.mutex.Lock()
	writer.buffer.Extend(size, clock.GetWallTime().UnixNano())
	writer.mutex.Unlock()
	err := writer.commitBuffer(commitAndKeep)
	if err != nil && !session.IsOutcomeUnknown(err) {
		writer.discardBuffer(err)
	}
	return err
}
