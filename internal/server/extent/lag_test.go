package extent

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (node *testNode) isLagging(extent testExtent) bool {
	service := node.service.Load()
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return !slices.Contains(service.ListCurrentGroups(ctx), service.getGroup(extent.claim.Extent))
}

func (node *testNode) pollNodes(siblings ...uint32) (err error) {
	for _, sibling := range siblings {
		if pollErr := node.service.Load().pollSibling(context.Background(), sibling, []uint32{0, 1, 2, 3}); pollErr != nil {
			err = pollErr
		}
	}
	return err
}

// storeOnNodes stores extent as a put that has reached only nodes.
func (site *testSite) storeOnNodes(extent testExtent, nodes ...uint32) {
	for _, node := range nodes {
		run := block.NewRun(block.GetID(extent.claim.Extent), extent.data)
		requireError(site.cluster.test, site.getService(node).storeReplica(&pb.ExtentPut{Claim: extent.claim}, run), nil)
	}
}

func TestNodeLagsExactlyWhileItLacksAnExtent(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	node, extent := site.nodes[3], site.newExtent(100)
	requireError(t, node.pollNodes(1, 2), nil)
	requireEqual(t, "lags before the put", node.isLagging(extent), false)
	site.storeOnNodes(extent, 2)
	requireEqual(t, "lags after a put that has missed it", node.isLagging(extent), true)
	requireEqual(t, "the comparison has copied the extent", node.hasReplicas(extent), false)
	var put sync.WaitGroup
	put.Go(func() {
		time.Sleep(50 * time.Millisecond)
		site.storeOnNodes(extent, 3)
	})
	requireEqual(t, "lags although the put arrives during the comparison", node.isLagging(extent), false)
	put.Wait()
	site.nodes[2].isPaused.Store(true)
	requireEqual(t, "lags while a sibling is silent", node.isLagging(extent), true)
}

func TestComparisonReadsAllPagesOfALog(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	extents := site.putExtents(600*testShardCount, 100)
	waitUntil(t, "all replicas are stored", func() bool { return site.countReplicas(extents...) == 3 })
	last := site.newExtent(100)
	requireEqual(t, "lags with all extents", site.nodes[3].isLagging(last), false)
	site.storeOnNodes(last, 1, 2)
	requireEqual(t, "lags without the last extent", site.nodes[3].isLagging(last), true)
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
		requireError(t, service.copyGroup(t.Context(), shard), nil)
	}
	requireEqual(t, "has the other extents", node.hasReplicas(extents[1:]...), true)
	node.hasLostDisk.Store(false)
	requireEqual(t, "lags while the repair may succeed", node.isLagging(extents[0]), true)
	requireEqual(t, "the repair fails", service.repairQueuedReplicas(t.Context()) != nil, true)
	requireEqual(t, "lags although no voter has the extent", node.isLagging(extents[0]), false)
}

func TestNodeFreesMissedDeletionsBeforeItFillsUp(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, func(config *ServiceConfig) {
		config.Intervals.AuditDelay = disabled
		if config.Node == 3 {
			config.CapacityBytes = 10 << 20
		} else {
			config.Intervals.AntiEntropy = frequent // It is also the age from which a poll gets an entry.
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
	site.storeOnNodes(extent, 1, 2)
	site.nodes[1].stopService()
	site.setReplicas(&pb.ExtentReplicaSet{Version: 2, LearnerVersion: 2, Voters: []uint32{1, 2, 3}, Learners: []uint32{4}})
	learner := site.getService(4)
	shard := learner.getGroup(extent.claim.Extent)

	site.nodes[2].stopService()
	requireEqual(t, "catches up by a copy from before its assignment", learner.copyGroup(t.Context(), shard) == nil, false)
	site.nodes[2].startService()
	requireError(t, site.nodes[3].pollNodes(2), nil)
	site.nodes[2].stopService()
	requireError(t, learner.copyGroup(t.Context(), shard), nil)
	requireEqual(t, "the learner has the extent", site.nodes[4].hasReplicas(extent), true)
}
