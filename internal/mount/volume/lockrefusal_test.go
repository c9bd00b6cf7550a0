package volume

import (
	"context"
	"math"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestRefusedLockRequestLeavesOnlyConfirmedLocks(t *testing.T) {
	const owner, exclusive = 1, pb.LockType_LOCK_TYPE_EXCLUSIVE
	for name, isReplyLost := range map[string]bool{"unlock lost": false, "reply to a lock lost": true} {
		t.Run(name, func(t *testing.T) {
			cluster, near, far := startTwoSites(t)
			handle := far.createFile(fragment.RootID, "file", nil)
			requireErrno(t, handle.Sync(t.Context()), 0)
			requireErrno(t, handle.SetLock(t.Context(), newByteLock(owner, 10, exclusive), false), 0)
			refused := newByteLock(owner, 20, exclusive)
			if !isReplyLost {
				requireErrno(t, handle.SetLock(t.Context(), refused.CloneVT(), false), 0)
				refused.Type = pb.LockType_LOCK_TYPE_UNLOCK
			}
			runRefusedCalls(t, cluster, isReplyLost, func(ctx context.Context) error { return handle.SetLock(ctx, refused, false) })
			cluster.GetLink(1, 2).SetDown(false)
			cluster.WaitUntil("only the lock on byte 10 remains", func() bool {
				locks := near.inspectInode(handle.GetFile()).Locks
				return len(locks) == 1 && locks[0].Start == 10 && locks[0].End == 10
			})
		})
	}
}

func TestLockQueryEndsTheLockOfASilentMount(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	lock := &pb.Lock{Owner: 1, Type: pb.LockType_LOCK_TYPE_EXCLUSIVE, End: math.MaxUint64}
	tester := near.createFile(fragment.RootID, "file", nil)
	requireErrno(t, tester.Sync(t.Context()), 0)
	holder := far.openFile(tester.GetFile(), 0)
	requireErrno(t, holder.SetLock(t.Context(), lock.CloneVT(), false), 0)
	cluster.SetSiteDown(2, true)
	cluster.WaitUntil("F_GETLK finds no lock", func() bool {
		conflicting, err := tester.FindConflictingLock(t.Context(), lock)
		return err == nil && conflicting == nil
	})
	cluster.SetSiteDown(2, false)
	cluster.WaitUntil("the holder learns of the loss", func() bool {
		_, _, err := holder.Read(t.Context(), make([]byte, 1), 0)
		return err == errLockLost //nolint:errorlint // It is not wrapped.
	})
	// A read can succeed before the first heartbeat after the heal, until which the unlock of Close can be refused.
	reopened := far.openFile(tester.GetFile(), 0)
	cluster.WaitUntil("its mount can lock the file again", func() bool {
		return reopened.SetLock(t.Context(), newByteLock(2, 0, pb.LockType_LOCK_TYPE_EXCLUSIVE), false) == nil
	})
}

func TestRefusedConversionIsUndoneWhole(t *testing.T) {
	const owner, shared = 1, pb.LockType_LOCK_TYPE_SHARED
	cluster, near, far := startTwoSites(t)
	handle := far.createFile(fragment.RootID, "file", nil)
	requireErrno(t, handle.Sync(t.Context()), 0)
	requireErrno(t, handle.SetLock(t.Context(), newByteLock(owner, 10, shared), false), 0)
	runRefusedCalls(t, cluster, true, func(ctx context.Context) error {
		return handle.SetLock(ctx, &pb.Lock{Owner: owner, Type: pb.LockType_LOCK_TYPE_EXCLUSIVE, End: 20}, false)
	})
	cluster.GetLink(1, 2).SetDown(false)
	cluster.WaitUntil("only the shared lock on byte 10 remains", func() bool {
		locks := near.inspectInode(handle.GetFile()).Locks
		return len(locks) == 1 && locks[0].Start == 10 && locks[0].End == 10 && locks[0].Type == shared
	})
}
