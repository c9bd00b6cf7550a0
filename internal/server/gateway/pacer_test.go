package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

const simulationStep = 500 * time.Microsecond

// linkModel is a FIFO bottleneck with an unlimited buffer and a sender that always has data.
type linkModel struct {
	mbit float64
	rtt  time.Duration
	// jitter is the greatest random extra delay of a probe.
	jitter time.Duration
	// The receiving process is stalled for stallDuration in every second.
	stallDuration time.Duration
	// hasLoss makes a probe or an echo wait one more round trip, with those behind it, with probability
	// 0.1% each, and half of the data wait up to one, as TCP's retransmissions do.
	hasLoss bool
	// clockDrift is the relative speed error of the receiver's clock.
	clockDrift float64
	// controlMbit is sent whatever the pacer says, as control messages are.
	controlMbit float64
	// schedulingDelay is the greatest extra delay of an overloaded host, which is drawn anew every 50 ms.
	schedulingDelay time.Duration
	// reportedHostDelay is what the hostDelayMeter of the receiver measures.
	reportedHostDelay time.Duration
}

type simulatedEcho struct {
	returnTime, arrivalTime time.Duration
	number, receivedBytes   int64
}

type simulation struct {
	linkModel
	random         *rand.Rand
	pacer          pacer
	now, emptyTime time.Duration
	echoes         []simulatedEcho
	lastEcho       simulatedEcho
	lastArrival    time.Duration
	hostDelay      time.Duration
}

func newSimulation(model linkModel) *simulation {
	s := &simulation{linkModel: model, random: rand.New(rand.NewPCG(1, 1)), pacer: newPacer(initialRate)}
	s.runFor(time.Second, false)
	return s
}

func (s *simulation) drawLossDelay() time.Duration {
	if s.hasLoss && s.random.IntN(1000) == 0 {
		return s.rtt
	}
	return 0
}

func (s *simulation) sendProbe() {
	number := s.pacer.noteProbe(s.now, 0)
	arrival := max(s.now, s.emptyTime) + s.rtt/2 + time.Duration(s.random.Int64N(int64(s.jitter)+1)) + s.drawLossDelay() + s.hostDelay
	if phase := arrival % time.Second; phase < s.stallDuration {
		arrival += s.stallDuration - phase
	}
	s.lastArrival = max(arrival, s.lastArrival)
	receivedBytes := s.pacer.sentBytes
	if s.hasLoss {
		inFlightBytes := min(s.mbit*1e6/8*s.rtt.Seconds(), float64(s.pacer.sentBytes-s.pacer.confirmedBytes))
		receivedBytes -= int64(inFlightBytes * (0.15 + 0.2*s.random.Float64()))
	}
	s.lastEcho = simulatedEcho{
		number:        number,
		returnTime:    max(s.lastArrival+s.rtt/2+s.drawLossDelay(), s.lastEcho.returnTime),
		arrivalTime:   time.Hour + time.Duration(float64(s.lastArrival)*(1+s.clockDrift)),
		receivedBytes: max(receivedBytes, s.lastEcho.receivedBytes),
	}
	s.echoes = append(s.echoes, s.lastEcho)
}

func (s *simulation) sendBytes(length int) {
	s.pacer.noteSent(s.now, int64(length))
	s.emptyTime = max(s.emptyTime, s.now) + time.Duration(float64(length)*8e3/s.mbit)
}

// runFor returns the link's utilisation and the 95th percentile of its queueing delay.
func (s *simulation) runFor(duration time.Duration, hasData bool) (utilisation float64, queueDelay time.Duration) {
	var delays []time.Duration
	var busyDuration time.Duration
	for endTime := s.now + duration; s.now < endTime; s.now += simulationStep {
		for ; len(s.echoes) > 0 && s.echoes[0].returnTime <= s.now; s.echoes = s.echoes[1:] {
			s.pacer.jitter.setHostDelay(s.reportedHostDelay)
			s.pacer.noteEcho(s.now, s.echoes[0].number, s.echoes[0].arrivalTime, s.echoes[0].receivedBytes, 0)
		}
		if (hasData && s.pacer.isProbeDue(s.now)) || s.now%(idleProbeTicks*tickInterval) == 0 {
			s.sendProbe()
		}
		if s.schedulingDelay > 0 && s.now%(50*time.Millisecond) == 0 {
			s.hostDelay = time.Duration(s.random.Int64N(int64(s.schedulingDelay)))
		}
		if s.controlMbit > 0 {
			s.sendBytes(int(s.controlMbit * 1e6 / 8 * simulationStep.Seconds()))
		}
		for hasData && s.pacer.getSendDelay(s.now) <= 0 {
			s.sendBytes(s.pacer.getChunkLength())
		}
		delays = append(delays, max(s.emptyTime-s.now, 0))
		busyDuration += min(delays[len(delays)-1], simulationStep)
	}
	slices.Sort(delays)
	return busyDuration.Seconds() / duration.Seconds(), delays[len(delays)*95/100]
}

