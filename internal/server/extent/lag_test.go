package extent

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (node *testNode) isLagging(extent testExtent) bool {
	service := node.service.Load()
	return slices.Contains(service.ListLaggingShards(), service.getShard(extent.claim.Extent))
}

func (node *testNode) pollNodes(siblings ...uint32) (err error) {
	for _, sibling := range siblings {
		if pollErr := node.service.Load().pollSibling(context.Background(), sibling, []uint32{0, 1, 2, 3}); pollErr != nil {
			err = pollErr
		}
	}
	return err
}

func TestReturningNodeLagsUntilItHasPolledEachSibling(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	node := site.nodes[3]
	node.stopService()
	extent := site.putExtent(100)
	node.startService()
	requireEqual(t, "lags after its start", node.isLagging(extent), true)
	requireError(t, node.pollNodes(1), nil)
	requireEqual(t, "has the extent", node.hasReplicas(extent), true)
	requireEqual(t, "lags before it has polled node 2", node.isLagging(extent), true)
	requireError(t, node.pollNodes(2), nil)
	requireEqual(t, "lags after both polls", node.isLagging(extent), false)
	lag := &node.service.Load().lag
	lag.mutex.Lock()
	lag.checkTime = lag.checkTime.Add(-2 * time.Second)
	lag.mutex.Unlock()
	requireEqual(t, "lags after a pause", node.isLagging(extent), true)
	requireError(t, node.pollNodes(1, 2), nil)
	requireEqual(t, "lags after the next polls", node.isLagging(extent), false)
	site.nodes[2].stopService()
	requireEqual(t, "the poll fails", node.pollNodes(2) != nil, true)
	requireEqual(t, "lags after a failed poll", node.isLagging(extent), true)
}

func TestStalledSiblingDoesNotStopAntiEntropy(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, enableAntiEntropy).sites[1]
	node := site.nodes[3]
	node.stopService()
	extent := site.putExtent(100)
	site.nodes[1].isPaused.Store(true)
	node.shards.degradedNode.Store(1)
	node.startService()
	waitUntil(t, "the extent is copied from node 2", func() bool { return node.hasReplicas(extent) })
}

func TestCorruptExtentDoesNotBlockCatchUp(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	extents, node := site.putExtents(20, 1000), site.nodes[3]
	waitUntil(t, "all replicas are stored", func() bool { return site.countReplicas(extents...) == 3 })
	site.nodes[1].corruptBlock(extents[0], 0)
	site.nodes[2].corruptBlock(extents[0], 0)
	node.wipeDisk()
	service := node.service.Load()
	for shard := range uint32(testShardCount) {
		requireError(t, service.copyShard(t.Context(), shard), nil)
	}
	requireEqual(t, "has the other extents", node.hasReplicas(extents[1:]...), true)
	requireEqual(t, "lags while the repair may succeed", node.isLagging(extents[0]), true)
	node.hasLostDisk.Store(false)
	requireEqual(t, "the repair fails", service.repairQueuedReplicas(t.Context()) != nil, true)
	requireEqual(t, "lags although no voter has the extent", node.isLagging(extents[0]), false)
}

func TestNodeFreesMissedDeletionsBeforeItFillsUp(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, func(config *ServiceConfig) {
		config.Intervals.AuditDelay = disabled
		if config.Node == 3 {
			config.CapacityBytes = 10 << 20
		}
	}).sites[1]
	node, deleted := site.nodes[3], site.putExtents(12, 512<<10)
	waitUntil(t, "node 3 has the extents", func() bool { return node.hasReplicas(deleted...) })
	node.stopService()
	saved := site.putExtents(12, 512<<10)
	site.setAuditor(func(_ context.Context, claims []*pb.ExtentClaim) (verdicts []pb.ExtentVerdict, err error) {
		for _, claim := range claims {
			verdict := verdictKeep
			if slices.ContainsFunc(deleted, func(extent testExtent) bool { return extent.claim.Extent.Sequence == claim.Extent.Sequence }) {
				verdict = verdictFree
			}
			verdicts = append(verdicts, verdict)
		}
		return verdicts, nil
	})
	node.startService()
	waitUntil(t, "node 3 has the saved extents", func() bool { return node.pollNodes(1) == nil && node.hasReplicas(saved...) })
}

func TestBackgroundReadLeavesStalledNode(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"degraded cache node", "undetected replica"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 2, nil)
			extent, site := cluster.sites[1].putExtent(100), cluster.sites[1]
			if name == "degraded cache node" {
				site = cluster.sites[2]
			}
			stalled := site.getCacheNode(extent)
			stalled.isPaused.Store(true)
			if site.number == 2 {
				time.AfterFunc(100*time.Millisecond, func() { site.shards.degradedNode.Store(stalled.number) })
			}
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			requireError(t, site.readAt(ctx, extent.claim, make([]byte, 100), 0, prefetch), nil)
		})
	}
}

func TestLearnerCatchesUpFromOneVoterThatHasCopiedAnother(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{1, 2, 3}})
	requireError(t, site.nodes[3].pollNodes(2), nil)
	extent := site.newExtent(100)
	for _, node := range []uint32{1, 2} {
		put := &pb.ExtentPut{Claim: extent.claim}
		requireError(t, site.getService(node).storeReplica(put, block.NewRun(block.GetID(extent.claim.Extent), extent.data)), nil)
	}
	site.nodes[1].stopService()
	site.setReplicas(&pb.ExtentReplicaSet{Version: 2, LearnerVersion: 2, Voters: []uint32{1, 2, 3}, Learners: []uint32{4}})
	learner := site.getService(4)
	shard := learner.getShard(extent.claim.Extent)

	site.nodes[2].stopService()
	requireEqual(t, "catches up by a copy from before its assignment", learner.copyShard(t.Context(), shard) == nil, false)
	site.nodes[2].startService()
	requireError(t, site.nodes[3].pollNodes(2), nil)
	site.nodes[2].stopService()
	requireError(t, learner.copyShard(t.Context(), shard), nil)
	requireEqual(t, "the learner has the extent", site.nodes[4].hasReplicas(extent), true)
}
