package state

import (
	"math"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// HaveSameOwner reports whether a and b belong to one process or open file description.
func HaveSameOwner(a, b *pb.Lock) bool {
	return a.Mount == b.Mount && a.Owner == b.Owner && a.IsFlock == b.IsFlock
}

// ListConflictingLocks returns the elements of held that keep requested from being granted.
func ListConflictingLocks(held []*pb.Lock, requested *pb.Lock) []*pb.Lock {
	var conflicting []*pb.Lock
	for _, lock := range held {
		isExclusive := lock.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE || requested.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE
		if isExclusive && requested.Type != pb.LockType_LOCK_TYPE_UNLOCK && lock.IsFlock == requested.IsFlock &&
			!HaveSameOwner(lock, requested) && lock.Start <= requested.End && requested.Start <= lock.End {
			conflicting = append(conflicting, lock)
		}
	}
	return conflicting
}

// HasLock reports whether mount holds a lock on inode, which may be nil.
func HasLock(inode *pb.Inode, mount uint64) bool {
	return slices.ContainsFunc(inode.GetLocks(), func(lock *pb.Lock) bool { return lock.Mount == mount })
}

func setLock(inode *pb.Inode, operation *pb.Lock, origin *pb.Origin) error {
	requested := operation.CloneVT()
	requested.Mount, requested.Site = origin.GetMount(), origin.GetSite()
	if len(ListConflictingLocks(inode.Locks, requested)) > 0 {
		return syscall.EAGAIN
	}
	locks := ReplaceLocks(inode.Locks, requested)
	if len(locks) > fragment.MaxLockCount {
		return syscall.ENOLCK
	}
	inode.Locks = locks
	return nil
}

// revokeLocks ends the selected locks without their unlock. The stores that one of them guards may be lost, and no call tells their
// process. So it then ends all locks: their holders would go on with memory that lacks those stores.
func (edit *change) revokeLocks(inode *pb.Inode, isSelected func(*pb.Lock) bool) {
	mayLoseStores := slices.ContainsFunc(inode.Locks, func(lock *pb.Lock) bool { return lock.GuardsMapping && isSelected(lock) })
	if inode.Locks = slices.DeleteFunc(inode.Locks, isSelected); mayLoseStores && edit.state.IsFormatActive(format.Version5) {
		inode.Locks = nil
	}
}

// ReplaceLocks returns held with the owner's locks in the requested range replaced, and adjacent ones
// of one type merged. Unless requested is an unlock, it becomes an element of the result and may be widened.
func ReplaceLocks(held []*pb.Lock, requested *pb.Lock) []*pb.Lock {
	start, end := requested.Start, requested.End
	var locks []*pb.Lock
	for _, lock := range held {
		isApart := end < math.MaxUint64 && lock.Start > end+1 || start > 0 && lock.End < start-1
		switch {
		case isApart || !HaveSameOwner(lock, requested):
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
	return locks
}

func cloneLock(lock *pb.Lock, start, end uint64) *pb.Lock {
	clone := lock.CloneVT()
	clone.Start, clone.End = start, end
	return clone
}
