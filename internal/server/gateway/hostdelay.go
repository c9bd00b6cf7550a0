package gateway

import (
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/outage"
)

const (
	// hostDelayDecayTime is the time constant with which a measured delay is forgotten.
	hostDelayDecayTime = time.Second
	// A stall is a delay that reaches the threshold of link.recordHostDelay if both ends have it.
	minStallDuration = outage.MinDelay / hostDelayFactor / 2
	// Stalls are repeated from minStallCount, with at most maxStallGap between two. With longer gaps, they cannot add up to a cut.
	minStallCount = 3
	maxStallGap   = outage.Window - fragment.CutTimeout
)

// hostDelayMeter measures how long a goroutine of this process waits to run. Probes, chunks and echoes wait
// as long at an overloaded node, for up to seconds, and the pacer would take that for a queue of the link.
type hostDelayMeter struct {
	mutex sync.Mutex
	// peak was measured at peakTime.
	peak, peakTime time.Duration
	// dueTime is when the oldest unfinished measurement should have ended.
	dueTime     time.Duration
	isMeasuring bool
	// stallCount counts the latest series of stalls, which ended at stallEnd.
	stallCount int
	stallEnd   time.Duration
}

// getDelay includes a measurement that is overdue, so it covers the start of an overload.
func (m *hostDelayMeter) getDelay(now time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getDelayLocked(now)
}

func (m *hostDelayMeter) getDelayLocked(now time.Duration) time.Duration {
	decay := math.Exp(-max(now-m.peakTime, 0).Seconds() / hostDelayDecayTime.Seconds())
	return max(time.Duration(float64(m.peak)*decay), now-m.dueTime)
}

// recordDelay adds a delay that was measured elsewhere.
func (m *hostDelayMeter) recordDelay(now, delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recordDelayLocked(now, delay)
}

func (m *hostDelayMeter) recordDelayLocked(now, delay time.Duration) {
	m.peak, m.peakTime = max(m.getDelayLocked(now), delay), now
	if delay < minStallDuration {
		return
	}
	if now-delay-m.stallEnd > maxStallGap {
		m.stallCount = 0
	}
	m.stallCount, m.stallEnd = m.stallCount+1, now
}

// hasRepeatedStalls distinguishes an overload from one pause of the process, after which getDelay is as high.
func (m *hostDelayMeter) hasRepeatedStalls(now time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.stallCount >= minStallCount && now-m.stallEnd <= maxStallGap
}

// RecordInterfaceDelay takes the time for which this machine's packets wait behind its traffic to mounts. Those to other sites wait
// as long, and no reduction of their rate would shorten that.
func (g *Gateway) RecordInterfaceDelay(delay time.Duration) {
	g.hostDelay.recordDelay(g.getTime(), delay)
}

// startMeasurement is called in each tick. The goroutine yields, because that puts it in the
// runtime's global queue, where the readers of sockets wait. A timer's goroutine passes that queue.
func (m *hostDelayMeter) startMeasurement(getTime func() time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isMeasuring {
		return
	}
	m.isMeasuring, m.dueTime = true, min(m.dueTime, getTime())
	go func() {
		runtime.Gosched()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		now := getTime()
		m.recordDelayLocked(now, now-m.dueTime)
		m.isMeasuring, m.dueTime = false, now+tickInterval
	}()
}
