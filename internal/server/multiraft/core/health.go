package core

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/health"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The core measures the delays from which package health derives the node's state, and carries its reports.

func (node *Node) isDegraded() bool { return node.health.GetDegradation() != nil }

// runHealthTick runs at each heartbeat, which was due lateness ago.
func (node *Node) runHealthTick(lateness time.Duration) {
	node.healthTime = node.now
	node.health.RecordDelay(node.now, pb.HealthCause_HEALTH_CAUSE_CPU, lateness)
	node.health.RecordDelay(node.now, pb.HealthCause_HEALTH_CAUSE_APPLY, node.getApplyLag())
	if node.writer.isWriting {
		node.recordWriteDelay()
	}
	var conditions health.Conditions
	if node.config.GetConditions != nil {
		conditions = node.config.GetConditions()
	}
	if node.health.RunTick(node.now, conditions) && node.identity.HasStartedReplicas() {
		for remote := range node.iterateGroupPeers {
			remote.needsEcho = true
			node.getEnvelope(remote, LaneControl)
		}
	}
}

func (node *Node) recordWriteDelay() {
	node.health.RecordDelay(node.now, pb.HealthCause_HEALTH_CAUSE_DISK, node.now.Sub(node.writer.startTime))
}

// getApplyLag returns the second longest lag of the replicas. One long request of one group would delay any node.
func (node *Node) getApplyLag() time.Duration {
	var longest, second time.Duration
	for local := range node.iterateReplicas {
		if len(local.postTimes) > 0 {
			lag := node.now.Sub(local.postTimes[0])
			longest, second = max(longest, lag), max(second, min(longest, lag))
		}
	}
	return second
}

func (node *Node) addHealthReport(remote *peer, envelope *pb.RaftEnvelope) {
	envelope.Health = node.health.BuildReport(node.now, remote.node, len(envelope.Heartbeats) > 0, remote.needsEcho)
	remote.needsEcho = false
}

func (node *Node) receiveHealthReport(remote *peer, report *pb.HealthReport) {
	// After a stall, a reader can run before the timer. Its reply must already show the stall.
	if lateness := node.now.Sub(max(node.heartbeatTime, node.healthTime)); lateness > heartbeatInterval {
		node.runHealthTick(lateness)
	}
	node.health.ReceiveReport(node.now, remote.node, node.identity.GetAgreedRunID(remote.node), report)
	if report.NeedsEcho {
		node.getEnvelope(remote, LaneControl)
	}
}

func (node *Node) handleHealthChange(degradation *pb.Degradation) {
	switch {
	case degradation == nil:
		node.config.Logger.Info("the node is no longer degraded")
	case node.loggedDegradation == nil || degradation.Cause == pb.HealthCause_HEALTH_CAUSE_WRITE_FAILURE:
		node.config.Logger.Warn("the node is degraded and hands over its roles", "cause", health.FormatDegradation(degradation))
		node.spreadLeaderships((*leader).listFitVoters)
	default: // The delays of an overloaded machine can change their order at each tick.
		node.config.Logger.Debug("the cause of the node's degradation has changed", "cause", health.FormatDegradation(degradation))
	}
	node.loggedDegradation = degradation
	if node.config.OnHealthChange != nil {
		node.config.OnHealthChange(degradation)
	}
}
