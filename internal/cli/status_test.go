package cli

import (
	"context"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

func TestServingSiteNamesTheCauseOfALeaderlessShard(t *testing.T) {
	const cause = "tokyo-3 has seen a state that the disk of tokyo-2 lacks"
	response := &pb.AdminResponse{
		Map: &pb.SiteMap{Site: 1, MapGroup: &pb.ReplicaSet{}, Shards: []*pb.ReplicaSet{{Voters: []uint32{1, 2, 3}}}},
		Nodes: []*pb.NodeStatus{
			{Node: 1, IsVerified: true}, {Node: 3, Suspension: "tokyo-3 is waiting for tokyo-2"}, {Node: 2, Suspension: cause, IsOutdated: true},
		},
	}
	client := admin.NewForwardingClient(func(context.Context, *pb.AdminRequest) (*pb.AdminResponse, error) { return response, nil },
		&cluster.Config{Sites: []cluster.Site{{Number: 1, Name: "tokyo"}}})
	if health := formatShardHealth(client.GetSiteStatus(t.Context(), 1)); !strings.HasSuffix(health, ": "+cause) {
		t.Errorf("the health is %q, expected the cause %q", health, cause)
	}
	response.Nodes[0].Leaders = []*pb.LeaderStatus{{Term: 1}}
	if health := formatShardHealth(client.GetSiteStatus(t.Context(), 1)); strings.Contains(health, cause) {
		t.Errorf("the health is %q, expected no cause while each shard has a leader", health)
	}
}
