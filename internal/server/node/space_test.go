package node

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestMoveCapacityFollowsTheFullestNode(t *testing.T) {
	siteMap := &pb.SiteMap{Shards: []*pb.ReplicaSet{{Voters: []uint32{1, 2, 3}}, {Voters: []uint32{4, 5, 7}, Learner: 6, ReplacedVoter: 7}}}
	for number := range uint32(6) {
		siteMap.Nodes = append(siteMap.Nodes, &pb.SiteNode{Number: number + 1, State: pb.SiteNodeState_SITE_NODE_STATE_ACTIVE})
	}
	siteMap.Nodes = append(siteMap.Nodes, &pb.SiteNode{Number: 7, State: pb.SiteNodeState_SITE_NODE_STATE_DRAINING})
	for availableBytes, expected := range map[uint64]uint64{900: 800, 300: 400, 100: 0, 0: 0} {
		// The nodes 3 to 6 are silent.
		capacities := map[uint32]*pb.Capacity{
			1: {TotalBytes: 1000, AvailableBytes: 500}, 2: {TotalBytes: 1000, AvailableBytes: availableBytes}, 7: {TotalBytes: 1000},
		}
		if actual := computeMoveCapacity(siteMap, func(node uint32) *pb.Capacity { return capacities[node] }); actual != expected {
			t.Errorf("with %d bytes available on node 2, the capacity is %d, expected %d", availableBytes, actual, expected)
		}
	}
}

func TestMoveCapacityWeighsNodesByTheirExtentGroups(t *testing.T) {
	siteMap := &pb.SiteMap{Nodes: []*pb.SiteNode{{Number: 1}, {Number: 2}}, Shards: []*pb.ReplicaSet{{Voters: []uint32{1}}}}
	for _, voter := range []uint32{1, 2, 2, 2} {
		siteMap.ExtentSets = append(siteMap.ExtentSets, &pb.ReplicaSet{Voters: []uint32{voter}})
	}
	capacities := map[uint32]*pb.Capacity{1: {TotalBytes: 1000, AvailableBytes: 1000}, 2: {TotalBytes: 3000, AvailableBytes: 3000}}
	if actual := computeMoveCapacity(siteMap, func(node uint32) *pb.Capacity { return capacities[node] }); actual != 3600 {
		t.Errorf("the capacity is %d, expected 3600", actual)
	}
}
