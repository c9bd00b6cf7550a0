package extent

import (
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestEqualHintsAreDeliveredOnce(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, func(config *ServiceConfig) { config.Intervals.Maintenance = disabled }).sites[1]
	service := site.getService(1)
	service.SuggestAudit(1, slices.Repeat([]*pb.ExtentClaim{site.newExtent(1).claim, site.newExtent(1).claim}, 1000))
	requireError(t, service.deliverHints(t.Context()), nil)
	requireEqual(t, "the number of queued hints", len(site.getService(2).hints.takeNewClaims()), 2)
}
