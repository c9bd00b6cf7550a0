package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const maintenanceInterval = 200 * time.Millisecond

// topology is the cluster file merged with one version of the site map. It is immutable.
type topology struct {
	config *cluster.Config
	// lanAddresses has the nodes of the own site.
	lanAddresses map[uint32]string
	// evictionTimes is the result of indexEvictions.
	evictionTimes map[string]time.Time
}

func buildTopology(clusterFile *cluster.Config, siteMap *pb.SiteMap) *topology {
	config := sitemap.MergeConfig(clusterFile, siteMap)
	lanAddresses := map[uint32]string{}
	for _, member := range config.GetSite(siteMap.Site).Nodes {
		lanAddresses[member.Number] = config.GetDialAddress(siteMap.Site, member.Number)
	}
	return &topology{config: config, lanAddresses: lanAddresses, evictionTimes: indexEvictions(siteMap)}
}

func (node *Node) getConfig() *cluster.Config { return node.topology.Load().config }

// getConfiguredRack returns the node's rack in its own cluster file.
func (node *Node) getConfiguredRack() string {
	member, _ := node.clusterFile.GetNode(node.number)
	return member.Rack
}

func (node *Node) listSiteNodes() []uint32 {
	return slices.Sorted(maps.Keys(node.topology.Load().lanAddresses))
}

func (node *Node) listOtherSites() []uint32 {
	return slices.DeleteFunc(node.getConfig().GetSiteNumbers(), func(site uint32) bool { return site == node.site })
}

// offerMap queues a committed site map, or nil, for runMaintenance. It never blocks.
func (node *Node) offerMap(siteMap *pb.SiteMap) { node.queueMap(&node.offeredMap, siteMap) }

// offerServingMap queues the map of a node that serves, to replace this node's whatever their versions are.
func (node *Node) offerServingMap(update *pb.SiteUpdate) {
	if update.MapVersion == 0 {
		node.queueMap(&node.servingMap, sitemap.BuildInitial(node.clusterFile, node.site))
	} else {
		node.queueMap(&node.servingMap, update.Map)
	}
}

func (node *Node) queueMap(newest *atomic.Pointer[pb.SiteMap], siteMap *pb.SiteMap) {
	if siteMap == nil {
		return
	}
	if err := node.watcher.CheckMap(siteMap); err != nil {
		node.logger.Error("ignored an invalid site map", "error", err)
		return
	}
	for {
		offered := newest.Load()
		if offered != nil && siteMap.Version <= offered.Version {
			return
		}
		if newest.CompareAndSwap(offered, siteMap) {
			sendWakeup(node.mapOffered)
			return
		}
	}
}

// runMaintenance adopts new site maps and supervises the replicas that are joining a group.
func (node *Node) runMaintenance(ctx context.Context) {
	for {
		if err := node.adoptOfferedMap(); err != nil {
			node.logger.Error("cannot adopt the site map", "error", err)
		}
		status := node.host.GetStatus()
		node.learners.updateCatchUps(ctx, node.watcher.GetMap(), status)
		if node.endpoint.GetBacklogBytes() > 0 { // Otherwise the traffic to other sites may itself be what fills the interface.
			node.gateway.RecordInterfaceDelay(status.NetworkDelay)
		}
		node.followMapFormat()
		node.confirmEvictions()
		node.router.dropExpired()
		node.checkSpace()
		node.health.measureLoss(node.endpoint)
		node.health.recordTransfers(node.extents.GetTransferredBytes() + node.router.mountBytes.Load() - node.endpoint.GetBacklogBytes())
		select {
		case <-node.mapOffered:
		case <-time.After(clock.GetTickDelay(maintenanceInterval)):
		case <-ctx.Done():
			return
		}
	}
}

