package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	evictionDeliveryInterval = 500 * time.Millisecond
	evictionDeliveryTimeout  = 5 * time.Second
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
	return isListed && identity.Role == pki.RoleMount && identity.Site == node.site && !issueTime.After(evictionTime)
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
		change := &pb.MembershipChange{Evictions: missing}
		response, err = node.routeAdminRequest(ctx, &pb.AdminRequest{Site: site, Kind: &pb.AdminRequest_ChangeMembership{ChangeMembership: change}})
	}
	if err != nil {
		node.logger.Debug("cannot deliver evictions", "site", node.getSiteName(site), "error", err)
		return nil
	}
	return response.Map
}
