// Package sitemap assigns the shards of one site to its nodes. It does no I/O.
//
// The map is the state of one more Raft group per site. It is off the data path: shards keep
// serving, and elect leaders, while that group has no quorum. The group also stores the site's
// history, and the latest position of each other site, by which a site with old or empty disks is detected.
//
// Invariants:
//   - A pb.SiteMap is immutable once it is shared. A change makes a copy with the next version.
//   - The Raft group of each shard has a replica set, and independently each extent group (block.Group) has one, its extent set.
//   - Only the replacement of an inactive voter can put two replicas of a set into one rack.
//   - An extent set gets a learner only on a node that is expected to keep a headroom for saves after the copy.
//   - A replica set changes by one node at a time, and a voter is replaced only by a learner that
//     has reported that it holds the group's state, or every extent of the group that not just its uncopied voters have.
//   - Leader hints are not part of the map and never decide safety.
package sitemap

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const (
	// MapGroup is the Raft group number of the site map. A shard's group number is its shard number.
	MapGroup = fragment.MaxShardCount
	// ReplicaCount is the number of voters of each group at a site with at least that many nodes.
	ReplicaCount = 3
)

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

// StoresGroup reports whether siteMap assigns the state of group, or any extents of that shard, to node.
func StoresGroup(siteMap *pb.SiteMap, group, node uint32) bool {
	if group != MapGroup {
		for index := int(group); index < len(siteMap.ExtentSets); index += len(siteMap.Shards) {
			if HasReplica(siteMap.ExtentSets[index], node) {
				return true
			}
		}
	}
	return HasReplica(GetReplicaSet(siteMap, group), node)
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
	if setCount := len(siteMap.ExtentSets); setCount != 0 && setCount != len(siteMap.Shards)<<min(GetSplitCount(siteMap), block.MaxSplitCount) {
		return fmt.Errorf("site map version %d has %d extent sets for %d shards", siteMap.Version, setCount, len(siteMap.Shards))
	}
	for _, group := range ListGroups(siteMap) {
		if err := validateSet(siteMap, GetReplicaSet(siteMap, group)); err != nil {
			return fmt.Errorf("site map version %d: group %d %w", siteMap.Version, group, err)
		}
	}
	for index, set := range siteMap.ExtentSets {
		if err := validateSet(siteMap, set); err != nil {
			return fmt.Errorf("site map version %d: extent set %d %w", siteMap.Version, index, err)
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
