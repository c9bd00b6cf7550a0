package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// ReconcileClusterFile must precede an addition or a removal, which identifies nodes and sites by their numbers in file. It fails if
// the cluster uses one of those for another member. It reverts, in file and in GetConfig, the removals that a restore has undone, and returns their names and the statuses.
func (client *Client) ReconcileClusterFile(ctx context.Context, file *cluster.Config) (restoredNames []string, _ []SiteStatus, err error) {
	for {
		sites, previousCount := client.GetStatus(ctx).Sites, len(restoredNames)
		if err := checkAddedNodes(file, sites); err != nil {
			return nil, nil, err
		}
		for _, site := range sites {
			names, err := client.revertRemovals(ctx, file, site, getReportedRemovals(sites))
			if err != nil {
				return nil, nil, err
			}
			restoredNames = append(restoredNames, names...)
		}
		if len(restoredNames) == previousCount {
			return restoredNames, sites, nil
		}
		if err := file.Validate(); err != nil {
			return nil, nil, fmt.Errorf("a restore has undone the removal of %q, so use the cluster file of its backup: %w", restoredNames, err)
		}
		client.config.Store(sitemap.MergeConfig(file, &pb.SiteMap{}))
	}
}

// getReportedRemovals returns the bit set of the sites that any of sites has removed.
func getReportedRemovals(sites []SiteStatus) (siteMask uint32) {
	for _, site := range sites {
		siteMask |= site.Map.GetRemovedSites()
	}
	return siteMask
}

// checkAddedNodes accepts a number that any of sites uses as file does. Concurrent additions can give it two names, and only a removal ends that.
func checkAddedNodes(file *cluster.Config, sites []SiteStatus) error {
	const format = "%s number %d belongs to %q in the cluster, and to %q in the cluster file: use the current cluster file"
	var addedNodes []*pb.AddedNode
	for _, site := range sites {
		addedNodes = append(addedNodes, site.Map.GetAddedNodes()...)
	}
	isNodeConfirmed, isSiteConfirmed := map[uint32]bool{}, map[uint32]bool{}
	for _, added := range addedNodes {
		if node, site := file.GetNode(added.Number); node != nil && node.Name == added.Name && site.Number == added.Site {
			isNodeConfirmed[added.Number], isSiteConfirmed[added.Site] = true, true
		}
	}
	for _, added := range addedNodes {
		if node, _ := file.GetNode(added.Number); node != nil && !isNodeConfirmed[added.Number] {
			return fmt.Errorf(format, "node", added.Number, added.Name, node.Name)
		}
		if site := file.GetSite(added.Site); site != nil && site.Name != added.SiteName && !isSiteConfirmed[added.Site] {
			return fmt.Errorf(format, "site", added.Site, added.SiteName, site.Name)
		}
	}
	return nil
}

// revertRemovals makes the removed nodes and sites of file members again if site still has them, except for the sites in the bit set reportedRemovals.
func (client *Client) revertRemovals(ctx context.Context, file *cluster.Config, site SiteStatus, reportedRemovals uint32) (names []string, err error) {
	var nodes []cluster.Node
	if listed := file.GetSite(site.Number); listed != nil && site.isServing() {
		nodes = listed.Nodes
	}
	siteMap, siteMask := site.Map, file.GetRemovedSiteMask()&site.linkedSites&^reportedRemovals
	isRestored := func(node cluster.Node) bool { return node.IsRemoved && sitemap.FindNode(siteMap, node.Number) != nil }
	if siteMask == 0 && !slices.ContainsFunc(nodes, isRestored) {
		return nil, nil
	}
	// A status can lack the latest removal. An empty change returns the committed map.
	if siteMap, err = client.commitChange(ctx, site.Number, &pb.MembershipChange{}); err != nil {
		return nil, err
	}
	for index, node := range nodes {
		if isRestored(node) {
			nodes[index].IsRemoved, names = false, append(names, node.Name)
		}
	}
	removedSites := file.RemovedSites
	file.RemovedSites = nil
	for _, removed := range removedSites {
		if siteMask&^siteMap.RemovedSites&(1<<removed.Number) != 0 {
			file.Sites, names = append(file.Sites, removed), append(names, removed.Name)
		} else {
			file.RemovedSites = append(file.RemovedSites, removed)
		}
	}
	return names, nil
}
