package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// reportLifetime is how long a peer's report is used. Peers report at least once a second.
	reportLifetime = 3500 * time.Millisecond
	// driftDivisor gives the share of a report's echo delay that may be an error of the peer's clock rate.
	driftDivisor = 20
)

// peer is what a node knows of another one.
type peer struct {
	node        uint32
	runID       uint64
	report      *pb.HealthReport // the latest; nil before the first
	receiveTime clock.Instant
	// requestTime is when the oldest unanswered message was sent, or 0.
	requestTime clock.Instant
	roundTrips  window
}

func (remote *peer) isCurrent(now clock.Instant) bool {
	return remote.report != nil && now.Sub(remote.receiveTime) < reportLifetime
}

func (remote *peer) getDelay(cause pb.HealthCause) time.Duration {
	if int(cause) >= len(remote.report.DelaysNs) {
		return 0
	}
	return time.Duration(remote.report.DelaysNs[cause])
}

func (detector *Detector) getPeer(node uint32) *peer {
	index, isFound := slices.BinarySearchFunc(detector.peers, node, func(remote *peer, node uint32) int { return cmp.Compare(remote.node, node) })
	if !isFound {
		detector.peers = slices.Insert(detector.peers, index, &peer{node: node})
	}
	return detector.peers[index]
}

// IsPeerDegraded reports the state in the latest report of node.
func (detector *Detector) IsPeerDegraded(node uint32) bool {
	return detector.getPeer(node).report.GetSeverity() > 0
}

// BuildReport returns the report for a message to node, which answers at once if expectsReply or needsEcho is true.
func (detector *Detector) BuildReport(now clock.Instant, node uint32, expectsReply, needsEcho bool) *pb.HealthReport {
	remote := detector.getPeer(node)
	if (expectsReply || needsEcho) && remote.requestTime == 0 {
		remote.requestTime = now
	}
	return &pb.HealthReport{
		SendTime: int64(now), EchoTime: remote.report.GetSendTime(), EchoDelayNs: int64(now.Sub(remote.receiveTime)),
		NeedsEcho: needsEcho, DelaysNs: detector.delaysNs, Severity: detector.severity, LossRate: float32(detector.conditions.LossRates[node]),
	}
}

// ReceiveReport keeps report, which node has sent. runID changes with each start of that node.
func (detector *Detector) ReceiveReport(now clock.Instant, node uint32, runID uint64, report *pb.HealthReport) {
	remote := detector.getPeer(node)
	remote.report, remote.receiveTime, remote.requestTime = report, now, 0
	if echoTime := clock.Instant(report.EchoTime); runID != remote.runID {
		remote.runID, remote.roundTrips = runID, window{} // The restart explains the silence.
		remote.roundTrips.recordDelay(now, 0)
	} else if echoTime >= detector.startTime && echoTime <= now {
		remote.roundTrips.recordDelay(now, now.Sub(echoTime)-time.Duration(report.EchoDelayNs+report.EchoDelayNs/driftDivisor))
	}
	if detector.outlierTime != 0 && detector.degradation == nil {
		detector.measureNetwork(now)
		detector.updateState(now)
	}
}

// measureNetwork copies the round trips of the fastest peer. A slow peer slows one path, and a slow
// network interface of this node slows all.
func (detector *Detector) measureNetwork(now clock.Instant) {
	fastest, lowestLevel := window{}, time.Duration(0)
	for _, remote := range detector.peers {
		if remote.requestTime != 0 {
			remote.roundTrips.recordDelay(now, now.Sub(remote.requestTime))
		}
		level := remote.roundTrips.getLevel(now, minSlowSlotCount)
		if level > 0 && (lowestLevel == 0 || level < lowestLevel) {
			fastest, lowestLevel = remote.roundTrips, level
		}
	}
	detector.windows[pb.HealthCause_HEALTH_CAUSE_NETWORK] = fastest
}

// isNetworkSuspect reports that the node would be an outlier if more round trips confirmed the known ones.
func (detector *Detector) isNetworkSuspect(now clock.Instant) bool {
	const network = pb.HealthCause_HEALTH_CAUSE_NETWORK
	delay := time.Duration(detector.delaysNs[network])
	if delay <= minDelays[network].steady {
		return false
	}
	peerDelay, _ := detector.getPeerDelay(now, network)
	return delay > outlierFactor*peerDelay
}

// getPeerDelay returns the upper median of the peers' delays for cause, and false without a current report.
func (detector *Detector) getPeerDelay(now clock.Instant, cause pb.HealthCause) (time.Duration, bool) {
	delays := make([]time.Duration, 0, 16)
	for _, remote := range detector.peers {
		if !remote.isCurrent(now) {
			continue
		}
		delay := remote.getDelay(cause)
		if cause == pb.HealthCause_HEALTH_CAUSE_NETWORK {
			delay = max(delay, remote.getDelay(pb.HealthCause_HEALTH_CAUSE_CPU)) // It is part of each round trip.
		}
		delays = append(delays, delay)
	}
	if len(delays) == 0 {
		return 0, false
	}
	slices.Sort(delays)
	return delays[len(delays)/2], true
}

func (detector *Detector) countPeers(now clock.Instant, isCounted func(*peer) bool) (matchCount, peerCount int) {
	for _, remote := range detector.peers {
		if remote.isCurrent(now) {
			peerCount++
			if isCounted(remote) {
				matchCount++
			}
		}
	}
	return matchCount, peerCount
}
