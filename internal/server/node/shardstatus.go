package node

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/protocol/shard"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// addCounters adds the counters of term to total, and leaves the gauges of total unchanged.
func addCounters(total, term *shard.Status) {
	total.HandoffBytes += term.HandoffBytes
	total.ReleasedCount += term.ReleasedCount
	total.InstalledCount += term.InstalledCount
	total.RecallCount += term.RecallCount
	total.FenceCount += term.FenceCount
	total.RefusalCount += term.RefusalCount
	total.LocationMessageCount += term.LocationMessageCount
	for hopCount, requestCount := range term.RequestsByExtraHops {
		total.RequestsByExtraHops[hopCount] += requestCount
	}
}

// publishStatus stores the gauges of the current leader, if any, with the counters of all terms that the replica has
// led. It runs on the replica's goroutine.
func (replica *shardReplica) publishStatus() {
	var status shard.Status
	if replica.leader != nil {
		status = replica.leader.GetStatus()
	}
	addCounters(&status, &replica.endedTerms)
	replica.status.Store(&status)
}

// recordEndedTerm keeps the counters of leader, which no longer is replica.leader.
func (replica *shardReplica) recordEndedTerm(leader *shard.Leader) {
	addCounters(&replica.endedTerms, new(leader.GetStatus()))
	replica.publishStatus()
}

// collectShardStatuses returns the status of each shard that this process has led. A shard that does not answer
// before ctx ends has its previous status, so no counter decreases.
func (node *Node) collectShardStatuses(ctx context.Context) map[uint32]shard.Status {
	published, pendingCount := make(chan struct{}, len(node.replicas)), 0
	for number := range node.replicas {
		if replica := node.replicas[number].Load(); replica != nil && replica.isLeader.Load() {
			pendingCount++
			replica.Post(func() {
				replica.publishStatus()
				published <- struct{}{}
			})
		}
	}
	for range pendingCount {
		select {
		case <-published:
		case <-ctx.Done():
		}
	}
	statuses := map[uint32]shard.Status{}
	for number := range node.replicas {
		if replica := node.replicas[number].Load(); replica != nil && replica.status.Load() != nil {
			statuses[replica.number] = *replica.status.Load()
		}
	}
	return statuses
}

func sumMobilityCounters(statuses map[uint32]shard.Status) *pb.MobilityCounters {
	var total shard.Status
	for _, status := range statuses {
		addCounters(&total, &status)
	}
	return &pb.MobilityCounters{
		ReleasedCount: total.ReleasedCount, InstalledCount: total.InstalledCount, HandoffBytes: total.HandoffBytes,
		LocationMessageCount: total.LocationMessageCount, RequestsByExtraHops: total.RequestsByExtraHops[:],
	}
}
