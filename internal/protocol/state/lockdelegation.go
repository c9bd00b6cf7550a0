package state

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A mount that has a read lease on a file for which DelegatesLocks holds grants shared locks by itself. It commits them
// with CommitLocks soon, and at the latest before it acknowledges a recall. See journal/lock-delegation.md.
//
// Invariants:
//   - An exclusive lock is granted, awaited or tested only while the delegation is revoked.
//   - A revocation follows the end of each lease that delegates locks. So every delegated lock is in Inode.locks by
//     then, unless its mount has missed the recall.
//   - A revocation raises lock_generation, which fences the locks that it has missed: CommitLocks rejects them, and
//     their mount sees the loss in every later inode.

const (
	// MaxDelegatedLockCount bounds the locks of one CommitLocks.
	MaxDelegatedLockCount = 64
	// LockCommitDelay is how long a delegated lock stays unknown to the owner. A shorter lock causes no message, and a
	// longer one no longer depends on the lease.
	LockCommitDelay = 100 * time.Millisecond
	// MinDelegatingLease is what must remain of the lease, so that the commit arrives before its end.
	MinDelegatingLease = time.Second
)

// DelegatesLocks reports whether a read lease on inode proves that the file has no exclusive lock.
func DelegatesLocks(inode *pb.Inode) bool {
	// An inode of format 3 can have an exclusive lock without a revocation.
	return !inode.IsLockDelegationRevoked && inode.Writer == nil && !HasExclusiveLock(inode)
}

// HasExclusiveLock reports whether any mount holds an exclusive lock on inode, which may be nil.
func HasExclusiveLock(inode *pb.Inode) bool {
	return slices.ContainsFunc(inode.GetLocks(), func(lock *pb.Lock) bool { return lock.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE })
}

// AreDelegatedLocksLost reports whether inode shows a fence of locks, which mount has granted in generation.
func AreDelegatedLocksLost(inode *pb.Inode, mount, generation uint64, locks []*pb.Lock) bool {
	return inode.LockGeneration > generation && slices.ContainsFunc(locks, func(lock *pb.Lock) bool {
		// The adjacent locks of one owner are merged, so one element contains all of a range that is stored.
		return !slices.ContainsFunc(inode.Locks, func(stored *pb.Lock) bool {
			return stored.Mount == mount && stored.Owner == lock.Owner && stored.IsFlock == lock.IsFlock && stored.Start <= lock.Start && lock.End <= stored.End
		})
	})
}

// commitLocks replaces all locks of the origin's mount. If one is lost, it leaves none, as any fence does.
func commitLocks(inode *pb.Inode, commit *pb.CommitLocks, origin *pb.Origin) {
	mount := origin.GetMount()
	isLost := AreDelegatedLocksLost(inode, mount, commit.Generation, commit.Locks)
	inode.Locks = slices.DeleteFunc(inode.Locks, func(lock *pb.Lock) bool { return lock.Mount == mount })
	// These locks have been granted already, so the limit is only a last bound on the inode's size.
	if isLost || len(inode.Locks)+len(commit.Locks) > 2*fragment.MaxLockCount {
		return
	}
	for _, lock := range commit.Locks {
		stored := lock.CloneVT()
		stored.Mount, stored.Site = mount, origin.GetSite()
		inode.Locks = append(inode.Locks, stored)
	}
}

func revokeLockDelegation(inode *pb.Inode, revocation *pb.RevokeLockDelegation) error {
	if revocation.IsUnderWriteLease && inode.Writer == nil {
		return errConflict
	}
	inode.IsLockDelegationRevoked = true
	inode.LockGeneration++
	return nil
}

func restoreLockDelegation(inode *pb.Inode) error {
	if inode.Writer != nil || HasExclusiveLock(inode) {
		return errConflict
	}
	inode.IsLockDelegationRevoked = false
	return nil
}

// IsLockOperation reports whether operation changes only the locks of a file, or their delegation.
func IsLockOperation(operation *pb.Operation) bool {
	switch operation.GetKind().(type) {
	case *pb.Operation_SetLock, *pb.Operation_CommitLocks, *pb.Operation_RevokeLockDelegation, *pb.Operation_RestoreLockDelegation:
		return true
	}
	return false
}
