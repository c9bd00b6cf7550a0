package protosim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The invariant of delegated locks: while a mount holds one, no other mount gets an exclusive lock or is told that it
// could, unless a revocation has fenced that lock. Only a fault can cause such a fence. A fenced lock is never committed,
// and every later read of its mount shows the loss.

// subjectLockCommit is held during a commit of a delegated lock.
const subjectLockCommit = "/lock commit"

// delegatedLock is a shared lock on a whole file that a mount has granted by itself.
type delegatedLock struct {
	generation uint64
	// isSent and isCommitted are what the mount knows. isStored and isFenced are what the model knows.
	isSent, isCommitted, isStored, isFenced bool
}

func listSharedLock() []*pb.Lock { return []*pb.Lock{{Type: pb.LockType_LOCK_TYPE_SHARED}} }

// holdDelegatedLock holds a shared lock on file for duration, or returns false if the mount has no delegation. The caller holds subjectLock.
func (mount *mount) holdDelegatedLock(file uint64, duration time.Duration) bool {
	sim := mount.sim
	view, isLeased := mount.session.Peek(file, holder.Query{})
	if !isLeased || !state.DelegatesLocks(view.Inode) || view.Expiry.Sub(mount.Now()) < state.MinDelegatingLease || mount.acquisitionCounts[file] > 0 {
		return false
	}
	if slices.Contains(slices.Collect(maps.Values(sim.model.fragments[file].locks)), pb.LockType_LOCK_TYPE_EXCLUSIVE) && !sim.isRecovering {
		sim.reportViolation("mount %d has a delegation on %s, which conflicts with %v", mount.id, fragment.Format(file), sim.model.fragments[file].locks)
	}
	sim.counts["delegated lock"]++
	lock := &delegatedLock{generation: view.Inode.LockGeneration}
	mount.delegatedLocks[file] = lock
	mount.scheduler.Sleep(min(duration, state.LockCommitDelay))
	if duration > state.LockCommitDelay {
		for !mount.commitDelegatedLock(file) {
			mount.scheduler.Sleep(time.Second)
		}
		mount.scheduler.Sleep(duration - state.LockCommitDelay)
	}
	wasFenced := lock.isFenced
	result, failure := mount.readFragment(file, query{})
	if isLost := failure == nil && state.AreDelegatedLocksLost(result.inode, mount.id, lock.generation, listSharedLock()); failure == nil && wasFenced && !isLost {
		sim.reportViolation("mount %d has read %s under a fenced lock", mount.id, fragment.Format(file))
	}
	unlock := mount.lockSubjects(subject{file, subjectLockCommit})
	delete(mount.delegatedLocks, file)
	unlock()
	for lock.isSent && mount.setLock(file, pb.LockType_LOCK_TYPE_UNLOCK).Code == pb.Code_CODE_UNREACHABLE {
		mount.scheduler.Sleep(time.Second)
	}
	return true
}

// commitDelegatedLock returns false if the commit is refused.
func (mount *mount) commitDelegatedLock(file uint64) bool {
	if mount.delegatedLocks[file] == nil {
		return true
	}
	defer mount.lockSubjects(subject{file, subjectLockCommit})()
	lock := mount.delegatedLocks[file]
	if lock == nil || lock.isCommitted {
		return true
	}
	lock.isSent = true
	commit := &pb.CommitLocks{Generation: lock.generation, Locks: listSharedLock()}
	reply := mount.sendMutation(&mutationRecord{mutation: makeUpdate(&pb.Operation{Fragment: file, Kind: &pb.Operation_CommitLocks{CommitLocks: commit}})})
	lock.isCommitted = reply.Code != pb.Code_CODE_UNREACHABLE
	if grant := holder.FindGrant(reply, file); grant != nil {
		isHeld := state.HasLock(grant.Inode, mount.id)
		if isHeld && lock.isFenced || !isHeld && mount.sim.forbidsErrors {
			mount.sim.reportViolation("mount %d committed a lock with is_fenced %t, and %s has %v", mount.id, lock.isFenced, fragment.Format(file), grant.Inode.Locks)
		}
	}
	return lock.isCommitted
}

// commitDelegatedLocks precedes the acknowledgement of a recall of the files that isRecalled selects.
func (mount *mount) commitDelegatedLocks(isRecalled func(file uint64) bool) {
	files := slices.DeleteFunc(slices.Sorted(maps.Keys(mount.delegatedLocks)), func(file uint64) bool { return !isRecalled(file) })
	if len(files) > 0 {
		mount.sim.counts["recall of a delegated lock"]++
		mount.scheduler.RunAll(len(files), func(index int) { mount.commitDelegatedLock(files[index]) })
	}
}

// suspendLockDelegation surrounds a request for the write lease on file.
func (mount *mount) suspendLockDelegation(file uint64) (resume func()) {
	mount.acquisitionCounts[file]++
	for !mount.commitDelegatedLock(file) {
		mount.scheduler.Sleep(time.Second)
	}
	return func() { mount.acquisitionCounts[file]-- }
}

// listUnstoredLocks returns the mounts that believe in a lock on file which its owner does not have, and has not fenced.
func (model *model) listUnstoredLocks(file uint64) []*mount {
	return slices.DeleteFunc(slices.Clone(model.sim.mounts), func(user *mount) bool {
		lock := user.delegatedLocks[file]
		return lock == nil || lock.isStored || lock.isFenced
	})
}

