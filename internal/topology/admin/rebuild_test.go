package admin

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestRebuildCountsDeadVotersAndEmptyDisks(t *testing.T) {
	const groupBytes = 1 << 30
	siteMap := &pb.SiteMap{
		Nodes:               []*pb.SiteNode{{Number: 1}, {Number: 2}, {Number: 3, State: pb.SiteNodeState_SITE_NODE_STATE_DEAD}, {Number: 4}},
		Shards:              []*pb.ReplicaSet{{Voters: []uint32{1, 2, 4}}, {Voters: []uint32{1, 2, 3}, Learner: 4, ReplacedVoter: 3}},
		RebuildReplicaCount: 2,
	}
	nodes := []*pb.NodeStatus{
		{Node: 1, IsVerified: true, CompleteExtentSets: []uint32{0, 1}, ExtentBytes: 2 * groupBytes},
		{Node: 2, IsVerified: true, CompleteExtentSets: []uint32{0, 1}, ExtentBytes: 2 * groupBytes},
		{Node: 3, Error: "down"},
		{Node: 4, IsVerified: true, CompleteExtentSets: []uint32{0}, ExtentBytes: groupBytes * 3 / 2, RebuiltBytes: groupBytes / 2, RebuildBytesPerSecond: 4 << 20},
	}
	requireText := func(expected string) {
		t.Helper()
		if actual := summarizeRebuild(siteMap, nodes).String(); actual != expected {
			t.Errorf("the rebuild is %q, expected %q", actual, expected)
		}
	}
	requireText("rebuilding file data: 75% of 2.0 GiB done, at 4.0 MiB/s, about 2m8s left")

	siteMap.Shards[1] = &pb.ReplicaSet{Voters: []uint32{1, 2, 3}}
	nodes[3].ExtentBytes, nodes[3].RebuiltBytes, nodes[3].RebuildBytesPerSecond = groupBytes, 0, 0
	nodes[3].Capacity = &pb.Capacity{TotalBytes: 2 * groupBytes, AvailableBytes: groupBytes}
	requireText("rebuilding file data: 50% of 2.0 GiB done, and no node is copying; " +
		"no node has space for 1 of the 1 remaining replicas: delete files, or start or add a node")

	siteMap.Shards[1], siteMap.RebuildReplicaCount = &pb.ReplicaSet{Voters: []uint32{1, 2, 4}}, 0
	nodes[3] = &pb.NodeStatus{Node: 4, IsVerified: true}
	requireText("rebuilding file data: 0% of 2.0 GiB done, and no node is copying")

	nodes[3].CompleteExtentSets = []uint32{0, 1}
	if rebuild := summarizeRebuild(siteMap, nodes); rebuild != nil {
		t.Errorf("with complete voters the rebuild is %v, expected none", rebuild)
	}
}
