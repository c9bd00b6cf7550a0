package extentrpc

import (
	"cmp"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// GetGroup returns the number of the extent group that contains extent after splitCount splits.
func GetGroup(extent *pb.Extent, shardCount, splitCount uint32) uint32 {
	return block.GetID(extent).GetGroupNumber(shardCount<<splitCount, shardCount)
}

// GroupClaims returns claims by their GetGroup.
func GroupClaims(claims []*pb.ExtentClaim, shardCount, splitCount uint32) map[uint32][]*pb.ExtentClaim {
	groups := map[uint32][]*pb.ExtentClaim{}
	for _, claim := range claims {
		group := GetGroup(claim.Extent, shardCount, splitCount)
		groups[group] = append(groups[group], claim)
	}
	return groups
}

// ListMembers returns the voters and learners of set, sorted and distinct.
func ListMembers(set *pb.ExtentReplicaSet) []uint32 {
	members := slices.Concat(set.GetVoters(), set.GetLearners())
	slices.Sort(members)
	return slices.Compact(members)
}

// IsMember reports whether node is a voter or learner of set.
func IsMember(set *pb.ExtentReplicaSet, node uint32) bool {
	return slices.Contains(set.Voters, node) || slices.Contains(set.Learners, node)
}

// HasSameRoles reports whether a and b have the same voters and learners.
func HasSameRoles(a, b *pb.ExtentReplicaSet) bool {
	return slices.Equal(ListMembers(a), ListMembers(b)) &&
		slices.Equal(slices.Sorted(slices.Values(a.GetVoters())), slices.Sorted(slices.Values(b.GetVoters())))
}

// IsMajority reports whether isCounted is true for more than half of nodes.
func IsMajority(nodes []uint32, isCounted func(node uint32) bool) bool {
	count := 0
	for _, node := range nodes {
		if isCounted(node) {
			count++
		}
	}
	return 2*count > len(nodes)
}

// IsWriteQuorum reports whether the nodes that have an extent are a majority of the voters now, and
// after a learner has replaced any voter.
func IsWriteQuorum(set *pb.ExtentReplicaSet, hasExtent func(node uint32) bool) bool {
	return IsMajority(set.Voters, hasExtent) && IsMajority(ListMembers(set), hasExtent)
}

// OrderVoters returns the voters in the order in which all processes of the site ask them for id.
func OrderVoters(set *pb.ExtentReplicaSet, id block.ID) []uint32 {
	return slices.SortedFunc(slices.Values(set.Voters), func(a, b uint32) int {
		return cmp.Compare(id.ComputeHash(uint64(a)), id.ComputeHash(uint64(b)))
	})
}

// MoveLast moves the nodes for which isAvoided is true to the end, and keeps their order.
func MoveLast(nodes []uint32, isAvoided func(node uint32) bool) []uint32 {
	var avoided []uint32
	nodes = slices.DeleteFunc(nodes, func(node uint32) bool {
		if !isAvoided(node) {
			return false
		}
		avoided = append(avoided, node)
		return true
	})
	return append(nodes, avoided...)
}

// IsInSameGroup reports whether two extents belong to one extent group in the site map that set is from.
func IsInSameGroup(first, second *pb.Extent, shardCount uint32, set *pb.ExtentReplicaSet) bool {
	splitCount := min(set.GetSplitCount(), block.MaxSplitCount)
	return GetGroup(first, shardCount, splitCount) == GetGroup(second, shardCount, splitCount)
}
