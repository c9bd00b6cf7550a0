package sitemap

import (
	"cmp"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// maxRingDistance keeps the initial replicas of a Raft group near each other. A node exchanges Raft
// heartbeats with each node that it shares a group with, so their number decides its idle cost.
const maxRingDistance = 4

// SetInitialPlacement records in site, which has never started, what BuildInitial needs to spread its replicas.
func SetInitialPlacement(site *cluster.Site) {
	for index, node := range site.Nodes {
		site.Nodes[index].InitialRack = node.Rack
		if node.Rack != "" || len(site.Nodes) > maxUnspreadNodeCount {
			site.InitialPlacement = cluster.InitialPlacementSpread
		}
	}
}

// BuildInitial returns version 0 of the map of site, which must be in config. It depends only on
// the nodes that the site had at its first start, so every process derives the same map.
// That includes the processes of later releases: the result for a given file must never change.
func BuildInitial(config *cluster.Config, site uint32) *pb.SiteMap {
	siteMap, isSpread := &pb.SiteMap{Site: site}, config.GetSite(site).InitialPlacement == cluster.InitialPlacementSpread
	for _, node := range config.GetSite(site).Nodes {
		if !isSpread {
			node.InitialRack = ""
		}
		if !node.IsAdded {
			siteMap.Nodes = append(siteMap.Nodes, &pb.SiteNode{Number: node.Number, Rack: node.InitialRack, ConfiguredRack: node.InitialRack})
		}
	}
	sortNodes(siteMap)
	ring := interleaveRacks(siteMap.Nodes)
	nodeCount, shardCount := len(ring), int(config.ShardCount)
	remainder := shardCount % nodeCount
	for shard := range shardCount - remainder {
		siteMap.Shards = append(siteMap.Shards, buildReplicaSet(ring, shard, shard/nodeCount))
	}
	// The last round has fewer shards than nodes, so it is spaced evenly around the ring.
	for index := range remainder {
		siteMap.Shards = append(siteMap.Shards, buildReplicaSet(ring, index*nodeCount/remainder, 0))
	}
	siteMap.MapGroup = buildReplicaSet(ring, nodeCount-1, 0)
	if isSpread {
		siteMap.ExtentSets = buildSpreadSets(siteMap.Nodes, shardCount)
	}
	return siteMap
}

func isInSameRack(first, second *pb.SiteNode) bool {
	return first.Rack != "" && first.Rack == second.Rack
}

func countRackNeighbours(node *pb.SiteNode, others []*pb.SiteNode) (neighbourCount int) {
	for _, other := range others {
		if isInSameRack(node, other) {
			neighbourCount++
		}
	}
	return neighbourCount
}

// interleaveRacks returns the first node of each rack, then the second of each, and so on.
func interleaveRacks(nodes []*pb.SiteNode) []*pb.SiteNode {
	ranks := map[*pb.SiteNode]int{}
	for index, node := range nodes {
		ranks[node] = countRackNeighbours(node, nodes[:index])
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(left, right *pb.SiteNode) int { return cmp.Compare(ranks[left], ranks[right]) })
}

// buildReplicaSet picks the followers among the nodes that follow the leader on ring. Their distances change with
// round, so that several nodes share the load of a failed one. A node in a used rack gives way to the next in another.
func buildReplicaSet(ring []*pb.SiteNode, leaderIndex, round int) *pb.ReplicaSet {
	nodeCount := len(ring)
	voters := []*pb.SiteNode{ring[leaderIndex%nodeCount]}
	for follower := range min(ReplicaCount, nodeCount) - 1 {
		distance := 1 + (round*(ReplicaCount-1)+follower)%min(maxRingDistance, nodeCount-1)
		var chosen *pb.SiteNode
		for offset := range nodeCount {
			node := ring[(leaderIndex+distance+offset)%nodeCount]
			if !slices.Contains(voters, node) && (chosen == nil || countRackNeighbours(node, voters) < countRackNeighbours(chosen, voters)) {
				chosen = node
			}
		}
		voters = append(voters, chosen)
	}
	return newReplicaSet(voters)
}

func newReplicaSet(voters []*pb.SiteNode) *pb.ReplicaSet {
	set := &pb.ReplicaSet{}
	for _, voter := range voters {
		set.Voters = append(set.Voters, voter.Number)
	}
	return set
}

// buildSpreadSets returns the initial extent sets. Each next voter is in the least used rack of its set, then has the fewest replicas,
// and then shares the fewest sets with the earlier voters. A hash breaks the ties, which would otherwise repeat a pattern.
func buildSpreadSets(nodes []*pb.SiteNode, shardCount int) []*pb.ReplicaSet {
	// These equal the planner's limits, but must not follow a change of them.
	const maxUnspreadNodes, maxGroups = 6, 4096
	nodeCount, groupCount := len(nodes), shardCount
	for nodeCount > maxUnspreadNodes && groupCount < nodeCount*nodeCount && 2*groupCount <= maxGroups {
		groupCount *= 2
	}
	sets, replicaCounts, pairCounts := make([]*pb.ReplicaSet, groupCount), make([]uint64, nodeCount), make([]uint64, nodeCount*nodeCount)
	for group := range sets {
		var voters []*pb.SiteNode
		var voterIndexes []int
		for range min(ReplicaCount, nodeCount) {
			chosenIndex, chosenCost := -1, [4]uint64{}
			for index, node := range nodes {
				cost := [4]uint64{uint64(countRackNeighbours(node, voters)), replicaCounts[index], 0, block.ID{Mount: uint64(group), Sequence: uint64(index)}.ComputeHash(0)}
				for _, voterIndex := range voterIndexes {
					cost[2] += pairCounts[index*nodeCount+voterIndex]
				}
				if !slices.Contains(voterIndexes, index) && (chosenIndex < 0 || slices.Compare(cost[:], chosenCost[:]) < 0) {
					chosenIndex, chosenCost = index, cost
				}
			}
			for _, voterIndex := range voterIndexes {
				pairCounts[chosenIndex*nodeCount+voterIndex]++
				pairCounts[voterIndex*nodeCount+chosenIndex]++
			}
			replicaCounts[chosenIndex]++
			voters, voterIndexes = append(voters, nodes[chosenIndex]), append(voterIndexes, chosenIndex)
		}
		sets[group] = newReplicaSet(voters)
	}
	return sets
}
