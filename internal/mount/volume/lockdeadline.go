package volume

import (
	"context"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// lockOutcomeKey names an *atomic.Bool. The grant or the end of the context, whichever sets it first, decides the result of WaitForFlock.
type lockOutcomeKey struct{}

// WaitForFlock is a blocking SetLock of a flock(2) lock that returns as soon as ctx ends. If a request in progress is then
// granted, that is undone before any other lock request on the file, unless it is a downgrade.
func (handle *Handle) WaitForFlock(ctx context.Context, lock *pb.Lock) error {
	var isDecided atomic.Bool
	result := make(chan error, 1)
	go func() { result <- handle.SetLock(context.WithValue(ctx, lockOutcomeKey{}, &isDecided), lock, true) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		if isDecided.Swap(true) {
			return <-result
		}
		return session.NewInterruptError(ctx)
	}
}

// attemptAwaitedLock is attemptLock for a blocking call.
func (handle *Handle) attemptAwaitedLock(ctx context.Context, lock *pb.Lock, isBlocking, mayQueue bool) error {
	isDecided, mayBeAbandoned := ctx.Value(lockOutcomeKey{}).(*atomic.Bool)
	if !mayBeAbandoned {
		return handle.attemptLock(lock, isBlocking, mayQueue)
	}
	if ctx.Err() != nil {
		return session.NewInterruptError(ctx)
	}
	previous := handle.state.getLockTable().confirmed.getFirstPart(lock)
	if err := handle.attemptLock(lock, isBlocking, mayQueue); err != nil || !isDecided.Swap(true) {
		return err
	}
	if previous.Type != lock.Type && previous.Type != pb.LockType_LOCK_TYPE_EXCLUSIVE {
		_ = handle.attemptLock(previous, false, false) // The volume repeats a refused unlock.
	}
	return session.NewInterruptError(ctx)
}
