package extent

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/gateway"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

func (site *testSite) warmExtent(ctx context.Context, extent testExtent) (int64, error) {
	return site.client.Warm(ctx, extent.claim, 0, uint32(len(extent.data)), prefetch)
}

func (cluster *testCluster) cutOffSite(unreachable uint32) {
	cluster.setWANHook(func(_ context.Context, site uint32, _ *gateway.Priority) error {
		if site == unreachable {
			return gateway.ErrUnreachable
		}
		return nil
	})
}

func TestSmallReadFetchesOneBlockInOneCall(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	extent := cluster.sites[1].putExtent(1 << 20)
	requireError(t, cluster.sites[2].readRange(extent, 3*block.Size+5, 10), nil)
	requireEqual(t, "WAN bytes", cluster.wanBytes.Load(), block.Size)
	requireEqual(t, "WAN call count", cluster.wanCallCount.Load(), 1)

	wanBytes, err := cluster.sites[2].warmExtent(t.Context(), extent)
	requireError(t, err, nil)
	requireEqual(t, "bytes reported by Warm", wanBytes, 1<<20-block.Size)
	requireError(t, cluster.sites[2].readExtents(extent), nil)
	requireEqual(t, "WAN bytes", cluster.wanBytes.Load(), 1<<20)
}

func TestConcurrentMissesCrossWANOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	extent := cluster.sites[1].putExtent(3<<20 + 11)
	cluster.setWANHook(func(ctx context.Context, _ uint32, _ *gateway.Priority) error {
		_ = clock.SleepFor(ctx, 20*time.Millisecond)
		return nil
	})
	// A direct call excludes hedging, which an overloaded test machine could trigger.
	service := cluster.sites[2].getService(1)
	var group errgroup.Group
	for first := range uint32(30) {
		blocks := block.Range{First: first, End: first + 9}
		group.Go(func() error {
			run := newWholeRun(extent.claim.Extent).Slice(blocks)
			return errors.Join(service.readAnyCopy(t.Context(), extentrpc.NewRead(extent.claim.Extent, blocks, demand), run, new(atomic.Int64)), run.Verify(extent.claim.Extent, blocks))
		})
		group.Go(func() error {
			_, err := service.handleWarm(t.Context(), extentrpc.NewRead(extent.claim.Extent, block.Range{First: first, End: 49}, prefetch))
			return err
		})
	}
	requireError(t, group.Wait(), nil)
	requireEqual(t, "WAN bytes", cluster.wanBytes.Load(), int64(len(extent.data)))
}

func TestDemandReadPromotesOnlyItsPrefetch(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	extent := cluster.sites[1].putExtent(4 * maxFetchBlockCount * block.Size)
	var waitingCount atomic.Int32
	cluster.setWANHook(func(ctx context.Context, _ uint32, priority *gateway.Priority) error {
		waitingCount.Add(1)
		defer waitingCount.Add(-1)
		for priority.GetClass() != demand && clock.SleepFor(ctx, time.Millisecond) == nil {
			continue
		}
		return ctx.Err()
	})
	ctx, cancel := context.WithCancel(t.Context())
	warmed := make(chan error)
	go func() {
		_, err := cluster.sites[2].warmExtent(ctx, extent)
		warmed <- err
	}()
	waitUntil(t, "all requests of the range are queued", func() bool { return waitingCount.Load() == 4 })
	requireError(t, cluster.sites[2].readRange(extent, 9*block.Size, 1), nil)
	requireEqual(t, "WAN call count", cluster.wanCallCount.Load(), 4)
	requireEqual(t, "queued call count", waitingCount.Load(), 3)

	cancel()
	requireError(t, <-warmed, context.Canceled)
	waitUntil(t, "the other requests are cancelled", func() bool { return waitingCount.Load() == 0 })
}

func TestSlowTransferIsNotRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	extent := cluster.sites[1].putExtent(100)
	cluster.setWANHook(func(ctx context.Context, _ uint32, _ *gateway.Priority) error {
		if cluster.wanCallCount.Load() > 1 {
			return nil
		}
		_ = clock.SleepFor(ctx, fragment.RefusalTimeout+200*time.Millisecond)
		return gateway.ErrInterrupted
	})
	requireError(t, cluster.sites[2].readExtents(extent), nil)
}

func TestOutdatedSiteHintFindsAnyCopy(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, nil)
	requireError(t, cluster.sites[1].readExtents(cluster.sites[1].putExtent(300_000).withSite(2)), nil)
	requireEqual(t, "WAN call count", cluster.wanCallCount.Load(), 0)
	for hint := uint32(2); hint <= 3; hint++ {
		requireError(t, cluster.sites[3].readExtents(cluster.sites[1].putExtent(300_000).withSite(hint)), nil)
	}
	requireEqual(t, "WAN bytes", cluster.wanBytes.Load(), 600_000)
	requireError(t, cluster.sites[3].readExtents(cluster.sites[1].newExtent(100)), extentrpc.ErrNotFound)
}

