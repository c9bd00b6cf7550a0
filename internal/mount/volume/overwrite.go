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

type truncatingThreadKey struct{}

// WithTruncatingThread returns a context for a truncation by path. The kernel sends O_TRUNC as such a truncation, after the open by thread.
func WithTruncatingThread(ctx context.Context, thread uint32) context.Context {
	return context.WithValue(ctx, truncatingThreadKey{}, thread)
}

// findOverwritingHandle returns the handle whose overwrite of file begins with change, or nil.
func (volume *Volume) findOverwritingHandle(ctx context.Context, file uint64, change *pb.SetAttributes) *Handle {
	if change.Size == nil || *change.Size != 0 || change.Mode != nil || change.Uid != nil || change.Gid != nil || change.AtimeNs != nil {
		return nil
	}
	handle, isBound := ctx.Value(truncatingHandleKey{}).(*Handle)
	if !isBound {
		handle = volume.states.findState(file).lastWritableHandle.Load()
		if thread, isKnown := ctx.Value(truncatingThreadKey{}).(uint32); !isKnown || handle == nil || handle.thread != thread {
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

// bufferTruncation begins an overwrite. With O_DSYNC, the first write commits it.
func (handle *Handle) bufferTruncation(ctx context.Context) error {
	return handle.ReplaceContent(WithSynchronousChange(ctx), nil)
}

// hasOnlyTruncation reports whether the buffer has an overwrite without any new bytes. The caller holds operation.
func (writer *fileWriter) hasOnlyTruncation() bool {
	return writer.buffer.IsTruncated() && writer.buffer.GetSize(new(pb.Inode)) == 0
}

// continuesOverwrite reports whether a Flush closes only a duplicate before the first write, as the redirection of a shell does.
func (handle *Handle) continuesOverwrite(ctx context.Context) bool {
	lacksDescriptor, hasCheck := ctx.Value(descriptorCheckKey{}).(func() bool)
	writer := handle.state.fileWriter.Load()
	if !hasCheck || writer == nil {
		return false
	}
	writer.operation.Lock()
	hasOnlyTruncation := writer.hasOnlyTruncation()
	writer.operation.Unlock()
	return hasOnlyTruncation && !lacksDescriptor()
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
