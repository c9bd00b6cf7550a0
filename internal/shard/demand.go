package shard

import "time"

// demandedLeaseDuration is how long writers wait after a read with needs_lease. Its grant then reaches
// the mount's caller before the next recall does, also on a busy machine. A miss costs it another turn.
const demandedLeaseDuration = 40 * time.Millisecond

// demandLease begins a read of file with needs_lease. Such reads share one turn among the file's
// writers, which lasts until all of them have called finish.
func (leader *Leader) demandLease(file uint64) (finish func()) {
	unmark := leader.leaseDemands.markFragment(file)
	leader.startExclusive(lockKey{lockLeaseDemand, file, 0}, func() {
		defer leader.acquireLock(lockKey{lockAcquire, file, 0})()
		for leader.leaseDemands[file] > 0 {
			leader.waitForChange(file, livenessPollInterval)
		}
		leader.scheduler.Sleep(demandedLeaseDuration)
	})
	return func() {
		unmark()
		leader.changed.Notify(file)
	}
}

// waitForLeaseDemands delays a request of a local mount for the write lease on a remote file until that
// turn has ended. The turn may itself be waiting for that mount, if the request is a repetition of one that succeeded.
func (leader *Leader) waitForLeaseDemands(file, mount uint64) {
	for turn := leader.locks[lockKey{lockLeaseDemand, file, 0}]; turn != nil && turn == leader.locks[lockKey{lockLeaseDemand, file, 0}]; {
		if writer, _ := leader.recalledWriters.Peek(file); writer == mount || leader.view.IsOwned(file) {
			return
		}
		leader.waitForChange(file, demandedLeaseDuration/8)
	}
}

func (leader *Leader) waitUntilThawed(id uint64) {
	for leader.frozen[id] > 0 {
		leader.waitForChange(id, livenessPollInterval)
	}
}
