package node

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
)

const (
	// Prefetching gets what other bulk messages leave of one in prefetchCoreDivisor of a node's cores, or
	// of minPrefetchCores. Decoding, sending and collecting cost more again. See journal/pointer-repair.md.
	prefetchCoreDivisor = 32
	minPrefetchCores    = 0.25
	// maxPrefetchPause keeps the prefetching of a shard from starving.
	maxPrefetchPause = 100 * time.Millisecond
	// throttleBurst is how far the work may be ahead of its share.
	throttleBurst = 20 * time.Millisecond
	// maxThrottleDebt bounds how long the throttle stays exhausted after the work has stopped.
	maxThrottleDebt = 500 * time.Millisecond
	// maxThrottleCharge keeps a pause of the process from counting as work.
	maxThrottleCharge = 50 * time.Millisecond
)

// throttle limits the time that the goroutines of a node together spend on one kind of work. It is
// safe for concurrent use.
type throttle struct {
	coreCount float64
	// paidUntil is the clock.Instant at which the work so far is within its share.
	paidUntil atomic.Int64
}

func newPrefetchThrottle() *throttle {
	return &throttle{coreCount: max(float64(runtime.GOMAXPROCS(0))/prefetchCoreDivisor, minPrefetchCores)}
}

func (limit *throttle) isExhausted(now clock.Instant) bool {
	return clock.Instant(limit.paidUntil.Load()).Sub(now) > throttleBurst
}

// chargeWork records work that ran from start to end.
func (limit *throttle) chargeWork(start, end clock.Instant) {
	cost := int64(float64(min(end.Sub(start), maxThrottleCharge)) / limit.coreCount)
	for {
		previous := limit.paidUntil.Load()
		if limit.paidUntil.CompareAndSwap(previous, min(max(previous, int64(start))+cost, int64(end.Add(maxThrottleDebt)))) {
			return
		}
	}
}
