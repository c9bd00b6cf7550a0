package health

import (
	"math"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	causeCount = pb.HealthCause_HEALTH_CAUSE_READ + 1
	// outlierFactor is how many times the delay of its peers a node must have.
	outlierFactor = 4
	// maxWaitCount is the highest ratio of another delay to the scheduling delay at which the latter is its cause.
	maxWaitCount = 16
	// A severity is a delay divided by its limit. That of a degraded node is at least minSeverity, so only a
	// much slower node takes its share of the budget.
	minSeverity     = 4
	failureSeverity = math.MaxUint32
	// budgetDivisor gives the share of nodes that delays may degrade.
	budgetDivisor = 3
	minHoldTime   = 6 * time.Second
	maxHoldTime   = 24 * time.Second
	// relapseInterval is how long after a recovery another degradation doubles the hold time.
	relapseInterval = 2 * time.Minute
	// loadedOutlierTime is how long an outlier must last that a burst of load may explain. While the peers are short
	// of CPU, one of minSeverity needs severeOutlierTime, which exceeds the time that one stall stays in a window.
	loadedOutlierTime = 10 * time.Second
	severeOutlierTime = 3 * time.Second
	// maxSilence is above the longest time for which a member of an idle group gets no message.
	maxSilence = 300 * time.Millisecond
)

// minDelays are the delays below which no difference from the peers matters, in minSlowSlotCount and in steadySlotCount slots.
var minDelays = [causeCount]struct{ intermittent, steady time.Duration }{
	pb.HealthCause_HEALTH_CAUSE_CPU:     {8 * time.Millisecond, 5 * time.Millisecond},
	pb.HealthCause_HEALTH_CAUSE_DISK:    {40 * time.Millisecond, 10 * time.Millisecond},
	pb.HealthCause_HEALTH_CAUSE_APPLY:   {250 * time.Millisecond, 100 * time.Millisecond},
	pb.HealthCause_HEALTH_CAUSE_NETWORK: {25 * time.Millisecond, 5 * time.Millisecond},
	pb.HealthCause_HEALTH_CAUSE_LOSS:    {lossDelay / 100, lossDelay / 200},
	pb.HealthCause_HEALTH_CAUSE_READ:    {250 * time.Millisecond, 100 * time.Millisecond},
}

// Conditions are the inputs of a Detector that its caller does not measure itself.
type Conditions struct {
	// ReadDelay is the longest duration of a disk read since the last tick, including those in progress.
	ReadDelay time.Duration
	// WriteFailure is a recent error of a write to any store, or nil.
	WriteFailure error
	// IsDamaged states that WriteFailure is damage in a store, which lasts until the node exits.
	IsDamaged bool
	// IsSaturated states that the process uses all its processors. Its load would slow any other node too.
	IsSaturated bool
	// IsTransferring states that the node moves file data in bulk. A burst fills its own disk and network queues,
	// and reaches the nodes at different times. A change of roles would then discard the leases that the burst has built.
	IsTransferring bool
	// LossRates has the share of lost segments on the way to each node with enough traffic. It is immutable.
	LossRates map[uint32]float64
}

// Detector holds the health state of one node.
type Detector struct {
	node       uint32
	startTime  clock.Instant
	onChange   func(*pb.Degradation)
	conditions Conditions
	windows    [causeCount]window
	peers      []*peer // sorted by node
	// delaysNs has the levels of windows at the last RunTick. It is immutable.
	delaysNs []int64
	burst    burstHistory

	// outlierTime is when the node became an outlier, or 0 if it is none.
	outlierTime clock.Instant
	// degradation is immutable. It is nil, and severity is 0, while the node is healthy.
	degradation *pb.Degradation
	severity    uint32
	holdTime    time.Duration
	// recoveryTime is the end of the hold time; 0 if the node was never degraded.
	recoveryTime clock.Instant
}

// NewDetector returns the detector of a healthy node. It calls onChange with each new cause, and with nil at a recovery.
func NewDetector(now clock.Instant, node uint32, onChange func(*pb.Degradation)) *Detector {
	return &Detector{node: node, startTime: now, onChange: onChange}
}

// GetDegradation returns nil if the node is healthy. The caller must not modify the result.
func (detector *Detector) GetDegradation() *pb.Degradation { return detector.degradation }

