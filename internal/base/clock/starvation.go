package clock

import (
	"slices"
	"time"
)

const (
	// A StarvationMeter uses the latenessRank-th highest of its last latenessSampleCount samples, so that one pause
	// of the process does not count.
	latenessSampleCount = 32
	latenessRank        = 4
	// idleLateness covers the resolution of the timers on an idle machine.
	idleLateness = 2 * time.Millisecond
	// allowanceFactor relates the delay of a round trip to the lateness of a timer. A message waits for a processor
	// many times, and the kernel schedules a busy thread later than one that has slept.
	allowanceFactor = 100
	maxAllowance    = 8 * time.Second
)

// StarvationMeter estimates from the lateness of a periodic timer how much a shortage of CPU delays a round trip. A failure
// detector adds that to its timeout, because reconnections and elections would add to the shortage. See journal/overload.md.
// The zero value is ready for use. It is not safe for concurrent use.
type StarvationMeter struct {
	samples     [latenessSampleCount]time.Duration
	sampleCount int
	allowance   time.Duration
}

// RecordLateness adds one run of a timer with a period of about 100 ms.
func (meter *StarvationMeter) RecordLateness(lateness time.Duration) {
	meter.samples[meter.sampleCount%latenessSampleCount] = lateness
	meter.sampleCount++
	sorted := meter.samples
	slices.Sort(sorted[:])
	meter.allowance = min(allowanceFactor*max(sorted[latenessSampleCount-latenessRank]-idleLateness, 0), maxAllowance)
}

// GetAllowance returns 0 while the process gets a processor promptly, and at most 8 s.
func (meter *StarvationMeter) GetAllowance() time.Duration { return meter.allowance }