func (model *model) applyRevocation(file uint64) {
	model.sim.counts["revocation of a lock delegation"]++
	for _, user := range model.listUnstoredLocks(file) {
		if model.sim.counts["fence of a delegated lock"]++; model.sim.forbidsErrors {
			model.sim.reportViolation("live mount %d lost its delegated lock on %s", user.id, fragment.Format(file))
		}
		user.delegatedLocks[file].isFenced = true
	}
}

// applyLockCommit takes the result from the stored inode, so that the model notices a commit that conflicts.
func (model *model) applyLockCommit(file, mountID uint64) {
	lockType := pb.LockType_LOCK_TYPE_UNLOCK
	if state.HasLock(model.sim.getSite(model.sim.findOwner(file)).getGroup(file).view.GetHeader(file), mountID) {
		lockType = pb.LockType_LOCK_TYPE_SHARED
	}
	model.applyLock(file, mountID, lockType)
	for _, user := range model.sim.mounts {
		if lock := user.delegatedLocks[file]; user.id == mountID && lock != nil && lock.isSent && lockType == pb.LockType_LOCK_TYPE_SHARED {
			lock.isStored = true
		}
	}
}

// testExclusiveLock is F_GETLK. It must report a delegated lock that another mount holds during all of the call.
func (mount *mount) testExclusiveLock(file uint64) {
	heldLocks := map[uint64]*delegatedLock{}
	for _, user := range mount.sim.mounts {
		heldLocks[user.id] = user.delegatedLocks[file]
	}
	tested := &pb.Lock{Mount: mount.id, Type: pb.LockType_LOCK_TYPE_EXCLUSIVE}
	reply := mount.callShard(&pb.Message{Fragment: file, Body: &pb.Message_Inspect{Inspect: &pb.Inspect{Fragments: []uint64{file}, TestedLock: tested}}})
	for _, user := range mount.sim.mounts {
		lock := heldLocks[user.id]
		if len(reply.Grants) > 0 && lock != nil && lock == user.delegatedLocks[file] && !lock.isFenced && !lock.isStored {
			mount.sim.reportViolation("a test by mount %d missed the delegated lock of mount %d on %s", mount.id, user.id, fragment.Format(file))
		}
	}
}

// useLockedFile is one step of a load that concentrates on the locks of file.
func (mount *mount) useLockedFile(file uint64, exclusiveChance float64) {
	sim := mount.sim
	switch {
	case sim.drawChance(exclusiveChance):
		mount.holdLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE)
	case sim.drawChance(exclusiveChance / 2):
		mount.testExclusiveLock(file)
	case sim.drawChance(0.03):
		mount.saveFile(file, true)
	case sim.drawChance(0.04):
		mount.requestMove([]uint64{file}, drawElement(sim, sim.sites).number, sim.drawChance(0.5))
	default:
		mount.readFragment(file, query{})
		mount.holdLock(file, pb.LockType_LOCK_TYPE_SHARED)
	}
}

func TestRandomLocks(t *testing.T) {
	runInParallel(t, *seedCount/2, func(index uint64) error {
		seed := *firstSeed + index
		selected := getProfile(seed)
		withLocks := selected
		withLocks.run = func(sim *simulation, load *workload) {
			files, exclusiveChance := []uint64{load.drawFragment(false), load.drawFragment(false)}, drawElement(sim, []float64{0.02, 0.05, 0.2})
			load.operations = []func(*mount){func(user *mount) {
				if file := drawElement(sim, files); file != 0 {
					user.useLockedFile(file, exclusiveChance)
				}
			}}
			selected.run(sim, load)
		}
		if _, err := runProfile(seed, withLocks); err != nil {
			return fmt.Errorf("-seed %d (%s): %w", seed, selected.name, err)
		}
		return nil
	})
}

// Site 3 holds the lock, site 2 asks for an exclusive one, and site 1 owns the file.
func TestFaultAtEachStepOfLockRevocation(t *testing.T) {
	runAtEachStep(t, []uint32{1, 2, 3}, func(fixture *fixture) {
		reader, writer, file := fixture.mounts[2], fixture.mounts[1], fixture.sourceFile
		reader.startTask(func() {
			if !reader.holdDelegatedLock(file, time.Second) {
				fixture.sim.reportViolation("mount %d has no delegation on a file that it has read", reader.id)
			}
		})
		writer.startTask(func() { writer.holdLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE) })
	})
}

func TestLockDelegationReturnsAfterExclusiveLocks(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		reader, writer, file := started.mounts[2], started.mounts[1], started.sourceFile
		sim.forbidsErrors = true
		// The first revocation ends by itself, and each later one with the first shared lock.
		for _, expectedCount := range []int{3, 2, 2} {
			writer.runTask(func() { writer.holdLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE) })
			sim.runFor(3 * time.Second)
			initialCount := sim.counts["delegated lock"]
			for range 3 {
				reader.runTask(func() {
					reader.readFragment(file, query{})
					reader.holdLock(file, pb.LockType_LOCK_TYPE_SHARED)
				})
				sim.runFor(time.Second)
			}
			if count := sim.counts["delegated lock"] - initialCount; count != expectedCount {
				sim.reportViolation("%d of 3 shared locks were delegated, expected %d", count, expectedCount)
			}
		}
	})
}
