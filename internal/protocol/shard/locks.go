package shard

import "github.com/guhl-pictures/roamfs/internal/protocol/task"

type lockKind uint8

const (
	// Background activities, of which one instance runs at a time.
	lockRecoverTransactions lockKind = iota
	lockRequestedPins
	lockCollectPins
	lockDropRevocations
	lockProbeSuspects
	lockSearchChildren
	lockCollectOrphans
	lockUpdatePointers
	lockGatherExtents
	lockCompactFiles
	lockAdoptRepairs
	lockCopyPending
	lockCompleteCopies
	// Locks on one subject.
	lockMutation       // mount, sequence
	lockRefusalCheck   // mount, request
	lockAcquire        // fragment
	lockLeaseDemand    // file
	lockTargetName     // directory, hash of the name
	lockCompactFile    // file
	lockGatherFile     // file
	lockThaw           // draft
	lockWatchDraft     // draft
	lockPin            // directory
	lockPinLeases      // directory
	lockDelayedPush    // directory, site
	lockHolderRegistry // site, mount
	lockWatchMount     // mount
	lockPurgeOrphans   // their creator, or 0
	lockPullMoves      // site
	lockWorkingSet     // directory, hash of the name
	lockChannel        // site
)

type lockKey struct {
	kind          lockKind
	first, second uint64
}

// lockSet holds mutual exclusion locks between tasks. Waiters acquire a lock in arrival order.
type lockSet map[lockKey]*lockQueue

type lockQueue struct{ waiters []*task.Signal }

func (leader *Leader) isLocked(key lockKey) bool { return leader.locks[key] != nil }

// acquireLock waits for the lock key and returns the function that releases it.
func (leader *Leader) acquireLock(key lockKey) (release func()) {
	queue := leader.locks[key]
	if queue == nil {
		queue = new(lockQueue)
		leader.locks[key] = queue
	} else {
		granted := new(task.Signal)
		queue.waiters = append(queue.waiters, granted)
		leader.scheduler.Wait(granted, task.Never)
	}
	return func() {
		if len(queue.waiters) == 0 {
			delete(leader.locks, key)
			return
		}
		queue.waiters[0].Notify()
		queue.waiters = queue.waiters[1:]
	}
}

// startExclusive starts function as a task that holds the lock key, unless the lock is held.
func (leader *Leader) startExclusive(key lockKey, function func()) {
	if leader.isLocked(key) {
		return
	}
	release := leader.acquireLock(key)
	leader.scheduler.Go(func() {
		function()
		release()
	})
}

func (leader *Leader) startOnce(kind lockKind, function func()) {
	leader.startExclusive(lockKey{kind: kind}, function)
}

// counterMap counts the tasks that have marked a fragment.
type counterMap map[uint64]int

// markFragment increments the count of id and returns the function that decrements it.
func (counts counterMap) markFragment(id uint64) (unmark func()) {
	counts[id]++
	return func() {
		if counts[id]--; counts[id] == 0 {
			delete(counts, id)
		}
	}
}