func TestHedgeDoesNotRepeatWANTransfer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	extent := cluster.sites[1].putExtent(100).withSite(2)
	cluster.setWANHook(func(ctx context.Context, _ uint32, _ *gateway.Priority) error {
		_ = clock.SleepFor(ctx, 2*extentclient.MaxHedgeDelay)
		return nil
	})
	requireError(t, cluster.sites[2].readExtents(extent), nil)
	requireEqual(t, "WAN call count of one locate and one read", cluster.wanCallCount.Load(), 2)
}

func TestCacheOfThirdSiteServesDuringCut(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, nil)
	extents := cluster.sites[1].putExtents(2, 300_000)
	_, err := cluster.sites[2].warmExtent(t.Context(), extents[0])
	requireError(t, err, nil)
	cluster.cutOffSite(1)
	requireError(t, cluster.sites[3].readExtents(extents[0]), nil)
	requireError(t, cluster.sites[3].readExtents(extents[1]), extentrpc.ErrUnreachable)
}

func TestExtentOfRemovedSiteIsLostOnlyIfAllSitesLackIt(t *testing.T) {
	t.Parallel()
	const removedSite = 3
	cluster := startCluster(t, 2, func(config *ServiceConfig) {
		config.IsSiteRemoved = func(site uint32) bool { return site == removedSite }
	})
	holder, reader := cluster.sites[1], cluster.sites[2]
	requireError(t, reader.readExtents(holder.newExtent(100).withSite(removedSite)), extentrpc.ErrNotFound)
	damaged := holder.putExtent(100)
	for node := uint32(1); node <= 3; node++ {
		holder.nodes[node].corruptBlock(damaged, 0)
	}
	requireError(t, reader.readExtents(damaged.withSite(removedSite)), extentrpc.ErrCorrupt)
	intact := holder.putExtent(100).withSite(removedSite)
	cluster.cutOffSite(1)
	requireError(t, reader.readExtents(intact), extentrpc.ErrUnreachable)
	_, err := reader.warmExtent(t.Context(), intact)
	requireError(t, err, extentrpc.ErrUnreachable)
	requireError(t, reader.getService(1).Stage(t.Context(), []*pb.ExtentClaim{intact.claim}, demand), extentrpc.ErrUnreachable)
	cluster.cutOffSite(removedSite)
	requireError(t, reader.readExtents(intact), nil)
}

func TestSearchWithoutTheCacheNodeIsIncomplete(t *testing.T) {
	t.Parallel()
	var isRemoved atomic.Bool
	cluster := startCluster(t, 2, func(config *ServiceConfig) {
		config.IsSiteRemoved = func(site uint32) bool { return site == 1 && isRemoved.Load() }
	})
	site, extent := cluster.sites[2], cluster.sites[1].putExtent(100)
	set, cacheNode := site.client.NewWarmSet(), site.getCacheNode(extent)
	requireError(t, set.AddSlice(t.Context(), 1, extent.getSlice(0, 100)), nil)
	isRemoved.Store(true)
	cacheNode.stopService()
	requireError(t, site.readExtents(extent), extentrpc.ErrIncompleteSearch)
	requireError(t, set.Verify(t.Context(), keepError), extentrpc.ErrIncompleteSearch)
	cacheNode.startService()
	requireError(t, site.readExtents(extent), nil)
	var searchCount int64
	for _, node := range site.nodes {
		searchCount += node.getStatus().IncompleteSearchCount
	}
	requireEqual(t, "an incomplete search was counted", searchCount > 0, true)
}

// A node that has just rejoined its site still counts its own isolation as the other site's silence.
func TestOutdatedRefusalOfOneNodeFailsNoRead(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	extent := cluster.sites[1].putExtent(100)
	var hasRefused atomic.Bool
	cluster.setWANHook(func(context.Context, uint32, *gateway.Priority) error {
		if !hasRefused.Swap(true) {
			return gateway.ErrUnreachable
		}
		return nil
	})
	requireError(t, cluster.sites[2].readExtents(extent), nil)
}

func TestCorruptCacheIsFetchedAgain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	site, extent := cluster.sites[2], cluster.sites[1].putExtent(3*block.Size)
	_, err := site.warmExtent(t.Context(), extent)
	requireError(t, err, nil)
	site.getCacheNode(extent).corruptBlock(extent, 1)
	requireError(t, site.readExtents(extent), nil)
}
