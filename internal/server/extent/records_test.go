package extent

import (
	"bytes"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestSavedGrantsReachEachVoterAndOutlastScanAndRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, func(config *ServiceConfig) { config.CacheBytes = 2 << 20 })
	site := cluster.sites[2]
	for version, length := range []int{10, 2*block.Size + 1} {
		saved := &pb.Grant{Inode: &pb.Inode{Id: 2, DataVersion: uint64(version)}, InlineContent: site.newExtent(length).data}
		site.getService(1).SaveGrants([]uint32{1, 2, 3}, []*pb.Grant{saved})
		for node := uint32(1); node <= 3; node++ {
			waitUntil(t, "the voter has the grant", func() bool {
				grants := site.getService(node).RestoreGrants([]uint64{4, 2}, 1<<20)
				return len(grants) == 1 && bytes.Equal(grants[0].InlineContent, saved.InlineContent)
			})
		}
	}
	for _, scanned := range cluster.sites[1].putExtents(24, 512<<10) {
		requireError(t, site.readExtents(scanned), nil)
	}
	site.nodes[2].stopService()
	site.nodes[2].startService()
	requireEqual(t, "grant count", len(site.getService(2).RestoreGrants([]uint64{2}, 1<<20)), 1)
	requireEqual(t, "grant count with a small budget", len(site.getService(2).RestoreGrants([]uint64{2}, block.Size)), 0)
}
