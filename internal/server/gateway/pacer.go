package gateway

import (
	"math"
	"slices"
	"time"
)

const (
	// initialRate, in bytes per second, is assumed until a link has been measured. It errs on the
	// high side: TCP still limits a slower link, and feedback corrects it after one round trip.
	initialRate = 1e9 / 8
	minRate     = 1e6 / 8
	maxRate     = 100e9 / 8

	// targetDelay is the queue that the pacer maintains at the bottleneck.
	targetDelay = 8 * time.Millisecond
	// A queue of busyDelay proves that the bottleneck is busy; one of overloadDelay that the rate is wrong.
	busyDelay     = 3 * time.Millisecond
	overloadDelay = 3 * targetDelay

	// A chunk occupies the link for chunkDuration, within the limits of its length.
	chunkDuration  = 500 * time.Microsecond
	minChunkLength = 4 << 10
	maxChunkLength = 256 << 10

	probeInterval = 4 * time.Millisecond
	// sampleInterval is the span of arrival times whose fastest probe becomes one sample. The probes
	// that a stalled process delays arrive together, so they count as one, with the delay of the last.
	sampleInterval = 16 * time.Millisecond
	// minEstimateSpan is the shortest span of samples that can fully replace the rate estimate.
	minEstimateSpan = 64 * time.Millisecond
	// An estimate spans jitterSpanFactor times the jitter, which bounds its relative error.
	jitterSpanFactor = 8

	// Every drainPeriod the pacer lets the queue run empty for drainDuration, to measure the baseline.
	drainPeriod   = 4 * time.Second
	drainDuration = 28 * time.Millisecond

	// While the queue stays empty, the rate grows by a factor per round trip that doubles from minGrowth to maxGrowth.
	minGrowth = 0.05
	maxGrowth = 0.4

	// While the queue is hidden, the rate does not grow, and the pacer sends hiddenQueueShare of it, which drains a queue.
	hiddenQueueShare = 0.8
)

// probe records the sender's state when it sent a probe, and then the echo's content.
type probe struct {
	sendTime                      time.Duration
	sentBytes, retransmittedBytes int64
	// laneRetransmittedBytes is the total of the probe's own connection.
	laneRetransmittedBytes int64
	// pauseCount is that of the pacer.
	pauseCount int
	// isPaced means that the pacer predicted a queue, so it was the pacer that limited the sender.
	isPaced bool
	// isQuiet means that almost nothing was in flight, so the probe waited for none of our bytes.
	isQuiet bool

	arrivalTime   time.Duration // On the receiver's clock.
	receivedBytes int64
	// isRepaired means that its connection retransmitted before the echo, so it may have waited for that.
	isRepaired bool
	// queueDelay is set in pacer.busySamples.
	queueDelay time.Duration
}

// getDelay returns the one-way delay plus the offset between the two clocks.
func (p probe) getDelay() time.Duration { return p.arrivalTime - p.sendTime }

// getWireBytes returns what had entered the link before the probe.
func (p probe) getWireBytes() int64 { return p.sentBytes + p.retransmittedBytes }

// pacer decides when a session may send. It does no I/O and takes time as a parameter.
//
// It models the bottleneck as a FIFO queue that drains at rate, and sends while the modelled queue is
// shorter than targetDelay. Probes measure the real queue one round trip late; each sample resets the
// model at the probe's send time, and the bytes sent since are replayed on top. While the real queue is
// not empty, the probes' arrival times also give the rate. While it is empty, the rate grows.
type pacer struct {
	rate          float64 // Bytes per second.
	roundTripTime time.Duration
	// emptyTime is when the modelled queue runs empty.
	emptyTime                                     time.Duration
	sentBytes, confirmedBytes, retransmittedBytes int64
	// bypassTime is when the bypass allowance is fully restored.
	bypassTime time.Duration

	// probes[:echoCount] have been echoed and are the candidates for the next sample.
	probes        []probe
	echoCount     int
	probeCount    int64
	lastProbeTime time.Duration
	// pauseCount counts the gaps between probes, in which the sender had nothing to send.
	pauseCount int

	baseline baseline
	jitter   jitter
	overflow overflowDetector
	recovery recoveryRate
	// busySamples are the latest consecutive samples that found the bottleneck busy.
	busySamples    []probe
	lastSampleTime time.Duration
	growth         float64
	// isAtMinimum means that the last measurement was well below the recovery rate, without an overload.
	isAtMinimum bool
	// isQueueHidden means that the last sample was late, and that an overloaded process may be the cause.
	isQueueHidden bool

	plateau            plateau
	rateBeforeOverload float64
	// isRecalibrating stops sending until quiet samples have confirmed or replaced the baseline.
	isRecalibrating bool
	// recalibrationBytes is sentBytes at the start of the recalibration.
	recalibrationBytes int64
}

