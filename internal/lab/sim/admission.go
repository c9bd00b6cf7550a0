package sim

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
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
	defer endpoint.Close()
	return run(admin.NewClient(endpoint, config))
}

// waitForAdmission returns when each site serves or is outdated. An earlier cut would keep a new site from starting.
func (s *supervisor) waitForAdmission(ctx context.Context) (hasOutdatedSite bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	err = s.runWithAdminClient(func(client *admin.Client) error {
		for _, site := range client.GetConfig().Sites {
			var status admin.SiteStatus
			err := pollUntil(ctx, func() (bool, error) {
				status = client.GetSiteStatus(ctx, site.Number)
				return status.IsOutdated || status.IsReachable && status.Suspension == "", nil
			})
			if err != nil {
				return fmt.Errorf("site %s does not serve: %s%s: %w", site.Name, status.Error, status.Suspension, err)
			}
			hasOutdatedSite = hasOutdatedSite || status.IsOutdated
		}
		return nil
	})
	return hasOutdatedSite, err
}
