package gateway

import "time"

const (
	// baselineEpoch exceeds drainPeriod, so that every epoch sees the queue empty.
	baselineEpoch = drainPeriod + time.Second
	// confirmationCount consecutive quiet samples override older ones.
	confirmationCount = 3
)

// baseline is the one-way delay of a link without our own queue: the minimum over the last two epochs,
// which follows clock drift, or over recent quiet samples, which follows a change of path.
type baseline struct {
	isKnown           bool
	epochStart        time.Duration
	current, previous time.Duration
	quietCount        int
	quietMinimum      time.Duration
}

func (b *baseline) getDelay() time.Duration { return min(b.current, b.previous) }

// isConfirmed reports whether the last sample completed a run of quiet samples.
func (b *baseline) isConfirmed() bool { return b.quietCount == confirmationCount }

// addSample reports whether it raised the baseline because the path became longer.
func (b *baseline) addSample(sample probe) bool {
	delay := sample.getDelay()
	switch {
	case !b.isKnown:
		b.isKnown, b.epochStart, b.current, b.previous = true, sample.sendTime, delay, delay
	case sample.sendTime-b.epochStart >= baselineEpoch:
		b.epochStart, b.current, b.previous = sample.sendTime, delay, b.current
	default:
		b.current = min(b.current, delay)
	}
	if !sample.isQuiet {
		b.quietCount = 0
		return false
	}
	if b.quietCount %= confirmationCount; b.quietCount == 0 || delay < b.quietMinimum {
		b.quietMinimum = delay
	}
	if b.quietCount++; !b.isConfirmed() || b.quietMinimum < b.getDelay()+busyDelay {
		return false
	}
	b.current, b.previous = b.quietMinimum, b.quietMinimum
	return true
}
