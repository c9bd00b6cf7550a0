package sitemap

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxUnspreadNodeCount is the largest site in which one set covers half of the nodes. The two voters that
	// remain of each set are then enough to spread a rebuild, and further groups would only cost polls.
	maxUnspreadNodeCount = 2 * ReplicaCount
	// maxGroupCount ends the splits, because each change sends the whole map to every node and mount.
	maxGroupCount = 4096
	// If the capacities differ, the smallest node gets minReplicasPerNode replicas, unless that needs over maxCapacityGroupCount groups.
	minReplicasPerNode    = 12
	maxCapacityGroupCount = 256
)

// GetSplitCount returns how often siteMap has split the extent groups.
func GetSplitCount(siteMap *pb.SiteMap) uint32 {
	return uint32(max(1, bits.Len(uint(len(siteMap.ExtentSets)/max(1, len(siteMap.Shards))))) - 1)
}

func getExtentSets(siteMap *pb.SiteMap) []*pb.ReplicaSet {
	if len(siteMap.GetExtentSets()) == 0 {
		return siteMap.GetShards()
	}
	return siteMap.ExtentSets
}

// ListExtentSets yields the number and the set of each extent group.
func ListExtentSets(siteMap *pb.SiteMap) iter.Seq2[uint32, *pb.ReplicaSet] {
	return func(yield func(uint32, *pb.ReplicaSet) bool) {
		sets := getExtentSets(siteMap)
		for index, set := range sets {
			if !yield(block.Group{Index: uint32(index), Count: uint32(len(sets))}.Encode(uint32(len(siteMap.Shards))), set) {
				return
			}
		}
	}
}

// GetExtentSet returns the nodes that store all of the extent group with this number, or nil if siteMap has split that group.
func GetExtentSet(siteMap *pb.SiteMap, number uint32) *pb.ReplicaSet {
	sets, group := getExtentSets(siteMap), block.DecodeGroup(number, uint32(len(siteMap.Shards)))
	if int(group.Count) < len(sets) {
		return nil
	}
	return sets[int(group.Index)%len(sets)]
}

// FindExtentSet returns the nodes that store extent.
func FindExtentSet(siteMap *pb.SiteMap, extent *pb.Extent) *pb.ReplicaSet {
	sets := getExtentSets(siteMap)
	return sets[block.GetID(extent).GetShard(uint32(len(sets)))]
}

// CountInactiveExtentVoters returns the replicas of extent groups that dead and draining nodes still have.
func CountInactiveExtentVoters(siteMap *pb.SiteMap) (voterCount uint32) {
	for _, node := range siteMap.GetNodes() {
		if node.State == pb.SiteNodeState_SITE_NODE_STATE_ACTIVE {
			continue
		}
		for _, set := range getExtentSets(siteMap) {
			if slices.Contains(set.Voters, node.Number) {
				voterCount++
			}
		}
	}
	return voterCount
}

// needsGroupsForRebuild reports whether a site of nodeCount nodes needs more than groupCount extent groups. With the square
// of nodeCount, each pair of nodes shares about six, so all nodes send a similar part of a rebuild.
func needsGroupsForRebuild(groupCount, nodeCount int) bool {
	return nodeCount > maxUnspreadNodeCount && groupCount < nodeCount*nodeCount && 2*groupCount <= maxGroupCount
}

// needsSplit reports whether the extent groups are too large to balance the nodes.
func (plan *planner) needsSplit() bool {
	groupCount := len(plan.next.ExtentSets)
	return needsGroupsForRebuild(groupCount, len(plan.nodes)) || 2*groupCount <= maxCapacityGroupCount && plan.needsGroupsForCapacity()
}

// needsGroupsForCapacity reports whether a node that is smaller than another has a share of too few replicas, whose rounding
// would waste space. It ignores a node that is too small for one replica at maxCapacityGroupCount.
func (plan *planner) needsGroupsForCapacity() bool {
	// The recorded capacity of a silent node may be from another time than those of the others.
	nodes, totalWeight, maxWeight := slices.DeleteFunc(slices.Clone(plan.nodes), func(node *plannedNode) bool { return !node.isEligible() }), 0.0, 0.0
	for _, node := range nodes {
		totalWeight, maxWeight = totalWeight+node.weight, max(maxWeight, node.weight)
	}
	return len(nodes) > ReplicaCount && slices.ContainsFunc(nodes, func(node *plannedNode) bool {
		replicasPerGroup := ReplicaCount * node.weight / totalWeight
		isSmaller := node.weight*maxCapacityDrift*maxCapacityDrift < maxWeight
		return isSmaller && replicasPerGroup*maxCapacityGroupCount >= 1 && replicasPerGroup*float64(len(plan.next.ExtentSets)) < minReplicasPerNode
	})
}

// splitGroups doubles the extent groups as often as needed. Both halves keep the voters, so no extent moves. It waits for
// the learners, which would start their copies again. An uncopied voter does that, since it may never return.
func (plan *planner) splitGroups() {
	isCopying := func(set *pb.ReplicaSet) bool { return set.Learner != 0 }
	for plan.needsSplit() && !slices.ContainsFunc(plan.next.ExtentSets, isCopying) {
		for _, set := range plan.next.ExtentSets {
			plan.next.ExtentSets = append(plan.next.ExtentSets, set.CloneVT())
		}
	}
	plan.sets = plan.next.ExtentSets
}