func (s *simulation) expectFullLinkAndShortQueue(t *testing.T, duration time.Duration) {
	t.Helper()
	utilisation, queueDelay := s.runFor(duration, true)
	t.Logf("%+v: utilisation %.3f, p95 queueing delay %s", s.linkModel, utilisation, queueDelay)
	if utilisation < 0.95 || queueDelay > 15*time.Millisecond {
		t.Error("expected a utilisation of at least 0.95 and a delay of at most 15 ms")
	}
}

func TestPacerConvergesOnEveryLink(t *testing.T) {
	for _, mbit := range []float64{100, 400, 1000, 10_000} {
		for _, rtt := range []time.Duration{time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond, 300 * time.Millisecond} {
			t.Run(fmt.Sprintf("%gMbit/%s", mbit, rtt), func(t *testing.T) {
				s := newSimulation(linkModel{mbit: mbit, rtt: rtt})
				s.runFor(time.Second+15*rtt, true)
				s.expectFullLinkAndShortQueue(t, 15*time.Second)
				// The estimate outlasts a pause, so the next transfer fills the link from its start.
				s.runFor(20*time.Second, false)
				s.expectFullLinkAndShortQueue(t, time.Second)
			})
		}
	}
}

func TestPacerToleratesImperfectFeedback(t *testing.T) {
	for name, model := range map[string]linkModel{
		"jitter":      {jitter: 5 * time.Millisecond},
		"stalls":      {stallDuration: 100 * time.Millisecond},
		"loss":        {hasLoss: true},
		"fast-clock":  {clockDrift: 200e-6},
		"slow-clock":  {clockDrift: -200e-6},
		"all-at-once": {jitter: 2 * time.Millisecond, stallDuration: 30 * time.Millisecond, hasLoss: true, clockDrift: 100e-6},
	} {
		t.Run(name, func(t *testing.T) {
			model.mbit, model.rtt = 1000, 150*time.Millisecond
			s := newSimulation(model)
			s.expectFullLinkAndShortQueue(t, 5*time.Second)
			s.expectFullLinkAndShortQueue(t, 2*time.Minute)
		})
	}
}

func TestPacerFollowsChangesOfTheLink(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		s := newSimulation(linkModel{mbit: 1000, rtt: 40 * time.Millisecond})
		for _, next := range []linkModel{
			{mbit: 1000, rtt: 150 * time.Millisecond}, {mbit: 100, rtt: 150 * time.Millisecond},
			{mbit: 1000, rtt: 150 * time.Millisecond}, {mbit: 1000, rtt: 170 * time.Millisecond},
			{mbit: 700, rtt: 170 * time.Millisecond}, {mbit: 700, rtt: 40 * time.Millisecond},
		} {
			s.runFor(2*time.Second, isBusy)
			s.linkModel = next
			s.runFor(2*time.Second, isBusy)
			s.runFor(3*time.Second, true)
			s.expectFullLinkAndShortQueue(t, 5*time.Second)
		}
	}
}

func TestPacerDoesNotMistakeALongerPathForItsOwnQueue(t *testing.T) {
	for increase := time.Millisecond; increase < 80*time.Millisecond; increase += time.Millisecond {
		s := newSimulation(linkModel{mbit: 1000, rtt: 150 * time.Millisecond})
		s.runFor(2*time.Second, true)
		s.rtt += increase
		s.runFor(3*time.Second, true)
		if utilisation, _ := s.runFor(10*time.Second, true); utilisation < 0.9 {
			t.Errorf("utilisation is %.3f after the round-trip time rose by %s", utilisation, increase)
		}
	}
}

func TestRecalibrationEndsDespiteContinuousControlTraffic(t *testing.T) {
	s := newSimulation(linkModel{mbit: 1000, rtt: 150 * time.Millisecond, controlMbit: 30})
	s.runFor(2*time.Second, true)
	s.rtt += 30 * time.Millisecond
	s.runFor(3*time.Second, true)
	s.expectFullLinkAndShortQueue(t, 5*time.Second)
}

