package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestBlockedSiteGetsNoFragment(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1, ShardCount: 1})
	mount := newTestMount(c, 1)
	mount.saveFiles(t, 1)
	isRootAtSite2 := func() bool {
		read := &pb.FsckRead{Keys: []*pb.FsckKey{{Fragment: fragment.RootID}}}
		response, err := c.Admin.Call(t.Context(), &pb.AdminRequest{Site: 2, Kind: &pb.AdminRequest_ReadShard{ReadShard: read}})
		requireNoError(t, err)
		return response.Page.Records[0].Epoch != 0
	}
	moveRoot := func() {
		mount.sendOnce(1, &pb.Message{Fragment: fragment.RootID, Body: &pb.Message_Move{Move: &pb.Move{Fragments: []uint64{fragment.RootID}, DestinationSite: 2}}})
	}
	block := c.Admin.BlockSites(t.Context(), 1<<2)
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(testResendInterval) {
		if moveRoot(); isRootAtSite2() {
			t.Fatal("the blocked site has received the root")
		}
	}
	requireNoError(t, block.Check(t.Context()))
	block.Close(t.Context())
	c.WaitUntil("site 2 owns the root", func() bool {
		moveRoot()
		return isRootAtSite2()
	})
}

func TestRemovalFailsIfANodeHasRestartedDuringTheBlock(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1, ShardCount: 1})
	c.StopNode(2)
	block := c.Admin.BlockSites(t.Context(), 1<<2)
	defer block.Close(t.Context())
	requireNoError(t, block.Check(t.Context()))
	c.StopNode(1)
	c.StartNode(1)
	c.WaitUntil("site 1 serves", func() bool {
		_, err := c.Admin.CheckRemoval(t.Context(), 1<<2)
		return err == nil
	})
	if err := c.Admin.RemoveSites(t.Context(), 1<<2, block); err == nil || !strings.Contains(err.Error(), "during the scan") {
		t.Fatalf("the removal gave %v, expected an error about the block", err)
	}
}
