package extentclient

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// ShardMap is a process's view of the site map of its own site.
type ShardMap interface {
	// GetReplicas returns the newest known extent set that stores all of the extent group with this number. It has no
	// members if that group has been split. Nobody modifies it. It must be cheap.
	GetReplicas(group uint32) *pb.ExtentReplicaSet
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

func (shards watchedShardMap) GetReplicas(group uint32) *pb.ExtentReplicaSet {
	siteMap := shards.watcher.GetMap()
	stored := sitemap.GetExtentSet(siteMap, group)
	set := &pb.ExtentReplicaSet{Version: siteMap.Version, SplitCount: sitemap.GetSplitCount(siteMap), Voters: stored.GetVoters(), UncopiedVoters: stored.GetUncopiedVoters()}
	if learner := stored.GetLearner(); learner != 0 {
		set.Learners, set.LearnerVersion = []uint32{learner}, stored.LearnerVersion
	}
	return set
}

func (shards watchedShardMap) RequestRefresh() { shards.requestRefresh() }

func (shards watchedShardMap) IsDegraded(node uint32) bool { return shards.watcher.IsDegraded(node) }

// GetReplicas returns the newest known extent set of extent. It asks for the smallest possible group, which no concurrent split affects.
func (client *Client) GetReplicas(extent *pb.Extent) *pb.ExtentReplicaSet {
	return client.config.Shards.GetReplicas(extentrpc.GetGroup(extent, client.config.ShardCount, block.MaxSplitCount))
}

// GetSplitCount returns how often the newest known site map has split the extent groups.
func (client *Client) GetSplitCount() uint32 { return client.config.Shards.GetReplicas(0).SplitCount }

// GroupClaims returns claims by the number of their current extent group.
func (client *Client) GroupClaims(claims []*pb.ExtentClaim) map[uint32][]*pb.ExtentClaim {
	return extentrpc.GroupClaims(claims, client.config.ShardCount, client.GetSplitCount())
}
