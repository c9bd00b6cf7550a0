package sitemap

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A copy of an extent group starts only if it is expected to leave a headroom of its node's capacity to saves. It is
// cancelled once less than half of that is available. The gap absorbs the error of the estimate, so no copy restarts in a loop.
const (
	// CopyHeadroomPercent is the headroom of a group with at least two live voters.
	CopyHeadroomPercent = fragment.MoveHeadroomPercent
	// MinCopyHeadroomPercent is half of the headroom of any other group. A learner copies nothing below it, without waiting for the planner.
	MinCopyHeadroomPercent = 2
	// TrashHeadroomPercent is the share of its capacity that a node keeps available by discards of trash.
	TrashHeadroomPercent = CopyHeadroomPercent + 2
)

// getHeadroomPercent returns the headroom for the copy of an extent set with missingCount missing voters.
func getHeadroomPercent(missingCount int) uint64 {
	if missingCount >= ReplicaCount-1 {
		return 2 * MinCopyHeadroomPercent
	}
	return CopyHeadroomPercent
}

// MinFreeBytes is the available space below which a node is full.
const MinFreeBytes = 1 << 20

// IsCapacityUsedUp reports whether a node with capacity is full. It is false for nil.
func IsCapacityUsedUp(capacity *pb.Capacity) bool {
	return capacity != nil && capacity.AvailableBytes < MinFreeBytes
}

// IsBelowPercent reports whether less than percent of capacity is available. It is false for nil.
func IsBelowPercent(capacity *pb.Capacity, percent uint64) bool {
	return capacity.GetAvailableBytes() < capacity.GetTotalBytes()/100*percent
}

func (node *plannedNode) getUsedBytes() uint64 {
	return node.Capacity.TotalBytes - min(node.Capacity.AvailableBytes, node.Capacity.TotalBytes)
}

// estimateGroupBytes returns the size of an extent group. A hash assigns the extents, so all groups are about equal.
// The median ignores the nodes with empty disks or surplus replicas. Copies in progress raise it, which only delays the next.
func (plan *planner) estimateGroupBytes() uint64 {
	var estimates []uint64
	for _, node := range plan.nodes {
		if node.isLive() && node.Capacity != nil && len(node.sets) > 0 {
			estimates = append(estimates, node.getUsedBytes()/uint64(len(node.sets)))
		}
	}
	if len(estimates) == 0 {
		return 0
	}
	slices.Sort(estimates)
	return estimates[len(estimates)/2]
}

// hasSpace reports whether node keeps the headroom for missingCount after it has copied copyCount sets.
// A Raft group needs only a node that is not full, because it can use the reserve.
func (plan *planner) hasSpace(node *plannedNode, missingCount, copyCount int) bool {
	if node.IsFull || !plan.isForExtents || node.Capacity == nil {
		return !node.IsFull
	}
	// A voter with an empty disk has yet to copy its own groups.
	usedBytes := max(node.getUsedBytes(), uint64(len(node.sets))*plan.groupBytes)
	return usedBytes+uint64(copyCount)*plan.groupBytes+node.Capacity.TotalBytes/100*getHeadroomPercent(missingCount) <= node.Capacity.TotalBytes
}

// isOutOfSpace reports whether the learner of set is cancelled for lack of space. A full learner of a Raft group stays unless another node has space.
func (plan *planner) isOutOfSpace(set *pb.ReplicaSet, learner *plannedNode) bool {
	if plan.isForExtents {
		return learner.IsFull || IsBelowPercent(learner.Capacity, getHeadroomPercent(plan.countMissingVoters(set))/2)
	}
	return learner.IsFull && slices.ContainsFunc(plan.nodes, func(node *plannedNode) bool { return plan.mayJoin(set, node) && !node.IsFull })
}

// cancelDisplacedCopies cancels the copies of node that no longer fit beside a new one of a less redundant extent set, which lacks missingCount voters.
func (plan *planner) cancelDisplacedCopies(node *plannedNode, missingCount int) {
	if !plan.isForExtents {
		return
	}
	copyCount := 0
	for _, count := range node.learnerCounts {
		copyCount += count
	}
	for _, set := range plan.sets {
		if set.Learner != node.Number {
			continue
		}
		if ownMissingCount := plan.countMissingVoters(set); ownMissingCount < missingCount && !plan.hasSpace(node, ownMissingCount, copyCount) {
			plan.countVoters(ListTargetVoters(set), -1)
			plan.countVoters(set.Voters, +1)
			node.learnerCounts[ownMissingCount]--
			copyCount--
			clearLearner(set)
		}
	}
}

// BlockedRepair is an extent set that needs a learner, for which no node has space.
type BlockedRepair struct {
	Set *pb.ReplicaSet
	// Successor is the node that Plan would choose if all had space.
	Successor uint32
	// ByteCount is the estimated size of the copy.
	ByteCount uint64
}

// ListBlockedRepairs returns the repairs that Plan does not start, given the same arguments, because no node has space.
func ListBlockedRepairs(siteMap *pb.SiteMap, reports map[uint32]NodeReport) (repairs []BlockedRepair) {
	plan := newPlanner(siteMap, countTrashInReports(siteMap, reports), true)
	plan.sets = getExtentSets(siteMap)
	plan.countReplicas()
	for _, set := range plan.sets {
		if !plan.needsRepair(set) {
			continue
		}
		if chosen := plan.chooseMove(set, plan.chooseInactiveVoter(set), false); chosen.lacksSpace {
			repairs = append(repairs, BlockedRepair{Set: set, Successor: chosen.learner.Number, ByteCount: plan.groupBytes})
		}
	}
	return repairs
}
