package protosim

import (
	"fmt"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The invariant of Lock.guards_mapping: the fence of such a lock ends all locks on its file, and each of their holders is told by its
// next request with require_lock. No other fence ends a lock of another mount.

// guardedOffset is outside the range of the simulation's other locks.
const guardedOffset = 1

func (model *model) applyGuardLock(file, mountID uint64, lockType pb.LockType) {
	switch guarded := model.fragments[file]; {
	case lockType == pb.LockType_LOCK_TYPE_UNLOCK && guarded.guardingMount == mountID:
		guarded.guardingMount = 0
	case lockType == pb.LockType_LOCK_TYPE_UNLOCK:
	case guarded.guardingMount != 0 && guarded.guardingMount != mountID:
		model.sim.reportViolation("mount %d got the guard that mount %d has", mountID, guarded.guardingMount)
	default:
		guarded.guardingMount = mountID
	}
}

func (model *model) applyGuardFence(file, mountID uint64) {
	if guarded := model.fragments[file]; guarded.guardingMount == mountID {
		model.sim.counts["lock that the fence of a guard has ended"] += len(guarded.locks)
		guarded.guardingMount = 0
		clear(guarded.locks)
	}
}

// requestLock repeats the request until its outcome is known.
func (mount *mount) requestLock(file uint64, lock *pb.Lock, requiresLock bool) pb.Code {
	for {
		operation := &pb.Operation{Fragment: file, Kind: &pb.Operation_SetLock{SetLock: lock}, RequireLock: requiresLock}
		if code := mount.sendMutation(&mutationRecord{mutation: makeUpdate(operation)}).Code; code != pb.Code_CODE_UNREACHABLE {
			return code
		}
		mount.scheduler.Sleep(time.Second)
	}
}

func (mount *mount) requestGuard(file uint64, lockType pb.LockType) pb.Code {
	lock := &pb.Lock{Type: lockType, Start: guardedOffset, End: guardedOffset, GuardsMapping: lockType == pb.LockType_LOCK_TYPE_EXCLUSIVE}
	return mount.requestLock(file, lock, false)
}

// holdGuard tries once to lock guardedOffset.
func (mount *mount) holdGuard(file uint64) {
	defer mount.lockSubjects(subject{file, subjectLock})()
	if mount.requestGuard(file, pb.LockType_LOCK_TYPE_EXCLUSIVE) == pb.Code_CODE_OK {
		mount.scheduler.Sleep(mount.sim.drawDuration(2 * time.Second))
	}
	mount.requestGuard(file, pb.LockType_LOCK_TYPE_UNLOCK)
}

// holdVerifiedLock holds a shared lock for duration, and then compares what its owner says of it with the model.
func (mount *mount) holdVerifiedLock(file uint64, duration time.Duration) {
	defer mount.lockSubjects(subject{file, subjectLock})()
	isHeld := func() bool { return mount.sim.model.fragments[file].locks[mount.id] != pb.LockType_LOCK_TYPE_UNLOCK }
	if mount.requestLock(file, listSharedLock()[0], false) == pb.Code_CODE_OK {
		mount.scheduler.Sleep(duration)
		wasHeld := isHeld()
		if code := mount.requestLock(file, listSharedLock()[0], true); code == pb.Code_CODE_OK && !wasHeld {
			mount.sim.reportViolation("the lock of mount %d has outlived a fence", mount.id)
		} else if code == pb.Code_CODE_FENCED && isHeld() {
			mount.sim.reportViolation("mount %d has lost its lock without its own fence or that of a guard", mount.id)
		}
	}
	mount.requestLock(file, new(pb.Lock), false)
}

func TestRandomMappingGuards(t *testing.T) {
	runInParallel(t, *seedCount/8, func(index uint64) error {
		seed := *firstSeed + index
		selected := getProfile(seed)
		withGuards := selected
		withGuards.run = func(sim *simulation, load *workload) {
			if file := load.drawFragment(false); file != 0 {
				load.operations = []func(*mount){
					func(user *mount) { user.holdGuard(file) },
					func(user *mount) { user.holdVerifiedLock(file, sim.drawDuration(6*time.Second)) },
				}
			}
			selected.run(sim, load)
		}
		if _, err := runProfile(seed, withGuards); err != nil {
			return fmt.Errorf("-seed %d (%s): %w", seed, selected.name, err)
		}
		return nil
	})
}

func TestFenceOfAGuardEndsTheLockOfALiveMount(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		survivor, victim, successor, file := started.mounts[0], started.mounts[1], started.mounts[2], started.sourceFile
		survivor.startTask(func() { survivor.holdVerifiedLock(file, 20*time.Second) })
		victim.runTask(func() { victim.requestGuard(file, pb.LockType_LOCK_TYPE_EXCLUSIVE) })
		victim.crashProcess()
		successor.runTask(func() {
			for successor.requestGuard(file, pb.LockType_LOCK_TYPE_EXCLUSIVE) != pb.Code_CODE_OK {
				successor.scheduler.Sleep(time.Second)
			}
			successor.requestGuard(file, pb.LockType_LOCK_TYPE_UNLOCK)
		})
		if sim.runFor(25 * time.Second); sim.counts["lock that the fence of a guard has ended"] != 1 {
			sim.reportViolation("the fence has ended %d other locks, expected 1", sim.counts["lock that the fence of a guard has ended"])
		}
	})
}
