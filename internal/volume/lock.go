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

	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/session"
	"github.com/guhl-pictures/roamfs/internal/state"
)

type lockOwner struct {
	id      uint64
	isFlock bool
}

// lockTable lists the owners that may hold locks on one file. The owner site has the ranges.
type lockTable struct {
	// mutex is held during each lock mutation, so their replies are processed in order.
	mutex sync.Mutex
	// holders maps an owner to the handle through which it last locked, or to nil if its release
	// has failed and must be repeated. While it is not empty, it has a reference on the inodeState.
	holders map[lockOwner]*Handle
	// isLocked states that this mount held a lock according to the latest reply.
	isLocked atomic.Bool
}

func (file *inodeState) isLocked() bool {
	table := file.locks.Load()
	return table != nil && table.isLocked.Load()
}

// SetLock takes or releases a lock, of which the caller sets owner, type, start, end, is_flock and
// pid. A conflict is EAGAIN or, with wait, blocks until ctx ends (EINTR).
func (handle *Handle) SetLock(ctx context.Context, lock *pb.Lock, wait bool) error {
	if err := handle.volume.commitCreates(handle.state.id); err != nil {
		return err
	}
	for attempt := 0; ; attempt++ {
		if err := handle.attemptLock(lock); !wait || !errors.Is(err, syscall.EAGAIN) {
			return err
		}
		if lock.IsFlock && attempt == 0 {
			// As on a local disk, a conversion gives up the old lock, or two of them would deadlock.
			if err := handle.attemptLock(newUnlock(lockOwner{lock.Owner, true})); err != nil {
				return err
			}
		}
		if err := waitBeforeRetry(ctx, attempt); err != nil {
			return err
		}
	}
}

func (handle *Handle) attemptLock(lock *pb.Lock) error {
	table := loadOrCreate(&handle.state.locks, func() *lockTable { return &lockTable{holders: map[lockOwner]*Handle{}} })
	table.mutex.Lock()
	defer table.mutex.Unlock()
	owner := lockOwner{lock.Owner, lock.IsFlock}
	holder, mayHold := table.holders[owner]
	if mayHold && holder == nil {
		// The new lock must not be merged with those that a close should have released.
		if err := handle.volume.sendLock(handle.state, newUnlock(owner), nil); err != nil {
			return err
		}
		mayHold = false
	}
	if lock.Type != pb.LockType_LOCK_TYPE_UNLOCK {
		return handle.volume.sendLock(handle.state, lock, handle)
	}
	if !mayHold {
		return nil
	}
	return handle.volume.sendLock(handle.state, lock, holder)
}

func newUnlock(owner lockOwner) *pb.Lock {
	return &pb.Lock{Owner: owner.id, IsFlock: owner.isFlock, End: math.MaxUint64}
}

// sendLock sends one lock mutation, which cannot be abandoned, and records holder for its owner
// while that may hold a lock. The caller holds the table's mutex.
func (volume *Volume) sendLock(file *inodeState, lock *pb.Lock, holder *Handle) error {
	table, owner := file.locks.Load(), lockOwner{lock.Owner, lock.IsFlock}
	mutation := newUpdate(nil, &pb.Operation{Fragment: file.id, Kind: &pb.Operation_SetLock{SetLock: lock}})
	// A lock changes nothing that the caches below hold.
	reply, err := volume.session.Mutate(volume.background, mutation, func([]uint64) {})

	wasEmpty := len(table.holders) == 0
	if err == nil || session.IsOutcomeUnknown(err) {
		table.holders[owner] = holder
	}
	if grant := session.FindGrant(reply, file.id); grant != nil || errors.Is(err, syscall.ESTALE) {
		maps.DeleteFunc(table.holders, func(owner lockOwner, _ *Handle) bool {
			return !slices.ContainsFunc(grant.GetInode().GetLocks(), func(held *pb.Lock) bool {
				return held.Mount == volume.session.GetMountID() && owner == lockOwner{held.Owner, held.IsFlock}
			})
		})
		table.isLocked.Store(len(table.holders) > 0)
	}
	if isEmpty := len(table.holders) == 0; wasEmpty && !isEmpty {
		volume.states.retainState(file.id)
	} else if isEmpty && !wasEmpty {
		volume.states.releaseState(file)
	}
	return err
}

// releaseLocks releases all locks of the selected owners, and those whose release failed before.
func (volume *Volume) releaseLocks(file *inodeState, isSelected func(lockOwner, *Handle) bool) (err error) {
	table := file.locks.Load()
	if table == nil {
		return nil
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for owner, holder := range table.holders {
		if holder == nil || isSelected(owner, holder) {
			err = cmp.Or(err, volume.sendLock(file, newUnlock(owner), nil))
		}
	}
	return err
}

// FindConflictingLock is F_GETLK. It returns nil if lock could be taken. The pid of another mount's lock is 0.
func (handle *Handle) FindConflictingLock(ctx context.Context, lock *pb.Lock) (*pb.Lock, error) {
	volume := handle.volume
	requested := lock.CloneVT()
	requested.Mount = volume.session.GetMountID()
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
