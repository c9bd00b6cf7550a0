package state

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A share mode of SMB is a set of locks above the offsets that fcntl(2) can name. See journal/share-modes.md.
//
// Invariant: two owners' locks of ListShareModeLocks conflict exactly if one has an access that the other denies. They move with their file.

// AccessSet is a set of the accesses that a share mode distinguishes.
type AccessSet uint8

// Each access has one range of offsets, in this order. It gives each reader that permits reads one contiguous lock.
const (
	AccessDelete AccessSet = 1 << iota
	AccessRead
	AccessWrite
	AllAccesses = AccessDelete | AccessRead | AccessWrite
)

const shareModeStart, shareModeRangeLength uint64 = 1 << 63, 1 << 61

// IsShareModeLock reports whether lock is a part of a share mode.
func IsShareModeLock(lock *pb.Lock) bool { return lock.Start >= shareModeStart }

// ListShareModeLocks returns the locks of a handle that has the accesses used and denies those in denied, by ascending offset.
// owner must be random, because it also selects an offset that no other handle may have.
func ListShareModeLocks(owner uint64, used, denied AccessSet) (locks []*pb.Lock) {
	for index, access := range []AccessSet{AccessDelete, AccessRead, AccessWrite} {
		// An ordinary reader needs only shared locks, which its mount can grant without a request.
		needsShared, needsExclusive := denied&access != 0, used&access != 0
		if access == AccessRead {
			needsShared, needsExclusive = needsExclusive, needsShared
		}
		start := shareModeStart + uint64(index)*shareModeRangeLength
		lock := &pb.Lock{Owner: owner, Type: pb.LockType_LOCK_TYPE_EXCLUSIVE, Start: start, End: start + shareModeRangeLength - 1}
		switch {
		case needsShared && needsExclusive:
		case needsShared:
			lock.Type = pb.LockType_LOCK_TYPE_SHARED
		case needsExclusive:
			lock.Start += owner % shareModeRangeLength
			lock.End = lock.Start
		default:
			continue
		}
		locks = ReplaceLocks(locks, lock)
	}
	return locks
}

// ListMoveBlockingLocks returns the locks of inode that prevent its move to another site than their holder's.
func (view View) ListMoveBlockingLocks(inode *pb.Inode) []*pb.Lock {
	if slices.ContainsFunc(inode.Locks, IsShareModeLock) && view.IsFormatActive(format.Version5) {
		return slices.DeleteFunc(slices.Clone(inode.Locks), IsShareModeLock)
	}
	return inode.Locks
}
