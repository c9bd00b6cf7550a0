package node_test

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestRemoteReadIsASiteHitForAllMountsButTheFirst(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1})
	writer, first, second := newTestMount(c, 1), newTestMount(c, 2), newTestMount(c, 2)
	isSiteHit := func(mount *testMount, id uint64) bool {
		reply, err := mount.callShard(&pb.Message{Fragment: id, Body: &pb.Message_Read{Read: new(pb.Read)}})
		requireNoError(t, err)
		return reply.IsSiteHit
	}
	file, err := writer.createNode(fragment.RootID, "file", 0o100644)
	requireNoError(t, err)
	if isSiteHit(first, file) {
		t.Error("the site's first read is reported as a site hit")
	}
	c.WaitUntil("the site has a lease", func() bool { return isSiteHit(second, file) })
}
