package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// NodeVersion is the part of a NodeStatus that concerns upgrades. It is empty if the node is down.
type NodeVersion struct {
	Program string `json:"version,omitempty"`
	// LatestFormat is the newest that the node's program knows.
	LatestFormat format.Version `json:"latest_format,omitempty"`
	// DirectoryFormat is the oldest that a program must know to open the node's data directory.
	DirectoryFormat format.Version `json:"directory_format,omitempty"`
	ActiveFormat    format.Version `json:"active_format,omitempty"`

	stages      *pb.FormatStages
	olderMounts []*pb.MountVersion
}

func summarizeVersion(version *pb.NodeVersion) NodeVersion {
	if version == nil {
		return NodeVersion{}
	}
	return NodeVersion{
		Program: version.Program, LatestFormat: format.Decode(version.LatestFormat), DirectoryFormat: format.Decode(version.Stages.GetPrepared()),
		ActiveFormat: format.Decode(version.Stages.GetActive()), stages: version.Stages, olderMounts: version.OlderMounts,
	}
}

// UpgradeStatus is the state of an upgrade.
type UpgradeStatus struct {
	// ActiveFormat is the oldest of the reachable sites, and TargetFormat the newest that a node or this program knows.
	ActiveFormat format.Version `json:"active_format"`
	TargetFormat format.Version `json:"target_format"`
	// IsFinalized means that all sites have answered, and use TargetFormat.
	IsFinalized bool `json:"finalized"`
	// CanGoBack means that no node that has answered refuses a program that lacks TargetFormat.
	CanGoBack bool `json:"can_go_back"`
	// Obstacles says what keeps FinalizeUpgrade from succeeding.
	Obstacles []string      `json:"obstacles"`
	Sites     []SiteVersion `json:"sites"`

	statuses []SiteStatus
}

// SiteVersion has the versions at one site.
type SiteVersion struct {
	Name         string         `json:"name"`
	Error        string         `json:"error,omitempty"`
	ActiveFormat format.Version `json:"active_format,omitempty"`
	Nodes        []NamedVersion `json:"nodes"`
	// OlderMounts are connected to a node that knows a newer format.
	OlderMounts []MountVersion `json:"older_mounts"`
}

// NamedVersion has the versions of one node.
type NamedVersion struct {
	Name  string `json:"id"`
	Error string `json:"error,omitempty"`
	NodeVersion
}

// MountVersion describes the mounts and Go clients of one certificate on one machine.
type MountVersion struct {
	Name         string         `json:"name"`
	Host         string         `json:"host"`
	LatestFormat format.Version `json:"latest_format"`
}

// GetUpgradeStatus asks all sites at once.
func (client *Client) GetUpgradeStatus(ctx context.Context) *UpgradeStatus {
	return summarizeUpgrade(askAllSites(client, func(site uint32) SiteStatus { return client.GetSiteStatus(ctx, site) }), format.Latest)
}

func summarizeUpgrade(sites []SiteStatus, ownLatest format.Version) *UpgradeStatus {
	status := &UpgradeStatus{TargetFormat: ownLatest, Obstacles: []string{}, statuses: sites}
	var newestDirectory format.Version
	for _, site := range sites {
		summary := summarizeSiteVersion(site)
		if status.Sites = append(status.Sites, summary); site.IsReachable {
			status.ActiveFormat = min(cmp.Or(status.ActiveFormat, summary.ActiveFormat), summary.ActiveFormat)
		}
		for _, node := range site.Nodes {
			status.TargetFormat, newestDirectory = max(status.TargetFormat, node.LatestFormat), max(newestDirectory, node.DirectoryFormat)
		}
	}
	status.CanGoBack = newestDirectory != 0 && newestDirectory < status.TargetFormat
	status.IsFinalized = !slices.ContainsFunc(status.Sites, func(site SiteVersion) bool { return site.ActiveFormat < status.TargetFormat })
	if !status.IsFinalized {
		status.findObstacles(ownLatest)
	}
	return status
}

func summarizeSiteVersion(site SiteStatus) SiteVersion {
	summary := SiteVersion{Name: site.Name, Error: site.Error, Nodes: []NamedVersion{}, OlderMounts: []MountVersion{}}
	if site.IsReachable {
		summary.ActiveFormat = format.Decode(site.Map.GetFormats().GetActive())
	}
	for _, node := range site.Nodes {
		summary.Nodes = append(summary.Nodes, NamedVersion{node.Name, node.Error, node.NodeVersion})
		for _, mount := range node.olderMounts {
			summary.OlderMounts = append(summary.OlderMounts, MountVersion{mount.Name, mount.Host, format.Decode(mount.LatestFormat)})
		}
	}
	slices.SortFunc(summary.OlderMounts, func(left, right MountVersion) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(left.Host, right.Host), cmp.Compare(left.LatestFormat, right.LatestFormat))
	})
	summary.OlderMounts = slices.Compact(summary.OlderMounts)
	return summary
}

