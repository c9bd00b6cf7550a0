package node

import (
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/extent"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

const (
	// fullReportDuration ends the effect of a full node that has fallen silent.
	fullReportDuration = 3 * broadcastInterval
	// The database frees deleted rows only after a flush, which few writes would never cause.
	flushInterval     = 30 * time.Second
	fullFlushInterval = 2 * time.Second
)

// spaceMonitor keeps shards from growing while any of their replicas is on a full disk. A replica
// cannot refuse a log entry, so only the leader can protect it. See journal/full-disks.md.
type spaceMonitor struct {
	// fullUntil maps the number of a node that has reported a full disk to a clock.Instant.
	fullUntil sync.Map

	// Only the maintenance goroutine uses these.
	wasFull   bool
	flushedAt clock.Instant
	// fastFlushEnd outlasts the full state, because the deletions that ended it may still be arriving.
	fastFlushEnd clock.Instant
}

func (monitor *spaceMonitor) recordCapacity(node uint32, capacity *pb.Capacity) {
	if capacity.GetAvailableBytes() < extent.MinFreeBytes {
		monitor.fullUntil.Store(node, clock.Now().Add(fullReportDuration))
	} else {
		monitor.fullUntil.Delete(node)
	}
}

func (monitor *spaceMonitor) isFull(node uint32) bool {
	deadline, isReported := monitor.fullUntil.Load(node)
	return isReported && clock.Now() < deadline.(clock.Instant)
}

// hasFreeSpace reports whether this node and all voters of shard have space.
func (node *Node) hasFreeSpace(shard uint32) bool {
	return node.extents.HasFreeSpace() && !slices.ContainsFunc(node.watcher.GetMap().Shards[shard].Voters, node.space.isFull)
}

// checkSpace tells the site when the disk fills or has space again, and flushes the database.
func (node *Node) checkSpace() {
	if err := node.extents.MeasureSpace(); err != nil {
		node.logger.Error("cannot measure the free space", "error", err)
	}
	monitor, isFull := &node.space, !node.extents.HasFreeSpace()
	if isFull != monitor.wasFull {
		monitor.wasFull = isFull
		node.announcer.updateAll()
		if isFull {
			node.logger.Warn("the disk is full; shards with a replica here refuse new data")
		} else {
			node.logger.Info("the disk has space again")
		}
	}
	now := clock.Now()
	if isFull {
		monitor.fastFlushEnd = now.Add(flushInterval)
	}
	if elapsed := now.Sub(monitor.flushedAt); elapsed >= flushInterval || elapsed >= fullFlushInterval && now < monitor.fastFlushEnd {
		monitor.flushedAt = now
		node.host.StartFlush()
	}
}

// getLogLimit leaves the Raft log half of the space that no extent has taken. The rest is for the databases.
func (node *Node) getLogLimit() int64 { return node.extents.GetSpareBytes() / 2 }
