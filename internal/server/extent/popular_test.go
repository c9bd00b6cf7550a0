package extent

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
)

// startFarm returns a site whose client follows redirects, and an extent of another site.
func startFarm(t *testing.T) (*testCluster, *testSite, testExtent) {
	cluster := startCluster(t, 2, nil)
	site := cluster.sites[2]
	site.client = extentclient.NewClient(extentclient.ClientConfig{Site: 2, ShardCount: testShardCount, Shards: &site.shards, LAN: testLAN{site: site}, FollowsRedirects: true})
	return cluster, site, cluster.sites[1].putExtent(2<<20 + 300_000)
}

func TestNodesShareTheReadsOfAPopularExtent(t *testing.T) {
	t.Parallel()
	const readCount = 20 * readsPerNode
	cluster, site, extent := startFarm(t)
	for range readCount {
		requireError(t, site.readExtents(extent), nil)
	}
	for node := range uint32(3) {
		if share := float64(site.nodes[node+1].getStatus().CacheHitBytes) / float64(readCount*len(extent.data)); share < 0.1 || share > 0.6 {
			t.Errorf("node %d of 3 has served %.2f of the bytes", node+1, share)
		}
	}
	requireEqual(t, "WAN bytes", cluster.wanBytes.Load(), int64(len(extent.data)))
}

func TestReadOfAPopularExtentSurvivesTheNodesItIsRedirectedTo(t *testing.T) {
	t.Parallel()
	_, site, extent := startFarm(t)
	for number, node := range site.nodes {
		if node != nil && node != site.getCacheNode(extent) && number%2 == 0 {
			node.isPaused.Store(true)
		} else if node != nil && node != site.getCacheNode(extent) {
			node.stopService()
		}
	}
	for range 4 * readsPerNode {
		requireError(t, site.readExtents(extent), nil)
	}
}

func TestPopularBlocksAreFoundAcrossTheirRuns(t *testing.T) {
	t.Parallel()
	extent := &pb.Extent{Mount: 1, Sequence: 1, Length: 6*block.Size + 7}
	data := make([]byte, extent.Length)
	for index := range data {
		data[index] = byte(index / 1001)
	}
	whole, popular := block.NewRun(block.GetID(extent), data), newPopularBlocks()
	for _, blocks := range []block.Range{{First: 1, End: 5}, {First: 3, End: 7}} {
		popular.addBlocks(extent, whole.Slice(blocks))
	}
	for first := range uint32(7) {
		for end := first + 1; end <= 7; end++ {
			blocks := block.Range{First: first, End: end}
			found, isHit := popular.findBlocks(extent, blocks)
			if requireEqual(t, "is a hit", isHit, first > 0); isHit {
				requireError(t, found.Verify(extent, blocks), nil)
			}
		}
	}
}
