package prefetch

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

func TestOnlyAReaderThatTheLinkLimitsReadsInBulk(t *testing.T) {
	const stallBytes, frameLength = 18 << 20, 3 << 20
	var detector bulkDetector
	now := clock.Instant(time.Hour)
	readFrames := func(count int, wait, idle time.Duration) (wasBulk bool) {
		for range count {
			start := now.Add(idle)
			now = start.Add(wait)
			detector.observeRead(frameLength, start, now, stallBytes)
			wasBulk = wasBulk || detector.isBulk
		}
		return wasBulk
	}
	if readFrames(24, 50*time.Millisecond, 0) || readFrames(1000, 5*time.Millisecond, 37*time.Millisecond) {
		t.Error("a player that has filled its buffer and then keeps its frame rate reads in bulk")
	}
	if readFrames(50, 24*time.Millisecond, time.Millisecond); !detector.isBulk {
		t.Error("a reader that has waited for 150 MiB without a pause does not read in bulk")
	}
	if readFrames(1, 24*time.Millisecond, time.Second) {
		t.Error("it still reads in bulk after a pause")
	}
}