func TestPacerDoesNotMistakeSchedulingDelayForItsOwnQueue(t *testing.T) {
	for _, mbit := range []float64{100, 1000} {
		for _, delay := range []time.Duration{20 * time.Millisecond, 40 * time.Millisecond, 100 * time.Millisecond} {
			s := newSimulation(linkModel{mbit: mbit, rtt: 150 * time.Millisecond, schedulingDelay: delay})
			s.runFor(3*time.Second, true) // The queue of initialRate drains.
			utilisation, queueDelay := s.runFor(time.Minute, true)
			t.Logf("%g Mbit/s, delay %s: utilisation %.3f, p95 queueing delay %s", mbit, delay, utilisation, queueDelay)
			if utilisation < 0.8 || queueDelay > 2*delay {
				t.Errorf("expected a utilisation of at least 0.8 and a queueing delay of at most %s", 2*delay)
			}
			s.schedulingDelay, s.hostDelay = 0, 0
			s.runFor(15*time.Second, true)
			s.expectFullLinkAndShortQueue(t, 5*time.Second)
		}
	}
}

func TestPacerKeepsItsRateWhileAProcessIsOverloaded(t *testing.T) {
	for _, mbit := range []float64{100, 1000} {
		for _, delay := range []time.Duration{300 * time.Millisecond, time.Second} {
			s := newSimulation(linkModel{mbit: mbit, rtt: 150 * time.Millisecond, controlMbit: 3})
			s.runFor(3*time.Second, true)
			s.schedulingDelay, s.reportedHostDelay = delay, delay*2/3
			s.runFor(10*time.Second, false)
			rate := s.pacer.rate
			utilisation, queueDelay := s.runFor(30*time.Second, true)
			t.Logf("%g Mbit/s, delay %s: rate %.1f MB/s, utilisation %.3f, p95 queueing delay %s", mbit, delay, rate/1e6, utilisation, queueDelay)
			if utilisation < 0.75 || queueDelay > delay {
				t.Errorf("expected a utilisation of at least 0.75 and a queueing delay of at most %s", delay)
			}
			s.schedulingDelay, s.hostDelay, s.reportedHostDelay = 0, 0, 0
			s.runFor(25*time.Second, true)
			s.expectFullLinkAndShortQueue(t, 5*time.Second)
		}
	}
}

func TestHostDelayCoversAnOverdueMeasurementAndDecays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter hostDelayMeter
		startTime := time.Now()
		getTime := func() time.Duration { return time.Since(startTime) }
		expectDelay := func(minDelay, maxDelay time.Duration) {
			t.Helper()
			if delay := meter.getDelay(getTime()); delay < minDelay || delay > maxDelay {
				t.Errorf("the delay at %s is %s, expected %s to %s", getTime(), delay, minDelay, maxDelay)
			}
		}
		runTicks := func(tickCount int) {
			for range tickCount {
				meter.startMeasurement(getTime)
				time.Sleep(tickInterval)
			}
		}
		runTicks(3)
		expectDelay(0, 0)
		time.Sleep(time.Second)
		expectDelay(time.Second, time.Second)
		runTicks(1)
		expectDelay(800*time.Millisecond, time.Second)
		runTicks(50)
		expectDelay(0, overloadDelay)
		meter.recordDelay(getTime(), time.Second)
		runTicks(1)
		expectDelay(800*time.Millisecond, time.Second)
	})
}

func TestRepairedProbesDoNotCountAsJitter(t *testing.T) {
	for _, isRepaired := range []bool{false, true} {
		var measured jitter
		for index := range 100 {
			isLate := index%2 == 1
			sample := probe{sendTime: time.Duration(index) * 200 * time.Millisecond, isRepaired: isLate && isRepaired}
			sample.arrivalTime = sample.sendTime + 75*time.Millisecond + time.Duration(index%2)*150*time.Millisecond
			measured.addSample(sample, initialRate)
		}
		if hasMargin := measured.getMargin() > 0; hasMargin == isRepaired {
			t.Errorf("the margin is %s with isRepaired=%t", measured.getMargin(), isRepaired)
		}
	}
}

func TestRateSurvivesTheDrainOfABacklogInTheSockets(t *testing.T) {
	const rate, sentBytes = 100e6 / 8, 5_000_000
	p := newPacer(rate)
	p.applySample(probe{sendTime: 1, arrivalTime: 1, isQuiet: true})
	// The sender pauses while sentBytes pass through a buffer of 80 ms.
	for now, endTime := sampleInterval, getTransmissionTime(sentBytes, rate); now < endTime; now += sampleInterval {
		arrivalTime := min(now+80*time.Millisecond, endTime)
		p.applySample(probe{sendTime: now, sentBytes: sentBytes, isPaced: true, arrivalTime: arrivalTime, receivedBytes: int64(rate * arrivalTime.Seconds())})
	}
	if p.rate < 0.9*rate {
		t.Errorf("the rate is %g, expected about %g", p.rate, rate)
	}
}
