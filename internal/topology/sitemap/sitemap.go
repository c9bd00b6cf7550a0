// Package sitemap assigns the shards of one site to its nodes. It does no I/O.
//
// The map is the state of one more Raft group per site. It is off the data path: shards keep
// serving, and elect leaders, while that group has no quorum. The group also stores the site's
// history, and the latest position of each other site, by which a site with old or empty disks is detected.
//
// Invariants:
//   - A pb.SiteMap is immutable once it is shared. A change makes a copy with the next version.
//   - A shard has two independent replica sets: its Raft group, and its extent set.
//   - A replica set changes by one node at a time, and a voter is replaced only by a learner that
//     has reported that it holds the group's state, or every extent of the shard that not just its uncopied voters have.
//   - Leader hints are not part of the map and never decide safety.
package sitemap

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const (
	// MapGroup is the Raft group number of the site map. A shard's group number is its shard number.
	MapGroup = fragment.MaxShardCount
	// ReplicaCount is the number of voters of each group at a site with at least that many nodes.
	ReplicaCount = 3
	// maxRingDistance keeps the initial replicas of a group near each other. A node exchanges Raft
	// heartbeats with each node that it shares a group with, so their number decides its idle cost.
	maxRingDistance = 4
)

// BuildInitial returns version 0 of the map of site, which must be in config. It depends only on
// the nodes that the site had at its first start, so every process derives the same map.
func BuildInitial(config *cluster.Config, site uint32) *pb.SiteMap {
	siteMap := &pb.SiteMap{Site: site}
	for _, node := range config.GetSite(site).Nodes {
		if !node.IsAdded {
			siteMap.Nodes = append(siteMap.Nodes, &pb.SiteNode{Number: node.Number})
		}
	}
	sortNodes(siteMap)
	nodeCount, shardCount := len(siteMap.Nodes), int(config.ShardCount)
	remainder := shardCount % nodeCount
	for shard := range shardCount - remainder {
		siteMap.Shards = append(siteMap.Shards, buildReplicaSet(siteMap.Nodes, shard, shard/nodeCount))
	}
	// The last round has fewer shards than nodes, so it is spaced evenly around the ring.
	for index := range remainder {
		siteMap.Shards = append(siteMap.Shards, buildReplicaSet(siteMap.Nodes, index*nodeCount/remainder, 0))
	}
	siteMap.MapGroup = buildReplicaSet(siteMap.Nodes, nodeCount-1, 0)
	return siteMap
}

// buildReplicaSet picks the followers among the nodes that follow the leader on a ring. Their
// distances change with round, so that several nodes share the load of a failed one.
func buildReplicaSet(nodes []*pb.SiteNode, leaderIndex, round int) *pb.ReplicaSet {
	nodeCount := len(nodes)
	set := &pb.ReplicaSet{Voters: []uint32{nodes[leaderIndex%nodeCount].Number}}
	for follower := range min(ReplicaCount, nodeCount) - 1 {
		distance := 1 + (round*(ReplicaCount-1)+follower)%min(maxRingDistance, nodeCount-1)
		set.Voters = append(set.Voters, nodes[(leaderIndex+distance)%nodeCount].Number)
	}
	return set
}

func sortNodes(siteMap *pb.SiteMap) {
	slices.SortFunc(siteMap.Nodes, func(left, right *pb.SiteNode) int { return cmp.Compare(left.Number, right.Number) })
}

// MergeConfig returns config with the nodes and sites that were added to the running cluster, and
// without the removed ones. For a node that is in both, config's addresses are kept.
func MergeConfig(config *cluster.Config, siteMap *pb.SiteMap) *cluster.Config {
	merged := *config
	merged.Sites = slices.Clone(config.Sites)
	for _, added := range siteMap.AddedNodes {
		if node, _ := merged.GetNode(added.Number); node != nil || merged.GetRemovedSite(added.Site) != nil {
			continue
		}
		if merged.GetSite(added.Site) == nil {
			merged.Sites = append(merged.Sites, cluster.Site{Number: added.Site, Name: added.SiteName})
		}
		site := merged.GetSite(added.Site)
		site.Nodes = append(slices.Clip(site.Nodes),
			cluster.Node{Number: added.Number, Name: added.Name, Address: added.Address, WANAddress: added.WanAddress})
	}
	merged.RemoveSites(siteMap.RemovedSites)
	for index := range merged.Sites {
		site := &merged.Sites[index]
		site.Nodes = slices.DeleteFunc(slices.Clone(site.Nodes), func(node cluster.Node) bool {
			return node.IsRemoved || slices.Contains(siteMap.RemovedNodes, node.Number)
		})
	}
	return &merged
}

