package clock

import (
	"sync/atomic"
	"time"
)

const (
	// sitePhaseStep keeps the heartbeats of different sites from arriving together.
	sitePhaseStep = 77 * time.Millisecond
	// Every tick interval is a multiple of baseTickInterval and divides tickCycle.
	baseTickInterval = 100 * time.Millisecond
	tickCycle        = 3 * time.Hour
)

var tickOrigin atomic.Int64

// GetTickOrigin returns the phase of all periodic work in this process. Timers whose intervals are multiples
// of each other then share their wake-ups, which are most of the cost of an idle process.
func GetTickOrigin() Instant { return Instant(tickOrigin.Load()) }

// GetSiteTickTime returns the time since a tick origin that all nodes of site derive from their wall clocks.
func GetSiteTickTime(wallTimeNs int64, site uint32) time.Duration {
	return (time.Duration(wallTimeNs)%tickCycle + tickCycle) + time.Duration(site)*sitePhaseStep
}

// AlignTicks gives this process the tick origin of site. A node then receives the periodic messages of
// the others in the wake-up in which it sends its own. A wrong wall clock costs only CPU time.
func AlignTicks(site uint32) {
	tickOrigin.Store(int64(Now().Add(-GetSiteTickTime(GetWallTime().UnixNano(), site))))
}

// GetNextTick returns the tick of origin that is nearest to one interval after instant, which must not
// precede origin. Two ticks are therefore at least half an interval apart, even after a stall.
func (instant Instant) GetNextTick(origin Instant, interval time.Duration) Instant {
	return origin.Add((instant.Sub(origin) + interval).Round(interval))
}

// GetTickDelay returns the time until the next tick of GetTickOrigin.
func GetTickDelay(interval time.Duration) time.Duration {
	now := Now()
	return now.GetNextTick(GetTickOrigin(), interval).Sub(now)
}

// GetTickNumber returns the number of the nearest tick of GetTickOrigin.
func GetTickNumber(interval time.Duration) int {
	return int(Now().Sub(GetTickOrigin()).Round(interval) / interval)
}

// AlignDelay returns delay, rounded so that it ends in a wake-up of the periodic work. A delay below
// baseTickInterval is returned unchanged.
func AlignDelay(delay time.Duration) time.Duration {
	if delay < baseTickInterval {
		return delay
	}
	elapsed := Now().Sub(GetTickOrigin())
	return (elapsed + delay).Round(baseTickInterval) - elapsed
}
