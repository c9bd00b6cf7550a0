package volume

import (
	"errors"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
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

func TestLostLockFailsEachSyncThatItMayCover(t *testing.T) {
	const holder, unknownThread, flockOwner = 1, 0, 100
	cluster, _ := startOneSite(t)
	ctx, own := t.Context(), startVolume(t, cluster, 1, Config{GetProcess: func(thread uint32) (uint32, uint32) { return thread, 0 }})
	for name, scenario := range map[string]struct {
		thread    uint32
		lockTypes []pb.LockType
	}{
		"unknown thread":       {thread: unknownThread},
		"after another lock":   {holder, []pb.LockType{pb.LockType_LOCK_TYPE_SHARED, pb.LockType_LOCK_TYPE_UNLOCK}},
		"under a further lock": {holder, []pb.LockType{pb.LockType_LOCK_TYPE_SHARED}},
	} {
		locker, lock := own.createFile(fragment.RootID, name, []byte("saved")), newByteLock(holder, 0, pb.LockType_LOCK_TYPE_EXCLUSIVE)
		lock.Pid = scenario.thread
		requireErrno(t, errors.Join(locker.Flush(ctx, 0), locker.SetLock(ctx, lock, false)), 0)
		second := own.openFile(locker.GetFile(), syscall.O_RDWR)
		own.reportLockLoss(locker.state, lockCondition{isExclusive: true})
		for _, lockType := range scenario.lockTypes {
			requireErrno(t, second.SetLock(ctx, cloneWithType(newUnlock(lockOwner{flockOwner, true}), lockType), false), 0)
		}
		second.RecordLockThread(scenario.thread)
		if err := second.Sync(ctx); !IsLockLost(err) {
			t.Errorf("%s: got %v, expected errLockLost", name, err)
		}
	}
}

func TestCloseUnderAnUnverifiableLockIsRefused(t *testing.T) {
	const owner = 1
	cluster, near, far := startTwoSites(t)
	ctx, directory := t.Context(), near.makeDirectory("shot")
	near.holdAtFirstSite(directory)
	flush := func(handle *Handle) error { return handle.Flush(ctx, owner) }
	release := func(handle *Handle) error { return handle.Release(ctx) }
	scenarios := map[string]*struct {
		isLocked, isFlock bool
		closeHandle       func(*Handle) error
		handle            *Handle
	}{
		"no lock":          {closeHandle: flush},
		"fcntl":            {isLocked: true, closeHandle: flush},
		"flock":            {isLocked: true, isFlock: true, closeHandle: flush},
		"release of flock": {isLocked: true, isFlock: true, closeHandle: release},
	}
	for name, scenario := range scenarios {
		near.saveFile(directory, name, []byte("saved"))
		scenario.handle = far.openFile(far.lookUpName(directory, name).ID, syscall.O_RDWR)
		if scenario.isLocked {
			requireErrno(t, scenario.handle.SetLock(ctx, cloneWithType(newUnlock(lockOwner{owner, scenario.isFlock}), pb.LockType_LOCK_TYPE_EXCLUSIVE), false), 0)
		}
	}
	cluster.SetSiteDown(2, true)
	time.Sleep(lease.Duration)
	var closes sync.WaitGroup
	for name, scenario := range scenarios {
		closes.Go(func() {
			if err := scenario.closeHandle(scenario.handle); errors.Is(err, syscall.EHOSTUNREACH) != scenario.isLocked {
				t.Errorf("%s: got %v, expected EHOSTUNREACH only under a lock", name, err)
			}
		})
	}
	closes.Wait()
	cluster.SetSiteDown(2, false)
	requireErrno(t, syncAfterHeal(t, cluster, scenarios["flock"].handle), 0)
}
