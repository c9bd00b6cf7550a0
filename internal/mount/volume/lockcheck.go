package volume

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
)

// verifyLocks discovers the loss of the locks that the handle relies on, for a call that reads no inode. It records a loss in the
// handle, and fails only if the file's owner cannot be asked. Unlike a read, it makes no other mount commit.
func (handle *Handle) verifyLocks() error {
	if !handle.reliesOnLocks() {
		return nil
	}
	view, isCached := handle.volume.session.PeekKept(handle.state.id, false)
	if !isCached {
		grant, err := handle.volume.inspectFragment(handle.volume.background, handle.state.id)
		if session.IsOutcomeUnknown(err) {
			return err
		}
		view.Inode = grant.GetInode()
	}
	if view.Inode != nil {
		_ = handle.checkLocks(view.Inode) // The handle keeps the failure.
	}
	return nil
}

func (handle *Handle) reliesOnLocks() bool {
	table := handle.state.locks.Load()
	if table == nil {
		return false
	}
	table.confirmed.mutex.Lock()
	defer table.confirmed.mutex.Unlock()
	for dependent := range table.confirmed.dependents {
		if dependent.handle == handle {
			return true
		}
	}
	return false
}

// RecordLockThread is CheckLockOwner for a Sync or an Extend, of which the kernel names only the thread. That call then has the failure.
// The lock of an open file description looks like one of its process, so this skips a handle that has had its own lock.
func (handle *Handle) RecordLockThread(thread uint32) {
	table := handle.state.locks.Load()
	if table == nil || handle.hasRequestedLock.Load() || handle.reliesOnLocks() {
		return
	}
	table.confirmed.mutex.Lock()
	locks := slices.Clone(table.confirmed.locks)
	for _, loss := range table.confirmed.lostOwners {
		locks = append(locks, loss.locks...)
	}
	table.confirmed.mutex.Unlock()
	if len(locks) == 0 {
		return
	}
	process, _ := prefetchSource{handle.volume}.GetProcess(thread)
	for _, lock := range locks {
		if process != 0 && lock.Pid == process && !lock.IsFlock {
			_ = handle.CheckLockOwner(lock.Owner) // The handle keeps the failure.
		}
	}
}
