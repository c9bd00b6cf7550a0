package health

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// lossDelay is Linux's shortest retransmission timeout. The delay of HEALTH_CAUSE_LOSS is this one times the loss rate.
	lossDelay = 200 * time.Millisecond
	// LossInterval is the time between two calls of LossMeter.FinishInterval.
	LossInterval = 400 * time.Millisecond
	// lossDecay is the weight that one interval leaves to the earlier ones.
	lossDecay = 0.75
	// minSegmentCount is the weighted number of segments below which a path has no loss rate.
	minSegmentCount = 20
)

// LossMeter averages the loss of the segments that a node sends to each other one. The zero value is ready for use.
type LossMeter struct{ paths map[uint32]pathCounts }

type pathCounts struct{ sentCount, lostCount float64 }

// AddSegments counts segments to node. lostCount is negative if earlier retransmissions have proved unnecessary.
func (meter *LossMeter) AddSegments(node uint32, sentCount, lostCount int) {
	if meter.paths == nil {
		meter.paths = map[uint32]pathCounts{}
	}
	counts := meter.paths[node]
	meter.paths[node] = pathCounts{counts.sentCount + float64(sentCount), counts.lostCount + float64(lostCount)}
}

// FinishInterval returns the value for Conditions.LossRates. A single lost segment is no rate.
func (meter *LossMeter) FinishInterval() map[uint32]float64 {
	rates := map[uint32]float64{}
	for node, counts := range meter.paths {
		if counts.sentCount >= minSegmentCount {
			rates[node] = max(0, counts.lostCount-1) / counts.sentCount
		}
		meter.paths[node] = pathCounts{counts.sentCount * lossDecay, counts.lostCount * lossDecay}
	}
	return rates
}

// measureLoss records the lower median of the paths' loss rates, each in its worse direction. One path alone
// does not show which end is at fault.
func (detector *Detector) measureLoss(now clock.Instant) {
	rates := make([]float64, 0, 16)
	for _, remote := range detector.peers {
		if rate, isKnown := detector.conditions.LossRates[remote.node]; isKnown && remote.isCurrent(now) {
			rates = append(rates, max(rate, float64(remote.report.LossRate)))
		}
	}
	rate := 0.0
	if slices.Sort(rates); len(rates) >= 2 {
		rate = min(rates[(len(rates)-1)/2], 1)
	}
	detector.RecordDelay(now, pb.HealthCause_HEALTH_CAUSE_LOSS, time.Duration(rate*float64(lossDelay)))
}
