package volume

import (
	"cmp"
	"context"
	"maps"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
)

// synchronousChange is a write or an extension with O_DSYNC. It has no effect if its commit is rejected.
type synchronousChange struct {
	// buffer has received the change, and changeCount is that of the fileWriter after it.
	buffer      *filebuffer.Buffer
	changeCount int
}

type synchronousChangeKey struct{}

// WithSynchronousChange returns a context for one write or extension with O_DSYNC and a WriteHook, and for the Sync that follows it.
// That Sync reports only on the handle's own changes.
func WithSynchronousChange(ctx context.Context) context.Context {
	return context.WithValue(ctx, synchronousChangeKey{}, new(synchronousChange))
}

// getSynchronousChange returns nil if ctx has none.
func getSynchronousChange(ctx context.Context) *synchronousChange {
	change, _ := ctx.Value(synchronousChangeKey{}).(*synchronousChange)
	return change
}

// runChange calls apply, which changes the file, with the commits that O_DSYNC needs. The caller holds operation.
func (writer *fileWriter) runChange(ctx context.Context, handle *Handle, apply func() error) error {
	change := getSynchronousChange(ctx)
	if change == nil && (handle.flags&syscall.O_DSYNC == 0 || getWriteHook(ctx) != nil) {
		return apply()
	}
	// Only a change that is alone in the buffer can be undone without a loss. The refusal of an overwrite also undoes its truncation.
	if writer.buffer.IsDirty() && !writer.hasOnlyTruncation() && handle.getFailure() == nil {
		if err := writer.commitOrDiscard(commitAndKeep); err != nil {
			return err
		}
	}
	if err := apply(); err != nil {
		return err
	}
	applied := synchronousChange{writer.buffer, writer.changeCount}
	if change != nil {
		*change = applied
		return nil
	}
	return writer.commitOrUndo(ctx, applied)
}

// syncChange is Sync after change.
func (handle *Handle) syncChange(ctx context.Context, change synchronousChange) error {
	writer := handle.volume.getFileWriter(handle.state)
	writer.operation.Lock()
	defer writer.operation.Unlock()
	err := writer.commitOrUndo(ctx, change)
	return cmp.Or(handle.reportSyncFailure(), err)
}

// commitOrUndo saves change, or removes it from the buffer if the commit is rejected. The caller holds operation.
func (writer *fileWriter) commitOrUndo(ctx context.Context, change synchronousChange) error {
	if writer.buffer != change.buffer || change.changeCount == 0 && writer.pending == nil {
		return nil // The change is saved, or its handle has the failure.
	}
	err := writer.commitBuffer(commitAndKeep)
	if err == nil || session.IsOutcomeUnknown(err) || writer.buffer != change.buffer || change.changeCount == 0 {
		return err
	}
	if continuation, _ := ctx.Value(continuationKey{}).(*Continuation); continuation != nil {
		continuation.IsApplied = false
	}
	if writer.changeCount > 1 { // A concurrent change cannot be separated from this one.
		writer.discardBuffer(err)
		return err
	}
	unsavedHandles := maps.Clone(writer.unsavedHandles)
	if writer.resetBuffer(); writer.pending != nil {
		writer.unsavedHandles = unsavedHandles // They can still lose the create.
	}
	writer.invalidateDiscardedBytes()
	return err
}
