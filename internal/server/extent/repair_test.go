package extent

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

func enableAntiEntropy(config *ServiceConfig) { config.Intervals.AntiEntropy = frequent }

func TestReturningNodeIsRepaired(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, enableAntiEntropy).sites[1]
	node, extents := site.nodes[3], site.putExtents(20, 70_000)
	node.stopService()
	extents = append(extents, site.putExtents(20, 70_000)...)
	node.startService()
	waitUntil(t, "the missed extents are copied", func() bool { return node.hasReplicas(extents...) })
	node.wipeDisk()
	waitUntil(t, "the wiped node is refilled", func() bool { return node.hasReplicas(extents...) })
}

func TestAntiEntropyDoesNotRestoreFreedExtent(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	extent, service := site.putExtent(100), site.getService(1)
	site.setVerdict(verdictFree)
	_, err := service.auditReplicas(t.Context(), []*pb.ExtentClaim{extent.claim})
	requireError(t, errors.Join(err, service.CatchUp(t.Context(), service.getGroup(extent.claim.Extent))), nil)
	requireEqual(t, "replica count", site.nodes[1].getStatus().ReplicaCount, 0)
}

func TestLearnerCatchesUpFromMajority(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	var extents []testExtent
	for node := uint32(1); node <= 3; node++ {
		site.nodes[node].stopService()
		extents = append(extents, site.putExtents(900, 10)...)
		site.nodes[node].startService()
	}
	site.nodes[1].stopService()
	site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{1, 2, 3}, Learners: []uint32{4}})
	for shard := range uint32(testShardCount) {
		requireError(t, site.getService(4).CatchUp(t.Context(), shard), nil)
	}
	requireEqual(t, "the learner has every extent", site.nodes[4].hasReplicas(extents...), true)
}

func TestCatchUpWaitsForUsableVoters(t *testing.T) {
	t.Parallel()
	for name, disqualify := range map[string]func(*testNode){
		"stopped":   (*testNode).stopService,
		"wiped":     (*testNode).wipeDisk,
		"stale map": func(node *testNode) { node.shards.set.Store(&pb.ExtentReplicaSet{Voters: []uint32{1, 2, 3}}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := startCluster(t, 1, nil).sites[1]
			site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{1, 2, 3}, Learners: []uint32{4}})
			site.nodes[1].stopService()
			disqualify(site.nodes[2])
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			requireError(t, site.getService(4).CatchUp(ctx, 0), context.DeadlineExceeded)
			site.nodes[1].startService()
			requireError(t, site.getService(4).CatchUp(t.Context(), 0), nil)
		})
	}
}

func TestTwoWipedVotersCatchUpOnlyTogetherWithTheThird(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	extent := site.putExtent(100)
	site.nodes[1].wipeDisk()
	site.nodes[2].wipeDisk()
	site.nodes[3].stopService()
	service := site.getService(1)
	shard := service.getGroup(extent.claim.Extent)
	requireEqual(t, "catches up without node 3", service.copyGroup(t.Context(), shard) == nil, false)
	site.nodes[3].startService()
	requireError(t, service.copyGroup(t.Context(), shard), nil)
	requireEqual(t, "node 1 has the extent", site.nodes[1].hasReplicas(extent), true)
}

func TestNodeWithOutdatedMapDoesNotCatchUp(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	outdated := site.shards.set.Load()
	site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{1, 2, 4}})
	site.nodes[1].shards.set.Store(outdated)
	requireEqual(t, "catches up from former voters", site.getService(1).copyGroup(t.Context(), 0) == nil, false)
}

func TestReplacedNodeDropsOnlyWhatAllVotersHave(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	extent, service := site.putExtent(100), site.getService(1)
	shard := service.getGroup(extent.claim.Extent)
	requireError(t, service.CatchUp(t.Context(), shard), nil)
	site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{2, 3, 4}})
	requireError(t, service.sweepReplicas(t.Context()), nil)
	requireEqual(t, "is kept while node 4 lacks it", site.nodes[1].hasReplicas(extent), true)

	requireError(t, errors.Join(site.getService(4).CatchUp(t.Context(), shard), service.sweepReplicas(t.Context())), nil)
	requireEqual(t, "is kept once all voters have it", site.nodes[1].hasReplicas(extent), false)

	site.nodes[4].stopService()
	site.setReplicas(&pb.ExtentReplicaSet{Version: 2, Voters: []uint32{2, 3, 4}, Learners: []uint32{1}})
	requireError(t, service.CatchUp(t.Context(), shard), nil)
	requireEqual(t, "is copied after rejoining", site.nodes[1].hasReplicas(extent), true)
}

