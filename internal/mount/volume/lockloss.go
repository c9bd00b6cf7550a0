package volume

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// errLockLost is the result of every read, write, unlock and close on a handle whose lock a fence has ended.
var errLockLost = fmt.Errorf("a lock on the file was revoked: %w", syscall.EIO)

// confirmedLocks are the locks that applications on this mount believe they hold on one file. A fence
// ends all of a mount's locks on a file, and each request requires that one remains. So they are
// either all held, or the file's owner knows no lock of this mount.
type confirmedLocks struct {
	// mutex is never held during a request.
	mutex sync.Mutex
	// locks has no mount.
	locks []*pb.Lock
	// version is that of an inode that had all of locks. A fence raises the version.
	version uint64
	// generation increases when locks becomes empty.
	generation uint64
	// unlockedAt is the start of the latest request that may have released or weakened one of locks.
	unlockedAt clock.Instant
	// dependents has the handles that rely on each owner's locks. A value is true if those are a share mode.
	dependents map[lockDependent]bool
	// lossCount numbers the losses, and lostOwners has the latest one of each fcntl(2) owner.
	lossCount  uint64
	lostOwners map[uint64]*lockLoss
	// shareModeLossCount counts the latest consecutive losses that had only share modes.
	shareModeLossCount uint64
	// failedHandles have relied on a lost lock other than a share mode. Some may be released.
	failedHandles []*Handle
	// uncommitted is nil unless locks has delegated changes that the owner may lack.
	uncommitted *uncommittedLocks
	// exclusiveStarts is indexed by process. An element is valid while that has an exclusive lock.
	exclusiveStarts map[uint32]exclusiveLockStart
}

// lockLoss is one fence of this mount on a file.
type lockLoss struct {
	number uint64
	locks  []*pb.Lock
	// wasMapped states that the kernel had had pages of the file before the loss was found.
	wasMapped bool
}

type lockDependent struct {
	owner  lockOwner
	handle *Handle
}

// lockCondition is Operation.require_lock, and the locks that it stands for.
type lockCondition struct {
	isRequired bool
	generation uint64
	// isExclusive states that no unlock but the request's own can have emptied the locks since.
	isExclusive bool
}

func (confirmed *confirmedLocks) hasOwnerLocked(owner lockOwner) bool {
	return slices.ContainsFunc(confirmed.locks, func(lock *pb.Lock) bool { return getLockOwner(lock) == owner })
}

func (confirmed *confirmedLocks) hasShareModeLocked(owner lockOwner) bool {
	return slices.ContainsFunc(confirmed.locks, func(lock *pb.Lock) bool { return getLockOwner(lock) == owner && state.IsShareModeLock(lock) })
}

func (confirmed *confirmedLocks) hasConflict(requested *pb.Lock) bool {
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	return len(state.ListConflictingLocks(confirmed.locks, requested)) > 0
}

// beginRequest returns the condition for a lock mutation. An unlock counts from now on, whatever its outcome.
func (confirmed *confirmedLocks) beginRequest(lock *pb.Lock) lockCondition {
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	condition := lockCondition{isRequired: len(confirmed.locks) > 0, isExclusive: true}
	if lock.Type != pb.LockType_LOCK_TYPE_EXCLUSIVE && confirmed.hasOwnerLocked(getLockOwner(lock)) {
		confirmed.unlockedAt = clock.Now()
	}
	if lock.Type == pb.LockType_LOCK_TYPE_UNLOCK {
		if confirmed.locks = state.ReplaceLocks(confirmed.locks, lock); len(confirmed.locks) == 0 {
			confirmed.generation++
		}
	}
	return condition
}

// endRequest forgets the dependents of owners without locks.
func (confirmed *confirmedLocks) endRequest() {
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	confirmed.pruneDependentsLocked()
}

func (confirmed *confirmedLocks) pruneDependentsLocked() {
	maps.DeleteFunc(confirmed.dependents, func(dependent lockDependent, _ bool) bool {
		return dependent.handle.isReleased.Load() || !confirmed.hasOwnerLocked(dependent.owner)
	})
}

