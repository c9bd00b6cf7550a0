package admin

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// Rebuild is the progress of the copies that replace replicas of extent groups. The bytes are estimates from the mean size of a group.
type Rebuild struct {
	RemainingReplicaCount int    `json:"remaining_replicas"`
	TotalBytes            uint64 `json:"total_bytes"`
	RemainingBytes        uint64 `json:"remaining_bytes"`
	BytesPerSecond        uint64 `json:"bytes_per_s"`
	// BlockedReplicaCount counts the remaining replicas for which no node has space.
	BlockedReplicaCount int `json:"replicas_lacking_space"`
	// RemainingSeconds is nil while no node copies.
	RemainingSeconds *uint64 `json:"remaining_s,omitempty"`

	blockedRepairs []sitemap.BlockedRepair
}

func (rebuild *Rebuild) String() string {
	text := fmt.Sprintf("rebuilding file data: %d%% of %s done",
		100*(rebuild.TotalBytes-rebuild.RemainingBytes)/max(1, rebuild.TotalBytes), humanize.IBytes(rebuild.TotalBytes))
	if rebuild.RemainingSeconds == nil {
		text += ", and no node is copying"
	} else {
		text += fmt.Sprintf(", at %s/s, about %v left", humanize.IBytes(rebuild.BytesPerSecond), time.Duration(*rebuild.RemainingSeconds)*time.Second)
	}
	if rebuild.BlockedReplicaCount > 0 {
		text += fmt.Sprintf("; no node has space for %d of the %d remaining replicas: delete files, or start or add a node",
			rebuild.BlockedReplicaCount, rebuild.RemainingReplicaCount)
	}
	return text
}

// listBlockedRepairs returns the repairs of extent sets for which none of nodes has space.
func listBlockedRepairs(siteMap *pb.SiteMap, nodes []*pb.NodeStatus) []sitemap.BlockedRepair {
	reports := map[uint32]sitemap.NodeReport{}
	for _, member := range siteMap.GetNodes() {
		reports[member.Number] = sitemap.NodeReport{SilentFor: sitemap.LivenessTimeout}
	}
	for _, node := range nodes {
		if node.Error == "" {
			reports[node.Node] = sitemap.NodeReport{Capacity: node.Capacity, IsFull: sitemap.IsCapacityUsedUp(node.Capacity)}
		}
	}
	return sitemap.ListBlockedRepairs(siteMap, reports)
}

// summarizeRebuild returns nil if no extent set has an inactive voter, or a running one that has not caught up.
func summarizeRebuild(siteMap *pb.SiteMap, nodes []*pb.NodeStatus) *Rebuild {
	rebuild := &Rebuild{RemainingReplicaCount: int(sitemap.CountInactiveExtentVoters(siteMap))}
	totalCount := max(rebuild.RemainingReplicaCount, int(siteMap.GetRebuildReplicaCount()))
	var completeCount int
	var completeBytes, copiedBytes uint64
	for _, node := range nodes {
		if !node.IsVerified {
			continue
		}
		completeCount, completeBytes = completeCount+len(node.CompleteExtentSets), completeBytes+node.ExtentBytes-min(node.RebuiltBytes, node.ExtentBytes)
		copiedBytes, rebuild.BytesPerSecond = copiedBytes+node.RebuiltBytes, rebuild.BytesPerSecond+node.RebuildBytesPerSecond
		// A node that has lost its disk copies all its groups. Those of an inactive one have been counted.
		ownCount, incompleteCount := countOwnGroups(siteMap, node)
		if incompleteCount > 0 && sitemap.FindNode(siteMap, node.Node).GetState() == pb.SiteNodeState_SITE_NODE_STATE_ACTIVE {
			totalCount, rebuild.RemainingReplicaCount = totalCount+ownCount, rebuild.RemainingReplicaCount+incompleteCount
		}
	}
	if rebuild.RemainingReplicaCount == 0 {
		return nil
	}
	rebuild.blockedRepairs = listBlockedRepairs(siteMap, nodes)
	rebuild.BlockedReplicaCount = len(rebuild.blockedRepairs)
	groupBytes := completeBytes / uint64(max(1, completeCount))
	rebuild.TotalBytes, rebuild.RemainingBytes = groupBytes*uint64(totalCount), groupBytes*uint64(rebuild.RemainingReplicaCount)
	rebuild.RemainingBytes -= min(copiedBytes, rebuild.RemainingBytes)
	if rebuild.BytesPerSecond > 0 {
		rebuild.RemainingSeconds = new(uint64(math.Ceil(float64(rebuild.RemainingBytes) / float64(rebuild.BytesPerSecond))))
	}
	return rebuild
}

// countOwnGroups counts the extent groups of which node is a voter, and those of them with which it has not caught up.
func countOwnGroups(siteMap *pb.SiteMap, node *pb.NodeStatus) (ownCount, incompleteCount int) {
	for group, set := range sitemap.ListExtentSets(siteMap) {
		if slices.Contains(set.Voters, node.Node) {
			ownCount++
			if !slices.Contains(node.CompleteExtentSets, group) {
				incompleteCount++
			}
		}
	}
	return ownCount, incompleteCount
}
