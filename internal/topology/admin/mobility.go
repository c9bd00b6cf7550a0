package admin

import "github.com/guhl-pictures/roamfs/internal/rpc/pb"

// Mobility sums the handoffs and owner searches of a site's shards. The counters outlast a change of
// leader. They cover the nodes that have answered, each since the start of its process.
type Mobility struct {
	// TermSum increases with each change of a leader.
	TermSum uint64 `json:"term_sum"`
	// These gauges divide the moves in flight by their step.
	MovesStaging    uint64 `json:"moves_staging"`
	MovesStaged     uint64 `json:"moves_staged"`
	MovesRecalling  uint64 `json:"moves_recalling"`
	MovesInTransfer uint64 `json:"moves_in_transfer"`

	ReleasedCount  uint64 `json:"released"`
	InstalledCount uint64 `json:"installed"`
	// HandoffBytes is the uncompressed size of the handoff messages that the site sent, without extents.
	HandoffBytes uint64 `json:"handoff_bytes"`
	// LocationMessageCount counts the WAN messages that the site sent to find owners or to repair pointers.
	LocationMessageCount uint64 `json:"location_messages"`
	// The site's pointers are current when PulledMoveCount is the sum of the other sites' MoveLogEnd.
	MoveLogEnd      uint64 `json:"move_log_end"`
	PulledMoveCount uint64 `json:"pulled_moves"`
	// RequestsByExtraHops counts the requests to remote owners by the WAN hops that they took beyond
	// one round trip. The last element also has all higher hop counts.
	RequestsByExtraHops []uint64 `json:"requests_by_extra_hops"`
}

// addLeader accepts nil for a shard without a leader.
func (sum *Mobility) addLeader(leader *pb.LeaderStatus) {
	status := leader.GetMobility()
	if status == nil {
		return
	}
	sum.TermSum += leader.Term
	sum.MovesStaging += status.MovesStaging
	sum.MovesStaged += leader.MovesInFlight - status.MovesStaging - status.MovesRecalling - status.MovesInTransfer
	sum.MovesRecalling += status.MovesRecalling
	sum.MovesInTransfer += status.MovesInTransfer
	sum.MoveLogEnd += status.MoveLogEnd
	sum.PulledMoveCount += status.PulledMoveCount
}

// addCounters accepts nil for a node that did not answer.
func (sum *Mobility) addCounters(counters *pb.MobilityCounters) {
	sum.ReleasedCount += counters.GetReleasedCount()
	sum.InstalledCount += counters.GetInstalledCount()
	sum.HandoffBytes += counters.GetHandoffBytes()
	sum.LocationMessageCount += counters.GetLocationMessageCount()
	for hopCount, requestCount := range counters.GetRequestsByExtraHops() {
		if hopCount == len(sum.RequestsByExtraHops) {
			sum.RequestsByExtraHops = append(sum.RequestsByExtraHops, 0)
		}
		sum.RequestsByExtraHops[hopCount] += requestCount
	}
}
