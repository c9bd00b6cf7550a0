package sitemap

import (
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestRepeatedAdditionWithAnotherAddressIsRefused(t *testing.T) {
	siteMap := &pb.SiteMap{Site: 1, AddedNodes: []*pb.AddedNode{{Site: 1, Number: 4, Name: "tokyo-4", Address: "10.2.0.44:7400"}}}
	_, err := ApplyChange(siteMap, &pb.MembershipChange{AddedNodes: []*pb.AddedNode{{Site: 1, Number: 4, Name: "tokyo-4", Address: "10.2.0.4:7400"}}})
	if err == nil || !strings.Contains(err.Error(), "10.2.0.44") {
		t.Errorf("error is %v, expected a refusal that names the first address", err)
	}
}

func TestRepeatedAdditionCorrectsTheWANAddress(t *testing.T) {
	siteMap := &pb.SiteMap{Site: 1, AddedNodes: []*pb.AddedNode{{Site: 2, Number: 4, Name: "tokyo-1"}}}
	next, err := ApplyChange(siteMap, &pb.MembershipChange{AddedNodes: []*pb.AddedNode{{Site: 2, Number: 4, Name: "tokyo-1", WanAddress: "10.9.0.1:7400"}}})
	if err != nil || next.AddedNodes[0].WanAddress != "10.9.0.1:7400" {
		t.Errorf("the map is {%v} and the error is %v, expected the new wan_address", next, err)
	}
}
