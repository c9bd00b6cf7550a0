package extent

import "testing"

func TestDegradedNodeServesReadsOnlyAsTheLastReplica(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	extents := cluster.sites[1].putExtents(12, 100_000)
	for _, site := range cluster.sites {
		site.shards.degradedNode.Store(2)
	}
	for _, site := range cluster.sites {
		requireError(t, site.readExtents(extents...), nil)
	}
	requireEqual(t, "bytes that the degraded cache node has fetched", cluster.sites[2].nodes[2].service.Load().GetStatus().WANFetchedBytes, 0)

	extent := cluster.sites[1].putExtent(100)
	cluster.sites[1].nodes[1].stopService()
	cluster.sites[1].nodes[3].stopService()
	requireError(t, cluster.sites[1].readExtents(extent), nil)
}
