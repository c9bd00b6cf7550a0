package extent

import (
	"bytes"
	"context"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// testBounds has ranges in one block, across two, and across more than one fetch. They have testExcerptLength bytes.
var testBounds = []uint32{10, 20, block.Size - 5, block.Size + 5, 5 * block.Size, 10*block.Size + 7}

const testExcerptLength = 10 + 10 + 5*block.Size + 7

func (site *testSite) requireExcerpt(t *testing.T, extent testExtent) {
	t.Helper()
	var expected []byte
	for start, end := range block.IterateRanges(testBounds) {
		expected = append(expected, extent.data[start:end]...)
	}
	requireError(t, site.client.ReadExcerpt(t.Context(), &pb.ExtentExcerpt{Source: extent.claim.Extent, Bounds: testBounds}, pb.Class_CLASS_DEMAND, func(data []byte) {
		requireEqual(t, "whether the excerpt has the bytes of its ranges", bytes.Equal(data, expected), true)
	}), nil)
}

func TestOnlyTheRangesOfAnExcerptCrossTheWANOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	extent := cluster.sites[1].putExtent(1 << 20)
	cluster.sites[1].requireExcerpt(t, extent)
	wanBytes, err := cluster.sites[2].client.WarmExcerpt(t.Context(), &pb.ExtentExcerpt{Source: extent.claim.Extent, Bounds: testBounds}, prefetch)
	requireError(t, err, nil)
	requireEqual(t, "bytes reported by WarmExcerpt", wanBytes, testExcerptLength)
	cluster.sites[2].requireExcerpt(t, extent)
	requireEqual(t, "WAN bytes", cluster.wanBytes.Load(), testExcerptLength)
	requireError(t, cluster.sites[2].readExtents(extent), nil)
}

func TestExcerptIsCutFromCachedBlocks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	extent := cluster.sites[1].putExtent(1 << 20)
	_, err := cluster.sites[2].warmExtent(t.Context(), extent)
	requireError(t, err, nil)
	cluster.cutOffSite(1)
	_, err = cluster.sites[2].client.WarmExcerpt(t.Context(), &pb.ExtentExcerpt{Source: extent.claim.Extent, Bounds: testBounds}, prefetch)
	requireError(t, err, nil)
	cluster.sites[2].requireExcerpt(t, extent)
}

func TestExcerptSurvivesDamageOfEachReplicaInAnotherBlock(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	extent := cluster.sites[1].putExtent(1 << 20)
	for number := range uint32(3) {
		cluster.sites[1].nodes[number+1].corruptBlock(extent, 5+int(number))
	}
	cluster.sites[2].requireExcerpt(t, extent)
}

func TestInvalidExcerptsAreRefused(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	extent := site.putExtent(2 << 20)
	callNode := func(read *pb.ExtentRead) error {
		_, err := site.getService(1).handleMountRequest(context.Background(), &pb.ExtentRequest{Kind: &pb.ExtentRequest_Read{Read: read}})
		return err
	}
	for _, bounds := range [][]uint32{{}, {1}, {1, 9, 12}, {5, 5, 6, 8}, {1, 9, 8, 12}, {1<<20 - 1, 1<<20 + 1}, {2 << 20, 2<<20 + 1}} {
		excerpt := &pb.ExtentExcerpt{Source: extent.claim.Extent, Bounds: bounds}
		requireError(t, callNode(&pb.ExtentRead{Extent: block.DeriveExtent(excerpt), EndBlock: 1, Excerpt: excerpt}), extentrpc.ErrInvalid)
	}
	requireError(t, callNode(&pb.ExtentRead{Extent: extent.claim.Extent, EndBlock: 1, Excerpt: new(pb.ExtentExcerpt)}), extentrpc.ErrInvalid)
	// The cache would serve these bytes as those of the stored extent.
	excerpt := &pb.ExtentExcerpt{Source: extent.claim.Extent, Bounds: []uint32{1, 9}}
	requireError(t, callNode(&pb.ExtentRead{Extent: extent.claim.Extent, EndBlock: 1, Excerpt: excerpt}), extentrpc.ErrInvalid)
}
