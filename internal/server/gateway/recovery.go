package gateway

import "time"

const (
	// recoveryShare of the delivered rate leaves room for retransmissions.
	recoveryShare = 0.95
	// The delivered rate loses recoveryDecay of itself in a span of continuous overload, and that share of each step
	// back up to it. It stays there unless the link delivers more, so the pacer follows a link that becomes slower.
	recoveryDecay = 0.5
)

// recoveryRate remembers a rate that the link has delivered, because two things mislead the pacer's estimate. A burst
// of losses stops the delivery for a round trip. Jitter of each packet looks like a short, lasting queue, so the
// pacer sends less, measures its own lower rate, and repeats that.
type recoveryRate struct {
	deliveredRate float64
	// spanStart begins the current measurement. minDelay is the least queueing delay of its unrepaired samples.
	spanStart probe
	minDelay  time.Duration
}

// getRate returns the rate below which only an overload may lower the estimate.
func (r *recoveryRate) getRate() float64 { return recoveryShare * r.deliveredRate }

// addSample measures the delivery over spans of at least minSpan.
func (r *recoveryRate) addSample(sample probe, queueDelay, minSpan time.Duration) {
	if !sample.isRepaired {
		r.minDelay = min(r.minDelay, queueDelay)
	}
	// The longer span and the lower count exclude the jump at the end of a repair or a stall.
	span := max(sample.sendTime-r.spanStart.sendTime, sample.arrivalTime-r.spanStart.arrivalTime)
	if sample.isQuiet {
		*r = recoveryRate{deliveredRate: r.deliveredRate, spanStart: sample}
	} else if span >= minSpan {
		if r.minDelay >= overloadDelay {
			r.deliveredRate -= recoveryDecay * r.deliveredRate
		}
		byteCount := min(sample.sentBytes-r.spanStart.sentBytes, sample.receivedBytes-r.spanStart.receivedBytes)
		*r = recoveryRate{deliveredRate: max(r.deliveredRate, float64(byteCount)/span.Seconds()), spanStart: sample, minDelay: queueDelay}
	}
}

// takeRate returns the rate to return to at an empty queue, or false if estimatedRate is as high.
func (r *recoveryRate) takeRate(estimatedRate float64) (float64, bool) {
	rate := r.getRate()
	if estimatedRate >= rate {
		return 0, false
	}
	r.deliveredRate -= recoveryDecay * (rate - estimatedRate)
	return rate, true
}
