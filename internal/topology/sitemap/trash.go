package sitemap

import (
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// CountTrashAsAvailable returns the capacity of each node of siteMap as it would be after the discard of the site's trash.
// df, moves and the planner all use it. getCapacity returns nil for a silent node, which the result lacks.
//
// A hash assigns the extents to their groups, so each node has the share of the trash that it has of those.
func CountTrashAsAvailable(siteMap *pb.SiteMap, getCapacity func(node uint32) *pb.Capacity) map[uint32]*pb.Capacity {
	capacities := map[uint32]*pb.Capacity{}
	var extentBytes, rowBytes float64
	for _, member := range siteMap.GetNodes() {
		if capacity := getCapacity(member.Number); capacity != nil {
			capacities[member.Number] = capacity
			extentBytes, rowBytes = extentBytes+float64(capacity.TrashBytes), rowBytes+float64(capacity.TrashRowBytes)
		}
	}
	if extentBytes+rowBytes == 0 {
		return capacities
	}
	extentShares, rowShares := computeVoterShares(getExtentSets(siteMap)), computeVoterShares(siteMap.Shards)
	for number, reported := range capacities {
		capacity := reported.CloneVT()
		capacity.AvailableBytes = min(capacity.AvailableBytes+uint64(extentBytes*extentShares[number]), capacity.TotalBytes)
		if capacity.IncludesRows { // total_bytes lacks the rows, as it lacks any other file of its file system.
			freedBytes := uint64(rowBytes * rowShares[number])
			capacity.AvailableBytes, capacity.TotalBytes = capacity.AvailableBytes+freedBytes, capacity.TotalBytes+freedBytes
		}
		capacities[number] = capacity
	}
	return capacities
}

// computeVoterShares returns for each node the share of sets in which it is a voter.
func computeVoterShares(sets []*pb.ReplicaSet) map[uint32]float64 {
	shares := map[uint32]float64{}
	for _, set := range sets {
		for _, voter := range set.Voters {
			shares[voter]++
		}
	}
	for voter := range shares {
		shares[voter] /= float64(len(sets))
	}
	return shares
}

// countTrashInReports returns reports with the capacities of CountTrashAsAvailable, because a learner discards the trash for its copy.
// While a disk may return, the copies that its absence causes must fit without a discard, unless a node has failed too.
func countTrashInReports(siteMap *pb.SiteMap, reports map[uint32]NodeReport) map[uint32]NodeReport {
	getCapacity := func(node uint32) *pb.Capacity {
		if report := reports[node]; report.isLive() {
			return report.Capacity
		}
		return nil
	}
	awaitsDisk := slices.ContainsFunc(siteMap.GetNodes(), func(node *pb.SiteNode) bool { return getCapacity(node.Number).GetAwaitsDisk() })
	keepsTrash, counted := awaitsDisk && CountInactiveExtentVoters(siteMap) == 0, maps.Clone(reports)
	for node, capacity := range CountTrashAsAvailable(siteMap, getCapacity) {
		report := reports[node]
		if keepsTrash {
			report.Capacity = reserveTrashMargin(report.Capacity, capacity.AvailableBytes-min(capacity.AvailableBytes, report.Capacity.AvailableBytes))
		} else {
			report.Capacity, report.IsFull = capacity, report.IsFull && !capacity.AwaitsDiscard
		}
		counted[node] = report
	}
	return counted
}

// reserveTrashMargin returns capacity with less available, so that a copy which leaves CopyHeadroomPercent leaves TrashHeadroomPercent,
// at which a node with trashBytes starts to discard. The margin is thrice their difference, because the size of a copy is an estimate.
func reserveTrashMargin(capacity *pb.Capacity, trashBytes uint64) *pb.Capacity {
	const marginPercent = 3 * (TrashHeadroomPercent - CopyHeadroomPercent)
	reduced := capacity.CloneVT()
	reduced.AvailableBytes -= min(capacity.AvailableBytes, trashBytes, capacity.TotalBytes/100*marginPercent)
	return reduced
}
