package node_test

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestCountersOutlastTheLeader(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	c.StopNodeGracefully(1)
	mount := newTestMount(c, 1)
	files := mount.saveFiles(t, 8)
	for _, file := range files {
		c.WaitUntil("the file has moved", func() bool {
			reply, err := mount.callShard(&pb.Message{Fragment: file, Body: &pb.Message_Move{
				Move: &pb.Move{Fragments: []uint64{file}, DestinationSite: 2, Wait: true},
			}})
			return err == nil && len(reply.Fragments) == 0
		})
	}
	c.StartNode(1)
	c.WaitUntil("node 1 leads a shard again", func() bool { return getNodeStatus(t, c, 1).LeaderCount > 0 })
	c.WaitUntil("status counts the handoffs of the earlier leaders", func() bool {
		return c.Admin.GetSiteStatus(t.Context(), 1).Mobility.ReleasedCount == uint64(len(files))
	})
}
