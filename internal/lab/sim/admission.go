package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

func (s *supervisor) runWithAdminClient(run func(*admin.Client) error) error {
	config, err := cluster.Load(s.directory.getPrivatePath(adminClusterFileName))
	if err != nil {
		return err
	}
	credentials, err := pki.LoadCredentials(s.directory.getPrivatePath(adminCertificateName))
	if err != nil {
		return err
	}
	endpoint := transport.NewEndpoint(credentials, slog.Default())
	endpoint.SetGeneration(config.Generation)
	defer endpoint.Close()
	return run(admin.NewClient(endpoint, config))
}

// waitForAdmission founds the new sites, and returns when each site serves or is outdated.
func (s *supervisor) waitForAdmission(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	var hasOutdatedSite atomic.Bool
	err := s.runWithAdminClient(func(client *admin.Client) error {
		// A new site waits for the others, so all are founded at once.
		var group errgroup.Group
		for _, site := range client.GetConfig().Sites {
			group.Go(func() error {
				status, err := waitForSite(ctx, client, site.Number)
				if err != nil {
					return fmt.Errorf("site %s does not serve: %s%s: %w", site.Name, status.Error, status.Suspension, err)
				}
				if status.IsOutdated {
					hasOutdatedSite.Store(true)
				} else if s.isNewWithCapacities(site) {
					return waitForBalance(ctx, client, site.Number)
				}
				return nil
			})
		}
		return group.Wait()
	})
	return hasOutdatedSite.Load(), err
}

func waitForSite(ctx context.Context, client *admin.Client, site uint32) (status admin.SiteStatus, err error) {
	err = pollUntil(ctx, func() (bool, error) {
		if status = client.GetSiteStatus(ctx, site); strings.Contains(status.Suspension, admin.NewDisksCause) {
			_ = client.AcceptDisks(ctx, site) // A large site may need longer than it waits; the status tells.
			return false, nil
		}
		return status.IsOutdated || status.IsReachable && status.Suspension == "", nil
	})
	return status, err
}

func (s *supervisor) isNewWithCapacities(site cluster.Site) bool {
	capacities := s.topology.Sites[s.topology.findSite(site.Name)].CapacitiesMiB
	return len(s.previousSites) == 0 && len(capacities) > sitemap.ReplicaCount
}

// waitForBalance returns when a new site has placed its extent groups by capacity, which the cluster file does not have.
func waitForBalance(ctx context.Context, client *admin.Client, site uint32) error {
	return pollUntil(ctx, func() (bool, error) {
		status := client.GetSiteStatus(ctx, site)
		lacksCapacity := slices.ContainsFunc(status.Map.GetNodes(), func(node *pb.SiteNode) bool { return node.CapacityBytes == 0 })
		return status.IsReachable && !lacksCapacity && status.RebalancingShardCount == 0, nil
	})
}
