package fusefs

import (
	"sync"
	"time"
)

// The removal of a name that has a timeout costs an ESTALE and a LOOKUP (beginMutation). A thread that is removing a tree
// therefore gets listings without timeouts, which leaves only the LOOKUP.

const (
	// A thread is removing a tree after minRemovalCount removals, until it pauses for maxRemovalGap.
	minRemovalCount = 8
	maxRemovalGap   = 20 * time.Millisecond
)

// removalRun describes the latest consecutive removals of one thread. It is safe for concurrent use.
type removalRun struct {
	mutex        sync.Mutex
	thread       uint32
	removalCount int
	lastTime     time.Time
}

// recordRemoval records a removal of thread that lasted from start to end.
func (run *removalRun) recordRemoval(thread uint32, start, end time.Time) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if thread != run.thread || start.Sub(run.lastTime) > maxRemovalGap {
		run.thread, run.removalCount = thread, 0
	}
	run.removalCount, run.lastTime = run.removalCount+1, end
}

func (run *removalRun) isRemoving(thread uint32, now time.Time) bool {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	return thread != 0 && thread == run.thread && run.removalCount >= minRemovalCount && now.Sub(run.lastTime) <= maxRemovalGap
}
