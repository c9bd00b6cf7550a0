package volume

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

type lockOwner struct {
	id      uint64
	isFlock bool
}

func getLockOwner(lock *pb.Lock) lockOwner { return lockOwner{lock.Owner, lock.IsFlock} }

// lockTable lists the owners that may hold locks on one file.
type lockTable struct {
	// mutex is held during each lock mutation, so their replies are processed in order.
	mutex sync.Mutex
	// commitMutex is held during each commit of delegated locks. It follows mutex.
	commitMutex sync.Mutex
	// holders maps an owner to the handle through which it last locked, or to nil if its release
	// has failed and must be repeated. While it is not empty, it has a reference on the inodeState.
	holders map[lockOwner]*Handle
	// refusedRanges has, as shared locks, the ranges of the requests whose outcome is unknown.
	refusedRanges []*pb.Lock
	// unsavedHolders has the processes whose unlock still waits for saveProtectedWrites, also after a refusal.
	unsavedHolders []uint32
	// waiterCount is the number of blocking requests that have met a conflict.
	waiterCount atomic.Int64
	confirmed   confirmedLocks
	// mandatoryAccesses is held for reading during each mandatoryAccess.
	mandatoryAccesses sync.RWMutex
	// interruptedWaiters maps a lockRequestKey to its *lockWaiter for lockRestartTimeout.
	interruptedWaiters sync.Map
}

func (file *inodeState) getLockTable() *lockTable {
	return loadOrCreate(&file.locks, func() *lockTable { return &lockTable{holders: map[lockOwner]*Handle{}} })
}

// SetLock takes or releases a lock, of which the caller sets owner, type, start, end, is_flock and
// pid. A conflict is EAGAIN or, with wait, blocks until ctx ends (EINTR). Waiters get the lock in
// their order of arrival at the file's owner.
func (handle *Handle) SetLock(ctx context.Context, lock *pb.Lock, wait bool) error {
	if fragment.IsSealed(handle.state.id) {
		return checkSealedLock(lock)
	}
	if wait && lock.Type != pb.LockType_LOCK_TYPE_UNLOCK && ctx.Err() != nil {
		return session.NewInterruptError(ctx)
	}
	if err := handle.volume.commitCreates(handle.state.id); err != nil {
		return err
	}
	table := handle.state.getLockTable()
	if mappings := handle.volume.config.Mappings; mappings != nil && !lock.IsFlock && mappings.HasPages(handle.state.id) { // They can predate the open.
		handle.recordMapping(handle.opened)
	}
	handle.volume.lockedMappings.addFile(handle.state)
	defer table.waitForMandatoryAccesses()
	if !wait {
		return handle.tryLock(ctx, lock)
	}
	defer handle.volume.beginCleanup()()
	waiter := handle.resumeWaiter(lock)
	err := handle.waitForLock(ctx, lock, &waiter)
	waiter.finishCall(err)
	return err
}

func (handle *Handle) waitForLock(ctx context.Context, lock *pb.Lock, waiter *lockWaiter) error {
	table := handle.state.getLockTable()
	table.mutex.Lock()
	if lock.Type != pb.LockType_LOCK_TYPE_UNLOCK && ctx.Err() != nil && !waiter.isRestarted { // A restarted call makes its attempt, or frequent signals could starve it.
		table.mutex.Unlock()
		return session.NewInterruptError(ctx)
	}
	// The holder of a flock(2) lock does not queue: only a real conflict may cost it that lock.
	mayQueue := !lock.IsFlock || table.holders[getLockOwner(lock)] == nil
	err := handle.attemptAwaitedLock(ctx, lock, mayQueue, mayQueue)
	if !errors.Is(err, syscall.EAGAIN) {
		table.mutex.Unlock()
		return err
	}
	table.waiterCount.Add(1)
	defer table.waiterCount.Add(-1)
	if lock.IsFlock {
		// As on a local disk, a conversion gives up the old lock, or two of them would deadlock.
		err = cmp.Or(handle.attemptLock(newUnlock(getLockOwner(lock)), false, false), err)
	}
	table.mutex.Unlock()
	for errors.Is(err, syscall.EAGAIN) {
		if err = waiter.waitForTurn(ctx); err == nil {
			table.mutex.Lock()
			err = handle.attemptAwaitedLock(ctx, lock, true, false)
			table.mutex.Unlock()
		}
	}
	return err
}

