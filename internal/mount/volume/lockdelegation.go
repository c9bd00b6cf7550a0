package volume

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Under a read lease that delegates locks, shared locks and their unlocks change only confirmedLocks. One CommitLocks then
// replaces the owner's copy. It precedes the acknowledgement of a recall, each other lock request, and each change of the
// file's bytes. protocol/state/lockdelegation.go has the invariants.

// uncommittedLocks states that confirmedLocks.locks differs from the owner's copy. confirmedLocks.mutex guards it, and
// it has a reference on the inodeState.
type uncommittedLocks struct {
	// generation is the Inode.lock_generation of all the changes.
	generation  uint64
	changeCount uint64
	// mayBeStored states that the owner may have locks of this mount.
	mayBeStored bool
	// timer is nil unless a commit is scheduled.
	timer *time.Timer
}

// changeDelegatedLock applies lock without a request if the file's lease permits that. The caller holds the table's mutex.
func (volume *Volume) changeDelegatedLock(file *inodeState, lock *pb.Lock, holder *Handle) (isApplied bool) {
	table := file.getLockTable()
	if lock.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE || len(table.refusedRanges) > 0 || volume.isClosing.Load() {
		return false
	}
	confirmed := &table.confirmed
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	// A recall ends the lease before it takes this mutex, so it either finds this change or prevents it.
	view, isLeased := volume.session.Peek(file.id, session.Query{})
	if !isLeased || !state.DelegatesLocks(view.Inode) || view.Expiry.Sub(clock.Now()) < state.MinDelegatingLease || file.delegationSuspensionCount.Load() > 0 {
		return false
	}
	inode, locks := view.Inode, state.ReplaceLocks(confirmed.locks, lock.CloneVT())
	isOfOtherGeneration := confirmed.uncommitted != nil && confirmed.uncommitted.generation != inode.LockGeneration
	if isOfOtherGeneration || volume.areLocksLostLocked(confirmed, inode) || // The request reports the loss.
		len(locks) > state.MaxDelegatedLockCount || len(inode.Locks) > fragment.MaxLockCount/2 {
		return false
	}
	if confirmed.uncommitted == nil {
		// A lock of an owner in holders can outlast the confirmed one, if its unlock has been refused.
		confirmed.uncommitted = &uncommittedLocks{generation: inode.LockGeneration, mayBeStored: len(table.holders) > 0}
		volume.states.retainState(file.id)
	}
	owner := getLockOwner(lock)
	if confirmed.hasOwnerLocked(owner) {
		confirmed.unlockedAt = clock.Now()
	}
	if confirmed.locks = locks; len(locks) == 0 {
		confirmed.generation++
	}
	if lock.Type == pb.LockType_LOCK_TYPE_SHARED {
		confirmed.addDependentLocked(owner, holder)
	}
	confirmed.pruneDependentsLocked()
	if confirmed.hasOwnerLocked(owner) {
		table.holders[owner] = holder
	} else {
		delete(table.holders, owner)
	}
	volume.scheduleLockCommitLocked(file, lock.Type == pb.LockType_LOCK_TYPE_UNLOCK)
	return true
}

// scheduleLockCommitLocked follows a change of uncommitted locks. The release of a stored lock is not delayed, because that lock holds back moves.
func (volume *Volume) scheduleLockCommitLocked(file *inodeState, isRelease bool) {
	confirmed := &file.getLockTable().confirmed
	uncommitted, delay := confirmed.uncommitted, state.LockCommitDelay
	uncommitted.changeCount++
	if len(confirmed.locks) == 0 && !uncommitted.mayBeStored {
		volume.endUncommittedLocked(file)
		return
	}
	if isRelease && len(confirmed.locks) == 0 {
		delay = 0
	}
	if uncommitted.timer == nil {
		// startRefresh repeats a commit that fails.
		uncommitted.timer = time.AfterFunc(delay, func() { _ = volume.commitDelegatedLocks(file) })
	}
}

func (volume *Volume) endUncommittedLocked(file *inodeState) {
	confirmed := &file.getLockTable().confirmed
	confirmed.uncommitted.stopTimer()
	confirmed.uncommitted = nil
	volume.states.releaseState(file)
}

func (uncommitted *uncommittedLocks) stopTimer() {
	if uncommitted.timer != nil {
		uncommitted.timer.Stop()
		uncommitted.timer = nil
	}
}

func (file *inodeState) hasUncommittedLocks() bool {
	table := file.locks.Load()
	if table == nil {
		return false
	}
	table.confirmed.mutex.Lock()
	defer table.confirmed.mutex.Unlock()
	return table.confirmed.uncommitted != nil
}

