package node

import (
	"context"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/metrics"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	protectionScanInterval = 2 * time.Second
	// protectionStatusTimeout, after extentComparisonTimeout, leaves a quarter of nodeStatusTimeout for the transfer of the status.
	protectionStatusTimeout = 500 * time.Millisecond
)

// Protector takes the scheduled snapshots of directories. It is a client of the site, and so of a layer that this package cannot import.
type Protector interface {
	// SetDirectories replaces the directories whose policies it carries out.
	SetDirectories(directories []*pb.Inode)
	// ListStatuses waits until ctx ends for the policies that have just started.
	ListStatuses(ctx context.Context) []*pb.ProtectionStatus
	Close()
}

func (node *Node) runProtectionScans(ctx context.Context) {
	defer node.protector.Close()
	for clock.SleepFor(ctx, protectionScanInterval) == nil {
		node.scanProtectedDirectories()
	}
}

// scanProtectedDirectories gives the protector the directories of the shards that this node leads.
func (node *Node) scanProtectedDirectories() {
	node.protectionMutex.Lock()
	defer node.protectionMutex.Unlock()
	var directories []*pb.Inode
	for shard := range uint32(len(node.replicas)) {
		if node.router.getLeadingReplica(shard) != nil {
			node.host.ViewState(shard, func(rows kv.Reader) { directories = append(directories, state.NewView(rows).ListProtected()...) })
		}
	}
	node.protector.SetDirectories(directories)
}

// listProtections scans first, so that a status has each policy that was set before it, and none that was cleared.
func (node *Node) listProtections(ctx context.Context) []*pb.ProtectionStatus {
	if node.protector == nil || node.isClosing.Load() {
		return nil
	}
	node.scanProtectedDirectories()
	ctx, cancel := context.WithTimeout(ctx, protectionStatusTimeout)
	defer cancel()
	return node.protector.ListStatuses(ctx)
}

func (node *Node) collectProtections(sink metrics.Sink) {
	for _, status := range node.listProtections(context.Background()) {
		sink.Labels = prometheus.Labels{"directory": fragment.Format(status.Directory), "path": strings.ToValidUTF8(string(status.Path), "\uFFFD")}
		sink.AddGauge("protection_age_seconds", "Age of the newest complete snapshot of a protected directory or, without one, of its policy.", time.Duration(status.AgeNs).Seconds())
		sink.AddGauge("protection_late", "Whether that age exceeds two intervals.", convertBool(status.IsLate))
		sink.AddGauge("protection_off_site", "Whether that snapshot exists and survives the loss of a site.", convertBool(status.RecoveryPointNs != 0 && status.Protection.CopySites != 0))
		sink.AddGauge("protection_failing", "Whether the latest attempt to take, copy or remove a snapshot has failed.", convertBool(len(status.Failure) > 0))
		sink.AddGauge("protection_snapshots", "Snapshots that the policy keeps.", float64(status.SnapshotCount))
	}
}
