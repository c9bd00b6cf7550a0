package volume

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func newByteLock(owner, offset uint64, lockType pb.LockType) *pb.Lock {
	return &pb.Lock{Owner: owner, Type: lockType, Start: offset, End: offset}
}

func TestLostLockFailsEveryCallOnItsHandlesOnly(t *testing.T) {
	const owner, otherOwner, exclusive = 1, 2, pb.LockType_LOCK_TYPE_EXCLUSIVE
	cluster, near, far := startTwoSites(t)
	ctx := t.Context()
	writeByte := func(handle *Handle) error { return handle.Write(ctx, []byte("X"), 0) }
	readByte := func(handle *Handle) error { _, _, err := handle.Read(ctx, make([]byte, 1), 0); return err }
	// Each of these is the first call after the loss. sibling is another descriptor of the same process.
	firstCalls := map[string]func(handle, sibling *Handle) error{
		"write": func(handle, _ *Handle) error { return writeByte(handle) },
		"read":  func(handle, _ *Handle) error { return readByte(handle) },
		"lock again": func(handle, _ *Handle) error {
			requireErrno(t, handle.SetLock(ctx, newByteLock(owner, 1, exclusive), true), 0)
			return writeByte(handle)
		},
		"convert": func(handle, _ *Handle) error {
			return handle.SetLock(ctx, newByteLock(owner, 0, pb.LockType_LOCK_TYPE_SHARED), true)
		},
		"unlock":                   func(handle, _ *Handle) error { return handle.SetLock(ctx, newUnlock(lockOwner{id: owner}), false) },
		"close":                    func(handle, _ *Handle) error { return handle.Flush(ctx, owner) },
		"sync":                     func(handle, _ *Handle) error { return handle.Sync(ctx) },
		"close by another process": func(handle, _ *Handle) error { return handle.Flush(ctx, otherOwner) },
		"truncate": func(handle, _ *Handle) error {
			_, err := far.SetAttributes(ctx, nil, handle.GetFile(), &pb.SetAttributes{Size: new(uint64)})
			return err
		},
		"write to a sibling": func(_, sibling *Handle) error { return errors.Join(sibling.CheckLockOwner(owner), writeByte(sibling)) },
	}
	handles := map[string][3]*Handle{}
	for name := range firstCalls {
		handle := far.createFile(fragment.RootID, name, []byte("saved"))
		requireErrno(t, errors.Join(handle.Flush(ctx, 0), handle.SetLock(ctx, newByteLock(owner, 0, exclusive), false)), 0)
		handles[name] = [3]*Handle{handle, far.openFile(handle.GetFile(), syscall.O_RDWR), far.openFile(handle.GetFile(), syscall.O_RDWR)}
	}
	cluster.SetSiteDown(2, true)
	var group errgroup.Group
	for _, opened := range handles {
		successor := near.openFile(opened[0].GetFile(), syscall.O_RDWR)
		group.Go(func() error { return successor.SetLock(ctx, newByteLock(owner, 0, exclusive), true) })
	}
	requireErrno(t, group.Wait(), 0)
	cluster.SetSiteDown(2, false)

	for name, runCall := range firstCalls {
		handle, sibling, unrelated := handles[name][0], handles[name][1], handles[name][2]
		cluster.WaitUntil("the site is reachable", func() bool { _, err := far.inspectFragment(ctx, handle.GetFile()); return err == nil })
		if err := runCall(handle, sibling); GetErrno(err) != syscall.EIO {
			t.Errorf("%s: got %v, expected EIO", name, err)
		}
		requireErrno(t, unrelated.CheckLockOwner(otherOwner), 0)
		requireErrno(t, unrelated.SetLock(ctx, newByteLock(otherOwner, 2, exclusive), false), 0)
		for _, err := range []error{writeByte(handle), readByte(handle), handle.Sync(ctx)} {
			requireErrno(t, err, syscall.EIO)
		}
		if hasUnlocked := name == "unlock" || name == "close"; (sibling.CheckLockOwner(owner) == nil) != hasUnlocked {
			t.Errorf("%s: the process's other descriptor must fail unless the process gave up its lock", name)
		}
		near.requireContent(handle.GetFile(), []byte("saved"))
		reopened := far.openFile(handle.GetFile(), syscall.O_RDWR)
		requireErrno(t, errors.Join(reopened.CheckLockOwner(owner), writeByte(reopened), writeByte(unrelated), reopened.Sync(ctx)), 0)
		near.requireContent(handle.GetFile(), []byte("Xaved"))
	}
}