// plateau is the start of a run of samples with nearly the same delay and no higher rate.
type plateau struct {
	startTime, queueDelay time.Duration
	rate                  float64
}

func newPacer(rate float64) pacer {
	return pacer{rate: rate, rateBeforeOverload: rate, growth: minGrowth}
}

func (p *pacer) getTransmissionTime(byteCount int64) time.Duration {
	if p.isQueueHidden {
		return getTransmissionTime(byteCount, hiddenQueueShare*p.rate)
	}
	return getTransmissionTime(byteCount, p.rate)
}

func getTransmissionTime(byteCount int64, rate float64) time.Duration {
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}

func (p *pacer) getChunkLength() int {
	return min(max(int(p.rate*chunkDuration.Seconds()), minChunkLength), maxChunkLength)
}

// getQueueDelay returns the modelled queueing delay.
func (p *pacer) getQueueDelay(now time.Duration) time.Duration { return p.emptyTime - now }

// getSendDelay returns how long paced traffic must wait. It may send if that is not positive.
func (p *pacer) getSendDelay(now time.Duration) time.Duration {
	switch {
	case p.isRecalibrating:
		return probeInterval
	case now%drainPeriod >= drainPeriod-drainDuration:
		return p.getQueueDelay(now) + time.Millisecond
	}
	return p.getQueueDelay(now) - targetDelay
}

func (p *pacer) noteSent(now time.Duration, byteCount int64) {
	p.sentBytes += byteCount
	p.emptyTime = max(p.emptyTime, now) + p.getTransmissionTime(byteCount)
}

// noteRetransmitted takes what TCP has repeated on the bulk lanes, which occupies the bottleneck too.
func (p *pacer) noteRetransmitted(now time.Duration, byteCount int64) {
	p.retransmittedBytes += byteCount
	p.emptyTime = max(p.emptyTime, now) + p.getTransmissionTime(byteCount)
}

// reserveBypass reports whether byteCount may be sent without waiting. Such traffic gets at most half
// the link, so that a flood of it cannot build a queue in front of control messages.
func (p *pacer) reserveBypass(now time.Duration, byteCount int64) bool {
	if p.bypassTime-now > 2*targetDelay {
		return false
	}
	p.bypassTime = max(p.bypassTime, now) + 2*p.getTransmissionTime(byteCount)
	return true
}

func (p *pacer) isProbeDue(now time.Duration) bool { return now-p.lastProbeTime >= probeInterval }

// noteProbe returns the number of the probe, counted from 0.
func (p *pacer) noteProbe(now time.Duration, laneRetransmittedBytes int64) int64 {
	if now-p.lastProbeTime > sampleInterval {
		p.pauseCount++
	}
	p.lastProbeTime = now
	p.probes = append(p.probes, probe{
		sendTime: now, sentBytes: p.sentBytes, retransmittedBytes: p.retransmittedBytes, laneRetransmittedBytes: laneRetransmittedBytes,
		isPaced: p.getQueueDelay(now) >= targetDelay/2,
		isQuiet: p.isLinkQuiet(), pauseCount: p.pauseCount,
	})
	p.probeCount++
	return p.probeCount - 1
}

