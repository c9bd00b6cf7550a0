package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// RemoveSites records at all other sites that those in the bit set siteMask are lost. It changes nothing while one
// of them is reachable or another site is not. Once any site has recorded a removal, it completes that in any case.
func (client *Client) RemoveSites(ctx context.Context, siteMask uint32) error {
	sites, err := client.checkRemoval(ctx, siteMask)
	if err != nil {
		return err
	}
	client.MergeMap(&pb.SiteMap{RemovedSites: siteMask})
	// A removal that only the cluster file has may have been undone by a restore.
	return client.changeOtherSites(ctx, 0, &pb.MembershipChange{RemovedSites: siteMask | getReportedRemovals(sites)})
}

// checkRemoval gives the gateways fragment.RefusalTimeout to notice a site that has just failed. It returns the last statuses.
func (client *Client) checkRemoval(ctx context.Context, siteMask uint32) ([]SiteStatus, error) {
	isListed := func(site uint32) bool { return siteMask&(1<<site) != 0 }
	if !slices.ContainsFunc(client.GetConfig().GetSiteNumbers(), func(site uint32) bool { return !isListed(site) }) {
		return nil, fmt.Errorf("cluster %q would have no site left", client.GetConfig().Name)
	}
	for deadline := time.Now().Add(fragment.RefusalTimeout); ; {
		sites := client.GetStatus(ctx).Sites
		for _, site := range sites {
			if isListed(site.Number) && site.IsReachable {
				return nil, fmt.Errorf("site %q is still reachable, and its removal would lose all that it owns: "+
					"move its files away, copy its sealed trees with \"seal --copy-at\", and stop its nodes first", site.Name)
			}
			if !isListed(site.Number) && !site.IsReachable {
				return nil, fmt.Errorf("site %q must take part and does not answer: repair it, or name it too if it is lost: %s", site.Name, site.Error)
			}
		}
		err := cmp.Or(findUnavailableSite(sites, siteMask), findLiveLink(sites, siteMask))
		if err == nil || time.Now().After(deadline) || clock.SleepFor(ctx, pollInterval) != nil {
			return sites, err
		}
	}
}

// findUnavailableSite returns an error if a site outside the bit set siteMask cannot serve the steps of a recovery.
// One that is suspended without being outdated may only be waiting for the lost sites.
func findUnavailableSite(sites []SiteStatus, siteMask uint32) error {
	for _, site := range sites {
		switch {
		case siteMask&(1<<site.Number) != 0:
		case site.IsOutdated && site.Suspension != "":
			return fmt.Errorf("site %q must take part and is suspended: repair it, or stop it and name it too if it is lost: %s", site.Name, site.Suspension)
		case site.Suspension == "" && len(site.LeaderlessShards) > 0:
			return fmt.Errorf("site %q must take part, and %d of its shards have no leader: start its nodes", site.Name, len(site.LeaderlessShards))
		}
	}
	return nil
}

func findLiveLink(sites []SiteStatus, siteMask uint32) error {
	for _, lost := range sites {
		for _, site := range sites {
			if siteMask&(1<<lost.Number) != 0 && slices.ContainsFunc(site.links, func(link LinkStatus) bool { return link.To == lost.Name && link.IsUp }) {
				return fmt.Errorf("site %q is still reachable from %q, and its removal would lose all that it owns: stop its nodes first", lost.Name, site.Name)
			}
		}
	}
	return nil
}

// askAllSites returns the result of ask for each site, including those that client learns of meanwhile.
func askAllSites[Answer any](client *Client, ask func(site uint32) Answer) (answers []Answer) {
	bySite := map[uint32]*Answer{}
	for {
		var group sync.WaitGroup
		sites, askedCount := client.GetConfig().Sites, len(bySite)
		for _, site := range sites {
			if bySite[site.Number] == nil {
				answer := new(Answer)
				bySite[site.Number] = answer
				group.Go(func() { *answer = ask(site.Number) })
			}
		}
		if group.Wait(); len(bySite) == askedCount {
			for _, site := range sites {
				answers = append(answers, *bySite[site.Number])
			}
			return answers
		}
	}
}
