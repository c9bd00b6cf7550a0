package node_test

import (
	"io"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/fsck"
)

func TestRepairReplacesDivergedReplicas(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	mount := newTestMount(c, 1)
	files := mount.saveFiles(t, 1)
	// countVersions returns the number of different replicas, or 0 unless all have applied the same log.
	countVersions := func() int {
		hashes, indices := map[uint64]bool{}, map[uint64]bool{}
		for node := uint32(1); node <= 3; node++ {
			response, _ := c.Admin.Call(t.Context(), &pb.AdminRequest{Site: 1, Node: node, Kind: &pb.AdminRequest_DigestShard{}})
			hashes[response.GetDigest().GetHash()], indices[response.GetDigest().GetAppliedIndex()] = true, true
		}
		if len(indices) > 1 || indices[0] {
			return 0
		}
		return len(hashes)
	}
	leader := uint32(1)
	c.WaitUntil("the shard has a leader", func() bool {
		leader = leader%3 + 1
		return c.GetNode(leader).IsLeading(0)
	})
	for _, nodes := range [][]uint32{{leader}, {1, 2, 3}} {
		for _, node := range nodes {
			c.GetNode(node).AddStrayRow(0)
		}
		files = append(files, mount.saveFiles(t, 1)...)
		c.WaitUntil("the replicas differ", func() bool { return countVersions() == max(2, len(nodes)) })
		c.WaitUntil("a repair has made them equal", func() bool {
			_, err := fsck.Repair(t.Context(), c.Admin, &pb.Credentials{}, io.Discard)
			return err == nil && countVersions() == 1
		})
	}
	mount.verifyFiles(t, files)
	waitUntilFullyReplicated(t, c, len(files))
}