// isLinkQuiet ignores what was sent during a recalibration. That traffic bypasses the pacer and may
// never pause, so waiting for its end would block the queue forever.
func (p *pacer) isLinkQuiet() bool {
	sentBytes := p.sentBytes
	if p.isRecalibrating {
		sentBytes = p.recalibrationBytes
	}
	return p.getTransmissionTime(sentBytes-p.confirmedBytes) < busyDelay
}

// noteEcho takes the echo of the probe with number, and returns false if that has not been sent. A probe that
// a later one has overtaken was waiting for a retransmission, so it is discarded.
func (p *pacer) noteEcho(now time.Duration, number int64, arrivalTime time.Duration, receivedBytes, laneRetransmittedBytes int64) bool {
	unanswered := p.probes[p.echoCount:]
	overtakenCount := number - (p.probeCount - int64(len(unanswered)))
	if overtakenCount < 0 || number >= p.probeCount {
		return number < p.probeCount
	}
	p.probes = slices.Delete(p.probes, p.echoCount, p.echoCount+int(overtakenCount))
	echoed := &p.probes[p.echoCount]
	echoed.arrivalTime, echoed.receivedBytes, p.confirmedBytes = arrivalTime, receivedBytes, receivedBytes
	echoed.isRepaired = laneRetransmittedBytes != echoed.laneRetransmittedBytes
	if p.roundTripTime == 0 {
		p.roundTripTime = now - echoed.sendTime
	}
	p.roundTripTime += (now - echoed.sendTime - p.roundTripTime) / 4
	if p.echoCount > 0 && arrivalTime-p.probes[0].arrivalTime >= sampleInterval {
		fastestIndex := 0
		for index, candidate := range p.probes[:p.echoCount] {
			if candidate.getDelay() <= p.probes[fastestIndex].getDelay() {
				fastestIndex = index
			}
		}
		p.replaySince(fastestIndex, p.applySample(p.probes[fastestIndex]))
		p.probes, p.echoCount = slices.Delete(p.probes, 0, p.echoCount), 0
	}
	p.echoCount++
	return true
}

// replaySince recomputes the model from the queueing delay that probes[index] met.
func (p *pacer) replaySince(index int, queueDelay time.Duration) {
	p.emptyTime = p.probes[index].sendTime + queueDelay
	for ; index < len(p.probes); index++ {
		endBytes := p.sentBytes + p.retransmittedBytes
		if index+1 < len(p.probes) {
			endBytes = p.probes[index+1].getWireBytes()
		}
		p.emptyTime = max(p.emptyTime, p.probes[index].sendTime) + p.getTransmissionTime(endBytes-p.probes[index].getWireBytes())
	}
}

// applySample updates the baseline and the rate, and returns the queueing delay of sample.
func (p *pacer) applySample(sample probe) time.Duration {
	elapsed := min(sample.sendTime-p.lastSampleTime, 2*sampleInterval)
	p.lastSampleTime = sample.sendTime
	excessDelay := sample.getDelay() - p.baseline.getDelay() - overloadDelay
	p.isQueueHidden = p.baseline.isKnown && excessDelay >= 0 && excessDelay < p.jitter.hostMargin
	if p.isQueueHidden {
		p.isRecalibrating = false // The sample says nothing about the path.
	} else if p.baseline.addSample(sample) {
		// The path became longer, so the overload that reduced the rate was not real.
		p.rate = max(p.rate, p.rateBeforeOverload)
	}
	p.overflow.addSample(sample)
	p.jitter.addSample(sample, p.rate)
	queueDelay := max(sample.getDelay()-p.baseline.getDelay()-p.jitter.getMargin(), 0)
	p.recovery.addSample(sample, queueDelay, 2*max(p.roundTripTime, 2*minEstimateSpan))
	if sample.isQuiet {
		p.busySamples, p.growth, p.plateau = p.busySamples[:0], minGrowth, plateau{}
		p.isRecalibrating = p.isRecalibrating && !p.baseline.isConfirmed()
		return 0
	}
	switch {
	case queueDelay >= overloadDelay || (queueDelay >= busyDelay && sample.isPaced):
		p.estimateRate(sample, queueDelay)
	case sample.isPaced:
		p.growRate(elapsed)
	default:
		p.busySamples = p.busySamples[:0]
	}
	p.rate = min(max(p.rate, minRate), maxRate)
	p.detectLongerPath(sample.sendTime, queueDelay)
	if queueDelay >= overloadDelay {
		// A full bottleneck queue overflows into the sockets, where probes do not see it.
		return max(queueDelay, p.getTransmissionTime(sample.sentBytes-sample.receivedBytes))
	}
	return queueDelay
}

