package sim

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/guhl-pictures/roamfs/internal/admin"
	"github.com/guhl-pictures/roamfs/internal/cluster"
	"github.com/guhl-pictures/roamfs/internal/pki"
	"github.com/guhl-pictures/roamfs/internal/transport"
)

// waitForAdmission returns when each site serves or is outdated. An earlier cut would keep a new site from starting.
func (s *supervisor) waitForAdmission(ctx context.Context) (hasOutdatedSite bool, err error) {
	config, err := cluster.Load(s.directory.getPrivatePath(adminClusterFileName))
	if err != nil {
		return false, err
	}
	credentials, err := pki.LoadCredentials(s.directory.getPrivatePath(adminCertificateName))
	if err != nil {
		return false, err
	}
	endpoint := transport.NewEndpoint(credentials, slog.Default())
	defer endpoint.Close()
	client := admin.NewClient(endpoint, config)
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	for _, site := range config.Sites {
		var status admin.SiteStatus
		err := pollUntil(ctx, func() (bool, error) {
			status = client.GetSiteStatus(ctx, site.Number)
			return status.IsOutdated || status.IsReachable && status.Suspension == "", nil
		})
		if err != nil {
			return false, fmt.Errorf("site %s does not serve: %s%s: %w", site.Name, status.Error, status.Suspension, err)
		}
		hasOutdatedSite = hasOutdatedSite || status.IsOutdated
	}
	return hasOutdatedSite, nil
}
