package volume

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const sharedLock, exclusiveLock = pb.LockType_LOCK_TYPE_SHARED, pb.LockType_LOCK_TYPE_EXCLUSIVE

// openRemoteFile returns a handle of reader on a new file of owner.
func openRemoteFile(owner, reader testVolume, name string) *Handle {
	owner.saveFile(fragment.RootID, name, []byte("saved"))
	return reader.openFile(reader.lookUpName(fragment.RootID, name).ID, syscall.O_RDWR)
}

// takeUncommittedLock takes a delegated lock on byte 0 for the owner 1. No commit starts until allowCommits is called, and
// the lock's own timer is stopped.
func takeUncommittedLock(cluster *testcluster.Cluster, handle *Handle) (allowCommits func()) {
	volume, table := handle.volume, handle.state.getLockTable()
	table.commitMutex.Lock()
	cluster.WaitUntil("the lock is delegated", func() bool {
		_, _, err := handle.Read(volume.background, make([]byte, 1), 0)
		table.mutex.Lock()
		defer table.mutex.Unlock()
		return err == nil && volume.changeDelegatedLock(handle.state, newByteLock(1, 0, sharedLock), handle)
	})
	volume.states.retainState(handle.state.id) // sendLock takes this reference for the holders.
	table.confirmed.mutex.Lock()
	defer table.confirmed.mutex.Unlock()
	table.confirmed.uncommitted.stopTimer()
	return table.commitMutex.Unlock
}

func TestSharedLocksUnderALeaseNeedNoOwner(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	ctx, handle := t.Context(), openRemoteFile(near, far, "file")
	// Each attempt has the link down for microseconds. It fails only if the lease is about to end, or the process stalls.
	cluster.WaitUntil("shared locks, their test and a mandatory read succeed without the link", func() bool {
		if _, _, err := handle.Read(ctx, make([]byte, 1), 0); err != nil {
			return false
		}
		cluster.GetLink(1, 2).SetDown(true)
		defer cluster.GetLink(1, 2).SetDown(false)
		conflict, testErr := handle.FindConflictingLock(ctx, newByteLock(1, 0, sharedLock))
		_, _, readErr := handle.Read(WithMandatoryLocks(ctx, 1), make([]byte, 1), 0)
		lockErr := errors.Join(handle.SetLock(ctx, newByteLock(1, 0, sharedLock), true), handle.SetLock(ctx, newUnlock(lockOwner{id: 1}), false))
		return errors.Join(testErr, readErr, lockErr) == nil && conflict == nil && !handle.state.hasUncommittedLocks()
	})
}

func TestHeldDelegatedLockReachesTheOwner(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	handle := openRemoteFile(near, far, "file")
	for _, lockType := range []pb.LockType{sharedLock, pb.LockType_LOCK_TYPE_UNLOCK} {
		requireErrno(t, handle.SetLock(t.Context(), newByteLock(1, 0, lockType), false), 0)
		cluster.WaitUntil("the owner has the mount's locks", func() bool {
			return state.HasLock(near.inspectInode(handle.GetFile()), far.GetMountID()) == (lockType == sharedLock)
		})
	}
}

// listConflictingCalls returns calls that report whether they have met a shared lock of another owner on byte 0.
func listConflictingCalls(ctx context.Context) map[string]func(*Handle) (isBlocked bool, err error) {
	return map[string]func(*Handle) (bool, error){
		"lock": func(handle *Handle) (bool, error) {
			err := handle.SetLock(ctx, newByteLock(2, 0, exclusiveLock), false)
			if errors.Is(err, syscall.EAGAIN) {
				return true, nil
			}
			return false, err
		},
		"test": func(handle *Handle) (bool, error) {
			conflict, err := handle.FindConflictingLock(ctx, newByteLock(2, 0, exclusiveLock))
			return conflict != nil, err
		},
		"mandatory write": func(handle *Handle) (bool, error) {
			err := handle.Write(WithMandatoryLocks(ctx, 2), []byte("X"), 0)
			if errors.Is(err, syscall.EACCES) {
				return true, nil
			}
			return false, errors.Join(err, handle.Sync(ctx))
		},
		"lock under a write lease": func(handle *Handle) (bool, error) {
			err := errors.Join(handle.Write(ctx, []byte("X"), 1), handle.SetLock(ctx, newByteLock(2, 0, exclusiveLock), false))
			if errors.Is(err, syscall.EAGAIN) {
				return true, nil
			}
			return false, errors.Join(err, handle.Sync(ctx))
		},
	}
}