func (p *pacer) estimateRate(sample probe, queueDelay time.Duration) {
	p.growth, sample.queueDelay = minGrowth, queueDelay
	// A moderate delay does not prove that the link was busy in a pause. It may be a queue of other traffic.
	if len(p.busySamples) > 0 && p.busySamples[0].pauseCount != sample.pauseCount && queueDelay < maxJitter {
		p.busySamples = p.busySamples[:0]
	}
	p.busySamples = append(p.busySamples, sample)
	minSpan := sampleInterval + jitterSpanFactor*p.jitter.getMargin()
	for sample.arrivalTime-p.busySamples[0].arrivalTime > max(p.roundTripTime, 2*minEstimateSpan, 2*minSpan) {
		p.busySamples = slices.Delete(p.busySamples, 0, 1)
	}
	first := p.busySamples[0]
	span := sample.arrivalTime - first.arrivalTime
	if span < minSpan {
		return
	}
	// Sent bytes are exact for a FIFO queue. Received bytes lag while TCP repairs a loss, but only they
	// are right when the queue overflows.
	byteCount := sample.sentBytes - first.sentBytes
	isOverloaded, minByteCount := max(first.queueDelay, queueDelay) >= overloadDelay, int64(min(p.recovery.getRate(), p.rate)*span.Seconds())
	p.isAtMinimum = !isOverloaded && float64(byteCount) < recoveryShare*float64(minByteCount)
	if isOverloaded {
		byteCount = sample.receivedBytes - first.receivedBytes
	} else {
		byteCount = max(byteCount, minByteCount)
	}
	// Neither dropped bytes nor the jump at the end of a repair may raise the rate.
	maxByteCount := int64(p.rate * span.Seconds())
	if !p.overflow.isDetected {
		maxByteCount = max(maxByteCount, sample.sentBytes-first.sentBytes)
	}
	byteCount = min(byteCount, maxByteCount)
	// A short delay may be noise on an idle link, which would make every reduction cause the next. A
	// rate that really is too high raises the delay above the target.
	if change := float64(byteCount)/span.Seconds() - p.rate; change > 0 || queueDelay >= targetDelay {
		p.rate += change * min(span.Seconds()/minEstimateSpan.Seconds(), 1)
	}
}

func (p *pacer) growRate(elapsed time.Duration) {
	p.busySamples = p.busySamples[:0]
	if rate, isHigher := p.recovery.takeRate(p.rate); isHigher {
		p.rate, p.growth = rate, minGrowth
	}
	if p.isQueueHidden {
		return
	}
	roundTrips := elapsed.Seconds() / max(p.roundTripTime, 2*sampleInterval).Seconds()
	p.rate *= 1 + p.growth*roundTrips
	p.growth = min(p.growth*math.Exp2(roundTrips), maxGrowth)
}

// detectLongerPath starts a recalibration if the delay stays constant while the rate falls. Such a
// delay is not our queue, because sending less would have reduced it.
func (p *pacer) detectLongerPath(sendTime, queueDelay time.Duration) {
	if queueDelay < targetDelay {
		p.rateBeforeOverload = p.rate
	}
	isConstant := queueDelay >= busyDelay && (queueDelay-p.plateau.queueDelay).Abs() < busyDelay
	if !isConstant || p.rate > p.plateau.rate {
		p.plateau = plateau{sendTime, queueDelay, p.rate}
	} else if !p.isRecalibrating && sendTime-p.plateau.startTime > p.roundTripTime+2*minEstimateSpan && (p.rate < 0.9*p.plateau.rate || p.isAtMinimum) {
		p.isRecalibrating, p.recalibrationBytes = true, p.sentBytes
	}
}