// IsDamaged returns Conditions.IsDamaged of the last tick.
func (detector *Detector) IsDamaged() bool { return detector.conditions.IsDamaged }

// GetNetworkDelay returns the recent long round trips to the fastest peer, as of the last tick. They show the queues of this machine.
func (detector *Detector) GetNetworkDelay() time.Duration {
	if detector.delaysNs == nil {
		return 0
	}
	return time.Duration(detector.delaysNs[pb.HealthCause_HEALTH_CAUSE_NETWORK])
}

// RecordDelay adds an operation that has lasted for delay at now, and may still be running.
func (detector *Detector) RecordDelay(now clock.Instant, cause pb.HealthCause, delay time.Duration) {
	detector.windows[cause].recordDelay(now, delay)
}

// RunTick updates the state, and must be called every 100 ms. If it returns true, the caller asks all peers
// for an echo, because the usual messages are too few to locate a fault quickly.
func (detector *Detector) RunTick(now clock.Instant, conditions Conditions) (needsEchoes bool) {
	detector.measureNetwork(now)
	detector.conditions, detector.delaysNs = conditions, make([]int64, causeCount)
	detector.measureLoss(now)
	detector.RecordDelay(now, pb.HealthCause_HEALTH_CAUSE_READ, conditions.ReadDelay)
	for cause := range causeCount {
		detector.delaysNs[cause] = int64(detector.windows[cause].getLevel(now, reportedSlotCount))
	}
	detector.recordBurst(now)
	detector.updateState(now)
	isSilent := !slices.ContainsFunc(detector.peers, func(remote *peer) bool { return now.Sub(remote.receiveTime) < maxSilence })
	return isSilent || detector.outlierTime != 0 || detector.isNetworkSuspect(now)
}

func (detector *Detector) updateState(now clock.Instant) {
	if err := detector.conditions.WriteFailure; err != nil {
		detector.setDegraded(now, &pb.Degradation{Cause: pb.HealthCause_HEALTH_CAUSE_WRITE_FAILURE, Error: err.Error()}, failureSeverity)
		return
	}
	outlier, severity := detector.findOutlier(now)
	if outlier == nil {
		detector.outlierTime = 0
	} else if detector.outlierTime == 0 {
		detector.outlierTime = now
	}
	switch {
	case !detector.isWithinBudget(now, severity):
		detector.setHealthy()
	case outlier != nil && (detector.degradation != nil || detector.isConfirmed(now, outlier, severity)):
		detector.setDegraded(now, outlier, severity)
	case now >= detector.recoveryTime:
		detector.setHealthy()
	default:
		detector.severity = min(detector.severity, minSeverity)
	}
}

// findOutlier returns the first cause for which this node is much slower than its peers, or nil and 0.
func (detector *Detector) findOutlier(now clock.Instant) (outlier *pb.Degradation, severity uint32) {
	for cause := pb.HealthCause_HEALTH_CAUSE_CPU; cause < causeCount; cause++ {
		delay := detector.windows[cause].getLevel(now, minSlowSlotCount)
		if delay <= minDelays[cause].steady || cause == pb.HealthCause_HEALTH_CAUSE_CPU && detector.conditions.IsSaturated {
			continue
		}
		peerDelay, isKnown := detector.getPeerDelay(now, cause)
		peerDelay = max(peerDelay, detector.burst.levels[cause])
		limit, steadyLimit := max(minDelays[cause].intermittent, outlierFactor*peerDelay), max(minDelays[cause].steady, outlierFactor*peerDelay)
		if detector.degradation != nil && detector.degradation.Cause == cause {
			limit = steadyLimit // A fault near the limit does not end and return.
		}
		if !isKnown || delay <= steadyLimit {
			continue
		}
		// If the peers are slow too, a window has so few operations that a short difference is chance.
		isIntermittent := peerDelay <= minDelays[cause].intermittent && detector.countSlowSlots(now, cause, limit) >= minSlowSlotCount
		if isIntermittent || detector.countSlowSlots(now, cause, steadyLimit) >= steadySlotCount {
			return detector.attributeDelay(now, cause, delay, peerDelay), uint32(min(delay/limit, failureSeverity-1))
		}
	}
	return nil, 0
}