func TestWaitersOfTwoSitesGetALockInOrder(t *testing.T) {
	const waiterCount, exclusive = 6, pb.LockType_LOCK_TYPE_EXCLUSIVE
	_, near, far := startTwoSites(t)
	ctx := t.Context()
	holder := near.createFile(fragment.RootID, "lock", nil)
	requireErrno(t, holder.SetLock(ctx, newByteLock(100, 0, exclusive), false), 0)
	var mutex sync.Mutex
	var order []uint64
	var group errgroup.Group
	for owner := range uint64(waiterCount) {
		volume := []testVolume{far, near}[owner%2]
		handle, awaited := volume.openFile(holder.GetFile(), syscall.O_RDWR), newByteLock(owner, 0, exclusive)
		group.Go(func() error {
			if err := handle.SetLock(ctx, awaited, true); err != nil {
				return err
			}
			mutex.Lock()
			order = append(order, owner)
			mutex.Unlock()
			return handle.Release(ctx)
		})
		// A poll of the same waiter returns after its timeout, with the waiter in the queue.
		poll := awaited.CloneVT()
		poll.Mount = volume.session.GetMountID()
		_, err := volume.inspectFirst(ctx, &pb.Inspect{Fragments: []uint64{holder.GetFile()}, AwaitedLock: poll})
		requireErrno(t, err, syscall.EAGAIN)
	}
	requireErrno(t, errors.Join(holder.Release(ctx), group.Wait()), 0)
	if len(order) != waiterCount || !slices.IsSorted(order) {
		t.Errorf("the waiters got the lock in the order %v, expected 0 to %d", order, waiterCount-1)
	}
}

func TestInterruptedWaiterLeavesTheQueue(t *testing.T) {
	const exclusive = pb.LockType_LOCK_TYPE_EXCLUSIVE
	_, near, _ := startTwoSites(t)
	ctx, holder := t.Context(), near.createFile(fragment.RootID, "lock", nil)
	requireErrno(t, holder.SetLock(ctx, newByteLock(1, 0, exclusive), false), 0)
	pollTurn := func(owner uint64) error {
		awaited := newByteLock(owner, 0, exclusive)
		awaited.Mount = near.session.GetMountID()
		_, err := near.inspectFirst(ctx, &pb.Inspect{Fragments: []uint64{holder.GetFile()}, AwaitedLock: awaited})
		return err
	}
	for owner := range uint64(4) {
		waitContext, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
		requireErrno(t, holder.SetLock(waitContext, newByteLock(10+owner, 0, exclusive), true), syscall.EINTR)
		cancel()
	}
	requireErrno(t, holder.SetLock(ctx, newUnlock(lockOwner{id: 1}), false), 0)
	requireErrno(t, pollTurn(3), 0) // Remaining positions would outlast this poll.
}

func TestBlockedWaiterDoesNotDelayAnUpgrade(t *testing.T) {
	_, near, far := startTwoSites(t)
	ctx := t.Context()
	holder := near.createFile(fragment.RootID, "lock", nil)
	requireErrno(t, holder.SetLock(ctx, newByteLock(1, 0, pb.LockType_LOCK_TYPE_SHARED), false), 0)
	waiter := far.openFile(holder.GetFile(), syscall.O_RDWR)
	waitContext, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	result := make(chan error)
	go func() {
		result <- waiter.SetLock(waitContext, newByteLock(2, 0, pb.LockType_LOCK_TYPE_EXCLUSIVE), true)
	}()
	time.Sleep(500 * time.Millisecond)
	requireErrno(t, holder.SetLock(waitContext, newByteLock(1, 0, pb.LockType_LOCK_TYPE_EXCLUSIVE), true), 0)
	requireErrno(t, <-result, syscall.EINTR)
}

func TestHolderKeepsFlockThatItRequestsAgain(t *testing.T) {
	const shared, exclusive = pb.LockType_LOCK_TYPE_SHARED, pb.LockType_LOCK_TYPE_EXCLUSIVE
	_, near, _ := startTwoSites(t)
	newFlock := func(owner uint64, lockType pb.LockType) *pb.Lock {
		return &pb.Lock{Owner: owner, Type: lockType, End: math.MaxUint64, IsFlock: true}
	}
	holder := near.createFile(fragment.RootID, "counter", nil)
	requireErrno(t, holder.SetLock(t.Context(), newFlock(1, exclusive), true), 0)
	waiter, waiterResult := near.openFile(holder.GetFile(), syscall.O_RDWR), make(chan error, 1)
	go func() { waiterResult <- waiter.SetLock(t.Context(), newFlock(2, exclusive), true) }()
	for holder.state.getLockTable().waiterCount.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	for _, lockType := range []pb.LockType{exclusive, shared, shared, exclusive} {
		time.Sleep(50 * time.Millisecond) // The waiter's request reaches the queue of the file's owner.
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		requireErrno(t, holder.SetLock(ctx, newFlock(1, lockType), true), 0)
		cancel()
		if len(waiterResult) > 0 {
			t.Fatalf("the waiter got the lock during the holder's request for %v", lockType)
		}
	}
	requireErrno(t, errors.Join(holder.Release(t.Context()), <-waiterResult), 0)
}

