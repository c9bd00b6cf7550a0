package health

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// A burstHistory has one sample per second.
	burstSampleCount = 30
	// burstSampleRank exceeds the number of samples that one stall of all nodes raises.
	burstSampleRank = 5
)

// loadCauses are those that a node's own transfers raise.
var loadCauses = [...]pb.HealthCause{pb.HealthCause_HEALTH_CAUSE_CPU, pb.HealthCause_HEALTH_CAUSE_APPLY, pb.HealthCause_HEALTH_CAUSE_NETWORK}

// burstHistory has the peers' delays since this node began to transfer. The nodes finish their shares of a burst at different
// times, and the last one is not slow for having the delay that all had.
type burstHistory struct {
	samples        [causeCount][burstSampleCount]time.Duration
	sampleCount    int
	nextSampleTime clock.Instant
	// levels has the burstSampleRank-th highest of samples.
	levels [causeCount]time.Duration
}

func (detector *Detector) recordBurst(now clock.Instant) {
	history := &detector.burst
	if !detector.conditions.IsTransferring {
		if history.sampleCount > 0 {
			*history = burstHistory{}
		}
		return
	}
	if now < history.nextSampleTime {
		return
	}
	for _, cause := range loadCauses {
		history.samples[cause][history.sampleCount%burstSampleCount], _ = detector.getPeerDelay(now, cause)
		sorted := history.samples[cause]
		slices.Sort(sorted[:])
		history.levels[cause] = sorted[burstSampleCount-burstSampleRank]
	}
	history.sampleCount, history.nextSampleTime = history.sampleCount+1, now.Add(time.Second)
}
