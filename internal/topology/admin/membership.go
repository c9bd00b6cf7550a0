package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	changeTimeout = 15 * time.Second
	pollInterval  = 250 * time.Millisecond
	// fullSuccessorTimeout is how long a drain waits without progress for a node that lacks space.
	fullSuccessorTimeout = 20 * time.Second
)

func (client *Client) changeMembership(ctx context.Context, site uint32, change *pb.MembershipChange) error {
	_, err := client.commitChange(ctx, site, change)
	return err
}

// commitChange returns the map of site after change.
func (client *Client) commitChange(ctx context.Context, site uint32, change *pb.MembershipChange) (*pb.SiteMap, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	response, err := client.Call(ctx, &pb.AdminRequest{Site: site, Kind: &pb.AdminRequest_ChangeMembership{ChangeMembership: change}})
	if err != nil {
		return nil, fmt.Errorf("site %q: %w", client.GetSiteName(site), err)
	}
	return response.Map, nil
}

// changeOtherSites tries every site but excludedSite, also after a failure.
func (client *Client) changeOtherSites(ctx context.Context, excludedSite uint32, change *pb.MembershipChange) (err error) {
	for _, site := range client.GetConfig().GetSiteNumbers() {
		if site != excludedSite {
			err = errors.Join(err, client.changeMembership(ctx, site, change))
		}
	}
	return err
}

func buildAddition(site *cluster.Site, nodes ...cluster.Node) *pb.MembershipChange {
	change := &pb.MembershipChange{}
	for _, node := range nodes {
		change.AddedNodes = append(change.AddedNodes, &pb.AddedNode{
			Site: site.Number, SiteName: site.Name, Number: node.Number, Name: node.Name, Address: node.Address, WanAddress: node.WANAddress, Rack: node.Rack,
		})
	}
	return change
}

// AddNode makes node a member of site and tells all sites its address. Once the node runs, it is
// given its share of the replicas. Like the other changes, it may be repeated after a failure.
func (client *Client) AddNode(ctx context.Context, site *cluster.Site, node cluster.Node) error {
	change := buildAddition(site, node)
	if err := client.changeMembership(ctx, site.Number, change); err != nil {
		return err
	}
	return client.changeOtherSites(ctx, site.Number, change)
}

// AddSite tells the running sites about site, whose nodes need not run yet.
func (client *Client) AddSite(ctx context.Context, site *cluster.Site) error {
	return client.changeOtherSites(ctx, site.Number, buildAddition(site, site.Nodes...))
}

// AnnounceSite is AddSite for the one site receiver.
func (client *Client) AnnounceSite(ctx context.Context, receiver uint32, site *cluster.Site) error {
	return client.changeMembership(ctx, receiver, buildAddition(site, site.Nodes...))
}

// CompleteAddition announces site to each serving site that lacks it.
func (client *Client) CompleteAddition(ctx context.Context, site uint32) (err error) {
	for _, receiver := range client.GetStatus(ctx).Sites {
		if announced := client.GetConfig().GetSite(site); announced != nil && receiver.lacksSite(site) {
			err = errors.Join(err, client.AnnounceSite(ctx, receiver.Number, announced))
		}
	}
	return err
}