// tryLock gives EAGAIN only for a lock whose descriptor was open during the call. It waits for the holders without
// the table's mutex, which their own closes may be waiting for.
func (handle *Handle) tryLock(ctx context.Context, lock *pb.Lock) error {
	attempt := func() error {
		table := handle.state.getLockTable()
		table.mutex.Lock()
		defer table.mutex.Unlock()
		return handle.attemptLock(lock, false, false)
	}
	if err := attempt(); !errors.Is(err, syscall.EAGAIN) {
		return err
	}
	if conflict, err := handle.FindConflictingLock(ctx, lock); err != nil || conflict != nil {
		return cmp.Or[error](err, syscall.EAGAIN)
	}
	return attempt()
}

// releaseClosedLocks returns once the locks of the descriptors of file that are closed now have been released, or their release has failed.
func (volume *Volume) releaseClosedLocks(file *inodeState) error {
	if wait := volume.config.WaitForCloses; wait != nil {
		wait(file.id)
	}
	return volume.releaseLocks(file, func(lockOwner, *Handle) bool { return false })
}

// attemptLock sends one request. With mayQueue, it gives EAGAIN without one if this mount knows of a
// conflict: a row of failing requests would delay the unlock that they wait for. The caller holds the table's mutex.
func (handle *Handle) attemptLock(lock *pb.Lock, isBlocking, mayQueue bool) error {
	table, owner := handle.state.getLockTable(), getLockOwner(lock)
	holder, mayHold := table.holders[owner]
	if mayHold && holder == nil {
		// The new lock must not be merged with those that a close should have released.
		if err := handle.volume.sendLock(handle.state, newUnlock(owner), nil, false); err != nil {
			return err
		}
		mayHold = false
	}
	if lock.Type == pb.LockType_LOCK_TYPE_UNLOCK {
		var err error
		if !lock.IsFlock {
			_ = handle.CheckLockOwner(lock.Owner) // The handle keeps the failure.
		}
		checkLoss := handle.state.prepareLossCheck(lock)
		if mayHold {
			err = handle.volume.sendLock(handle.state, lock, holder, false)
		}
		return cmp.Or(handle.getLockFailure(), err, checkLoss())
	}
	if err := handle.volume.checkOpen(); err != nil {
		return err // Close takes the table's mutex only once.
	}
	if handle.isConvertingLostLock(lock) {
		return errLockLost
	}
	if mayQueue && (table.waiterCount.Load() > 0 || table.confirmed.hasConflict(lock)) {
		return syscall.EAGAIN
	}
	return handle.volume.sendLock(handle.state, lock, handle, isBlocking)
}

// IsLockLost reports whether err is the failure of a call that has relied on a lost lock.
func IsLockLost(err error) bool { return errors.Is(err, errLockLost) }

func newUnlock(owner lockOwner) *pb.Lock {
	return &pb.Lock{Owner: owner.id, IsFlock: owner.isFlock, End: math.MaxUint64}
}

// sendLock sends one lock mutation, which cannot be abandoned, and records holder for its owner
// while that may hold a lock. The caller holds the table's mutex.
func (volume *Volume) sendLock(file *inodeState, lock *pb.Lock, holder *Handle, isBlocking bool) error {
	table := file.getLockTable()
	wasEmpty := len(table.holders) == 0
	defer func() {
		isEmpty := len(table.holders) == 0
		if isEmpty {
			volume.lockedFiles.Delete(file)
		}
		if wasEmpty && !isEmpty {
			volume.states.retainState(file.id)
		} else if isEmpty && !wasEmpty {
			volume.states.releaseState(file)
		}
	}()
	if volume.changeDelegatedLock(file, lock, holder) {
		return nil
	}
	reply, err := volume.exchangeLock(file, lock, holder, isBlocking)
	if errors.Is(err, errLockLost) && !holder.isConvertingLostLock(lock) {
		reply, err = volume.exchangeLock(file, lock, holder, isBlocking) // The handles that relied on them have the failure.
	}

	if err == nil || session.IsOutcomeUnknown(err) {
		table.holders[getLockOwner(lock)] = holder
	}
	if session.IsOutcomeUnknown(err) {
		table.refusedRanges = state.ReplaceLocks(table.refusedRanges, cloneWithType(lock, pb.LockType_LOCK_TYPE_SHARED))
	}
	if grant := session.FindGrant(reply, file.id); grant != nil || errors.Is(err, syscall.ESTALE) {
		maps.DeleteFunc(table.holders, func(owner lockOwner, _ *Handle) bool {
			return !slices.ContainsFunc(grant.GetInode().GetLocks(), func(held *pb.Lock) bool {
				return held.Mount == volume.session.GetMountID() && owner == getLockOwner(held)
			})
		})
	}
	return err
}

