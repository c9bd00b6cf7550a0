package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/guhl-pictures/roamfs/internal/rpc/metrics"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// collectSiteHealth asks each node of the site, so only the leader of the site map reports it or, without one, each node.
func (node *Node) collectSiteHealth(sink metrics.Sink) {
	if leader := node.watcher.GetLeader(sitemap.MapGroup); leader != 0 && leader != node.number {
		return
	}
	health := admin.NewForwardingClient(node.routeAdminRequest, node.getConfig()).GetSiteStatus(context.Background(), node.site).Health
	for _, level := range admin.HealthLevels {
		sink.Labels = prometheus.Labels{"level": string(level)}
		sink.AddGauge("site_health", `Whether "roamfs status" gives the site this level. One node of the site reports it.`, convertBool(level == health.Level))
	}
}
