package volume

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// verifyLocks discovers the loss of the locks that the handle relies on, for a call that reads no inode. It records a loss in the
// handle, and fails only if the file's owner cannot be asked. Unlike a read, it makes no other mount commit.
func (handle *Handle) verifyLocks() error {
	if handle.verifyLocksFromCache() {
		return nil
	}
	grant, err := handle.volume.inspectFragment(handle.volume.background, handle.state.id)
	if session.IsOutcomeUnknown(err) {
		return err
	}
	if inode := grant.GetInode(); inode != nil {
		_ = handle.checkLocks(inode) // The handle keeps the failure.
	}
	return nil
}

// verifyLocksFromCache reports whether verifyLocks is complete without a request. A fence would have ended the file's lease.
func (handle *Handle) verifyLocksFromCache() bool {
	if !handle.reliesOnLocks() {
		return true
	}
	view, isCached := handle.volume.session.PeekKept(handle.state.id, false)
	if isCached {
		_ = handle.checkLocks(view.Inode) // The handle keeps the failure.
	}
	return isCached
}

// releaseLocksAtClose is releaseLocks for a call whose success tells the application that the handle's locks have lasted until then.
// It records a loss in the handle, and fails only if the file's owner cannot be asked. A refused unlock is repeated in the background,
// so that alone is no failure. With mayRequest, it also verifies the locks that stay.
func (handle *Handle) releaseLocksAtClose(isSelected func(lockOwner, *Handle) bool, mayRequest bool) error {
	isVerified := handle.verifyLocksFromCache()
	err := handle.volume.releaseLocks(handle.state, isSelected) // The owner rejects an unlock after a fence.
	switch {
	case isVerified:
		return nil
	case session.IsOutcomeUnknown(err):
		return err
	case mayRequest:
		return handle.verifyLocks()
	default:
		return nil
	}
}

// reliesOnLocks ignores a share mode. Each read and change verifies that itself, so a close needs no request for it.
func (handle *Handle) reliesOnLocks() bool {
	table := handle.state.locks.Load()
	if table == nil {
		return false
	}
	table.confirmed.mutex.Lock()
	defer table.confirmed.mutex.Unlock()
	for dependent := range table.confirmed.dependents {
		if dependent.handle == handle && !table.confirmed.hasShareModeLocked(dependent.owner) {
			return true
		}
	}
	return false
}

// RecordLockThread is CheckLockOwner for a call of which the kernel names only the thread. That call then has the failure.
// It takes each lock that may be the thread's: that of an open file description looks like one of its process, and an unknown thread
// can belong to any process.
func (handle *Handle) RecordLockThread(thread uint32) {
	table := handle.state.locks.Load()
	if table == nil {
		return
	}
	table.confirmed.mutex.Lock()
	locks := slices.Clone(table.confirmed.locks)
	for _, loss := range table.confirmed.lostOwners {
		locks = append(locks, loss.locks...)
	}
	table.confirmed.mutex.Unlock()
	if locks = slices.DeleteFunc(locks, func(lock *pb.Lock) bool { return lock.IsFlock || state.IsShareModeLock(lock) }); len(locks) == 0 {
		return
	}
	process, _ := prefetchSource{handle.volume}.GetProcess(thread)
	for _, lock := range locks {
		if process == 0 || lock.Pid == process {
			_ = handle.CheckLockOwner(lock.Owner) // The handle keeps the failure.
		}
	}
}