// addLock records a granted lock. inode is the file at the grant or later.
func (confirmed *confirmedLocks) addLock(lock *pb.Lock, handle *Handle, inode *pb.Inode) {
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	handle.volume.recordLockStartLocked(handle.state, lock, inode)
	confirmed.locks, confirmed.version = state.ReplaceLocks(confirmed.locks, lock.CloneVT()), inode.Version
	confirmed.addDependentLocked(getLockOwner(lock), handle)
	if !state.HasLock(inode, handle.volume.session.GetMountID()) {
		handle.volume.failDependentsLocked(handle.state)
	}
}

func (confirmed *confirmedLocks) addDependentLocked(owner lockOwner, handle *Handle) {
	if confirmed.dependents == nil {
		confirmed.dependents, confirmed.lostOwners = map[lockDependent]bool{}, map[uint64]*lockLoss{}
	}
	confirmed.dependents[lockDependent{owner, handle}] = confirmed.hasShareModeLocked(owner)
}

// failDependentsLocked reports the loss of all confirmed locks on file to the handles that rely on them.
func (volume *Volume) failDependentsLocked(file *inodeState) {
	confirmed := &file.getLockTable().confirmed
	confirmed.lossCount++
	loss := &lockLoss{confirmed.lossCount, confirmed.locks, file.mappedDirectory.Load() != 0}
	hasOnlyShareModes := len(confirmed.dependents) > 0
	for dependent, isShareMode := range confirmed.dependents {
		dependent.handle.lockLoss.CompareAndSwap(nil, loss)
		if !isShareMode {
			confirmed.failedHandles, hasOnlyShareModes = append(confirmed.failedHandles, dependent.handle), false
		}
	}
	for _, lock := range confirmed.locks {
		hasOnlyShareModes = hasOnlyShareModes && state.IsShareModeLock(lock)
		if !lock.IsFlock {
			confirmed.lostOwners[lock.Owner] = loss
		}
	}
	if confirmed.shareModeLossCount++; !hasOnlyShareModes {
		confirmed.shareModeLossCount = 0
	}
	if len(confirmed.dependents) > 0 {
		file.recordLossTime()
		volume.logger.Error("lost the locks on a file, because its owner fenced this mount", "path", volume.session.FormatPath(file.id))
	}
	clear(confirmed.dependents)
	confirmed.locks = nil
	confirmed.generation++
	if confirmed.uncommitted != nil { // The owner still has the locks that were committed in time.
		confirmed.uncommitted.mayBeStored = true
		volume.scheduleLockCommitLocked(file, true)
	}
}

// reportLockLoss handles the failure of condition, unless an unlock may have caused that.
func (volume *Volume) reportLockLoss(file *inodeState, condition lockCondition) {
	confirmed := &file.getLockTable().confirmed
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	if condition.isExclusive || confirmed.generation == condition.generation {
		volume.failDependentsLocked(file)
	}
}

// forgetLostOwner follows a close, after which the fcntl(2) owner expects no lock. The kernel reuses its ID for another process.
func (file *inodeState) forgetLostOwner(owner uint64) {
	if table := file.locks.Load(); table != nil {
		table.confirmed.mutex.Lock()
		defer table.confirmed.mutex.Unlock()
		delete(table.confirmed.lostOwners, owner)
	}
}

// getLockCondition returns the condition for a change of the file's bytes.
func (file *inodeState) getLockCondition() (condition lockCondition) {
	if table := file.locks.Load(); table != nil {
		table.confirmed.mutex.Lock()
		defer table.confirmed.mutex.Unlock()
		condition = lockCondition{isRequired: len(table.confirmed.locks) > 0, generation: table.confirmed.generation}
	}
	return condition
}

func (file *inodeState) getLockLossCount() uint64 {
	table := file.locks.Load()
	if table == nil {
		return 0
	}
	table.confirmed.mutex.Lock()
	defer table.confirmed.mutex.Unlock()
	return table.confirmed.lossCount
}

func (file *inodeState) getUnlockTime() clock.Instant {
	table := file.locks.Load()
	if table == nil {
		return 0
	}
	table.confirmed.mutex.Lock()
	defer table.confirmed.mutex.Unlock()
	return table.confirmed.unlockedAt
}

