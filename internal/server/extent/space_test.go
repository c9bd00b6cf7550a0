package extent

import (
	"context"
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

func (extent testExtent) getSlice(offset, length int) *pb.Slice {
	return &pb.Slice{Extent: extent.claim.Extent, ExtentOffset: uint32(offset), Length: uint32(length)}
}

func TestMigrationLeavesHeadroomForSaves(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, func(config *ServiceConfig) { config.CapacityBytes = 10 << 20 })
	site, remote := cluster.sites[2], cluster.sites[1].putExtents(19, 512<<10)
	requireError(t, site.getService(1).Stage(t.Context(), getClaims(remote[:17]), migration), nil)
	for node := uint32(1); node <= 3; node++ {
		waitUntil(t, "every voter has the extents", func() bool { return site.nodes[node].hasReplicas(remote[:17]...) })
	}
	site.putExtent(256 << 10)
	requireError(t, site.getService(1).Stage(t.Context(), getClaims(remote[17:18]), migration), extentrpc.ErrNoSpace)
	requireError(t, site.getService(1).Stage(t.Context(), getClaims(remote[18:]), demand), nil)
	site.putExtent(512 << 10)
}

// The headroom is a share of the capacity, so an empty node on a nearly full disk would otherwise refuse all moves.
func TestCapacityExcludesOtherFiles(t *testing.T) {
	t.Parallel()
	service := startCluster(t, 1, nil).sites[1].getService(1)
	waitUntil(t, "all the capacity of an empty node is available", func() bool {
		requireError(t, service.MeasureSpace(), nil)
		status := service.GetStatus()
		return status.CapacityBytes > 0 && status.AvailableBytes >= status.CapacityBytes/100*99
	})
}

func TestCopySlicesConcatenatesSources(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, func(config *ServiceConfig) { config.CapacityBytes = 100 << 20 }).sites[1]
	stored := site.putExtents(2, 3<<20)
	sources := []*pb.Slice{stored[1].getSlice(70_000, 2<<20), stored[0].getSlice(3<<20-1, 1), stored[1].getSlice(5, 100)}
	content := slices.Concat(stored[1].data[70_000:][:2<<20], stored[0].data[3<<20-1:], stored[1].data[5:105])
	target := testExtent{site.newExtent(len(content)).claim, content}
	service := site.getService(4)
	requireError(t, service.CopySlices(t.Context(), sources[1:], target.claim, 0), extentrpc.ErrInvalid)
	requireError(t, service.CopySlices(t.Context(), sources, target.claim, 100), extentrpc.ErrNoSpace)
	requireError(t, service.CopySlices(t.Context(), sources, target.claim, 0), nil)
	requireError(t, site.readExtents(target), nil)

	missing := site.newExtent(10)
	requireError(t, service.CopySlices(t.Context(), []*pb.Slice{missing.getSlice(0, 10)}, site.newExtent(10).claim, 0), extentrpc.ErrNotFound)
}

func keepError(_ context.Context, _ uint64, _ *pb.Slice, err error) error { return err }

func TestWarmSetReportsEviction(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, func(config *ServiceConfig) { config.CacheBytes = 2 << 20 })
	site, remote := cluster.sites[2], cluster.sites[1].putExtent(1<<20)
	set := site.client.NewWarmSet()
	requireError(t, set.AddSlice(t.Context(), 1, remote.getSlice(0, 1<<20)), nil)
	requireError(t, set.Verify(t.Context(), keepError), nil)
	site.shards.degradedNode.Store(site.getCacheNode(remote).number)
	requireError(t, set.Verify(t.Context(), keepError), nil)
	site.shards.degradedNode.Store(0)
	requireError(t, site.getService(site.getCacheNode(remote).number).cache.Trim(0), nil)
	requireError(t, set.Verify(t.Context(), keepError), extentclient.ErrCacheTooSmall)
}

func TestAddedDiskGivesItsWholeSpace(t *testing.T) {
	const oldBytes, addedBytes = 200, 291
	space := new(spaceManager)
	usage := space.limitUsage(diskUsage{DiskSpace: store.DiskSpace{Space: store.Space{CapacityBytes: addedBytes, UnusedBytes: addedBytes}}, replicaBytes: oldBytes})
	requireEqual(t, "UnusedBytes", usage.UnusedBytes, addedBytes)
	requireEqual(t, "the capacity", space.computeUsableBytes(usage), oldBytes+addedBytes)
}
