package clock

import "time"

// TickOrigin is the phase of all periodic work in this process. Timers whose intervals are multiples
// of each other then share their wake-ups, which are most of the cost of an idle process.
var TickOrigin = Now()

// GetNextTick returns the tick of origin that is nearest to one interval after instant, which must not
// precede origin. Two ticks are therefore at least half an interval apart, even after a stall.
func (instant Instant) GetNextTick(origin Instant, interval time.Duration) Instant {
	return origin.Add((instant.Sub(origin) + interval).Round(interval))
}

// GetTickDelay returns the time until the next tick of TickOrigin.
func GetTickDelay(interval time.Duration) time.Duration {
	now := Now()
	return now.GetNextTick(TickOrigin, interval).Sub(now)
}
