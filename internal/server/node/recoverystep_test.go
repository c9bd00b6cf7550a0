package node_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestRecoveryStepFailsAtAShardWithoutAMajority(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 1})
	remaining, lost := c.GetConfig(1).GetSite(1).Nodes, c.GetConfig(1).GetSite(2).Nodes
	for _, node := range lost {
		c.StopNode(node.Number)
	}
	c.WaitUntil("site 2 is removed", func() bool { return c.Admin.RemoveSites(t.Context(), 1<<2, nil) == nil })
	step := &pb.ShardRecovery{Recover: &pb.Recover{RemovedSites: 1 << 2, Step: &pb.Recover_Fence{Fence: true}}}
	request := &pb.AdminRequest{Site: 1, Node: remaining[0].Number, Kind: &pb.AdminRequest_RecoverShard{RecoverShard: step}}
	if _, err := c.Admin.Call(t.Context(), request); err != nil {
		t.Fatal(err)
	}
	for _, node := range remaining[1:] {
		c.StopNode(node.Number)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := c.Admin.Call(ctx, request); err == nil || !strings.Contains(err.Error(), "no leader has answered") {
		t.Errorf("the step gives %v, expected an error about the leader", err)
	}
}
