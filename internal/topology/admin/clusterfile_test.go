package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// buildClusterFile returns tokyo, london and paris, with two nodes each.
func buildClusterFile() *cluster.Config {
	file := &cluster.Config{Name: "studio", ShardCount: 1}
	for _, name := range []string{"tokyo", "london", "paris"} {
		site := cluster.Site{Number: file.GetNextSiteNumber(), Name: name}
		for index := range uint32(2) {
			number := file.GetNextNodeNumber() + index
			site.Nodes = append(site.Nodes, cluster.Node{Number: number, Name: fmt.Sprint(name, "-", index+1), Address: fmt.Sprintf("127.0.0.%d:7400", number)})
		}
		file.Sites = append(file.Sites, site)
	}
	return file
}

// newTokyoClient returns a client that only tokyo answers. Its status keeps the first value of committed, which the changes update.
func newTokyoClient(file *cluster.Config, committed *pb.SiteMap) *Client {
	status := &pb.AdminResponse{Map: committed.CloneVT(), Nodes: []*pb.NodeStatus{
		{Node: 1, Leaders: []*pb.LeaderStatus{{Term: 1}}, Links: []*pb.LinkStatus{{PeerSite: 2}, {PeerSite: 3}}},
	}}
	return NewForwardingClient(func(_ context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
		if request.Site != 1 {
			return nil, errors.New("the site is down")
		}
		if change := request.GetChangeMembership(); change != nil {
			committed.RemovedSites |= change.RemovedSites
			return &pb.AdminResponse{Map: committed}, nil
		}
		return status, nil
	}, file)
}

func TestClusterFileWithTheNumberOfAnotherMemberIsRefused(t *testing.T) {
	for expected, added := range map[string]*pb.AddedNode{
		"<nil>":         {Site: 3, SiteName: "paris", Number: 5, Name: "paris-1"},
		"site number 3": {Site: 3, SiteName: "seoul", Number: 7, Name: "seoul-1"},
		"node number 4": {Site: 1, SiteName: "tokyo", Number: 4, Name: "tokyo-3"},
	} {
		file := buildClusterFile()
		committed := sitemap.BuildInitial(file, 1)
		committed.AddedNodes = []*pb.AddedNode{added}
		if _, _, err := newTokyoClient(file, committed).ReconcileClusterFile(t.Context(), file); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func TestOnlyRemovalsThatTheCommittedMapLacksAreReverted(t *testing.T) {
	for isRestored, expected := range map[bool][]string{true: {"tokyo-2", "london"}, false: nil} {
		file := buildClusterFile()
		file.Sites[0].Nodes[1].IsRemoved = true
		file.RemoveSites(1 << 2)
		committed := sitemap.BuildInitial(file, 1)
		client := newTokyoClient(file, committed)
		if !isRestored {
			committed.Nodes, committed.RemovedSites = committed.Nodes[:1], 1<<2
		}
		if names, _, err := client.ReconcileClusterFile(t.Context(), file); err != nil || !slices.Equal(names, expected) {
			t.Errorf("the restored members are %q with error %v, expected %q", names, err, expected)
		}
		if file.Sites[0].Nodes[1].IsRemoved == isRestored || (file.GetSite(2) != nil) != isRestored || (client.GetConfig().GetSite(2) != nil) != isRestored {
			t.Errorf("with isRestored=%t, the file is %+v, and the client has %+v", isRestored, file, client.GetConfig())
		}
	}
}

func TestRemovalThatOnlyTheClusterFileHasIsNotSent(t *testing.T) {
	file := buildClusterFile()
	file.RemoveSites(1 << 2)
	committed := sitemap.BuildInitial(file, 1)
	if err := newTokyoClient(file, committed).RemoveSites(t.Context(), 1<<3, nil); err != nil || committed.RemovedSites != 1<<3 {
		t.Errorf("the removed sites are %#x with error %v, expected only site 3", committed.RemovedSites, err)
	}
}

func TestNumberThatSitesDisagreeOnBlocksNoCommand(t *testing.T) {
	sites := []SiteStatus{
		{Map: &pb.SiteMap{AddedNodes: []*pb.AddedNode{{Site: 3, SiteName: "seoul", Number: 5, Name: "seoul-1"}}}},
		{Map: &pb.SiteMap{AddedNodes: []*pb.AddedNode{{Site: 3, SiteName: "paris", Number: 5, Name: "paris-1"}}}},
	}
	if err := checkAddedNodes(buildClusterFile(), sites); err != nil {
		t.Error(err)
	}
}