// DrainNode moves all replicas off node and returns when it has none. It calls reportProgress with
// each new count. The site continues if ctx ends, or once it has enough active nodes and space again.
func (client *Client) DrainNode(ctx context.Context, site, node uint32, reportProgress func(replicaCount int)) error {
	if err := client.changeMembership(ctx, site, &pb.MembershipChange{DrainedNode: node}); err != nil {
		return err
	}
	var drainVersion uint64
	var spaceDeadline time.Time
	for previousCount := -1; ; time.Sleep(pollInterval) {
		status, err := client.waitForLeaders(ctx, site)
		if err != nil {
			return err
		}
		replicaCount := status.GetNode(node).ReplicaCount
		if successor := findFullSuccessor(status, node); successor == nil || replicaCount != previousCount {
			spaceDeadline = time.Now().Add(fullSuccessorTimeout)
		} else if time.Now().After(spaceDeadline) {
			return fmt.Errorf("the drain of %q waits, because its successor %q has only %d bytes available: free space there, and repeat the command",
				client.GetNodeName(node), successor.Name, successor.AvailableBytes)
		}
		if replicaCount != previousCount {
			reportProgress(replicaCount)
			previousCount = replicaCount
		}
		if replicaCount == 0 {
			return nil
		}
		isUncopiedVoter := func(set *pb.ReplicaSet) bool { return slices.Contains(set.UncopiedVoters, node) }
		if status.GetNode(node).Error != "" && slices.ContainsFunc(status.Map.GetExtentSets(), isUncopiedVoter) {
			return fmt.Errorf("the drain of %q waits, because it is down and may have the only copy of some file data: "+
				"start it, on an empty disk only if that data is lost, and repeat the command", client.GetNodeName(node))
		}
		// The first status may have the map from before the change.
		if sitemap.FindNode(status.Map, node).GetState() == pb.SiteNodeState_SITE_NODE_STATE_DRAINING {
			if err := sitemap.CheckDrain(status.Map, node); err != nil {
				return fmt.Errorf("the drain of %q waits, because another node is dead or draining: %w", client.GetNodeName(node), err)
			}
			drainVersion = status.Map.Version
		} else if drainVersion != 0 && status.Map.Version > drainVersion {
			return fmt.Errorf("the drain of %q was cancelled", client.GetNodeName(node))
		}
	}
}

// findFullSuccessor returns a learner that replaces the node number and lacks the space for the longest extent,
// or a node that would replace it in an extent set if it had the space. It returns nil if there is neither.
func findFullSuccessor(status SiteStatus, number uint32) *NodeStatus {
	for _, repair := range cmp.Or(status.Rebuild, &Rebuild{}).blockedRepairs {
		if slices.Contains(repair.Set.Voters, number) {
			return new(status.GetNode(repair.Successor))
		}
	}
	for _, set := range slices.Concat(status.Map.GetShards(), status.Map.GetExtentSets()) {
		// A node that has not answered has no capacity.
		if learner := status.GetNode(set.Learner); set.ReplacedVoter == number && learner.CapacityBytes > 0 && learner.AvailableBytes <= fragment.MaxExtentLength {
			return &learner
		}
	}
	return nil
}

// CancelDrain makes node eligible for replicas again.
func (client *Client) CancelDrain(ctx context.Context, site, node uint32) error {
	return client.changeMembership(ctx, site, &pb.MembershipChange{ReactivatedNode: node})
}

// RemoveNode removes a node without replicas from the cluster. Its number is never used again.
func (client *Client) RemoveNode(ctx context.Context, site, node uint32) error {
	status, err := client.waitForLeaders(ctx, site)
	if err != nil {
		return err
	}
	if replicaCount := status.GetNode(node).ReplicaCount; replicaCount > 0 {
		return fmt.Errorf("node %q still has %d replicas: drain it first", client.GetNodeName(node), replicaCount)
	}
	change := &pb.MembershipChange{RemovedNode: node}
	if err := client.changeMembership(ctx, site, change); err != nil {
		return err
	}
	return client.changeOtherSites(ctx, site, change)
}

// waitForLeaders returns the first status in which every shard has a leader, because only a leader knows its group's members.
func (client *Client) waitForLeaders(ctx context.Context, site uint32) (SiteStatus, error) {
	for deadline := time.Now().Add(changeTimeout); ; time.Sleep(pollInterval) {
		status := client.GetSiteStatus(ctx, site)
		switch {
		case status.IsReachable && len(status.LeaderlessShards) == 0:
			return status, nil
		case ctx.Err() != nil:
			return status, ctx.Err()
		case time.Now().After(deadline):
			cause := cmp.Or(status.Error, fmt.Sprintf("shards %v have no leader", status.LeaderlessShards))
			return status, fmt.Errorf("site %q: %s", status.Name, cause)
		}
	}
}
