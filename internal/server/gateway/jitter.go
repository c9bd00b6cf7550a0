package gateway

import "time"

const (
	// toleratedJitter is covered by the queue that the pacer keeps anyway.
	toleratedJitter = targetDelay / 2
	maxJitter       = 250 * time.Millisecond
	// jitterDecayTime is the time constant with which the estimate falls.
	jitterDecayTime = 4 * time.Second
	// hostDelayFactor covers the variation between the waits of a hostDelayMeter and of a probe.
	hostDelayFactor = 2
)

// jitter estimates the part of the delay that varies for another reason than our own queue, such as
// an overloaded host. Taken for a queue, it would lower the rate again and again.
type jitter struct {
	estimate time.Duration
	previous probe
	// hostMargin is 0 unless one of the two processes is overloaded.
	hostMargin time.Duration
}

// setHostDelay takes the sum of the two ends' results of a hostDelayMeter. The probes alone reveal a short one.
func (j *jitter) setHostDelay(delay time.Duration) {
	j.hostMargin = hostDelayFactor * max(delay-overloadDelay, 0)
}

// getMargin returns the delay above the baseline that does not count as a queue.
func (j *jitter) getMargin() time.Duration { return max(j.estimate-toleratedJitter, j.hostMargin) }

// addSample measures jitter as a fall of the delay that exceeds what a link of rate can have drained.
// A rise is no evidence, because a rate that is too high causes one too. Nor is a repaired probe: an overflowing
// buffer drops probes, and the margin would then hide its queue.
func (j *jitter) addSample(sample probe, rate float64) {
	previous := j.previous
	if j.previous = sample; previous == (probe{}) || previous.isRepaired || sample.isRepaired {
		return
	}
	elapsed, decrease := sample.sendTime-previous.sendTime, previous.getDelay()-sample.getDelay()
	if previous.isPaced {
		decrease -= max(elapsed-getTransmissionTime(sample.sentBytes-previous.sentBytes, rate), 0)
	}
	j.estimate -= time.Duration(float64(j.estimate) * min(elapsed.Seconds()/jitterDecayTime.Seconds(), 1))
	// The limit on each step keeps a single outlier from lengthening the queue.
	j.estimate = min(max(j.estimate, decrease), 2*j.estimate+toleratedJitter, maxJitter)
}