// attributeDelay blames the CPU for a delay that a few unusual waits for a processor explain. An operation
// shows those sooner than the timers do, because it waits several times.
func (detector *Detector) attributeDelay(now clock.Instant, cause pb.HealthCause, delay, peerDelay time.Duration) *pb.Degradation {
	const cpu = pb.HealthCause_HEALTH_CAUSE_CPU
	cpuDelay := time.Duration(detector.delaysNs[cpu])
	peerCPUDelay, _ := detector.getPeerDelay(now, cpu)
	if cause != cpu && cause != pb.HealthCause_HEALTH_CAUSE_LOSS && cpuDelay > 2*peerCPUDelay && delay < maxWaitCount*cpuDelay {
		cause, delay, peerDelay = cpu, cpuDelay, peerCPUDelay
	}
	return &pb.Degradation{Cause: cause, DelayNs: int64(delay), PeerDelayNs: int64(peerDelay)}
}

// countSlowSlots discounts the scheduling delay from other causes, whose operations wait for a processor
// several times.
func (detector *Detector) countSlowSlots(now clock.Instant, cause pb.HealthCause, limit time.Duration) (slowCount int) {
	scheduling := &detector.windows[pb.HealthCause_HEALTH_CAUSE_CPU]
	usualDelay := scheduling.getLevel(now, minSlowSlotCount)
	detector.windows[cause].advanceTo(now)
	for slot, delay := range detector.windows[cause].delays {
		if cause != pb.HealthCause_HEALTH_CAUSE_CPU && cause != pb.HealthCause_HEALTH_CAUSE_LOSS {
			delay -= 3 * max(usualDelay, scheduling.delays[slot])
		}
		if delay > limit {
			slowCount++
		}
	}
	return slowCount
}

// isConfirmed reports whether half of the peers have sent their delays since this node became an outlier. Older
// reports would not show a stall that has hit all nodes.
func (detector *Detector) isConfirmed(now clock.Instant, outlier *pb.Degradation, severity uint32) bool {
	if now.Sub(detector.outlierTime) < detector.getMinOutlierTime(now, outlier.Cause, severity) {
		return false
	}
	echoCount, peerCount := detector.countPeers(now, func(remote *peer) bool { return clock.Instant(remote.report.EchoTime) >= detector.outlierTime })
	return 2*echoCount >= peerCount
}

// getMinOutlierTime is 0 unless load may be the cause. The roles would take that load along to peers that are
// short of CPU already, and the elections would add to it.
func (detector *Detector) getMinOutlierTime(now clock.Instant, cause pb.HealthCause, severity uint32) time.Duration {
	const cpu = pb.HealthCause_HEALTH_CAUSE_CPU
	peerCPUDelay, _ := detector.getPeerDelay(now, cpu)
	switch {
	case detector.conditions.IsTransferring, detector.conditions.IsSaturated && cause == pb.HealthCause_HEALTH_CAUSE_APPLY:
		return loadedOutlierTime
	case peerCPUDelay <= minDelays[cpu].steady:
		return 0
	case severity < minSeverity:
		return loadedOutlierTime
	default:
		return severeOutlierTime
	}
}

// isWithinBudget reports whether this node may be degraded besides the peers that have precedence.
func (detector *Detector) isWithinBudget(now clock.Instant, severity uint32) bool {
	isDegraded := detector.degradation != nil
	if isDegraded {
		severity = max(severity, minSeverity)
	}
	precedingCount, peerCount := detector.countPeers(now, func(remote *peer) bool {
		other := remote.report.Severity
		if isDegraded {
			return other > severity || other == severity && remote.node < detector.node
		}
		return other > 0 && other > severity/2
	})
	return precedingCount < max(1, (peerCount+1)/budgetDivisor)
}

func (detector *Detector) setDegraded(now clock.Instant, degradation *pb.Degradation, severity uint32) {
	previous := detector.degradation
	if previous == nil {
		if detector.recoveryTime == 0 || now.Sub(detector.recoveryTime) > relapseInterval {
			detector.holdTime = 0
		}
		detector.holdTime = min(max(2*detector.holdTime, minHoldTime), maxHoldTime)
	}
	detector.degradation, detector.severity, detector.recoveryTime = degradation, max(severity, minSeverity), now.Add(detector.holdTime)
	if previous == nil || previous.Cause != degradation.Cause {
		detector.onChange(degradation)
	}
}

func (detector *Detector) setHealthy() {
	if detector.degradation != nil {
		detector.degradation, detector.severity = nil, 0
		detector.onChange(nil)
	}
}
