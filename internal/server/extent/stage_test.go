package extent

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

func (site *testSite) stageExtents(extents ...testExtent) error {
	return site.getService(4).Stage(site.cluster.test.Context(), getClaims(extents), migration)
}

func TestStageTransfersOnlyUncachedBytes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	site, extents := cluster.sites[2], cluster.sites[1].putExtents(10, 1_100_000)
	for _, extent := range extents[:5] {
		_, err := site.client.Warm(t.Context(), extent.claim, 0, 700_000, prefetch)
		requireError(t, err, nil)
	}
	for range 2 {
		requireError(t, site.stageExtents(append(extents, extents...)...), nil)
		for _, extent := range extents {
			requireEqual(t, "has a majority", site.countReplicas(extent) >= 2, true)
		}
		requireEqual(t, "WAN bytes", cluster.wanBytes.Load(), 11_000_000)
	}
	cluster.cutOffSite(1)
	for _, extent := range extents {
		requireError(t, site.readExtents(extent.withSite(2)), nil)
	}
}

func TestStageFailsWithoutSource(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	requireError(t, cluster.sites[2].stageExtents(cluster.sites[1].newExtent(100)), extentrpc.ErrNotFound)
	cluster.cutOffSite(1)
	requireError(t, cluster.sites[2].stageExtents(cluster.sites[1].putExtent(100)), extentrpc.ErrUnreachable)
}

func TestMoveBackPromotesDemotedReplicas(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	site := cluster.sites[1]
	extent := site.putExtent(200_000).withSite(2)
	site.setVerdict(verdictCache)
	cluster.sites[2].getService(1).SuggestAudit(1, []*pb.ExtentClaim{extent.claim})
	waitUntil(t, "the replicas are demoted", func() bool { return site.countReplicas(extent) == 0 })
	requireEqual(t, "counts as cache", site.nodes[1].getStatus().CacheBytes >= 200_000, true)

	cluster.cutOffSite(2)
	requireError(t, site.readExtents(extent), nil)
	requireError(t, site.stageExtents(extent), nil)
	requireEqual(t, "has a majority", site.countReplicas(extent) >= 2, true)
}

func TestVerdictFromBeforeStageOrPutIsIgnored(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	// With node 3 stopped, both other voters are in the quorum.
	site.nodes[3].stopService()
	for _, verdict := range []pb.ExtentVerdict{verdictCache, verdictFree} {
		extents := site.putExtents(3, 100)
		site.setAuditor(func(ctx context.Context, claims []*pb.ExtentClaim) ([]pb.ExtentVerdict, error) {
			requireError(t, site.stageExtents(extents[0]), nil)
			requireError(t, site.putData(ctx, extents[1].claim, extents[1].data), nil)
			return slices.Repeat([]pb.ExtentVerdict{verdict}, len(claims)), nil
		})
		kept, err := site.getService(1).auditReplicas(t.Context(), getClaims(extents))
		requireError(t, err, nil)
		requireEqual(t, "kept count", len(kept), 2)
		requireEqual(t, "has the staged and the put extent", site.nodes[1].hasReplicas(extents[:2]...), true)
		requireEqual(t, "has the other extent", site.nodes[1].hasReplicas(extents[2]), false)
	}
}

func TestStageForSaveDoesNotWaitForMoves(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	service, extent := cluster.sites[2].getService(4), cluster.sites[1].putExtent(200_000)
	requireError(t, service.moveBytes.Acquire(t.Context(), minWindowBytes), nil)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	requireError(t, service.Stage(ctx, getClaims([]testExtent{extent}), pb.Class_CLASS_DEMAND), nil)
}

func TestBlocksOfAMoveCrossTheWANOnceWithOrWithoutTheirReplica(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	extent, service := cluster.sites[1].putExtent(1<<20), cluster.sites[2].getService(1)
	blocks := block.GetCoveringRange(0, extent.claim.Extent.Length)
	readExtent := func(class pb.Class) {
		run := newWholeRun(extent.claim.Extent)
		requireError(t, service.readAnyCopy(t.Context(), extentrpc.NewRead(extent.claim.Extent, blocks, class), run, new(atomic.Int64)), nil)
		requireError(t, run.Verify(extent.claim.Extent, blocks), nil)
		requireEqual(t, "WAN bytes", cluster.wanBytes.Load(), 1<<20)
	}
	readExtent(migration)
	readExtent(demand)
	waitUntil(t, "the blocks of the abandoned move are cached", func() bool { return !slices.Contains(service.cache.GetPresence(extent.claim.Extent, blocks), false) })
	readExtent(migration)
}

func TestBlocksOfAStoredExtentAreNotCached(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	extent, service := cluster.sites[1].putExtent(block.Size), cluster.sites[2].getService(1)
	run := block.NewRun(block.GetID(extent.claim.Extent), extent.data)
	received := &fetch{extent: extent.claim.Extent, run: run, cancel: func() {}, isReceived: make(chan struct{})}
	close(received.isReceived)
	service.fetcher.mutex.Lock()
	service.fetcher.fetches[block.GetID(received.extent)] = []*fetch{received}
	service.fetcher.mutex.Unlock()
	requireError(t, service.storeReplica(&pb.ExtentPut{Claim: extent.claim, Class: migration}, run), nil)
	service.fetcher.cacheBlocks(received, false)
	requireEqual(t, "is cached", service.cache.GetPresence(received.extent, run.GetRange())[0], false)
}
