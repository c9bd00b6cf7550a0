package sitemap

import (
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// RackTable has the failure domains of one site map.
type RackTable struct {
	racks map[uint32]string
	// domainCount counts the racks, and the nodes without one, except for draining nodes.
	domainCount int
}

// NewRackTable returns the failure domains of siteMap.
func NewRackTable(siteMap *pb.SiteMap) RackTable {
	table, isCounted := RackTable{racks: map[uint32]string{}}, map[string]bool{}
	for _, node := range siteMap.GetNodes() {
		table.racks[node.Number] = node.Rack
		if node.State != pb.SiteNodeState_SITE_NODE_STATE_DRAINING && (node.Rack == "" || !isCounted[node.Rack]) {
			table.domainCount, isCounted[node.Rack] = table.domainCount+1, true
		}
	}
	return table
}

// HasThreeRacks reports whether the site has spare nodes, but only as many failure domains as replicas. A failed node's
// replicas can then be rebuilt only in its own rack.
func HasThreeRacks(siteMap *pb.SiteMap) bool {
	return len(siteMap.GetNodes()) > ReplicaCount && NewRackTable(siteMap).domainCount == ReplicaCount
}

// FindViolation returns a rack and its voters of set, if those are several although the site has a failure domain without any.
// Otherwise the rack is empty.
func (table RackTable) FindViolation(set *pb.ReplicaSet) (rack string, nodes []uint32) {
	for _, voter := range set.GetVoters() {
		rack = table.racks[voter]
		nodes = slices.DeleteFunc(slices.Clone(set.Voters), func(other uint32) bool { return table.racks[other] != rack })
		usedDomainCount := len(set.Voters) - len(nodes) + 1
		if rack != "" && len(nodes) > 1 && usedDomainCount < table.domainCount {
			slices.Sort(nodes)
			return rack, nodes
		}
	}
	return "", nil
}

// ComputeDataBytes returns the file data whose replicas fit on the active nodes of siteMap, each of which has nodeBytes for them.
// It omits a node that nodeBytes lacks: as a rack of 0 bytes, one that has not reported would limit the site to 0.
// Of three racks or more, each stores at most one replica, so the excess of the largest two does not count.
func ComputeDataBytes(siteMap *pb.SiteMap, nodeBytes map[uint32]uint64) uint64 {
	var totalBytes uint64
	var domainBytes []uint64
	rackBytes := map[string]uint64{}
	for _, node := range siteMap.Nodes {
		byteCount, isKnown := nodeBytes[node.Number]
		if !isKnown || node.State != pb.SiteNodeState_SITE_NODE_STATE_ACTIVE {
			continue
		}
		totalBytes += byteCount
		if node.Rack == "" {
			domainBytes = append(domainBytes, byteCount)
		} else {
			rackBytes[node.Rack] += byteCount
		}
	}
	dataBytes := totalBytes / uint64(len(siteMap.MapGroup.Voters))
	if domainBytes = slices.AppendSeq(domainBytes, maps.Values(rackBytes)); len(rackBytes) == 0 || len(domainBytes) < ReplicaCount {
		return dataBytes
	}
	slices.Sort(domainBytes)
	for excludedCount := 1; excludedCount < ReplicaCount; excludedCount++ {
		totalBytes -= domainBytes[len(domainBytes)-excludedCount]
		dataBytes = min(dataBytes, totalBytes/uint64(ReplicaCount-excludedCount))
	}
	return dataBytes
}