// sendUnderLocks sends an update of file that takes effect only if this mount's locks on it are intact.
// It fails with errLockLost once getLockLossCount exceeds lossCount.
func (volume *Volume) sendUnderLocks(ctx context.Context, file *inodeState, mutation *pb.Mutation, lossCount uint64) (*pb.Reply, error) {
	resumeDelegation, err := volume.suspendLockDelegation(file)
	defer resumeDelegation()
	if err != nil {
		return nil, err
	}
	for {
		condition := file.getLockCondition()
		if file.getLockLossCount() != lossCount {
			return nil, errLockLost
		}
		mutation = mutation.CloneVT()
		mutation.GetUpdate().RequireLock = condition.isRequired
		reply, err := volume.sendMutation(ctx, mutation)
		if !condition.isRequired || !errors.Is(err, session.ErrFenced) {
			return reply, err
		}
		volume.reportLockLoss(file, condition)
	}
}

// checkLocks fails if the handle relies on a lock that is lost. inode is a current state of the file.
func (handle *Handle) checkLocks(inode *pb.Inode) error {
	handle.volume.recordFence(handle.state, inode)
	return handle.getLockFailure()
}

// recordFence reports the loss of the locks on file if its current state inode shows that.
func (volume *Volume) recordFence(file *inodeState, inode *pb.Inode) {
	if table := file.locks.Load(); table != nil {
		table.confirmed.mutex.Lock()
		defer table.confirmed.mutex.Unlock()
		if volume.areLocksLostLocked(&table.confirmed, inode) {
			volume.failDependentsLocked(file)
		}
	}
}

// areLocksLostLocked reports whether inode shows a fence of the confirmed locks.
func (volume *Volume) areLocksLostLocked(confirmed *confirmedLocks, inode *pb.Inode) bool {
	mount := volume.session.GetMountID()
	if confirmed.uncommitted != nil {
		return state.AreDelegatedLocksLost(inode, mount, confirmed.uncommitted.generation, confirmed.locks)
	}
	// A lease does not cover locks, so an inode of the same version may predate them.
	return len(confirmed.locks) > 0 && inode.Version > confirmed.version && !state.HasLock(inode, mount)
}

func (handle *Handle) getLockFailure() error {
	if handle.lockLoss.Load() != nil {
		return errLockLost
	}
	return nil
}

// checkStoreLocks fails if stores that the kernel writes back through the handle may rely on a lost lock. The kernel names
// no process, and chooses any mapped handle. So that holds for a handle from before a loss, and while one that had the lock is open.
// No store relies on a share mode, because smbd maps no file.
func (handle *Handle) checkStoreLocks() error {
	table := handle.state.locks.Load()
	if table == nil {
		return nil
	}
	confirmed := &table.confirmed
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	confirmed.failedHandles = slices.DeleteFunc(confirmed.failedHandles, func(failed *Handle) bool { return failed.isReleased.Load() })
	if confirmed.lossCount-confirmed.shareModeLossCount > handle.lockLossCount || len(confirmed.failedHandles) > 0 {
		return errLockLost
	}
	return nil
}

// isConvertingLostLock reports whether requested overlaps a lost lock of its owner. Granting it would tell the
// application that it has held the range all along. SQLite would then leave a journal that undoes later commits.
func (handle *Handle) isConvertingLostLock(requested *pb.Lock) bool {
	if requested.Type == pb.LockType_LOCK_TYPE_UNLOCK {
		return false
	}
	if !requested.IsFlock {
		_ = handle.CheckLockOwner(requested.Owner) // It records the loss in the handle.
	}
	loss := handle.lockLoss.Load()
	return loss != nil && slices.ContainsFunc(loss.locks, func(lost *pb.Lock) bool {
		return state.HaveSameOwner(lost, requested) && lost.Start <= requested.End && requested.Start <= lost.End
	})
}

// CheckLockOwner precedes an access through the handle by the process with the fcntl(2) owner ID owner,
// whose locks cover all its descriptors of the file. It fails if the handle relies on a lost lock.
func (handle *Handle) CheckLockOwner(owner uint64) error {
	handle.recordMappingLocks(owner)
	table := handle.state.locks.Load()
	if table == nil {
		return nil
	}
	confirmed := &table.confirmed
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	if loss := confirmed.lostOwners[owner]; loss != nil && loss.number > handle.lockLossCount {
		handle.lockLoss.CompareAndSwap(nil, loss)
	} else if confirmed.hasOwnerLocked(lockOwner{id: owner}) {
		confirmed.addDependentLocked(lockOwner{id: owner}, handle)
	}
	return handle.getLockFailure()
}
