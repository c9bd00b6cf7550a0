package kernelcache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

func TestWaitEndsWhenEachPreemptedThreadHasRun(t *testing.T) {
	const sleeping, running, preempted = 1, 2, 3
	for preemption, expected := range map[time.Duration]time.Duration{300 * time.Millisecond: 301 * time.Millisecond, time.Hour: preemptionTimeout} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			waitForPreemptedThreads([]procfs.Thread{sleeping, running, preempted}, func(thread procfs.Thread) (time.Duration, bool) {
				if thread == preempted {
					return max(time.Since(start)-preemption, 0), true
				}
				return time.Since(start), thread == running
			}, preemptionTimeout)
			if elapsed := time.Since(start); elapsed != expected {
				t.Errorf("after a preemption of %v the wait took %v, expected %v", preemption, elapsed, expected)
			}
		})
	}
}
