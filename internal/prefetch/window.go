package prefetch

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
)

const (
	// initialWindow is about twice the bandwidth-delay product at 1 Gbit/s and 150 ms.
	initialWindow = 40 << 20
	minWindow     = 6 << 20
	maxWindow     = 512 << 20
	// windowDuration is the time of transfer that is kept in flight: two long round trips.
	windowDuration = 350 * time.Millisecond
	rateInterval   = 500 * time.Millisecond
	// maxRequestCount bounds the requests in flight.
	maxRequestCount = 768
)

// window limits what is in flight to what the link delivers in windowDuration, so that a new
// directory does not queue behind seconds of older guesses.
type window struct {
	inFlightBytes int64
	requestCount  int
	// limit is 0 until the first measurement.
	limit int64
	// deliveredBytes crossed the WAN since intervalStart. wasUnderused means that the window was not
	// always full during that time, so the rate says nothing about the link.
	deliveredBytes int64
	intervalStart  clock.Instant
	wasUnderused   bool
}

func (window *window) getLimit() int64 {
	if window.limit == 0 {
		return initialWindow
	}
	return window.limit
}

func (window *window) hasRoom() bool {
	return window.inFlightBytes < window.getLimit() && window.requestCount < maxRequestCount
}

// recordRound is called after each round of planning.
func (window *window) recordRound() {
	window.wasUnderused = window.wasUnderused || window.inFlightBytes < window.getLimit()
}

func (window *window) recordStart(expectedBytes int64) {
	window.inFlightBytes += expectedBytes
	window.requestCount++
}

func (window *window) recordEnd(expectedBytes, wanBytes int64, now clock.Instant) {
	window.inFlightBytes -= expectedBytes
	window.requestCount--
	if wanBytes > 0 {
		window.deliveredBytes += expectedBytes // The limit is in expected bytes too.
	}
	if elapsed := now.Sub(window.intervalStart); elapsed >= rateInterval {
		if !window.wasUnderused && elapsed < 2*rateInterval {
			// Demand reads share the link, so one slow interval only halves the window.
			measured := int64(float64(window.deliveredBytes) * float64(windowDuration) / float64(elapsed))
			window.limit = min(max(measured, window.getLimit()/2, minWindow), maxWindow)
		}
		window.intervalStart, window.deliveredBytes, window.wasUnderused = now, 0, false
	}
}
