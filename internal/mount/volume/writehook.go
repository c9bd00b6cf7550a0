package volume

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
)

// WriteHook is told when a write is about to take effect.
type WriteHook interface {
	// PrepareWrite runs under the write lease, before any read can see the write, and perhaps repeatedly.
	// It may read the file, but must not wait for a mutation without a timeout.
	PrepareWrite()
	// ObserveSize runs if the write extends the buffered file to size, before any read or commit can see that. It must not block.
	ObserveSize(size uint64)
	// ObserveWriteThrough runs after the owner has executed the write. It has recalled this mount's lease before that.
	ObserveWriteThrough()
}

type writeHookKey struct{}

// WithWriteHook returns a context for one write. That write ignores O_DSYNC: the caller first drops its cached
// copies of the changed bytes, and then calls Sync. They would otherwise be stale during the commit, and after its refusal.
func WithWriteHook(ctx context.Context, hook WriteHook) context.Context {
	return context.WithValue(ctx, writeHookKey{}, hook)
}

// getWriteHook returns nil if ctx has none.
func getWriteHook(ctx context.Context) WriteHook {
	hook, _ := ctx.Value(writeHookKey{}).(WriteHook)
	return hook
}

// ReportExtension calls ObserveSize of the WriteHook of ctx, if it has one.
func ReportExtension(ctx context.Context, size uint64) {
	if hook := getWriteHook(ctx); hook != nil {
		hook.ObserveSize(size)
	}
}

// RunWriteHook calls PrepareWrite of the WriteHook of ctx, if it has one.
func RunWriteHook(ctx context.Context) {
	if hook := getWriteHook(ctx); hook != nil {
		hook.PrepareWrite()
	}
}

// WriteObserver is told which bytes a write has replaced under the write lease.
type WriteObserver interface {
	// ObserveWrite runs before any read or other change follows the write. It must not call the volume.
	ObserveWrite(written filebuffer.Range)
}

type writeObserverKey struct{}

// WithWriteObserver returns a context for one write.
func WithWriteObserver(ctx context.Context, observer WriteObserver) context.Context {
	return context.WithValue(ctx, writeObserverKey{}, observer)
}

// NotifyWriteObserver calls the WriteObserver of ctx, if it has one, for length bytes at offset.
func NotifyWriteObserver(ctx context.Context, offset uint64, length int) {
	observer, hasObserver := ctx.Value(writeObserverKey{}).(WriteObserver)
	if hasObserver {
		observer.ObserveWrite(filebuffer.Range{Start: offset, End: offset + uint64(length)})
	}
}
