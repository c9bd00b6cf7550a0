package extent

import (
	"cmp"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/block"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// ShardMap is a process's view of the site map of its own site.
type ShardMap interface {
	// GetReplicas returns the newest known replica set of shard, which nobody modifies. It must be cheap.
	GetReplicas(shard uint32) *pb.ExtentReplicaSet
	// RequestRefresh reports that a newer site map may exist. It must not block.
	RequestRefresh()
	// IsDegraded reports whether node has announced that other nodes should be preferred. It must be cheap.
	IsDegraded(node uint32) bool
}

// NewShardMap returns the ShardMap of watcher.
func NewShardMap(watcher *sitemap.Watcher, requestRefresh func()) ShardMap {
	return watchedShardMap{watcher, requestRefresh}
}

type watchedShardMap struct {
	watcher        *sitemap.Watcher
	requestRefresh func()
}

func (shards watchedShardMap) GetReplicas(shard uint32) *pb.ExtentReplicaSet {
	siteMap := shards.watcher.GetMap()
	stored := sitemap.GetReplicaSet(siteMap, shard)
	set := &pb.ExtentReplicaSet{Version: siteMap.Version, Voters: stored.GetVoters()}
	if learner := stored.GetLearner(); learner != 0 {
		set.Learners = []uint32{learner}
	}
	return set
}

func (shards watchedShardMap) RequestRefresh() { shards.requestRefresh() }

func (shards watchedShardMap) IsDegraded(node uint32) bool { return shards.watcher.IsDegraded(node) }

// GetShard returns the shard whose replicas store extent.
func GetShard(extent *pb.Extent, shardCount uint32) uint32 {
	return block.GetID(extent).GetShard(shardCount)
}

func groupByShard(claims []*pb.ExtentClaim, shardCount uint32) map[uint32][]*pb.ExtentClaim {
	groups := map[uint32][]*pb.ExtentClaim{}
	for _, claim := range claims {
		shard := GetShard(claim.Extent, shardCount)
		groups[shard] = append(groups[shard], claim)
	}
	return groups
}

// listMembers returns the voters and learners of set, sorted and distinct.
func listMembers(set *pb.ExtentReplicaSet) []uint32 {
	members := slices.Concat(set.GetVoters(), set.GetLearners())
	slices.Sort(members)
	return slices.Compact(members)
}

func isMember(set *pb.ExtentReplicaSet, node uint32) bool {
	return slices.Contains(set.Voters, node) || slices.Contains(set.Learners, node)
}

func hasSameRoles(a, b *pb.ExtentReplicaSet) bool {
	return slices.Equal(listMembers(a), listMembers(b)) &&
		slices.Equal(slices.Sorted(slices.Values(a.GetVoters())), slices.Sorted(slices.Values(b.GetVoters())))
}

// isMajority reports whether isCounted is true for more than half of nodes.
func isMajority(nodes []uint32, isCounted func(node uint32) bool) bool {
	count := 0
	for _, node := range nodes {
		if isCounted(node) {
			count++
		}
	}
	return 2*count > len(nodes)
}

// isWriteQuorum reports whether the nodes that have an extent are a majority of the voters now, and
// after a learner has replaced any voter.
func isWriteQuorum(set *pb.ExtentReplicaSet, hasExtent func(node uint32) bool) bool {
	return isMajority(set.Voters, hasExtent) && isMajority(listMembers(set), hasExtent)
}

// orderVoters returns the voters in the order in which all processes of the site ask them for id.
func orderVoters(set *pb.ExtentReplicaSet, id block.ID) []uint32 {
	return slices.SortedFunc(slices.Values(set.Voters), func(a, b uint32) int {
		return cmp.Compare(id.ComputeHash(uint64(a)), id.ComputeHash(uint64(b)))
	})
}

// moveLast moves the nodes for which isAvoided is true to the end, and keeps their order.
func moveLast(nodes []uint32, isAvoided func(node uint32) bool) []uint32 {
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
