package extent

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

func TestLinkWindowFollowsTheLink(t *testing.T) {
	const roundTripTime = 150 * time.Millisecond
	window, now := newLinkWindow(), clock.Instant(0)
	for _, bitRate := range []float64{1e8, 1e10, 1e9} {
		product := int64(bitRate / 8 * roundTripTime.Seconds())
		for range 64 {
			now = now.Add(roundTripTime)
			window.recordArrival(min(window.size/2, product), roundTripTime, now) // Bytes stay in the window for two round trips.
		}
		if window.size < 3*product || window.size > max(5*product, minWindowBytes) {
			t.Errorf("at %g bit/s, the window has %d bytes for a bandwidth-delay product of %d", bitRate, window.size, product)
		}
		if !window.TryAcquire(window.size) || window.TryAcquire(1) {
			t.Fatalf("the semaphore does not admit exactly %d bytes", window.size)
		}
		window.Release(window.size)
	}
}

// Bug 903. At 1 Gbit/s, all that exceeds the bandwidth-delay product waits in a queue that the gateway's round trips pass too.
func TestLinkWindowDoesNotGrowWithItsOwnQueue(t *testing.T) {
	const site, bytesPerSecond, baseTime = 1, 125e6, 150 * time.Millisecond
	window, now, roundTripTime := newLinkWindow(), clock.Instant(0), baseTime
	for range 200 {
		now = now.Add(baseTime)
		window.recordArrival(int64(bytesPerSecond*baseTime.Seconds()), window.excludeQueueing(site, roundTripTime, now), now)
		roundTripTime = time.Duration(float64(window.size) / bytesPerSecond * float64(time.Second))
	}
	if window.size > 2*minWindowBytes {
		t.Errorf("the window has %d bytes, expected at most %d", window.size, 2*minWindowBytes)
	}
	if actual := window.excludeQueueing(site, 2*baseTime, now.Add(basePause)); actual != 2*baseTime {
		t.Errorf("after a pause, the base round trip is %v, expected the new %v", actual, 2*baseTime)
	}
}
