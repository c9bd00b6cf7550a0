package extent

import (
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// startSmallCache returns a cluster whose site 2 has one cache node, with space for blockCount blocks.
func startSmallCache(t *testing.T, blockCount int64) *testCluster {
	t.Helper()
	cluster := startCluster(t, 2, func(config *ServiceConfig) { config.CacheBytes = blockCount * block.Size })
	cluster.sites[2].setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{1}})
	return cluster
}

func TestCacheEvictsLeastRecentlyUsed(t *testing.T) {
	t.Parallel()
	cluster := startSmallCache(t, 3)
	site, extents := cluster.sites[2], cluster.sites[1].putExtents(4, block.Size)
	for step, expected := range []struct{ index, missCount int64 }{{0, 1}, {1, 2}, {2, 3}, {0, 3}, {3, 4}, {0, 4}, {2, 4}, {1, 5}} {
		requireError(t, site.readExtents(extents[expected.index]), nil)
		site.waitForFetches(1)
		if wanBytes := cluster.wanBytes.Load(); wanBytes != expected.missCount*block.Size {
			t.Fatalf("%d bytes were fetched up to step %d, expected %d blocks", wanBytes, step, expected.missCount)
		}
	}
	requireEqual(t, "cache bytes", site.nodes[1].getStatus().CacheBytes, 3*block.Size)
}

func (site *testSite) waitForFetches(node uint32) {
	fetcher := site.getService(node).fetcher
	waitUntil(site.cluster.test, "the fetched blocks are cached", func() bool {
		if !fetcher.uncachedBytes.TryAcquire(maxFetchBytes) {
			return false
		}
		fetcher.uncachedBytes.Release(maxFetchBytes)
		return true
	})
}

func TestReadAheadBeyondSmallCacheFetchesEachByteOnce(t *testing.T) {
	t.Parallel()
	const extentLength, windowLength = 6 * block.Size, 8
	cluster := startSmallCache(t, 16)
	site, extents := cluster.sites[2], cluster.sites[1].putExtents(2*windowLength, extentLength)
	for window := range slices.Chunk(extents, windowLength) {
		for _, extent := range window {
			_, err := site.warmExtent(t.Context(), extent)
			requireError(t, err, nil)
		}
		requireError(t, site.readExtents(window...), nil)
	}
	requireEqual(t, "WAN bytes", cluster.wanBytes.Load(), int64(len(extents)*extentLength))
}

func TestWarmWaitsForReader(t *testing.T) {
	t.Parallel()
	cluster := startSmallCache(t, 8)
	site, extents := cluster.sites[2], cluster.sites[1].putExtents(3, 4*block.Size)
	for _, extent := range extents[:2] {
		_, err := site.warmExtent(t.Context(), extent)
		requireError(t, err, nil)
	}
	fetcher := site.getService(1).fetcher
	fetcher.lastRead.Store(int64(clock.Now().Add(time.Hour)))
	warmed := make(chan int64)
	go func() {
		wanBytes, _ := site.warmExtent(t.Context(), extents[2])
		warmed <- wanBytes
	}()
	waitUntil(t, "the warm waits for space", func() bool {
		fetcher.mutex.Lock()
		defer fetcher.mutex.Unlock()
		return len(fetcher.fetches[block.GetID(extents[2].claim.Extent)]) > 0
	})
	requireError(t, site.readExtents(extents[:2]...), nil)
	requireEqual(t, "bytes reported by Warm", <-warmed, 4*block.Size)
}

func TestRefusedWarmDoesNotCrossWAN(t *testing.T) {
	t.Parallel()
	cluster := startSmallCache(t, 8)
	site, extents := cluster.sites[2], cluster.sites[1].putExtents(2, 16*block.Size)
	for index, expectedBytes := range []int64{8 * block.Size, 0} {
		wanBytes, err := site.warmExtent(t.Context(), extents[index])
		requireError(t, err, nil)
		requireEqual(t, "bytes reported by Warm", wanBytes, expectedBytes)
	}
	requireEqual(t, "WAN bytes", cluster.wanBytes.Load(), 8*block.Size)
	requireError(t, site.readExtents(extents[0]), nil)
	requireEqual(t, "WAN bytes after the read", cluster.wanBytes.Load(), 16*block.Size)
}

func TestCacheSurvivesRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	site, extents := cluster.sites[2], cluster.sites[1].putExtents(5, 1_100_000)
	requireError(t, site.readExtents(extents...), nil)
	for _, node := range site.nodes {
		node.stopService()
		node.startService()
	}
	requireError(t, site.readExtents(extents...), nil)
	requireEqual(t, "WAN bytes", cluster.wanBytes.Load(), 5_500_000)
}

func TestScanKeepsDemotedReplicaThatIsRead(t *testing.T) {
	t.Parallel()
	cluster := startSmallCache(t, 16)
	site := cluster.sites[2]
	moved := site.putExtents(2, 100_000)
	site.setVerdict(verdictCache)
	site.getService(1).SuggestAudit(2, getClaims(moved))
	waitUntil(t, "the replicas are demoted", func() bool { return site.nodes[1].getStatus().ReplicaCount == 0 })
	requireError(t, site.readExtents(moved[0]), nil)
	for _, scanned := range cluster.sites[1].putExtents(32, block.Size) {
		requireError(t, site.readExtents(scanned), nil)
	}
	site.waitForFetches(1)
	requireError(t, site.readExtents(moved[0]), nil)
	requireError(t, site.readExtents(moved[1]), extentrpc.ErrNotFound)
}
