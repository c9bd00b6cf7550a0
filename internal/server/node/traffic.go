package node

import (
	"fmt"
	"maps"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

const (
	trafficReportLifetime = 3 * admin.TrafficReportInterval
	maxTrafficReportBytes = 64 << 10
	// maxTrafficReportCount is above the number of a site's mounts.
	maxTrafficReportCount = 8192
)

// trafficTable has the latest report of each mount that uses a link. Only the leader of the site map receives them.
type trafficTable struct {
	mutex   sync.Mutex
	reports map[uint64]trafficReport
	// sweptAt is when the expired reports were last removed.
	sweptAt clock.Instant
}

type trafficReport struct {
	*pb.TrafficReport
	receivedAt clock.Instant
}

func (table *trafficTable) serveRequest(request *pb.AdminRequest) (*pb.AdminResponse, error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	now, report := clock.Now(), request.GetReportTraffic()
	if table.reports == nil {
		table.reports = map[uint64]trafficReport{}
	}
	if report == nil || now.Sub(table.sweptAt) > trafficReportLifetime {
		maps.DeleteFunc(table.reports, func(_ uint64, stored trafficReport) bool { return now.Sub(stored.receivedAt) > trafficReportLifetime })
		table.sweptAt = now
	}
	if report == nil {
		return table.summarizeReports(), nil
	}
	if size := report.SizeVT(); size > maxTrafficReportBytes || len(table.reports) >= maxTrafficReportCount {
		return nil, fmt.Errorf("a traffic report of %d bytes beside %d others exceeds the limit of %d bytes or %d reports",
			size, len(table.reports), maxTrafficReportBytes, maxTrafficReportCount)
	}
	table.reports[report.Mount] = trafficReport{report.CloneVT(), now}
	return new(pb.AdminResponse), nil
}

func (table *trafficTable) summarizeReports() *pb.AdminResponse {
	byPath, byMount := admin.TrafficSums{}, admin.TrafficSums{}
	for _, report := range table.reports {
		for _, share := range report.Shares {
			byPath.AddBytes(share.SourceSite, string(share.Name), share.ByteCount)
			byMount.AddBytes(share.SourceSite, string(report.MountName), share.ByteCount)
		}
	}
	byPath.MergeSmallDirectories()
	return &pb.AdminResponse{TrafficByPath: byPath.ListLargest(), TrafficByMount: byMount.ListLargest()}
}
