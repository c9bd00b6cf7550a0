package fusedev

import (
	"testing"
	"time"
)

func TestPollingIsSuspendedAfterAYieldHasRunAnotherTask(t *testing.T) {
	for yield, expected := range map[time.Duration]time.Duration{
		time.Microsecond: 0, maxYieldDuration: 0, time.Millisecond: suspensionFactor * time.Millisecond, time.Hour: maxSuspension,
	} {
		policy, end := pollingPolicy{isEnabled: true}, time.Second+yield
		policy.recordYield(time.Second, end)
		if !policy.mayPoll(end+expected) || expected > 0 && policy.mayPoll(end+expected-1) {
			t.Errorf("a yield of %v suspended polling for %v, expected %v", yield, time.Duration(policy.suspendedUntil.Load())-end, expected)
		}
	}
}

func TestPollLimitFollowsTheWaits(t *testing.T) {
	var waits waitHistory
	for _, step := range []struct {
		wait, expectedLimit time.Duration
		count               int
	}{{time.Second, longPollDuration, 1}, {time.Second, 0, 8}, {time.Microsecond, pollDuration, 1}, {time.Microsecond, longPollDuration, 16}} {
		for range step.count {
			waits.recordWait(step.wait)
		}
		if limit := waits.getPollLimit(); limit != step.expectedLimit {
			t.Errorf("the limit after %d more waits of %v is %v, expected %v", step.count, step.wait, limit, step.expectedLimit)
		}
	}
}
