package fusedev

import (
	"sync/atomic"
	"time"
)

// A reader that polls the device saves the wake-up of an idle processor. If another task wants its processor, there is no such wake-up
// to save, and polling only takes that task's time. It also delays requests: a reader that has yielded waits for the end of that
// task's time slice, where one that sleeps would preempt it. See journal/polling-cost.md.
const (
	// A reader polls for pollDuration before it sleeps, if its previous wait was below busyWaitLimit.
	pollDuration  = 50 * time.Microsecond
	busyWaitLimit = 200 * time.Microsecond
	// It polls for longPollDuration while the moving average of its waits, each at most maxCountedWait, is below busyWaitLimit.
	longPollDuration  = 250 * time.Microsecond
	maxCountedWait    = time.Millisecond
	averagedWaitCount = 8
	// A yield that takes over maxYieldDuration has run another task. No reader then polls for suspensionFactor times as long,
	// up to maxSuspension.
	maxYieldDuration = 100 * time.Microsecond
	suspensionFactor = 20
	maxSuspension    = 100 * time.Millisecond
)

var processStart = time.Now()

func getUptime() time.Duration { return time.Since(processStart) }

// waitHistory is how long one reader has waited for its requests.
type waitHistory struct{ last, average time.Duration }

func (waits *waitHistory) recordWait(wait time.Duration) {
	waits.last = wait
	waits.average += (min(wait, maxCountedWait) - waits.average) / averagedWaitCount
}

func (waits *waitHistory) getPollLimit() time.Duration {
	switch {
	case waits.average < busyWaitLimit:
		return longPollDuration
	case waits.last < busyWaitLimit:
		return pollDuration
	default:
		return 0
	}
}

// pollingPolicy says when the readers of one server may poll. Its times are results of getUptime.
type pollingPolicy struct {
	isEnabled      bool
	suspendedUntil atomic.Int64
}

func (policy *pollingPolicy) mayPoll(now time.Duration) bool {
	return policy.isEnabled && int64(now) >= policy.suspendedUntil.Load()
}

// recordYield takes a call of sched_yield(2) that has lasted from start to end.
func (policy *pollingPolicy) recordYield(start, end time.Duration) {
	if end-start > maxYieldDuration {
		policy.suspendedUntil.Store(int64(end + min(suspensionFactor*(end-start), maxSuspension)))
	}
}
