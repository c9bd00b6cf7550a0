package volume

import (
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestUnlockReportsALossUnderItsLock(t *testing.T) {
	_, own := startOneSite(t)
	ctx, storer := t.Context(), own.createFile(fragment.RootID, "counter", []byte("saved"))
	requireErrno(t, storer.Flush(ctx, 0), 0)
	locker := own.openFile(storer.GetFile(), syscall.O_RDONLY)
	setLock := func(lockType pb.LockType, expected syscall.Errno, isExclusiveExpected bool) {
		t.Helper()
		requireErrno(t, locker.SetLock(ctx, newByteLock(1, 0, lockType), false), expected)
		if locks := own.inspectInode(locker.GetFile()).Locks; (len(locks) > 0) != isExclusiveExpected || own.HasExclusiveLock(locker.GetFile()) != isExclusiveExpected {
			t.Fatalf("the locks after %v are %v, expected an exclusive one: %t", lockType, locks, isExclusiveExpected)
		}
	}
	setLock(pb.LockType_LOCK_TYPE_EXCLUSIVE, 0, true)
	storer.ReportLostStores(syscall.EIO)
	setLock(pb.LockType_LOCK_TYPE_SHARED, syscall.EIO, true)
	setLock(pb.LockType_LOCK_TYPE_UNLOCK, syscall.EIO, false)
	setLock(pb.LockType_LOCK_TYPE_EXCLUSIVE, 0, true)
	setLock(pb.LockType_LOCK_TYPE_UNLOCK, 0, false)
	requireErrno(t, storer.Sync(ctx), syscall.EIO)
}
