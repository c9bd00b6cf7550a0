package volume

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// lockRestartTimeout is how long after an interruption the same request continues its wait. The kernel restarts a
// blocking request after each signal that its process handles.
const lockRestartTimeout = 250 * time.Millisecond

// lockRequestKey identifies a blocking request.
type lockRequestKey struct {
	handle     *Handle
	owner      lockOwner
	lockType   pb.LockType
	start, end uint64
}

// lockWaiter is a position in the queue at the file's owner. One goroutine uses it at a time.
type lockWaiter struct {
	key         lockRequestKey
	awaited     *pb.Lock
	startedAt   clock.Instant
	isRestarted bool
	// reply is nil unless a message is outstanding, which cancel ends.
	reply  chan error
	cancel context.CancelFunc
}

// resumeWaiter returns the waiter of the same request if that has just been interrupted, and otherwise a new one.
func (handle *Handle) resumeWaiter(lock *pb.Lock) lockWaiter {
	key := lockRequestKey{handle, getLockOwner(lock), lock.Type, lock.Start, lock.End}
	if interrupted, isRestarted := handle.state.getLockTable().interruptedWaiters.LoadAndDelete(key); isRestarted {
		waiter := *interrupted.(*lockWaiter)
		waiter.isRestarted = true
		return waiter
	}
	return lockWaiter{key: key, awaited: lock.CloneVT(), startedAt: clock.Now()}
}

// startMessage sends the awaited lock with lockType. Only a poll can have the result nil.
func (waiter *lockWaiter) startMessage(lockType pb.LockType) {
	volume, awaited := waiter.key.handle.volume, waiter.awaited.CloneVT()
	awaited.Mount, awaited.Type = volume.session.GetMountID(), lockType
	inspect := &pb.Inspect{Fragments: []uint64{waiter.key.handle.state.id}, AwaitedLock: awaited, WaitedNs: int64(clock.Now().Sub(waiter.startedAt))}
	ctx, cancel := context.WithCancel(volume.background)
	reply := make(chan error, 1)
	waiter.reply, waiter.cancel = reply, cancel
	finishCleanup := func() {}
	if lockType == pb.LockType_LOCK_TYPE_UNLOCK {
		finishCleanup = volume.beginCleanup()
	}
	go func() {
		defer finishCleanup()
		defer cancel()
		_, err := volume.inspectFirst(ctx, inspect)
		if lockType == pb.LockType_LOCK_TYPE_UNLOCK {
			err = syscall.EAGAIN // After a failure, the position expires.
		}
		reply <- err
	}()
}

// waitForTurn returns EAGAIN if it must be repeated. The poll outlasts ctx, so that frequent signals do not prevent it.
func (waiter *lockWaiter) waitForTurn(ctx context.Context) error {
	if waiter.reply == nil {
		waiter.startMessage(waiter.awaited.Type)
	}
	select {
	case err := <-waiter.reply:
		waiter.reply = nil
		return err
	case <-ctx.Done():
		return session.NewInterruptError(ctx)
	}
}

// withdrawPosition removes the waiter from the queue in the background. A later poll restores its position.
func (waiter *lockWaiter) withdrawPosition() {
	if waiter.reply != nil {
		waiter.cancel()
	}
	waiter.startMessage(pb.LockType_LOCK_TYPE_UNLOCK)
}

// finishCall ends a call that has the result err. Most interrupted requests are never restarted, so only one that
// has been keeps its position for lockRestartTimeout.
func (waiter *lockWaiter) finishCall(err error) {
	switch {
	case errors.Is(err, syscall.EINTR):
		if !waiter.isRestarted {
			waiter.withdrawPosition()
		}
		waiters := &waiter.key.handle.state.getLockTable().interruptedWaiters
		waiters.Store(waiter.key, waiter)
		finishCleanup := func() {}
		if waiter.isRestarted {
			finishCleanup = waiter.key.handle.volume.beginCleanup()
		}
		time.AfterFunc(lockRestartTimeout, func() {
			defer finishCleanup()
			if waiters.CompareAndDelete(waiter.key, waiter) && waiter.isRestarted {
				waiter.withdrawPosition()
				_ = waiter.waitForTurn(context.Background()) // The result of a withdrawal is always EAGAIN.
			}
		})
	case waiter.cancel != nil && (err != nil || waiter.reply != nil):
		waiter.withdrawPosition()
	}
}