func TestUncommittedLockBlocksEachConflictingCall(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	for rivalName, rival := range map[string]testVolume{"owner's site": near, "same site": startVolume(t, cluster, 2, Config{}), "same mount": far} {
		for name, runCall := range listConflictingCalls(t.Context()) {
			holder := openRemoteFile(near, far, rivalName+name)
			handle := rival.openFile(holder.GetFile(), syscall.O_RDWR)
			takeUncommittedLock(cluster, holder)()
			if isBlocked, err := runCall(handle); !isBlocked || err != nil {
				t.Errorf("%s, %s: got isBlocked %t and error %v, expected a conflict", rivalName, name, isBlocked, err)
			}
			_, _, err := holder.Read(t.Context(), make([]byte, 1), 0)
			requireErrno(t, errors.Join(err, holder.SetLock(t.Context(), newUnlock(lockOwner{id: 1}), false)), 0)
			if isBlocked, err := runCall(handle); isBlocked || err != nil {
				t.Errorf("%s, %s: got isBlocked %t and error %v after the unlock, expected success", rivalName, name, isBlocked, err)
			}
		}
	}
}

func TestCutFencesAnUncommittedLockOnlyForAConflictingCall(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	ctx := t.Context()
	rivalCalls := listConflictingCalls(ctx)
	rivalCalls["plain write"] = func(handle *Handle) (bool, error) {
		return false, errors.Join(handle.Write(ctx, []byte("X"), 0), handle.Sync(ctx))
	}
	firstCalls := map[string]func(*Handle) error{
		"read":    func(handle *Handle) error { _, _, err := handle.Read(ctx, make([]byte, 1), 0); return err },
		"write":   func(handle *Handle) error { return handle.Write(ctx, []byte("Y"), 0) },
		"unlock":  func(handle *Handle) error { return handle.SetLock(ctx, newUnlock(lockOwner{id: 1}), false) },
		"relock":  func(handle *Handle) error { return handle.SetLock(ctx, newByteLock(1, 0, sharedLock), false) },
		"upgrade": func(handle *Handle) error { return handle.SetLock(ctx, newByteLock(1, 0, exclusiveLock), false) },
		"close":   func(handle *Handle) error { return handle.Flush(ctx, 1) },
	}
	holders := map[[2]string]*Handle{}
	for rivalCall := range rivalCalls {
		for firstCall := range firstCalls {
			holders[[2]string{rivalCall, firstCall}] = openRemoteFile(near, far, rivalCall+firstCall)
		}
	}
	var allowCommits []func()
	for _, holder := range holders {
		allowCommits = append(allowCommits, takeUncommittedLock(cluster, holder))
	}
	cluster.SetSiteDown(2, true)
	for _, allow := range allowCommits {
		allow()
	}
	var group errgroup.Group
	for names, holder := range holders {
		rival := near.openFile(holder.GetFile(), syscall.O_RDWR)
		group.Go(func() error {
			_, err := rivalCalls[names[0]](rival)
			return errors.Join(err, rival.Flush(ctx, 2))
		})
	}
	requireErrno(t, group.Wait(), 0)
	cluster.SetSiteDown(2, false)
	for names, holder := range holders {
		var err error
		cluster.WaitUntil("the site is reachable", func() bool { _, err = far.inspectFragment(ctx, holder.GetFile()); return err == nil })
		if err = firstCalls[names[1]](holder); IsLockLost(err) != (names[0] != "plain write") || err != nil && !IsLockLost(err) {
			t.Errorf("%s after another mount's %s: got %v, expected errLockLost unless that was a plain write", names[1], names[0], err)
		}
	}
}
