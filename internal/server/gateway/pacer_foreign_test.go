package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// foreignDelay is a queue of other traffic at the receiving machine, which no gateway measures. It is drawn anew in each period.
type foreignDelay struct{ minDelay, maxDelay, period time.Duration }

// runLaunch returns how long the bulk of a farm's launch takes. Short bursts for the first misses precede it, and so does the delay.
func (s *simulation) runLaunch(foreign foreignDelay) time.Duration {
	const burstCount, burstBytes, bulkBytes = 6, 600 << 10, 63 << 20
	nextDraw := s.now
	runUntil := func(hasData bool, isDone func() bool) {
		for !isDone() {
			if s.now >= nextDraw {
				s.hostDelay, nextDraw = foreign.minDelay+time.Duration(s.random.Int64N(int64(foreign.maxDelay-foreign.minDelay))), s.now+foreign.period
			}
			s.runFor(simulationStep, hasData)
		}
	}
	sendBytes := func(byteCount int64) {
		endBytes := s.pacer.sentBytes + byteCount
		runUntil(true, func() bool { return s.pacer.sentBytes >= endBytes })
	}
	for range burstCount {
		sendBytes(burstBytes)
		endTime := s.now + time.Duration(s.random.Int64N(int64(2*s.rtt)))
		runUntil(false, func() bool { return s.now >= endTime })
	}
	start := s.now
	sendBytes(bulkBytes)
	return s.now - start
}

func TestPacerDoesNotYieldToAForeignQueue(t *testing.T) {
	const ms, seedCount = time.Millisecond, 40
	for _, foreign := range []foreignDelay{{0, 60 * ms, 50 * ms}, {0, 60 * ms, 300 * ms}, {30 * ms, 60 * ms, 50 * ms}, {30 * ms, 60 * ms, 300 * ms}, {10 * ms, 100 * ms, 150 * ms}, {30 * ms, 200 * ms, 150 * ms}} {
		var durations []time.Duration
		for seed := range uint64(seedCount) {
			s := newSimulation(linkModel{mbit: 1000, rtt: 150 * ms})
			s.random = rand.New(rand.NewPCG(seed, 1))
			durations = append(durations, s.runLaunch(foreign))
		}
		slices.Sort(durations)
		t.Logf("%v: median %v, p90 %v, longest %v", foreign, durations[seedCount/2], durations[seedCount*9/10], durations[seedCount-1])
		if p90 := durations[seedCount*9/10]; p90 > 1200*ms {
			t.Errorf("with the delay %v, the p90 of the bulk's duration is %v, expected at most 1.2 s; the link needs 0.53 s", foreign, p90)
		}
	}
}

func TestPacerLearnsASlowLinkFromASenderThatPauses(t *testing.T) {
	for name, test := range map[string]struct {
		burstBytes int64
		pause      time.Duration
	}{"long bursts": {4 << 20, 300 * time.Millisecond}, "short bursts above the link's rate": {384 << 10, 20 * time.Millisecond}} {
		s := newSimulation(linkModel{mbit: 100, rtt: 150 * time.Millisecond})
		for endTime := s.now + 4*time.Second; s.now < endTime; s.runFor(test.pause, false) {
			for endBytes := s.pacer.sentBytes + test.burstBytes; s.pacer.sentBytes < endBytes; {
				s.runFor(simulationStep, true)
			}
		}
		if mbit := s.pacer.rate * 8 / 1e6; mbit > 2*s.mbit {
			t.Errorf("%s: the estimate is %.0f Mbit/s, expected at most twice the link's %g", name, mbit, s.mbit)
		}
	}
}
