package admin

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// isFailing reports whether node cannot write its state, or has found it damaged.
func isFailing(node *pb.NodeStatus) bool {
	return node.Degradation != nil && node.Degradation.Cause == pb.HealthCause_HEALTH_CAUSE_WRITE_FAILURE
}

// NeedsNode reports whether a group or an extent set of site that includes node lacks a sound majority without it.
// In a site of fewer than sitemap.ReplicaCount nodes, that counts only for a group that another node leads.
func NeedsNode(site *pb.AdminResponse, node uint32) bool {
	others := slices.DeleteFunc(slices.Clone(site.Nodes), func(other *pb.NodeStatus) bool { return other.Node == node || isFailing(other) })
	countOthers := func(isCounted func(*pb.NodeStatus) bool) int {
		return len(slices.DeleteFunc(slices.Clone(others), func(other *pb.NodeStatus) bool { return !isCounted(other) }))
	}
	isAffected := func(set *pb.ReplicaSet) bool {
		return len(set.Voters) >= sitemap.ReplicaCount && sitemap.HasReplica(set, node)
	}
	leaders := findLeaders(others)
	for _, group := range sitemap.ListGroups(site.Map) {
		leader := leaders[group]
		voterCount := countOthers(func(other *pb.NodeStatus) bool { return slices.Contains(leader.GetHealthyVoters(), other.Node) })
		if (isAffected(sitemap.GetReplicaSet(site.Map, group)) || slices.Contains(leader.GetMembers(), node)) && 2*voterCount <= len(leader.GetVoterReplicaIds()) {
			return true
		}
	}
	for group, set := range sitemap.ListExtentSets(site.Map) {
		// A lagging voter counts, because it cannot confirm its replicas against a damaged index.
		completeCount := countOthers(func(other *pb.NodeStatus) bool { return slices.Contains(other.CompleteExtentSets, group) })
		if isAffected(set) && 2*completeCount <= len(set.Voters) || slices.Contains(set.UncopiedVoters, node) {
			return true
		}
	}
	return false
}