// The kernel restarts a blocking request after each signal that its process handles.
func TestRestartedWaiterKeepsItsPosition(t *testing.T) {
	const exclusive, signalInterval = pb.LockType_LOCK_TYPE_EXCLUSIVE, 20 * time.Millisecond
	_, near, far := startTwoSites(t)
	ctx, holder := t.Context(), near.createFile(fragment.RootID, "lock", nil)
	requireErrno(t, holder.SetLock(ctx, newByteLock(1, 0, exclusive), false), 0)
	handles, winners := []*Handle{far.openFile(holder.GetFile(), syscall.O_RDWR), near.openFile(holder.GetFile(), syscall.O_RDWR)}, make(chan int, 2)
	var group errgroup.Group
	for index, timeout := range []time.Duration{signalInterval, time.Hour} {
		group.Go(func() (err error) {
			for err = syscall.EINTR; errors.Is(err, syscall.EINTR) && ctx.Err() == nil; {
				callContext, cancel := context.WithTimeout(ctx, timeout)
				err = handles[index].SetLock(callContext, newByteLock(2, 0, exclusive), true)
				cancel()
			}
			winners <- index
			return errors.Join(err, handles[index].Release(ctx))
		})
		time.Sleep(time.Second)
	}
	requireErrno(t, errors.Join(holder.Release(ctx), group.Wait()), 0)
	if <-winners != 0 {
		t.Error("the later waiter got the lock first, expected the restarted one")
	}
}

func TestCloseWithdrawsInterruptedWaiters(t *testing.T) {
	const exclusive = pb.LockType_LOCK_TYPE_EXCLUSIVE
	_, near, far := startTwoSites(t)
	ctx, holder := t.Context(), near.createFile(fragment.RootID, "lock", nil)
	requireErrno(t, holder.SetLock(ctx, newByteLock(1, 0, exclusive), false), 0)
	handle := far.openFile(holder.GetFile(), syscall.O_RDWR)
	for range 2 { // The second call is a restart, whose withdrawal is delayed.
		waitContext, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		requireErrno(t, handle.SetLock(waitContext, newByteLock(2, 0, exclusive), true), syscall.EINTR)
		cancel()
	}
	requireErrno(t, errors.Join(far.Close(ctx), holder.SetLock(ctx, newUnlock(lockOwner{id: 1}), false)), 0)
	requireErrno(t, holder.attemptLock(newByteLock(3, 0, exclusive), true, false), 0) // It is refused while an earlier waiter has its turn.
}

func TestWaiterLeavesTheQueueWithItsDescriptorOrVolume(t *testing.T) {
	const exclusive = pb.LockType_LOCK_TYPE_EXCLUSIVE
	_, near, far := startTwoSites(t)
	ctx, holder := t.Context(), near.createFile(fragment.RootID, "lock", nil)
	requireErrno(t, holder.SetLock(ctx, newByteLock(1, 0, exclusive), false), 0)
	blocked, released, result := far.openFile(holder.GetFile(), syscall.O_RDWR), near.openFile(holder.GetFile(), syscall.O_RDWR), make(chan error)
	go func() { result <- blocked.SetLock(ctx, newByteLock(2, 0, exclusive), true) }()
	for range 2 {
		waitContext, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		requireErrno(t, released.SetLock(waitContext, newByteLock(3, 0, exclusive), true), syscall.EINTR)
		cancel()
	}
	requireErrno(t, released.Release(ctx), 0)
	for _, waiter := range holder.state.getLockTable().interruptedWaiters.Range {
		if waiter := waiter.(*lockWaiter); waiter.isRestarted {
			t.Error("the waiter of a closed descriptor has kept its position")
		}
	}
	requireErrno(t, far.Close(ctx), 0)
	if err := <-result; !errors.Is(err, session.ErrClosed) {
		t.Errorf("the blocked request returned %v, expected ErrClosed", err)
	}
	time.Sleep(100 * time.Millisecond) // Release withdraws in the background.
	requireErrno(t, errors.Join(holder.SetLock(ctx, newUnlock(lockOwner{id: 1}), false), holder.attemptLock(newByteLock(4, 0, exclusive), true, false)), 0)
}

func TestCloseReportsDiscardedStores(t *testing.T) {
	_, near, _ := startTwoSites(t)
	handle := near.createFile(fragment.RootID, "mapped", nil)
	handle.ReportLostStores(syscall.ENOSPC)
	requireErrno(t, near.Close(t.Context()), syscall.ENOSPC)
	requireErrno(t, handle.reportFailure(), syscall.ENOSPC)
}

func TestRequestThatIsInterruptedBehindAnotherIsNotSent(t *testing.T) {
	_, near, _ := startTwoSites(t)
	handle, lock := near.createFile(fragment.RootID, "lock", nil), newByteLock(1, 0, pb.LockType_LOCK_TYPE_SHARED)
	requireErrno(t, handle.Sync(t.Context()), 0)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	requireErrno(t, handle.waitForLock(ended, lock, &lockWaiter{}), syscall.EINTR)
	requireErrno(t, handle.waitForLock(ended, lock, &lockWaiter{isRestarted: true}), 0)
}