func TestReplacedNodePutsTheLastGoodReplica(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, func(config *ServiceConfig) { config.Intervals.AuditDelay = disabled }).sites[1]
	extent, service := site.newExtent(1000), site.getService(1)
	site.storeOnNodes(extent, 1, 2)
	site.nodes[2].corruptBlock(extent, 0)
	site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{2, 3, 4}})
	requireError(t, site.readExtents(extent), extentrpc.ErrCorrupt)

	site.setVerdict(pb.ExtentVerdict_EXTENT_VERDICT_UNKNOWN)
	requireError(t, service.sweepReplicas(t.Context()), nil)
	requireEqual(t, "replica count of an extent that may be deleted", site.countReplicas(extent), 1)
	site.setVerdict(verdictKeep)
	requireError(t, service.sweepReplicas(t.Context()), nil)
	site.nodes[1].stopService()
	requireError(t, site.readExtents(extent), nil)
}

func TestReadRepairsCorruptReplica(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	extent := site.putExtent(5 * block.Size)
	// Anti-entropy during the put could write a second record, and the corruption hit the unused one.
	node := site.getCacheNode(extent)
	node.stopService()
	site.cluster.configure = enableAntiEntropy
	node.startService()
	node.corruptBlock(extent, 2)
	// A hedge could finish the client's read before the corrupt node has started, so ask that node directly too.
	request := &pb.ExtentRequest{Kind: &pb.ExtentRequest_Read{Read: extentrpc.NewRead(extent.claim.Extent, block.Range{End: 5}, demand)}}
	received, err := site.client.CallNode(t.Context(), node.number, extentrpc.LaneRead, request, extentrpc.EncodeMessage(request, nil))
	requireError(t, err, nil)
	requireEqual(t, "the corrupt node returns the original bytes", bytes.Equal(received.Data, extent.data), true)
	requireError(t, site.readExtents(extent), nil)
	requireEqual(t, "corruption was counted", node.getStatus().CorruptReadCount > 0, true)
	waitUntil(t, "the replica is repaired", func() bool { return node.hasReplicas(extent) })
}

func TestScrubRepairsReplicasThatAreAllDamaged(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	extent := site.putExtent(5 * block.Size)
	for node := uint32(1); node <= 3; node++ {
		site.nodes[node].corruptBlock(extent, int(node))
	}
	requireError(t, site.readExtents(extent), nil)
	for node := uint32(1); node <= 3; node++ {
		service := site.getService(node)
		requireError(t, errors.Join(service.scrubReplicas(t.Context()), service.repairQueuedReplicas(t.Context())), nil)
		requireEqual(t, "is repaired", site.nodes[node].hasReplicas(extent), true)
	}
}

func TestBlockCorruptEverywhereIsAnError(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	extent := site.putExtent(2 * block.Size)
	for node := uint32(1); node <= 3; node++ {
		site.nodes[node].corruptBlock(extent, 1)
	}
	states, err := site.getService(1).InspectReplicas(t.Context(), getClaims([]testExtent{extent, site.newExtent(1)}), true)
	requireError(t, err, nil)
	requireEqual(t, "states", [2]ReplicaState(states), [2]ReplicaState{ReplicaCorrupt, ReplicaMissing})
	requireError(t, site.readExtents(extent), extentrpc.ErrCorrupt)
	requireError(t, site.readRange(extent, 0, block.Size), nil)
}

func TestSweepFreesOnlyOnVerdict(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	extents, service := site.putExtents(4, 100), site.getService(1)
	site.setAuditor(func(_ context.Context, claims []*pb.ExtentClaim) ([]pb.ExtentVerdict, error) {
		return slices.Repeat([]pb.ExtentVerdict{verdictFree}, len(claims)), errors.New("owner is unreachable")
	})
	requireError(t, service.sweepReplicas(t.Context()), nil)
	requireEqual(t, "replica count after an error", service.GetStatus().ReplicaCount, 4)

	site.setAuditor(func(_ context.Context, claims []*pb.ExtentClaim) (verdicts []pb.ExtentVerdict, _ error) {
		for _, claim := range claims {
			verdicts = append(verdicts, pb.ExtentVerdict(claim.Extent.Sequence%4))
		}
		return verdicts, nil
	})
	requireError(t, service.sweepReplicas(t.Context()), nil)
	for _, extent := range extents {
		verdict := pb.ExtentVerdict(extent.claim.Extent.Sequence % 4)
		requireEqual(t, "is durable after "+verdict.String(), site.nodes[1].hasReplicas(extent), verdict != verdictCache && verdict != verdictFree)
	}
	requireEqual(t, "demoted count", service.GetStatus().DemotedCount, 1)
}
