package kernelcache

import (
	"maps"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// A thread that was preempted with a padded page reads the size when it runs again, however late that is. The kernel
// does not report who holds a page, so the size is raised only after all threads of the file's latest openers have run.

const (
	// minProgressTime is ample processor time to get from taking a page to reading the size.
	minProgressTime = 100 * time.Microsecond
	// preemptionTimeout ends the wait for those threads. ReplyMargin does if the lease is about to end.
	preemptionTimeout = time.Second
)

// openerList has the latest threads that have opened a file. The unused elements are 0.
type openerList [4]procfs.Thread

func (openers *openerList) addOpener(thread procfs.Thread) {
	if !slices.Contains(openers[:], thread) {
		copy(openers[1:], openers[:])
		openers[0] = thread
	}
}

// listThreads returns the threads of the openers' processes.
func (openers *openerList) listThreads() (threads []procfs.Thread) {
	for _, opener := range openers {
		if !slices.Contains(threads, opener) {
			threads = append(threads, system.ListSiblings(opener)...)
		}
	}
	return threads
}

// getPreemptionTimeout returns 0 if no thread can hold a padded page.
func (pages *pageState) getPreemptionTimeout() time.Duration {
	switch {
	case !pages.kernel.MayHoldDroppedPadding():
		return 0
	case max(pages.expiry, pages.recalledExpiry).Sub(getLeaseTime()) > preemptionTimeout+expiryMargin:
		return preemptionTimeout
	}
	return ReplyMargin
}

// waitForPreemptedThreads reports whether each of threads has slept or run within timeout. readRunTime is System.ReadRunTime.
func waitForPreemptedThreads(threads []procfs.Thread, readRunTime func(procfs.Thread) (time.Duration, bool), timeout time.Duration) bool {
	deadline, startTimes := time.Now().Add(timeout), map[procfs.Thread]time.Duration{}
	for _, thread := range threads {
		if runTime, isRunnable := readRunTime(thread); isRunnable {
			startTimes[thread] = runTime
		}
	}
	for len(startTimes) > 0 && time.Now().Before(deadline) {
		sleepFor(threadPollInterval)
		maps.DeleteFunc(startTimes, func(thread procfs.Thread, startTime time.Duration) bool {
			runTime, isRunnable := readRunTime(thread)
			return !isRunnable || runTime-startTime >= minProgressTime
		})
	}
	return len(startTimes) == 0
}
