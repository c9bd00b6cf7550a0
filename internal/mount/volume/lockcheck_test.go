package volume

import (
	"errors"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestLostLockFailsCallsOnASecondDescriptor(t *testing.T) {
	const holder, otherProcess = 1, 2 // Each is a lock owner, a process and its thread.
	cluster, _ := startOneSite(t)
	ctx, own := t.Context(), startVolume(t, cluster, 1, Config{GetProcess: func(thread uint32) (uint32, uint32) { return thread, 0 }})
	for name, runCall := range map[string]func(handle *Handle, process uint32) error{
		"close": func(handle *Handle, process uint32) error { return handle.Flush(ctx, uint64(process)) },
		"unlock": func(handle *Handle, process uint32) error {
			return handle.SetLock(ctx, newUnlock(lockOwner{id: uint64(process)}), false)
		},
		"sync": func(handle *Handle, process uint32) error {
			handle.RecordLockThread(process)
			return handle.Sync(ctx)
		},
		"extend": func(handle *Handle, process uint32) error {
			handle.RecordLockThread(process)
			return handle.Extend(ctx, 1)
		},
	} {
		locker, lock := own.createFile(fragment.RootID, name, []byte("saved")), newByteLock(holder, 0, pb.LockType_LOCK_TYPE_EXCLUSIVE)
		lock.Pid = holder
		requireErrno(t, errors.Join(locker.Flush(ctx, 0), locker.SetLock(ctx, lock, false)), 0)
		second, unrelated := own.openFile(locker.GetFile(), syscall.O_RDWR), own.openFile(locker.GetFile(), syscall.O_RDWR)
		own.reportLockLoss(locker.state, lockCondition{isExclusive: true})
		requireErrno(t, runCall(unrelated, otherProcess), 0)
		if err := runCall(second, holder); !IsLockLost(err) {
			t.Errorf("%s: got %v, expected errLockLost", name, err)
		}
	}
}
