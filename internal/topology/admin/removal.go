package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ErrSiteReachable is the cause of a refused removal of a site that still runs.
var ErrSiteReachable = errors.New("stop its nodes first")

// RemoveSites records at all other sites that those in the bit set siteMask are lost. It changes nothing while one
// of them is reachable or another site is not. Once any site has recorded a removal, it completes that in any case.
// block is nil, or must still hold.
func (client *Client) RemoveSites(ctx context.Context, siteMask uint32, block *SiteBlock) error {
	sites, err := client.CheckRemoval(ctx, siteMask)
	if err == nil && block != nil {
		err = block.Check(ctx)
	}
	if err != nil {
		return err
	}
	client.MergeMap(&pb.SiteMap{RemovedSites: siteMask})
	// A removal that only the cluster file has may have been undone by a restore.
	return client.changeOtherSites(ctx, 0, &pb.MembershipChange{RemovedSites: siteMask | getReportedRemovals(sites)})
}

// CheckRemoval fails if RemoveSites would. It gives the gateways fragment.RefusalTimeout to notice a site that has just
// failed, and returns the last statuses, also with an error.
func (client *Client) CheckRemoval(ctx context.Context, siteMask uint32) ([]SiteStatus, error) {
	isListed := func(site uint32) bool { return siteMask&(1<<site) != 0 }
	if !slices.ContainsFunc(client.GetConfig().GetSiteNumbers(), func(site uint32) bool { return !isListed(site) }) {
		return nil, fmt.Errorf("cluster %q would have no site left", client.GetConfig().Name)
	}
	for deadline := time.Now().Add(fragment.RefusalTimeout); ; {
		sites := client.GetStatus(ctx).Sites
		for _, site := range sites {
			if isListed(site.Number) && site.IsReachable {
				return sites, fmt.Errorf("site %q is still reachable, and its removal would lose all that it owns: "+
					"move its files away, copy its sealed trees with \"seal --copy-at\", and %w", site.Name, ErrSiteReachable)
			}
			if !isListed(site.Number) && !site.IsReachable {
				return sites, fmt.Errorf("site %q must take part and does not answer: repair it, or name it too if it is lost: %s", site.Name, site.Error)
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
				return fmt.Errorf("site %q is still reachable from %q, and its removal would lose all that it owns: %w", lost.Name, site.Name, ErrSiteReachable)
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