// commitDelegatedLocks returns once the owner has the delegated changes that precede the call, or their loss is recorded.
// It does not need the table's mutex, whose holder may be waiting for a recall of this mount.
func (volume *Volume) commitDelegatedLocks(file *inodeState) error {
	table := file.locks.Load()
	if table == nil {
		return nil
	}
	table.commitMutex.Lock()
	defer table.commitMutex.Unlock()
	confirmed := &table.confirmed
	confirmed.mutex.Lock()
	uncommitted := confirmed.uncommitted
	if uncommitted == nil {
		confirmed.mutex.Unlock()
		return nil
	}
	uncommitted.stopTimer()
	uncommitted.mayBeStored = true
	commit := &pb.CommitLocks{Generation: uncommitted.generation, Locks: slices.Clone(confirmed.locks)}
	changeCount, lossCount := uncommitted.changeCount, confirmed.lossCount
	confirmed.mutex.Unlock()

	inode, err := volume.sendLockCommit(file.id, commit)
	if err != nil && !errors.Is(err, syscall.ESTALE) { // A deleted file has no locks.
		return err
	}
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	confirmed.version = max(confirmed.version, inode.GetVersion())
	if len(commit.Locks) > 0 && !state.HasLock(inode, volume.session.GetMountID()) && confirmed.lossCount == lossCount {
		volume.failDependentsLocked(file)
	}
	if uncommitted.changeCount == changeCount || len(confirmed.locks) == 0 && !state.HasLock(inode, volume.session.GetMountID()) {
		volume.endUncommittedLocked(file)
	}
	return nil
}

// sendLockCommit returns the inode at the commit or later. The lease stays usable meanwhile, because a commit recalls none.
func (volume *Volume) sendLockCommit(file uint64, commit *pb.CommitLocks) (*pb.Inode, error) {
	operation := &pb.Operation{Fragment: file, Kind: &pb.Operation_CommitLocks{CommitLocks: commit}}
	reply, err := volume.session.MutateWithRecall(volume.background, newUpdate(nil, operation))
	grant := session.FindGrant(reply, file)
	if err == nil && grant == nil {
		grant, err = volume.inspectFragment(volume.background, file)
	}
	return grant.GetInode(), err
}

// commitAllDelegatedLocks is commitDelegatedLocks for a caller that has stopped the delegation, and needs the owner's copy to be exact.
func (volume *Volume) commitAllDelegatedLocks(file *inodeState) error {
	for file.hasUncommittedLocks() { // A loss during a commit is one more change.
		if err := volume.commitDelegatedLocks(file); err != nil {
			return err
		}
	}
	return nil
}

// suspendLockDelegation commits the delegated locks on file, and grants none until resume is called.
func (volume *Volume) suspendLockDelegation(file *inodeState) (resume func(), err error) {
	file.delegationSuspensionCount.Add(1)
	return func() { file.delegationSuspensionCount.Add(-1) }, volume.commitAllDelegatedLocks(file)
}

// recordRefusedUnlock removes lock from the uncommitted locks after their commit has failed. An unlock counts whatever its outcome.
func (volume *Volume) recordRefusedUnlock(file *inodeState, lock *pb.Lock) {
	confirmed := &file.getLockTable().confirmed
	confirmed.beginRequest(lock)
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	if confirmed.pruneDependentsLocked(); confirmed.uncommitted != nil {
		confirmed.uncommitted.changeCount++
	}
}

// startLockCommits commits the delegated locks on files, whose leases have been recalled. The acknowledgement must follow
// wait. After lease.Duration, the owner has stopped waiting for it.
func (volume *Volume) startLockCommits(files []*inodeState) (wait func()) {
	if len(files) == 0 {
		return func() {}
	}
	deadline, done := time.After(lease.Duration), make(chan struct{})
	go func() {
		defer close(done)
		var group sync.WaitGroup
		for _, file := range files {
			group.Go(func() { _ = volume.commitDelegatedLocks(file) }) // A refusal means the silence that fences any lock.
		}
		group.Wait()
	}()
	return func() {
		select {
		case <-done:
		case <-deadline:
		}
	}
}

func (handler sessionHandler) InvalidateFragments(fragments []uint64) {
	var files []*inodeState
	for _, id := range fragments {
		if file := handler.volume.states.findState(id); file.hasUncommittedLocks() {
			files = append(files, file)
		}
	}
	defer handler.volume.startLockCommits(files)()
	handler.Invalidator.InvalidateFragments(fragments)
}

func (handler sessionHandler) InvalidateShard(shard uint32) {
	files := slices.DeleteFunc(handler.volume.states.listStates(), func(file *inodeState) bool {
		return fragment.GetShard(file.id) != shard || !file.hasUncommittedLocks()
	})
	defer handler.volume.startLockCommits(files)()
	handler.Invalidator.InvalidateShard(shard)
}

// isSharedLockFree reports whether the lease on file proves that it has no exclusive lock.
func (volume *Volume) isSharedLockFree(file uint64) bool {
	view, isLeased := volume.session.Peek(file, session.Query{})
	return isLeased && state.DelegatesLocks(view.Inode)
}
