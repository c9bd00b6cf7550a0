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

// lockPositionTimeout is how long of that time the request stays in the queue, where it delays the others.
const lockPositionTimeout = 20 * time.Millisecond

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
	// reply is nil unless a message is outstanding, which cancel ends. done is closed at its end.
	reply  chan error
	done   <-chan struct{}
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
	waiter.reply, waiter.done, waiter.cancel = reply, ctx.Done(), cancel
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
	case <-waiter.key.handle.volume.closing:
		return session.ErrClosed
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
	if waiter.key.handle.volume.isClosing.Load() { // Close may already be waiting, and then only for the call.
		<-waiter.done
	}
}

// finishCall ends a call that has the result err.
func (waiter *lockWaiter) finishCall(err error) {
	switch {
	case errors.Is(err, syscall.EINTR):
		waiter.suspend()
	case waiter.cancel != nil && (err != nil || waiter.reply != nil):
		waiter.withdrawPosition()
	}
}

// suspend keeps the waiter for a restart. Most interrupted requests get none, and their positions would keep a free lock
// from the others. So only one that has been restarted before stays in the queue, for lockPositionTimeout.
func (waiter *lockWaiter) suspend() {
	waiters := &waiter.key.handle.state.getLockTable().interruptedWaiters
	if !waiter.isRestarted {
		waiter.suspendOutsideQueue()
		return
	}
	finishCleanup := waiter.key.handle.volume.beginCleanup()
	waiters.Store(waiter.key, waiter)
	time.AfterFunc(lockPositionTimeout, func() {
		defer finishCleanup()
		if waiters.CompareAndDelete(waiter.key, waiter) {
			<-waiter.suspendOutsideQueue()
		}
	})
}

// suspendOutsideQueue returns a channel that is closed when the withdrawal has ended.
func (waiter *lockWaiter) suspendOutsideQueue() <-chan struct{} {
	waiters, withdrawn := &waiter.key.handle.state.getLockTable().interruptedWaiters, *waiter
	withdrawn.isRestarted = false
	withdrawn.withdrawPosition()
	waiters.Store(withdrawn.key, &withdrawn)
	time.AfterFunc(lockRestartTimeout, func() { waiters.CompareAndDelete(withdrawn.key, &withdrawn) })
	return withdrawn.done
}

// withdrawWaiters removes the selected interrupted waiters from the queue at once, because their descriptor is closed.
func (table *lockTable) withdrawWaiters(isSelected func(lockOwner, *Handle) bool) {
	for _, value := range table.interruptedWaiters.Range {
		waiter := value.(*lockWaiter)
		if waiter.isRestarted && isSelected(waiter.key.owner, waiter.key.handle) && table.interruptedWaiters.CompareAndDelete(waiter.key, waiter) {
			waiter.withdrawPosition()
		}
	}
}