func (node *Node) adoptOfferedMap() error {
	// Until its renewal, the node's replica and its agreed peers still offer maps of the history that it leaves.
	if node.hasServingMap.Load() {
		node.offeredMap.Store(nil)
	}
	if !node.identity.Load().NeedsRenewal {
		node.servingMap.Store(nil)
		node.hasServingMap.Store(false)
	} else if serving := node.servingMap.Load(); serving != nil && (!node.hasServingMap.Load() || serving.Version > node.watcher.GetMap().Version) {
		node.offeredMap.Store(nil)
		err := node.adoptMap(serving, true)
		node.hasServingMap.Store(err == nil)
		return err
	}
	if offered := node.offeredMap.Load(); offered.GetVersion() > node.watcher.GetMap().Version {
		return node.adoptMap(offered, false)
	}
	return nil
}

// adoptMap stores siteMap before anything acts on it: the extent service refuses puts for an
// outdated replica set, and must go on refusing them after a restart.
func (node *Node) adoptMap(siteMap *pb.SiteMap, isOtherHistory bool) error {
	if err := node.applyFormatStages(siteMap); err != nil {
		return err
	}
	if err := storeSiteMap(node.directory, siteMap); err != nil {
		node.health.handleWriteFailure(err)
		return err
	}
	previous := node.topology.Swap(buildTopology(node.clusterFile, siteMap))
	if isOtherHistory {
		node.watcher.ReplaceMap(siteMap)
	} else if err := node.watcher.SetMap(siteMap); err != nil {
		return err
	}
	node.logger.Info("adopted a site map", "version", siteMap.Version, "replica_count", sitemap.CountReplicas(siteMap, node.number))
	node.announcer.updateAll()
	if err := checkMembership(node.getConfig(), node.number); err != nil {
		node.reportFailure(err)
		return nil
	}
	node.applyTopology(previous)
	node.applyPlacements(siteMap)
	return nil
}

// exitAfterRemoval handles the update of a serving peer that does not agree with this node, and whose map has removed it. That peer may run
// on a wrong disk. So its map is not stored.
func (node *Node) exitAfterRemoval(update *pb.SiteUpdate) {
	if node.host.ObeysRemoval(update.History) {
		node.reportFailure(fmt.Errorf("%w, according to %s", newRemovalError(node.clusterFile, node.number), node.formatNodeNames(update.Node)))
	}
}

func newRemovalError(config *cluster.Config, number uint32) error {
	return fmt.Errorf("node number %d was removed from cluster %q", number, config.Name)
}

func checkMembership(config *cluster.Config, number uint32) error {
	if member, _ := config.GetNode(number); member == nil {
		return newRemovalError(config, number)
	}
	return nil
}

func (node *Node) applyTopology(previous *topology) {
	current := node.topology.Load()
	node.gateway.SetCluster(current.config)
	node.host.SetPeers(node.listSiteNodes())
	node.host.SetRemovedPeers(node.watcher.GetMap().RemovedNodes)
	node.lan.pool.RetainNodes(func(number uint32) bool { return current.lanAddresses[number] != "" })
	sites := current.config.GetSiteNumbers()
	if slices.Equal(sites, previous.config.GetSiteNumbers()) {
		return
	}
	for shard := range node.replicas {
		if replica := node.replicas[shard].Load(); replica != nil {
			replica.postToLeader(func() { replica.leader.SetSites(sites) })
		}
	}
}

// applyPlacements sets none for version 0, which may be far older than the groups' memberships.
func (node *Node) applyPlacements(siteMap *pb.SiteMap) {
	for _, group := range sitemap.ListGroups(siteMap) {
		var placement []uint32
		if siteMap.Version != 0 {
			placement = sitemap.ListTargetVoters(sitemap.GetReplicaSet(siteMap, group))
		}
		node.host.SetPlacement(group, placement)
	}
}

// areInSameRack is multiraft.Config.AreInSameRack.
func (node *Node) areInSameRack(first, second uint32) bool {
	siteMap := node.watcher.GetMap()
	rack := sitemap.FindNode(siteMap, first).GetRack()
	return rack != "" && rack == sitemap.FindNode(siteMap, second).GetRack()
}

// refreshIdentity runs on the announcer's goroutine, after each change that the Raft host reports.
func (node *Node) refreshIdentity() {
	identity := node.host.GetIdentityStatus()
	if previous := node.identity.Swap(&identity); previous.Incarnation != 0 && previous.Incarnation != identity.Incarnation {
		node.admission.resetState()
		node.announcer.forgetAgreements()
	}
}
