package sitemap

import (
	"cmp"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// equalWeightRatio is the ratio of two weights below which they count as equal. Disks of one model differ by that much.
	equalWeightRatio = 1.05
	// Two nodes share too many extent groups if they exceed pairTolerance times their share, plus one.
	pairTolerance = 1.2
)

// move replaces one voter of set, or none if replaced is nil, by learner. It is no move if learner is nil.
type move struct {
	set               *pb.ReplicaSet
	replaced, learner *plannedNode
	// lacksSpace is set by chooseMove if the learner has no space for the set, even without its other copies.
	lacksSpace bool
	// rackDelta is the change of the number of pairs of voters that share a rack.
	rackDelta int
	// pairDelta is the change of the sum, over all pairs of nodes, of their shared sets squared and divided by their weights.
	// The sum is least if each pair has its share. It is 0 for Raft groups, which are cheaper on few pairs.
	pairDelta float64
}

// getLoad returns the replicas of node per weight, after it has received addedCount.
func (node *plannedNode) getLoad(addedCount int) float64 {
	return float64(node.replicaCount+addedCount) / node.weight
}

// listKeptVoters returns the voters of set except replaced.
func (plan *planner) listKeptVoters(set *pb.ReplicaSet, replaced *plannedNode) []*plannedNode {
	kept := make([]*plannedNode, 0, ReplicaCount)
	for _, number := range set.Voters {
		if voter := plan.nodesByNumber[number]; voter != replaced {
			kept = append(kept, voter)
		}
	}
	return kept
}

func (plan *planner) newMove(set *pb.ReplicaSet, kept []*plannedNode, replaced, learner *plannedNode) move {
	result := move{set: set, replaced: replaced, learner: learner}
	for _, voter := range kept {
		if isInSameRack(voter.SiteNode, learner.SiteNode) {
			result.rackDelta++
		}
		if replaced != nil && isInSameRack(voter.SiteNode, replaced.SiteNode) {
			result.rackDelta--
		}
		if plan.isForExtents {
			result.pairDelta += float64(2*voter.sharedCounts[learner.index]+1) / (voter.weight * learner.weight)
		}
		if plan.isForExtents && replaced != nil {
			result.pairDelta -= float64(2*voter.sharedCounts[replaced.index]-1) / (voter.weight * replaced.weight)
		}
	}
	return result
}

// isBetterThan orders moves by the learner's space, the racks, the learner's load, and the pairs.
func (candidate move) isBetterThan(other move) bool {
	switch {
	case candidate.learner == nil || other.learner == nil:
		return candidate.learner != nil
	case candidate.lacksSpace != other.lacksSpace:
		return other.lacksSpace
	case candidate.rackDelta != other.rackDelta:
		return candidate.rackDelta < other.rackDelta
	}
	return cmp.Or(compareLoads(candidate.learner, other.learner, 1, 1), cmp.Compare(candidate.pairDelta, other.pairDelta)) < 0
}

// compareLoads compares two nodes after they have received the given numbers of replicas.
func compareLoads(left, right *plannedNode, leftAddedCount, rightAddedCount int) int {
	if max(left.weight, right.weight) < equalWeightRatio*min(left.weight, right.weight) {
		return cmp.Compare(left.replicaCount+leftAddedCount, right.replicaCount+rightAddedCount)
	}
	return cmp.Compare(left.getLoad(leftAddedCount), right.getLoad(rightAddedCount))
}

// chooseMove returns the best replacement of a voter. Its learner may lack a slot, and the move then waits, because
// another node would have to pass the replica on. But if isUrgent, a node with a slot is preferred unless that overloads it.
func (plan *planner) chooseMove(set *pb.ReplicaSet, replaced *plannedNode, isUrgent bool) move {
	var best, bestWithSlot move
	kept, missingCount := plan.listKeptVoters(set, replaced), plan.countMissingVoters(set)
	for _, node := range plan.nodes {
		if !plan.mayJoin(set, node) {
			continue
		}
		candidate := plan.newMove(set, kept, replaced, node)
		candidate.lacksSpace = !plan.hasSpace(node, missingCount, 1)
		if candidate.isBetterThan(best) {
			best = candidate
		}
		if isUrgent && plan.hasLearnerSlot(node, missingCount) && candidate.isBetterThan(bestWithSlot) {
			bestWithSlot = candidate
		}
	}
	if bestWithSlot.learner == nil || bestWithSlot.lacksSpace != best.lacksSpace || bestWithSlot.rackDelta != best.rackDelta {
		return best
	}
	if plan.isForExtents && bestWithSlot.learner.getLoad(0) > plan.getMeanLoad() {
		return best
	}
	return bestWithSlot
}

// getMeanLoad returns the load of each active node in a perfect balance.
func (plan *planner) getMeanLoad() float64 {
	totalWeight := 0.0
	for _, node := range plan.nodes {
		if node.isActive() {
			totalWeight += node.weight
		}
	}
	return float64(ReplicaCount*len(plan.sets)) / totalWeight
}

// isMovable reports whether set has no learner and no silent voter. Any other set is left alone, unless it needs a repair.
func (plan *planner) isMovable(set *pb.ReplicaSet) bool {
	return set.Learner == 0 && !slices.ContainsFunc(set.Voters, func(voter uint32) bool { return !plan.nodesByNumber[voter].isEligible() })
}

func (plan *planner) mayStart(candidate move) bool {
	return candidate.learner != nil && !candidate.learner.IsFull && candidate.rackDelta <= 0 && plan.hasLearnerSlot(candidate.learner, 0)
}

