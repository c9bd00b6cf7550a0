package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// HealthLevel orders the states of a site or a policy. What is unknown is never HealthGood.
type HealthLevel string

// The values of HealthLevel.
const (
	HealthGood    HealthLevel = "good"
	HealthWarning HealthLevel = "warning"
	HealthBad     HealthLevel = "bad"
)

// HealthLevels lists them from the best.
var HealthLevels = []HealthLevel{HealthGood, HealthWarning, HealthBad}

// Health is the verdict that "roamfs status", the dashboard and the metrics show.
type Health struct {
	Level HealthLevel `json:"level"`
	Text  string      `json:"text"`
}

// addProblem does nothing unless isPresent.
func (health *Health) addProblem(isPresent bool, level HealthLevel, format string, arguments ...any) {
	if !isPresent {
		return
	}
	health.Text = strings.TrimPrefix(health.Text+", "+fmt.Sprintf(format, arguments...), ", ")
	if health.Level != HealthBad {
		health.Level = level
	}
}

// assessHealth returns the value of Health.
func (status SiteStatus) assessHealth() (health Health) {
	unknownTo := fmt.Sprintf(`unknown to %s: repeat "roamfs site add". If a restore has undone that command, first empty the disks of %s`,
		strings.Join(status.UnknownTo, " and "), status.Name)
	switch {
	case !status.IsReachable && len(status.UnknownTo) > 0:
		return Health{HealthBad, "unreachable, and " + unknownTo}
	case !status.IsReachable:
		return Health{HealthBad, "unreachable: " + status.Error}
	case status.Suspension != "":
		return Health{HealthBad, "suspended: " + status.Suspension}
	case len(status.UnknownTo) > 0:
		return Health{HealthBad, unknownTo}
	}
	count := len(status.UnderReplicatedShards)
	health.addProblem(count > 0, HealthWarning, "%d under-replicated", count)
	if extentsOnlyCount := count - len(status.ShardsLackingVoters); extentsOnlyCount > 0 {
		health.Text += fmt.Sprintf(" (%d only in file data)", extentsOnlyCount)
	}
	health.addProblem(count == 0 && status.IsMapUnderReplicated, HealthWarning, "the site map is under-replicated")
	health.addProblem(slices.ContainsFunc(status.Nodes, func(node NodeStatus) bool { return node.LostExtentCount > 0 }), HealthBad, "some file data has no good replica")
	for _, node := range status.Nodes {
		health.addNodeProblems(node)
	}
	health.addProblem(len(status.LeaderlessShards) > 0, HealthBad, "no leader for %v", status.LeaderlessShards)
	health.addProblem(len(status.RackViolations) > 0, HealthWarning, "some replicas share a rack")
	health.addProblem(status.RebalancingShardCount > 0, HealthWarning, "%d moving to another node", status.RebalancingShardCount)
	health.addProblem(len(status.ShardsCopyingExtents) > 0, HealthWarning, "%d copying file data", len(status.ShardsCopyingExtents))
	health.addProblem(health.Text == "", HealthGood, "healthy")
	// While all shards have leaders, such a node is rebuilt without an administrator.
	if index := slices.IndexFunc(status.Nodes, func(node NodeStatus) bool { return node.Suspension != "" }); index >= 0 && len(status.LeaderlessShards) > 0 {
		health.Text += ": " + status.Nodes[index].Suspension
	}
	return health
}

func (health *Health) addNodeProblems(node NodeStatus) {
	hasDisk := func(matches func(DiskStatus) bool) bool { return slices.ContainsFunc(node.Disks, matches) }
	health.addProblem(node.State != "up" && node.State != "degraded", HealthWarning, "%s is %s", node.Name, node.State)
	health.addProblem(node.Degradation != nil, HealthWarning, "%s is degraded", node.Name)
	health.addProblem(hasDisk(func(disk DiskStatus) bool { return disk.State != DiskOnline }), HealthWarning, "%s has an offline disk", node.Name)
	health.addProblem(hasDisk(func(disk DiskStatus) bool { return disk.State == DiskOnline && !disk.IsSound() }), HealthWarning, "%s is refilling a disk", node.Name)
	health.addProblem(node.HasUncopiedData, HealthBad, "%s may have the only copy of some file data", node.Name)
}

// assessProtections completes the policies of status, whose sites are complete.
func (status *Status) assessProtections() {
	for _, site := range status.Sites {
		if !site.isServing() {
			status.SitesWithUnknownProtections = append(status.SitesWithUnknownProtections, site.Name)
		}
	}
	for index := range status.Protections {
		protection := &status.Protections[index]
		protection.Health = Health{HealthGood, "on time"}
		protection.IsSnapshotCountUnknown = protection.SnapshotCount == 0 && protection.Failure != ""
		switch {
		case protection.IsLate:
			protection.Health = Health{HealthBad, "LATE"}
		case protection.RecoveryPoint == nil && protection.Failure != "": // The failure may be that of reading the snapshots.
			protection.Health = Health{HealthWarning, "no known snapshot"}
		case protection.RecoveryPoint == nil:
			protection.Health = Health{HealthWarning, "starting"}
		case protection.Failure != "":
			protection.Health.Level = HealthWarning
		}
		if protection.Failure != "" {
			protection.Health.Text += ": " + protection.Failure
		}
	}
}

// nameFragments replaces the IDs in text that are keys of paths, unless their path is unknown.
func nameFragments(text []byte, paths map[uint64][]byte) string {
	return fragment.ReplaceFormatted(string(text), func(formatted string) string {
		for id, path := range paths {
			if len(path) > 0 && fragment.Format(id) == formatted {
				return fmt.Sprintf("%q", path)
			}
		}
		return formatted
	})
}