// exchangeLock is the mutation of sendLock, with its effect on the confirmed locks.
func (volume *Volume) exchangeLock(file *inodeState, lock *pb.Lock, holder *Handle, isBlocking bool) (*pb.Reply, error) {
	confirmed := &file.getLockTable().confirmed
	err := volume.saveProtectedWrites(file, lock)
	if err == nil {
		err = volume.commitAllDelegatedLocks(file)
	}
	if err != nil {
		if lock.Type == pb.LockType_LOCK_TYPE_UNLOCK {
			volume.recordRefusedUnlock(file, lock)
		}
		return nil, err
	}
	if lock.Type != pb.LockType_LOCK_TYPE_UNLOCK && holder.isConvertingLostLock(lock) { // The commit has found the loss.
		return nil, errLockLost
	}
	if lock.Type == pb.LockType_LOCK_TYPE_SHARED { // The caller of a failed downgrade relies on its exclusive lock.
		if err := file.prepareLossCheck(lock)(); err != nil {
			return nil, err
		}
	}
	condition := confirmed.beginRequest(lock)
	defer confirmed.endRequest()
	operation := &pb.Operation{Fragment: file.id, Kind: &pb.Operation_SetLock{SetLock: volume.markMappingGuard(file.id, lock)}, RequireLock: condition.isRequired, IsBlocking: isBlocking}
	// A lock changes nothing that the caches below hold.
	reply, err := volume.session.Mutate(volume.background, newUpdate(nil, operation), func([]uint64) {})
	if condition.isRequired && errors.Is(err, session.ErrFenced) {
		volume.reportLockLoss(file, condition)
		return nil, errLockLost
	}
	if err != nil || lock.Type == pb.LockType_LOCK_TYPE_UNLOCK {
		return reply, err
	}
	grant := session.FindGrant(reply, file.id)
	if grant == nil {
		if grant, err = volume.inspectFragment(volume.background, file.id); err != nil {
			return nil, err
		}
	}
	confirmed.addLock(lock, holder, grant.Inode)
	return reply, nil
}

// releaseLocks releases all locks of the selected owners, and those whose release failed before.
func (volume *Volume) releaseLocks(file *inodeState, isSelected func(lockOwner, *Handle) bool) (err error) {
	table := file.locks.Load()
	if table == nil {
		return nil
	}
	table.withdrawWaiters(isSelected)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for owner, holder := range table.holders {
		if holder == nil || isSelected(owner, holder) {
			err = cmp.Or(err, volume.sendLock(file, newUnlock(owner), nil, false))
		}
	}
	return err
}

// FindConflictingLock is F_GETLK. It returns nil if lock could be taken. The pid of another mount's lock is 0.
func (handle *Handle) FindConflictingLock(ctx context.Context, lock *pb.Lock) (*pb.Lock, error) {
	if fragment.IsSealed(handle.state.id) {
		return nil, nil
	}
	volume := handle.volume
	if lock.Type == pb.LockType_LOCK_TYPE_SHARED && volume.isSharedLockFree(handle.state.id) {
		return nil, nil
	}
	requested := lock.CloneVT()
	requested.Mount = volume.session.GetMountID()
	// The file's owner asks only the other mounts for their closes.
	if handle.state.locks.Load() != nil {
		if err := volume.releaseClosedLocks(handle.state); err != nil {
			return nil, err
		}
	}
	grant, err := volume.inspectWithLock(ctx, handle.state.id, requested)
	if err != nil {
		return nil, err
	}
	conflicting := state.ListConflictingLocks(grant.Inode.Locks, requested)
	if len(conflicting) == 0 {
		return nil, nil
	}
	if conflicting[0].Mount != requested.Mount {
		conflicting[0].Pid = 0
	}
	return conflicting[0], nil
}
