package gateway

import "time"

const (
	// Retransmitting more than overflowLossRate of the bytes of a lossInterval is not random loss.
	overflowLossRate = 0.02
	lossInterval     = 200 * time.Millisecond
)

// overflowDetector infers from TCP's retransmissions that the buffer of the bottleneck overflows.
type overflowDetector struct {
	intervalStart probe
	// wasDetected covers the last complete interval, and isDetected the current one too.
	wasDetected, isDetected bool
}

func (d *overflowDetector) addSample(sample probe) {
	retransmittedBytes, sentBytes := sample.retransmittedBytes-d.intervalStart.retransmittedBytes, sample.sentBytes-d.intervalStart.sentBytes
	exceedsLimit := float64(retransmittedBytes) > overflowLossRate*float64(sentBytes)+minChunkLength
	d.isDetected = exceedsLimit || d.wasDetected
	if sample.sendTime-d.intervalStart.sendTime >= lossInterval {
		d.intervalStart, d.wasDetected = sample, exceedsLimit
	}
}
