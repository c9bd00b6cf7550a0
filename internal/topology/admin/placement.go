package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// RackViolation lists what has replicas on all of Nodes, which are in one rack, although the site has a rack without any.
type RackViolation struct {
	Rack       string   `json:"rack"`
	Nodes      []string `json:"nodes"`
	HasSiteMap bool     `json:"site_map"`
	Shards     []uint32 `json:"shards,omitempty"`
	// ExtentGroups has results of block.Group.Encode.
	ExtentGroups []uint32 `json:"extent_groups,omitempty"`
}

func (violation RackViolation) String() string {
	var parts []string
	if violation.HasSiteMap {
		parts = append(parts, "the site map")
	}
	if len(violation.Shards) > 0 {
		parts = append(parts, fmt.Sprint("shards ", violation.Shards))
	}
	if len(violation.ExtentGroups) > 0 {
		parts = append(parts, fmt.Sprint("extent groups ", violation.ExtentGroups))
	}
	return fmt.Sprintf("rack %s has replicas on %s of %s", violation.Rack, strings.Join(violation.Nodes, " and "), strings.Join(parts, ", "))
}

// LabelNode moves node into rack, or out of any if that is empty. The site then moves replicas as needed.
func (client *Client) LabelNode(ctx context.Context, site, node uint32, rack string) error {
	return client.changeMembership(ctx, site, &pb.MembershipChange{LabelledNode: node, Rack: rack})
}

// summarizePlacement sets the fields of status that follow from its Map alone.
func (client *Client) summarizePlacement(status *SiteStatus) {
	racks := sitemap.NewRackTable(status.Map)
	addViolation := func(set *pb.ReplicaSet, addSubject func(*RackViolation)) {
		rack, numbers := racks.FindViolation(set)
		if rack == "" {
			return
		}
		var names []string
		for _, number := range numbers {
			names = append(names, client.GetNodeName(number))
		}
		index := slices.IndexFunc(status.RackViolations, func(violation RackViolation) bool { return slices.Equal(violation.Nodes, names) })
		if index < 0 {
			index, status.RackViolations = len(status.RackViolations), append(status.RackViolations, RackViolation{Rack: rack, Nodes: names})
		}
		addSubject(&status.RackViolations[index])
	}
	addViolation(status.Map.GetMapGroup(), func(violation *RackViolation) { violation.HasSiteMap = true })
	for shard, set := range status.Map.GetShards() {
		addViolation(set, func(violation *RackViolation) { violation.Shards = append(violation.Shards, uint32(shard)) })
	}
	for group, set := range sitemap.ListExtentSets(status.Map) {
		status.ExtentGroupCount++
		addViolation(set, func(violation *RackViolation) { violation.ExtentGroups = append(violation.ExtentGroups, group) })
	}
}
