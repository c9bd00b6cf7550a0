package shard

import "time"

// demandedLeaseDuration is how long writers wait after a read with needs_lease. Its grant then reaches
// the mount's caller before the next recall does, also on a busy machine. A miss costs it another turn.
const demandedLeaseDuration = 40 * time.Millisecond

// maxDemandYield bounds the delay of one writer by a stream of such reads.
const maxDemandYield = 5 * demandedLeaseDuration

// demandLease begins a read of file with needs_lease. Such reads share one turn among the file's
// writers, which lasts until demandedLeaseDuration after all of them have called finish.
func (leader *Leader) demandLease(file uint64) (finish func()) {
	unmark := leader.leaseDemands.markFragment(file)
	leader.startExclusive(lockKey{lockLeaseDemand, file, 0}, func() {
		defer leader.acquireLock(lockKey{lockAcquire, file, 0})()
		for leader.leaseDemands[file] > 0 {
			leader.waitForChange(file, livenessPollInterval)
		}
	})
	return func() {
		leader.scheduler.Go(func() {
			leader.scheduler.Sleep(demandedLeaseDuration)
			unmark()
			leader.changed.Notify(file)
		})
	}
}

// yieldToLeaseDemands delays the writer whose turn it is. A read with needs_lease is answered as soon as the
// previous writer has released, and this one's recall would otherwise overtake that grant.
func (leader *Leader) yieldToLeaseDemands(file uint64) {
	for deadline := leader.env.Now().Add(maxDemandYield); leader.leaseDemands[file] > 0 && leader.env.Now() < deadline; {
		leader.waitForChange(file, demandedLeaseDuration)
	}
}

// waitForLeaseDemands delays a request of a local mount for the write lease on a remote file until that
// turn has ended. The turn may itself be waiting for that mount, if the request is a repetition of one that succeeded.
// The owner then keeps asking for the release. An earlier probe was about an earlier lease.
func (leader *Leader) waitForLeaseDemands(file, mount uint64) {
	start := leader.env.Now()
	for turn := leader.locks[lockKey{lockLeaseDemand, file, 0}]; turn != nil && turn == leader.locks[lockKey{lockLeaseDemand, file, 0}]; {
		if writer, _ := leader.recalledWriters.Peek(file); writer.mount == mount && writer.probedAt > start || leader.view.IsOwned(file) {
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