// FindNode returns the node of siteMap with number, or nil.
func FindNode(siteMap *pb.SiteMap, number uint32) *pb.SiteNode {
	for _, node := range siteMap.Nodes {
		if node.Number == number {
			return node
		}
	}
	return nil
}

// ListGroups returns the shard numbers followed by MapGroup.
func ListGroups(siteMap *pb.SiteMap) []uint32 {
	groups := make([]uint32, 0, len(siteMap.Shards)+1)
	for shard := range uint32(len(siteMap.Shards)) {
		groups = append(groups, shard)
	}
	return append(groups, MapGroup)
}

// FormatGroup names group in messages.
func FormatGroup(group uint32) string {
	if group == MapGroup {
		return "the site map group"
	}
	return fmt.Sprintf("shard %d", group)
}

// GetReplicaSet returns the replica set of group, or nil if siteMap has no such group.
func GetReplicaSet(siteMap *pb.SiteMap, group uint32) *pb.ReplicaSet {
	if group == MapGroup {
		return siteMap.MapGroup
	}
	if group >= uint32(len(siteMap.Shards)) {
		return nil
	}
	return siteMap.Shards[group]
}

// GetExtentSet returns the nodes that store the extents of shard, or nil if siteMap has no such shard.
func GetExtentSet(siteMap *pb.SiteMap, shard uint32) *pb.ReplicaSet {
	switch {
	case shard >= uint32(len(siteMap.Shards)):
		return nil
	case len(siteMap.ExtentSets) == 0:
		return siteMap.Shards[shard]
	default:
		return siteMap.ExtentSets[shard]
	}
}

// StoresGroup reports whether siteMap assigns the state or the extents of group to node.
func StoresGroup(siteMap *pb.SiteMap, group, node uint32) bool {
	return HasReplica(GetReplicaSet(siteMap, group), node) || group != MapGroup && HasReplica(GetExtentSet(siteMap, group), node)
}

// HasReplica reports whether node is a voter, an uncopied voter or the learner of set.
func HasReplica(set *pb.ReplicaSet, node uint32) bool {
	return set.Learner == node || slices.Contains(set.Voters, node) || slices.Contains(set.UncopiedVoters, node)
}

// ListTargetVoters returns the voters that set has once its learner is promoted. The first is the
// preferred leader.
func ListTargetVoters(set *pb.ReplicaSet) []uint32 {
	voters := slices.Clone(set.Voters)
	if index := slices.Index(voters, set.ReplacedVoter); index >= 0 {
		voters[index] = set.Learner
	} else if set.Learner != 0 {
		voters = append(voters, set.Learner)
	}
	return voters
}

// Validate checks that every replica set of siteMap names distinct nodes of the site.
func Validate(siteMap *pb.SiteMap) error {
	if setCount := len(siteMap.ExtentSets); setCount != 0 && setCount != len(siteMap.Shards) {
		return fmt.Errorf("site map version %d has %d extent sets for %d shards", siteMap.Version, setCount, len(siteMap.Shards))
	}
	for _, group := range ListGroups(siteMap) {
		if err := validateSet(siteMap, GetReplicaSet(siteMap, group)); err != nil {
			return fmt.Errorf("site map version %d: group %d %w", siteMap.Version, group, err)
		}
	}
	for shard, set := range siteMap.ExtentSets {
		if err := validateSet(siteMap, set); err != nil {
			return fmt.Errorf("site map version %d: extent set %d %w", siteMap.Version, shard, err)
		}
	}
	return nil
}

func validateSet(siteMap *pb.SiteMap, set *pb.ReplicaSet) error {
	if len(set.GetVoters()) == 0 {
		return errors.New("has no voters")
	}
	members := slices.Clone(set.Voters)
	if set.Learner != 0 {
		members = append(members, set.Learner)
	}
	for index, member := range members {
		if FindNode(siteMap, member) == nil || slices.Contains(members[:index], member) {
			return fmt.Errorf("names node %d, which is unknown or repeated", member)
		}
	}
	return nil
}
