package clock

import (
	"testing"
	"time"
)

func TestStarvationAllowanceFollowsRepeatedLateness(t *testing.T) {
	var meter StarvationMeter
	for _, step := range []struct {
		lateness    time.Duration
		sampleCount int
		expected    time.Duration
	}{
		{time.Millisecond, latenessSampleCount, 0},
		{time.Minute, 1, 0},
		{12 * time.Millisecond, latenessRank, time.Second},
		{time.Second, latenessRank, maxAllowance},
		{0, latenessSampleCount, 0},
	} {
		for range step.sampleCount {
			meter.RecordLateness(step.lateness)
		}
		if allowance := meter.GetAllowance(); allowance != step.expected {
			t.Errorf("after %d samples of %s, the allowance is %s, expected %s", step.sampleCount, step.lateness, allowance, step.expected)
		}
	}
}
