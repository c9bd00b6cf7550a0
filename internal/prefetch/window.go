package prefetch

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

const (
	// initialWindow is about twice the bandwidth-delay product at 1 Gbit/s and 150 ms.
	initialWindow = 40 << 20
	minWindow     = 6 << 20
	maxWindow     = 512 << 20
	// The window holds minWindowDuration of transfer, or windowLatencies times the fastest request's
	// latency if that is more. With less than one latency it would shrink at each measurement.
	minWindowDuration = 350 * time.Millisecond
	windowLatencies   = 2
	// Speculative requests may fill speculativeFactor windows. The others overtake them on the link, and
	// they keep it busy while the repair of lost packets doubles the latency.
	speculativeFactor = 2
	rateInterval      = 500 * time.Millisecond
	// maxRequestCount bounds the requests in flight.
	maxRequestCount = 768
)

// window limits what is in flight to what the link delivers in getDuration, so that a new
// directory does not queue behind seconds of older guesses.
type window struct {
	// speculativeBytes is the part of inFlightBytes that has CLASS_SPECULATIVE.
	inFlightBytes, speculativeBytes int64
	requestCount                    int
	// limit is 0 until the first measurement.
	limit int64
	// deliveredBytes crossed the WAN since intervalStart. wasUnderused means that the window was not
	// always full during that time, so the rate says nothing about the link.
	deliveredBytes int64
	intervalStart  clock.Instant
	wasUnderused   bool
	// minLatency is that of the fastest request that crossed the WAN, or 0 before the first.
	minLatency time.Duration
}

func (window *window) getDuration() time.Duration {
	return max(minWindowDuration, windowLatencies*window.minLatency)
}

func (window *window) getLimit() int64 {
	if window.limit == 0 {
		return initialWindow
	}
	return window.limit
}

func (window *window) hasRoom(class pb.Class) bool {
	usedBytes := window.inFlightBytes - window.speculativeBytes
	if class == pb.Class_CLASS_SPECULATIVE {
		usedBytes = window.inFlightBytes / speculativeFactor
	}
	return usedBytes < window.getLimit() && window.requestCount < maxRequestCount
}

// recordRound is called after each round of planning.
func (window *window) recordRound() {
	window.wasUnderused = window.wasUnderused || window.inFlightBytes < window.getLimit()
}

func (window *window) addInFlightBytes(class pb.Class, byteCount int64) {
	if window.inFlightBytes += byteCount; class == pb.Class_CLASS_SPECULATIVE {
		window.speculativeBytes += byteCount
	}
}

func (window *window) recordStart(class pb.Class, expectedBytes int64) {
	window.addInFlightBytes(class, expectedBytes)
	window.requestCount++
}

func (window *window) recordEnd(class pb.Class, expectedBytes, wanBytes int64, startedAt, now clock.Instant) {
	window.addInFlightBytes(class, -expectedBytes)
	window.requestCount--
	if wanBytes > 0 {
		window.deliveredBytes += expectedBytes // The limit is in expected bytes too.
		if latency := now.Sub(startedAt); window.minLatency == 0 || latency < window.minLatency {
			window.minLatency = latency
		}
	}
	if elapsed := now.Sub(window.intervalStart); elapsed >= rateInterval {
		if !window.wasUnderused && elapsed < 2*rateInterval {
			// Demand reads share the link, so one slow interval only halves the window.
			measured := int64(float64(window.deliveredBytes) * float64(window.getDuration()) / float64(elapsed))
			window.limit = min(max(measured, window.getLimit()/2, minWindow), maxWindow)
		}
		window.intervalStart, window.deliveredBytes, window.wasUnderused = now, 0, false
	}
}
