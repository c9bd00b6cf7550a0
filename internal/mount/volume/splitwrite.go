package volume

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// SplitWrite is a call whose bytes arrive in several writes. The write lease is kept until it has ended, so no other mount
// reads or writes between them. A write without it that has a WriteHook ends it too, once that has taken effect.
type SplitWrite interface {
	// HasEnded reports whether no further write belongs to the call.
	HasEnded() bool
	// WaitForEnd returns once HasEnded is true.
	WaitForEnd()
}

type splitWriteKey struct{}

// WithSplitWrite returns a context for a write after which another one of call may follow.
func WithSplitWrite(ctx context.Context, call SplitWrite) context.Context {
	return context.WithValue(ctx, splitWriteKey{}, call)
}

var errLeaseEndedInCall = fmt.Errorf("the write lease has ended between two writes that may be parts of one call: %w", syscall.EINTR)

// Continuation describes a write that may be the next part of the latest SplitWrite. It fails if the earlier parts had another
// lease, as after a fence, because other mounts may have used the file since.
type Continuation struct {
	// IsNewCall reports whether the write is known to be no such part. It must not wait for a request.
	IsNewCall func() bool
	// IsApplied is set once the bytes are in the buffer, where they stay after a refused commit.
	IsApplied bool
}

type continuationKey struct{}

// WithContinuation returns a context for the write of continuation, or ctx if that is nil.
func WithContinuation(ctx context.Context, continuation *Continuation) context.Context {
	if continuation == nil {
		return ctx
	}
	return context.WithValue(ctx, continuationKey{}, continuation)
}

// splitWriteState is guarded by writeLease.operation.
type splitWriteState struct {
	// call is that of the latest write, or nil. awaitedCall is the latest one that has deferred a release.
	call, awaitedCall SplitWrite
	// dueFence is the lease whose release was deferred, and partFence that of the latest write.
	dueFence, partFence uint64
	// closingFence is the latest lease whose release has begun to write pages back.
	closingFence uint64
}

func (state *splitWriteState) isInProgress() bool { return state.call != nil && !state.call.HasEnded() }

// getReleaseMode returns commitAndRelease, unless that release must follow a SplitWrite. The caller holds operation.
func (writer *fileWriter) getReleaseMode() commitMode {
	call, fence := writer.split.call, writer.Fence
	if !writer.split.isInProgress() || writer.isUncertain {
		return commitAndRelease
	}
	if writer.split.dueFence = fence; writer.split.awaitedCall != call {
		writer.split.awaitedCall = call
		go func() {
			call.WaitForEnd()
			_ = writer.releaseFileLease(fence, writer.getReleaseMode) // The timer repeats a refused commit, and the owner its request.
		}()
	}
	return commitAndKeep
}

// isReleaseDue reports whether a release was deferred for a call that has ended. The caller holds operation.
func (writer *fileWriter) isReleaseDue() bool {
	return writer.Fence != 0 && writer.Fence == writer.split.dueFence && !writer.split.isInProgress()
}

// beginWritePart precedes each change of the buffer, and reports whether it may be one of several parts. The caller holds operation, which it can unlock meanwhile.
func (writer *fileWriter) beginWritePart(ctx context.Context) (mayBePart bool, err error) {
	if getWriteHook(ctx) == nil {
		return false, nil
	}
	call, mayContinue := ctx.Value(splitWriteKey{}).(SplitWrite)
	// A series of calls would otherwise keep the lease for good, and no page would be filled during one under a closing lease.
	for released := uint64(0); err == nil && writer.Fence != 0 && writer.Fence != released; {
		if isClosing := writer.Fence == writer.split.closingFence; !writer.isReleaseDue() && (!isClosing || !mayContinue || writer.split.isInProgress()) {
			break
		}
		isCreate := writer.pending != nil
		released, writer.split.dueFence = writer.Fence, 0
		writer.operation.Unlock()
		err = writer.releaseFileLease(released, getUndeferredMode)
		if writer.operation.Lock(); errors.Is(err, session.ErrFenced) && !isCreate { // The handles that wrote have that failure.
			err = nil
		}
	}
	if mayContinue {
		writer.split.call = call
	}
	return mayContinue || ctx.Value(continuationKey{}) != nil, err
}

// partialWrite is a SplitWrite of which a part has taken effect, with the content that precedes it, which lacks the inline bytes.
type partialWrite struct {
	call   SplitWrite
	before *filebuffer.Snapshot
}

// applyWritePart runs change on base. A failure is no end of the call: a WriteAtEnd can be repeated as an Append.
// The caller holds operation and mutex.
func (writer *fileWriter) applyWritePart(ctx context.Context, base *pb.Inode, change func(base *pb.Inode) error) error {
	continuation, _ := ctx.Value(continuationKey{}).(*Continuation)
	if continuation != nil && writer.Fence != writer.split.partFence && !continuation.IsNewCall() {
		return errLeaseEndedInCall
	}
	partial := writer.partial
	if call, _ := ctx.Value(splitWriteKey{}).(SplitWrite); call == nil {
		partial = partialWrite{}
	} else if call != partial.call {
		partial = partialWrite{call, writer.buffer.TakeSnapshot(base, nil)}
	}
	err := change(base)
	if err == nil && getWriteHook(ctx) != nil {
		writer.partial, writer.split.call, writer.split.partFence = partial, partial.call, writer.Fence
	}
	if err == nil && continuation != nil {
		continuation.IsApplied = true
	}
	return err
}

// getPartialWriteLocked returns the zero value if no such call is in progress.
func (writer *fileWriter) getPartialWriteLocked() partialWrite {
	if call := writer.partial.call; call == nil || call.HasEnded() {
		writer.partial = partialWrite{}
	}
	return writer.partial
}

// MayContinueWrite reports whether ctx is from WithSplitWrite.
func MayContinueWrite(ctx context.Context) bool { return ctx.Value(splitWriteKey{}) != nil }
