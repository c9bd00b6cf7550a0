package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const (
	changeTimeout = 15 * time.Second
	pollInterval  = 250 * time.Millisecond
)

func (client *Client) changeMembership(ctx context.Context, site uint32, change *pb.MembershipChange) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	if _, err := client.Call(ctx, &pb.AdminRequest{Site: site, Kind: &pb.AdminRequest_ChangeMembership{ChangeMembership: change}}); err != nil {
		return fmt.Errorf("site %q: %w", client.GetSiteName(site), err)
	}
	return nil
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
			Site: site.Number, SiteName: site.Name, Number: node.Number, Name: node.Name, Address: node.Address, WanAddress: node.WANAddress,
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

// DrainNode moves all replicas off node and returns when it has none. It calls reportProgress with
// each new count. The site continues if ctx ends.
func (client *Client) DrainNode(ctx context.Context, site, node uint32, reportProgress func(replicaCount int)) error {
	if err := client.changeMembership(ctx, site, &pb.MembershipChange{DrainedNode: node}); err != nil {
		return err
	}
	for previousCount := -1; ; time.Sleep(pollInterval) {
		replicaCount, err := client.countReplicas(ctx, site, node)
		if err != nil {
			return err
		}
		if replicaCount != previousCount {
			reportProgress(replicaCount)
			previousCount = replicaCount
		}
		if replicaCount == 0 {
			return nil
		}
	}
}

// CancelDrain makes node eligible for replicas again.
func (client *Client) CancelDrain(ctx context.Context, site, node uint32) error {
	return client.changeMembership(ctx, site, &pb.MembershipChange{ReactivatedNode: node})
}

// RemoveNode removes a node without replicas from the cluster. Its number is never used again.
func (client *Client) RemoveNode(ctx context.Context, site, node uint32) error {
	replicaCount, err := client.countReplicas(ctx, site, node)
	if err != nil {
		return err
	}
	if replicaCount > 0 {
		return fmt.Errorf("node %q still has %d replicas: drain it first", client.GetNodeName(node), replicaCount)
	}
	change := &pb.MembershipChange{RemovedNode: node}
	if err := client.changeMembership(ctx, site, change); err != nil {
		return err
	}
	return client.changeOtherSites(ctx, site, change)
}

// countReplicas waits until every shard has a leader, because only a leader knows its group's members.
func (client *Client) countReplicas(ctx context.Context, site, node uint32) (int, error) {
	for deadline := time.Now().Add(changeTimeout); ; time.Sleep(pollInterval) {
		status := client.GetSiteStatus(ctx, site)
		switch {
		case status.IsReachable && len(status.LeaderlessShards) == 0:
			return status.GetNode(node).ReplicaCount, nil
		case ctx.Err() != nil:
			return 0, ctx.Err()
		case time.Now().After(deadline):
			cause := cmp.Or(status.Error, fmt.Sprintf("shards %v have no leader", status.LeaderlessShards))
			return 0, fmt.Errorf("site %q: %s", status.Name, cause)
		}
	}
}
