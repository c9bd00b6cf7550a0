package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	evictionDeliveryInterval = 500 * time.Millisecond
	evictionDeliveryTimeout  = 5 * time.Second
	// evictionListTimeout is how long an admin call of a mount waits for a node that has just started.
	evictionListTimeout = time.Second
)

// indexEvictions returns the time of each name that the site of siteMap refuses.
func indexEvictions(siteMap *pb.SiteMap) map[string]time.Time {
	times := map[string]time.Time{}
	for _, eviction := range siteMap.Evictions {
		if eviction.Site == siteMap.Site {
			times[eviction.Name] = time.Unix(0, eviction.TimeNs)
		}
	}
	return times
}

// isEvicted is the argument of pki.Credentials.RefuseEvicted.
func (node *Node) isEvicted(identity pki.Identity, issueTime time.Time) bool {
	evictionTime, isListed := node.topology.Load().evictionTimes[identity.Name]
	if recordedTime := node.evidence.evictions.timesAtStart[identity.Name]; recordedTime.After(evictionTime) {
		evictionTime, isListed = recordedTime, true
	}
	return isListed && identity.Role == pki.RoleMount && identity.Site == node.site && !issueTime.After(evictionTime)
}

// getMountCertificate is shard.Config.GetMountCertificate.
func (node *Node) getMountCertificate(mount uint64) *pb.MountCertificate {
	conn := node.router.mounts.getConn(mountRoute{mount, false})
	if conn == nil || conn.HasNodeCertificate() || conn.GetPeerIdentity().Role != pki.RoleMount {
		return nil
	}
	return &pb.MountCertificate{Name: conn.GetPeerIdentity().Name, IssueTimeNs: conn.GetPeerIssueTime().UnixNano()}
}

// isMountEvicted is shard.Config.IsEvicted.
func (node *Node) isMountEvicted(certificate *pb.MountCertificate) bool {
	return node.isEvicted(pki.Identity{Role: pki.RoleMount, Site: node.site, Name: certificate.Name}, time.Unix(0, certificate.IssueTimeNs))
}

// hasEvictionList reports whether the node's map is a committed one. The initial map is only if the site serves with it.
func (node *Node) hasEvictionList() bool {
	return node.watcher.GetMap().Version > 0 || node.admission.isServing() && node.confirmEvictions()
}

// confirmEvictions reports whether the node has caught up with the site map since its start: it has the map of a node that
// serves, or the newest one of a majority.
func (node *Node) confirmEvictions() bool {
	if node.admission.areEvictionsConfirmed.Load() {
		return true
	}
	isConfirmed := node.hasServingMap.Load() || node.admission.hasAgreedMajority()
	version := node.watcher.GetMap().Version
	for _, peer := range node.announcer.getPeers() {
		isConfirmed = isConfirmed && (!peer.isAgreed || peer.update.MapVersion <= version || !node.mayTakeMap(peer.update))
	}
	if isConfirmed {
		node.admission.areEvictionsConfirmed.Store(true)
	}
	return isConfirmed
}

// mayServeData reports whether the peer of conn may reach shards.
func (node *Node) mayServeData(conn *transport.Conn) bool {
	return !hasMountCertificate(conn) || node.hasEvictionList() && !conn.IsEvicted()
}

// mayServeExtents is mayServeData for extents. Those need no majority, so a stored list of evictions does not suffice.
func (node *Node) mayServeExtents(conn *transport.Conn) bool {
	return !hasMountCertificate(conn) || node.confirmEvictions() && node.mayServeData(conn)
}

func hasMountCertificate(conn *transport.Conn) bool {
	return conn.GetPeerIdentity().Role == pki.RoleMount && !conn.HasNodeCertificate()
}

// waitForEvictions precedes request, which has come over conn with a mount certificate. The status needs only some committed list, so that
// it can describe an outage, and none at a site that has never served.
func (node *Node) waitForEvictions(ctx context.Context, conn *transport.Conn, request *pb.AdminRequest) error {
	ctx, cancel := context.WithTimeout(ctx, evictionListTimeout)
	defer cancel()
	_, isQuery := request.Kind.(*pb.AdminRequest_Query)
	for {
		isConfirmed, hasList := node.confirmEvictions(), node.hasEvictionList()
		switch {
		case conn.IsEvicted():
			return pki.ErrRevoked
		case isConfirmed && hasList, isQuery && (hasList || isConfirmed && request.Site == node.site):
			return nil
		case clock.SleepFor(ctx, admissionPollInterval) != nil:
			return fmt.Errorf("%s %s, so it answers only an admin certificate", node.formatNodeNames(node.number), admin.UnknownEvictionsCause)
		}
	}
}

// deliverEvictions runs at the leader of the site map. It sends nothing once each site has been seen to have its evictions.
func (node *Node) deliverEvictions(ctx context.Context) {
	knownMaps := map[uint32]*atomic.Pointer[pb.SiteMap]{}
	for clock.SleepFor(ctx, clock.GetTickDelay(evictionDeliveryInterval)) == nil {
		evictions := node.watcher.GetMap().Evictions
		if len(evictions) == 0 {
			continue
		}
		var deliveries sync.WaitGroup
		for _, site := range node.listOtherSites() {
			if knownMaps[site] == nil {
				knownMaps[site] = new(atomic.Pointer[pb.SiteMap])
			}
			if known := knownMaps[site]; len(listMissingEvictions(evictions, site, known.Load())) > 0 {
				deliveries.Go(func() { known.Store(node.deliverToSite(ctx, evictions, site)) })
			}
		}
		deliveries.Wait()
	}
}

// listMissingEvictions returns those for site that siteMap, which may be nil, lacks.
func listMissingEvictions(evictions []*pb.Eviction, site uint32, siteMap *pb.SiteMap) []*pb.Eviction {
	return slices.DeleteFunc(slices.Clone(evictions), func(eviction *pb.Eviction) bool {
		return eviction.Site != site || sitemap.HasEviction(siteMap, eviction)
	})
}

// deliverToSite returns a map of site, or nil after a failure. The next interval then repeats it.
func (node *Node) deliverToSite(ctx context.Context, evictions []*pb.Eviction, site uint32) *pb.SiteMap {
	ctx, cancel := context.WithTimeout(ctx, evictionDeliveryTimeout)
	defer cancel()
	response, err := node.routeAdminRequest(ctx, &pb.AdminRequest{Site: site, Kind: &pb.AdminRequest_Query{Query: pb.AdminQuery_ADMIN_QUERY_SITE_MAP}})
	if missing := listMissingEvictions(evictions, site, response.GetMap()); err == nil && len(missing) > 0 {
		response, err = node.routeAdminRequest(ctx, newEvictionRequest(site, missing))
	}
	if err != nil {
		node.logger.Debug("cannot deliver evictions", "site", node.getSiteName(site), "error", err)
		return nil
	}
	return response.Map
}
