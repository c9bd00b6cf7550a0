package admin

import (
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestShardIsHealthyOnlyIfAnyDiskMayBeLost(t *testing.T) {
	for name, change := range map[string]func(*pb.SiteMap, []*pb.NodeStatus){
		"healthy":         func(*pb.SiteMap, []*pb.NodeStatus) {},
		"lagging extents": func(_ *pb.SiteMap, nodes []*pb.NodeStatus) { nodes[2].LaggingExtentSets = []uint32{0} },
		"damaged voter": func(_ *pb.SiteMap, nodes []*pb.NodeStatus) {
			nodes[2].Degradation = &pb.Degradation{Cause: pb.HealthCause_HEALTH_CAUSE_WRITE_FAILURE}
		},
		"former voter": func(_ *pb.SiteMap, nodes []*pb.NodeStatus) {
			nodes[1].Replicas[0].VoterReplicaIds = []uint64{1, 2, 3, 4}
		},
		"former incarnation": func(_ *pb.SiteMap, nodes []*pb.NodeStatus) {
			nodes[1].Replicas[0].VoterReplicaIds = []uint64{1, 2, 1<<32 | 3}
		},
		"dead fourth voter": func(_ *pb.SiteMap, nodes []*pb.NodeStatus) {
			nodes[0].Leaders[0].VoterReplicaIds = []uint64{1, 2, 3, 4}
			for _, node := range nodes {
				node.Replicas[0].VoterReplicaIds = []uint64{1, 2, 3, 4}
			}
		},
		"growing extent set": func(siteMap *pb.SiteMap, _ []*pb.NodeStatus) {
			siteMap.ExtentSets = []*pb.ReplicaSet{{Voters: []uint32{1, 2}, Learner: 3}}
		},
	} {
		voters, voterIDs := []uint32{1, 2, 3}, []uint64{1, 2, 3}
		var nodes []*pb.NodeStatus
		for _, node := range voters {
			nodes = append(nodes, &pb.NodeStatus{
				Node: node, IsVerified: true, CompleteExtentSets: []uint32{0}, Replicas: []*pb.ReplicaStatus{{Voters: voters, VoterReplicaIds: voterIDs}},
			})
		}
		nodes[0].Leaders = []*pb.LeaderStatus{{Term: 1, HealthyVoters: voters, Members: voters, VoterReplicaIds: voterIDs}}
		status := SiteStatus{Map: &pb.SiteMap{Shards: []*pb.ReplicaSet{{Voters: voters}}}}
		change(status.Map, nodes)
		status.summarizeShards(findLeaders(nodes), nodes)
		if isHealthy := !slices.Contains(status.UnderReplicatedShards, 0); isHealthy != (name == "healthy") {
			t.Errorf("%s: the under-replicated shards are %v", name, status.UnderReplicatedShards)
		}
	}
}

func TestSuspensionNamesAnObjectionInsteadOfAnAcceptance(t *testing.T) {
	nodes := []*pb.NodeStatus{{Suspension: ObjectionCause}, {Suspension: UnprovenDisksCause, IsOutdated: true}}
	if cause := findSuspension(nodes, false); cause != ObjectionCause {
		t.Errorf("the cause is %q, expected %q", cause, ObjectionCause)
	}
}
