package extentclient

import (
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// ShardMap is a process's view of the site map of its own site.
type ShardMap interface {
	// GetReplicas returns the newest known extent set of shard, which nobody modifies. It must be cheap.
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
	stored := sitemap.GetExtentSet(siteMap, shard)
	set := &pb.ExtentReplicaSet{Version: siteMap.Version, Voters: stored.GetVoters(), UncopiedVoters: stored.GetUncopiedVoters()}
	if learner := stored.GetLearner(); learner != 0 {
		set.Learners, set.LearnerVersion = []uint32{learner}, stored.LearnerVersion
	}
	return set
}

func (shards watchedShardMap) RequestRefresh() { shards.requestRefresh() }

func (shards watchedShardMap) IsDegraded(node uint32) bool { return shards.watcher.IsDegraded(node) }
