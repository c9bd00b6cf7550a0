package extent

import (
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const (
	// minWindowBytes is more than three times the bandwidth-delay product of 1 Gbit/s and 150 ms.
	minWindowBytes = 64 << 20
	// maxWindowBytes is more than three times that of 10 Gbit/s.
	maxWindowBytes = 640 << 20
	// windowGain lets a window grow although its bytes also wait in queues and for disks.
	windowGain = 4
	// A window loses at most one in windowDecayDivisor of its size in one round trip with traffic.
	windowDecayDivisor = 16
	// A link's base round trip is measured again after basePause without an arrival. Until then it at most doubles in baseGrowthTime.
	basePause      = time.Second
	baseGrowthTime = 10 * time.Minute
)

// linkWindow bounds the bytes that a node holds in memory for transfers from other sites. Its size is windowGain times what
// has arrived in one round trip, so it follows the node's share of the links, and a slow link or disk keeps it small.
type linkWindow struct {
	// Weighted has the size maxWindowBytes, of which the window itself holds all but size.
	*semaphore.Weighted

	mutex sync.Mutex
	size  int64
	// byteSeconds sums the bytes that have arrived since sampleStart, each multiplied by its round-trip time.
	sampleStart clock.Instant
	byteSeconds float64
	// bases is indexed by site.
	bases map[uint32]baseRoundTrip
}

type baseRoundTrip struct {
	duration    time.Duration
	lastArrival clock.Instant
}

func newLinkWindow() *linkWindow {
	window := &linkWindow{Weighted: semaphore.NewWeighted(maxWindowBytes), size: minWindowBytes, bases: map[uint32]baseRoundTrip{}}
	window.TryAcquire(maxWindowBytes - minWindowBytes)
	return window
}

// excludeQueueing returns the least roundTripTime to site during the current transfers. It keeps 0, which means unknown.
func (window *linkWindow) excludeQueueing(site uint32, roundTripTime time.Duration, now clock.Instant) time.Duration {
	if roundTripTime == 0 {
		return 0
	}
	window.mutex.Lock()
	defer window.mutex.Unlock()
	base, isKnown := window.bases[site]
	if elapsed := now.Sub(base.lastArrival); isKnown && elapsed < basePause {
		roundTripTime = min(roundTripTime, time.Duration(float64(base.duration)*math.Exp2(elapsed.Seconds()/baseGrowthTime.Seconds())))
	}
	window.bases[site] = baseRoundTrip{roundTripTime, now}
	return roundTripTime
}

// recordArrival counts byteCount that have crossed a link. roundTripTime must exclude the time that they were queued,
// which grows with the window. It is 0 if it is unknown.
func (window *linkWindow) recordArrival(byteCount int64, roundTripTime time.Duration, now clock.Instant) {
	if roundTripTime == 0 {
		return
	}
	window.mutex.Lock()
	defer window.mutex.Unlock()
	window.byteSeconds += float64(byteCount) * roundTripTime.Seconds()
	elapsed := now.Sub(window.sampleStart)
	if elapsed < roundTripTime {
		return
	}
	measured := int64(windowGain * window.byteSeconds / elapsed.Seconds())
	window.sampleStart, window.byteSeconds = now, 0
	switch size := min(max(measured, window.size-window.size/windowDecayDivisor, minWindowBytes), maxWindowBytes); {
	case size > window.size:
		window.Release(size - window.size)
		window.size = size
	case window.TryAcquire(window.size - size):
		window.size = size
	}
}
