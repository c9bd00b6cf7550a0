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
		Map: &pb.SiteMap{
			Site: 1, MapGroup: &pb.ReplicaSet{}, Shards: []*pb.ReplicaSet{{Voters: []uint32{1, 2, 3}}},
			Nodes: []*pb.SiteNode{{Number: 1}, {Number: 2}, {Number: 3}},
		},
		Nodes: []*pb.NodeStatus{
			{Node: 1, IsVerified: true}, {Node: 3, Suspension: "tokyo-3 is waiting for tokyo-2"}, {Node: 2, Suspension: cause, IsOutdated: true},
		},
	}
	client := admin.NewForwardingClient(func(context.Context, *pb.AdminRequest) (*pb.AdminResponse, error) { return response, nil },
		&cluster.Config{Sites: []cluster.Site{{Number: 1, Name: "tokyo"}}})
	if health := client.GetSiteStatus(t.Context(), 1).Health.Text; !strings.HasSuffix(health, ": "+cause) {
		t.Errorf("the health is %q, expected the cause %q", health, cause)
	}
	response.Nodes[0].Leaders = []*pb.LeaderStatus{{Term: 1}}
	if health := client.GetSiteStatus(t.Context(), 1).Health.Text; strings.Contains(health, cause) {
		t.Errorf("the health is %q, expected no cause while each shard has a leader", health)
	}
}

// newTwoSiteClient returns a client of tokyo and seoul, which answer with the elements 1 and 2 of responses.
func newTwoSiteClient(responses map[uint32]*pb.AdminResponse) *admin.Client {
	return admin.NewForwardingClient(func(_ context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
		response := responses[request.Site]
		for _, added := range request.GetChangeMembership().GetAddedNodes() {
			response.Nodes[0].Links = append(response.Nodes[0].Links, &pb.LinkStatus{PeerSite: added.Site})
		}
		return response, nil
	}, &cluster.Config{Sites: []cluster.Site{
		{Number: 1, Name: "tokyo", Nodes: []cluster.Node{{Number: 1}}}, {Number: 2, Name: "seoul", Nodes: []cluster.Node{{Number: 2}}},
	}})
}

func formatClusterStatus(t *testing.T, client *admin.Client) string {
	var output strings.Builder
	writeStatus(&output, client.GetStatus(t.Context()))
	return output.String()
}

func TestSiteThatAnotherLacksIsReportedAndAnnounced(t *testing.T) {
	for acceptedSite := uint32(1); acceptedSite <= 2; acceptedSite++ {
		client := newTwoSiteClient(map[uint32]*pb.AdminResponse{
			1: {Map: &pb.SiteMap{MapGroup: &pb.ReplicaSet{}}, Nodes: []*pb.NodeStatus{{Node: 1, Leaders: []*pb.LeaderStatus{{}}}}},
			2: {Map: &pb.SiteMap{MapGroup: &pb.ReplicaSet{}}, Nodes: []*pb.NodeStatus{{Node: 2, Leaders: []*pb.LeaderStatus{{}}, Links: []*pb.LinkStatus{{PeerSite: 1}}}}},
		})
		if output := formatClusterStatus(t, client); !strings.Contains(output, "unknown to tokyo") || strings.Contains(output, "unknown to seoul") {
			t.Errorf("expected that only seoul is unknown:\n%s", output)
		}
		if err := client.CompleteAddition(t.Context(), acceptedSite); err != nil {
			t.Fatal(err)
		}
		if output := formatClusterStatus(t, client); strings.Contains(output, "unknown to") != (acceptedSite == 1) {
			t.Errorf("expected that only its own acceptance announces seoul. After that of site %d:\n%s", acceptedSite, output)
		}
	}
}

func TestStatusNamesARunningSiteThatAnotherHasRemoved(t *testing.T) {
	client := newTwoSiteClient(map[uint32]*pb.AdminResponse{1: {Map: &pb.SiteMap{MapGroup: &pb.ReplicaSet{}, RemovedSites: 1 << 2}}, 2: {Map: &pb.SiteMap{MapGroup: &pb.ReplicaSet{}}}})
	if output := formatClusterStatus(t, client); !strings.Contains(output, "seoul\t-\t-\t-\trunning, but removed") {
		t.Errorf("expected a row for seoul:\n%s", output)
	}
}