func (status *UpgradeStatus) findObstacles(ownLatest format.Version) {
	add := func(text string, arguments ...any) {
		status.Obstacles = append(status.Obstacles, fmt.Sprintf(text, arguments...))
	}
	if ownLatest < status.TargetFormat {
		add("this program knows formats up to %d: run the command with the new version", ownLatest)
	}
	for index, site := range status.Sites {
		if site.Error != "" {
			add("site %q is unreachable: %s", site.Name, site.Error)
		} else if suspension := status.statuses[index].Suspension; suspension != "" {
			add("site %q is suspended: %s", site.Name, suspension)
		}
		for _, node := range site.Nodes {
			if node.Error != "" {
				add("node %q does not answer, so start it, or drain and remove it: %s", node.Name, node.Error)
			} else if node.LatestFormat < status.TargetFormat {
				add("node %q knows formats up to %d: restart it with the new version", node.Name, node.LatestFormat)
			}
		}
		for _, mount := range site.OlderMounts {
			add("mount %q on %s at site %q knows formats up to %d: run \"mount --takeover\" there with the new version", mount.Name, mount.Host, site.Name, mount.LatestFormat)
		}
	}
}

// upgradeStage is one field of pb.FormatStages.
type upgradeStage struct {
	description string
	getFormat   func(*pb.FormatStages) uint32
	build       func(encoded uint32) *pb.FormatStages
}

// The first stage refuses nobody, so a node that has gone back since the check costs only this attempt. After it, no node can.
var upgradeStages = []upgradeStage{
	{"raising the data directories", (*pb.FormatStages).GetPrepared, func(encoded uint32) *pb.FormatStages { return &pb.FormatStages{Prepared: encoded} }},
	{"refusing older programs", (*pb.FormatStages).GetRequired, func(encoded uint32) *pb.FormatStages { return &pb.FormatStages{Required: encoded} }},
	{"activating the format", (*pb.FormatStages).GetActive, func(encoded uint32) *pb.FormatStages { return &pb.FormatStages{Active: encoded} }},
}

// FinalizeUpgrade activates this program's latest format at all sites, and returns the last status. It starts a stage only
// when it finds no obstacle and every node has carried out the previous one. It may be repeated after any failure.
func (client *Client) FinalizeUpgrade(ctx context.Context, reportProgress func(description string)) (*UpgradeStatus, error) {
	return client.finalizeUpgrade(ctx, format.Latest, reportProgress)
}

func (client *Client) finalizeUpgrade(ctx context.Context, ownLatest format.Version, reportProgress func(description string)) (*UpgradeStatus, error) {
	var startedStage *upgradeStage
	var deadline time.Time
	for {
		status := summarizeUpgrade(askAllSites(client, func(site uint32) SiteStatus { return client.GetSiteStatus(ctx, site) }), ownLatest)
		if len(status.Obstacles) > 0 {
			return status, fmt.Errorf("format %d is not active at all sites; repeat the command once this is resolved:\n  %s", status.TargetFormat, strings.Join(status.Obstacles, "\n  "))
		}
		stage, laggingNodes := status.findPendingStage()
		if stage == nil {
			return status, nil
		}
		if stage != startedStage {
			startedStage, deadline = stage, time.Now().Add(changeTimeout)
			reportProgress(stage.description)
		} else if time.Now().After(deadline) {
			return status, fmt.Errorf("%s has not ended within %v at the nodes %s: check their logs, and repeat the command", stage.description, changeTimeout, strings.Join(laggingNodes, ", "))
		}
		err := errors.Join(askAllSites(client, func(site uint32) error { return client.commitStage(ctx, status, site, stage) })...)
		if err = errors.Join(err, clock.SleepFor(ctx, pollInterval)); err != nil {
			return status, fmt.Errorf("%s has failed; repeat the command: %w", stage.description, err)
		}
	}
}

// findPendingStage returns the first stage that some running node has not carried out, and those nodes.
func (status *UpgradeStatus) findPendingStage() (stage *upgradeStage, laggingNodes []string) {
	for index, stage := range upgradeStages {
		for _, site := range status.Sites {
			for _, node := range site.Nodes {
				if node.Error == "" && format.Decode(stage.getFormat(node.stages)) < status.TargetFormat {
					laggingNodes = append(laggingNodes, node.Name)
				}
			}
		}
		if len(laggingNodes) > 0 {
			return &upgradeStages[index], laggingNodes
		}
	}
	return nil, nil
}

// commitStage changes the map of site if status shows that it lacks stage. A site that status lacks has not been checked.
func (client *Client) commitStage(ctx context.Context, status *UpgradeStatus, site uint32, stage *upgradeStage) error {
	isLacking := func(known SiteStatus) bool {
		return known.Number == site && format.Decode(stage.getFormat(known.Map.GetFormats())) < status.TargetFormat
	}
	if !slices.ContainsFunc(status.statuses, isLacking) {
		return nil
	}
	return client.changeMembership(ctx, site, &pb.MembershipChange{Formats: stage.build(status.TargetFormat.Encode())})
}