// separateRacks moves the most loaded voter of set that shares its rack with another, if a less used rack has space.
func (plan *planner) separateRacks(set *pb.ReplicaSet) {
	var replaced *plannedNode
	voters := plan.listKeptVoters(set, nil)
	for _, voter := range voters {
		sharesRack := slices.ContainsFunc(voters, func(other *plannedNode) bool { return other != voter && isInSameRack(voter.SiteNode, other.SiteNode) })
		if sharesRack && (replaced == nil || voter.getLoad(0) > replaced.getLoad(0)) {
			replaced = voter
		}
	}
	if replaced == nil || !plan.isMovable(set) {
		return
	}
	if candidate := plan.chooseMove(set, replaced, false); candidate.rackDelta < 0 && plan.mayStart(candidate) {
		plan.assignLearner(candidate)
	}
}

// reducesLoad reports whether both nodes are less loaded after a move from source to target than source was. Each such move
// reduces the descending list of all loads, so the moves end.
func reducesLoad(source, target *plannedNode) bool {
	return compareLoads(target, source, 1, 0) < 0 && target.getLoad(1) < source.getLoad(0)
}

// balanceReplicas moves replicas from the most loaded nodes first, so that none is moved twice.
func (plan *planner) balanceReplicas() {
	for sources := slices.Clone(plan.nodes); len(sources) > 0; {
		source := slices.MaxFunc(sources, func(left, right *plannedNode) int { return cmp.Compare(left.getLoad(0), right.getLoad(0)) })
		if candidate := plan.chooseBalancingMove(source); plan.mayStart(candidate) {
			plan.assignLearner(candidate)
		} else {
			sources = slices.DeleteFunc(sources, func(node *plannedNode) bool { return node == source })
		}
	}
}

// chooseBalancingMove returns the best move of any replica of source that reduces its load.
func (plan *planner) chooseBalancingMove(source *plannedNode) (best move) {
	isTarget := func(node *plannedNode) bool {
		return node.isEligible() && plan.hasSpace(node, 0, 1) && reducesLoad(source, node)
	}
	targets := slices.DeleteFunc(slices.Clone(plan.nodes), func(node *plannedNode) bool { return !isTarget(node) })
	if len(targets) == 0 {
		return best
	}
	for _, set := range source.sets {
		if !plan.isMovable(set) {
			continue
		}
		kept := plan.listKeptVoters(set, source)
		for _, target := range targets {
			if candidate := plan.newMove(set, kept, source, target); candidate.rackDelta <= 0 && plan.mayJoin(set, target) && candidate.isBetterThan(best) {
				best = candidate
			}
		}
	}
	return best
}

// spreadPairs lets two nodes exchange replicas where a node shares too many extent groups with one other, which would be the
// bottleneck of its rebuild. An exchange keeps all loads and reduces the sum of move.pairDelta, so these moves end too.
// It waits while any voter is not eligible or any other copy runs.
func (plan *planner) spreadPairs() {
	if len(plan.nodes) <= maxUnspreadNodeCount || slices.ContainsFunc(plan.sets, func(set *pb.ReplicaSet) bool { return !plan.isMovable(set) }) {
		return
	}
	// partnerCounts has, for each node, the replicas of the nodes that it can share a set with.
	partnerCounts := make([]int, len(plan.nodes))
	for _, node := range plan.nodes {
		for _, other := range plan.nodes {
			if other != node && (node.sharedCounts[other.index] > 0 || !isInSameRack(node.SiteNode, other.SiteNode)) {
				partnerCounts[node.index] += other.replicaCount
			}
		}
	}
	for _, set := range plan.sets {
		for _, voter := range plan.listKeptVoters(set, nil) {
			sharesTooMany := func(other *plannedNode) bool {
				share := float64((ReplicaCount-1)*voter.replicaCount*other.replicaCount) / float64(min(partnerCounts[voter.index], partnerCounts[other.index]))
				return float64(voter.sharedCounts[other.index]) > pairTolerance*share+1
			}
			if set.Learner == 0 && plan.hasLearnerSlot(voter, 0) && slices.ContainsFunc(plan.listKeptVoters(set, voter), sharesTooMany) {
				plan.exchangeReplicas(set, voter)
			}
		}
	}
}

// exchangeReplicas gives the replica of source in set to another node, and one of that node's to source, if both moves improve the pairs.
func (plan *planner) exchangeReplicas(set *pb.ReplicaSet, source *plannedNode) {
	var outbound, inbound move
	keepBetter := func(best *move, candidate move) {
		if candidate.pairDelta < best.pairDelta && plan.mayStart(candidate) && plan.mayJoin(candidate.set, candidate.learner) {
			*best = candidate
		}
	}
	kept := plan.listKeptVoters(set, source)
	for _, target := range plan.nodes {
		keepBetter(&outbound, plan.newMove(set, kept, source, target))
	}
	if outbound.learner == nil {
		return
	}
	// The return may worsen the pairs by less than half of the gain. Its delta is exact only if the two sets have no other voter in common.
	inbound.pairDelta = -outbound.pairDelta / 2
	for _, other := range outbound.learner.sets {
		if other.Learner == 0 && !slices.ContainsFunc(set.Voters, func(voter uint32) bool { return HasReplica(other, voter) }) {
			keepBetter(&inbound, plan.newMove(other, plan.listKeptVoters(other, outbound.learner), outbound.learner, source))
		}
	}
	if inbound.learner != nil {
		plan.assignLearner(outbound)
		plan.assignLearner(inbound)
	}
}
