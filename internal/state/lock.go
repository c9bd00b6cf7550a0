package state

import (
	"math"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

func haveSameOwner(a, b *pb.Lock) bool {
	return a.Mount == b.Mount && a.Owner == b.Owner && a.IsFlock == b.IsFlock
}

// ListConflictingLocks returns the elements of held that keep requested from being granted.
func ListConflictingLocks(held []*pb.Lock, requested *pb.Lock) []*pb.Lock {
	var conflicting []*pb.Lock
	for _, lock := range held {
		isExclusive := lock.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE || requested.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE
		if isExclusive && requested.Type != pb.LockType_LOCK_TYPE_UNLOCK && lock.IsFlock == requested.IsFlock &&
			!haveSameOwner(lock, requested) && lock.Start <= requested.End && requested.Start <= lock.End {
			conflicting = append(conflicting, lock)
		}
	}
	return conflicting
}

// setLock replaces the owner's locks in the requested range, and merges adjacent ones of one type.
func setLock(inode *pb.Inode, operation *pb.Lock, origin *pb.Origin) error {
	requested := operation.CloneVT()
	requested.Mount, requested.Site = origin.GetMount(), origin.GetSite()
	if len(ListConflictingLocks(inode.Locks, requested)) > 0 {
		return syscall.EAGAIN
	}
	start, end := requested.Start, requested.End
	var locks []*pb.Lock
	for _, lock := range inode.Locks {
		isApart := end < math.MaxUint64 && lock.Start > end+1 || start > 0 && lock.End < start-1
		switch {
		case isApart || !haveSameOwner(lock, requested):
			locks = append(locks, lock)
		case lock.Type == requested.Type:
			requested.Start, requested.End = min(requested.Start, lock.Start), max(requested.End, lock.End)
		default:
			if lock.Start < start {
				locks = append(locks, cloneLock(lock, lock.Start, min(lock.End, start-1)))
			}
			if lock.End > end {
				locks = append(locks, cloneLock(lock, max(lock.Start, end+1), lock.End))
			}
		}
	}
	if requested.Type != pb.LockType_LOCK_TYPE_UNLOCK {
		locks = append(locks, requested)
	}
	if len(locks) > fragment.MaxLockCount {
		return syscall.ENOLCK
	}
	inode.Locks = locks
	return nil
}

func cloneLock(lock *pb.Lock, start, end uint64) *pb.Lock {
	clone := lock.CloneVT()
	clone.Start, clone.End = start, end
	return clone
}
