package extent

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// buildSplitMap returns a map in which each shard has been split once, and node 4 is the learner of each second half.
func buildSplitMap() extentclient.ShardMap {
	siteMap := &pb.SiteMap{Version: 2}
	for index := range 2 * testShardCount {
		set := &pb.ReplicaSet{Voters: []uint32{1, 2, 3}}
		if index < testShardCount {
			siteMap.Shards = append(siteMap.Shards, set)
		} else {
			set.Learner, set.ReplacedVoter, set.LearnerVersion = 4, 3, 2
		}
		siteMap.ExtentSets = append(siteMap.ExtentSets, set)
	}
	return extentclient.NewShardMap(sitemap.NewWatcher(siteMap, sitemap.Hooks{}), func() {})
}

// selectGroup returns those of extents that belong to group.
func selectGroup(extents []testExtent, group block.Group) (selected []testExtent) {
	for _, extent := range extents {
		if group.Contains(block.GetID(extent.claim.Extent)) {
			selected = append(selected, extent)
		}
	}
	return selected
}

func TestSplitGroupsAreCopiedAndTouchedSeparately(t *testing.T) {
	t.Parallel()
	var isSplit atomic.Bool
	site := startCluster(t, 1, func(config *ServiceConfig) {
		if isSplit.Load() {
			config.Shards = buildSplitMap()
		}
	}).sites[1]
	extents := site.putExtents(64, 100)
	isSplit.Store(true)
	for _, node := range site.nodes {
		node.stopService()
		node.startService()
	}
	firstHalf, secondHalf := block.Group{Index: 0, Count: 2 * testShardCount}, block.Group{Index: testShardCount, Count: 2 * testShardCount}
	staying, moving := selectGroup(extents, firstHalf), selectGroup(extents, secondHalf)
	requireError(t, site.getService(4).CatchUp(t.Context(), secondHalf.Encode(testShardCount)), nil)
	requireEqual(t, "the learner has its half", site.nodes[4].hasReplicas(moving...), true)
	requireEqual(t, "replica count of the learner", site.nodes[4].getStatus().ReplicaCount, int64(len(moving)))

	// A client with the map from before the split sends both halves in one batch, for a set that omits the learner.
	client := extentclient.NewClient(extentclient.ClientConfig{Site: 1, ShardCount: testShardCount, Shards: &site.shards, LAN: testLAN{site, true}})
	missing, err := client.TouchClaims(t.Context(), getClaims([]testExtent{staying[0], moving[0]}))
	requireError(t, err, nil)
	if len(missing) != 1 || missing[0] != moving[0].claim {
		t.Errorf("the touch reports %v as missing, expected only the claim of the half with the learner", missing)
	}
}

// The node would otherwise rejoin with a cursor that has passed the dropped replica.
func TestCopyThatOverlapsADropDoesNotAdvanceItsCursor(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	kept, missed := site.putExtent(100), site.newExtent(100)
	service := site.getService(1)
	group := service.getGroup(kept.claim.Extent)
	for service.getGroup(missed.claim.Extent) != group {
		missed = site.newExtent(100)
	}
	site.storeOnNodes(missed, 2, 3)
	// The copy asks for the verdict on missed after it has confirmed kept.
	var hasDropped atomic.Bool
	site.setAuditor(func(ctx context.Context, claims []*pb.ExtentClaim) ([]pb.ExtentVerdict, error) {
		if len(claims) > 0 && !hasDropped.Swap(true) {
			site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{2, 3}})
			requireError(t, service.dropLeftGroups(ctx), nil)
			requireEqual(t, "has the replica after leaving", site.nodes[1].hasReplicas(kept), false)
			site.setReplicas(&pb.ExtentReplicaSet{Version: 2, Voters: []uint32{2, 3}, Learners: []uint32{1}})
		}
		return make([]pb.ExtentVerdict, len(claims)), nil
	})
	copyLog := func() error {
		return service.copyLogs(t.Context(), 2, []uint32{group}, true, func(*pb.ExtentLogPage) error { return nil })
	}
	requireEqual(t, "the overlapping copy succeeds", copyLog() == nil, false)
	requireError(t, copyLog(), nil)
	requireEqual(t, "has both replicas after rejoining", site.nodes[1].hasReplicas(kept, missed), true)
}

func TestGroupThatWasJoinedAndLeftBetweenTwoPassesIsDropped(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	extent, service := site.putExtent(100), site.getService(4)
	requireError(t, service.dropLeftGroups(t.Context()), nil)
	site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{1, 2, 3}, Learners: []uint32{4}})
	requireError(t, service.CatchUp(t.Context(), service.getGroup(extent.claim.Extent)), nil)
	site.setReplicas(&pb.ExtentReplicaSet{Version: 2, Voters: []uint32{1, 2, 3}})
	requireError(t, service.dropLeftGroups(t.Context()), nil)
	requireEqual(t, "replica count", site.countReplicas(extent), 3)
}
