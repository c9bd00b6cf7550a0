package node

import (
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	// capacityReportDuration ends the effect of a full node that has fallen silent.
	capacityReportDuration = 3 * broadcastInterval
	// The database frees deleted rows only after a flush, which few writes would never cause.
	flushInterval     = 30 * time.Second
	fullFlushInterval = 2 * time.Second
)

// spaceMonitor keeps shards from growing while their majority needs a replica on a full disk. A replica
// cannot refuse a log entry, so only the leader can protect it. See journal/bugs/218-one-full-node.md.
type spaceMonitor struct {
	// reports maps the number of another node to its last capacityReport.
	reports sync.Map

	// Only the maintenance goroutine uses these.
	wasFull, awaitedDiscard bool
	flushedAt               clock.Instant
	// fastFlushEnd outlasts the full state, because the deletions that ended it may still be arriving.
	fastFlushEnd clock.Instant
}

type capacityReport struct {
	capacity  *pb.Capacity
	expiresAt clock.Instant
}

func (monitor *spaceMonitor) recordCapacity(node uint32, capacity *pb.Capacity) {
	monitor.reports.Store(node, capacityReport{capacity, clock.Now().Add(capacityReportDuration)})
}

// getCapacity returns the last report of another node, or nil if it has expired.
func (monitor *spaceMonitor) getCapacity(node uint32) *pb.Capacity {
	if stored, isReported := monitor.reports.Load(node); isReported && clock.Now() < stored.(capacityReport).expiresAt {
		return stored.(capacityReport).capacity
	}
	return nil
}

// getMoveCapacity implements shard.Environment.GetMoveCapacity.
func (node *Node) getMoveCapacity() uint64 {
	return computeMoveCapacity(node.watcher.GetMap(), node.getNodeCapacity)
}

// getNodeCapacity returns nil for a silent node.
func (node *Node) getNodeCapacity(number uint32) *pb.Capacity {
	if number == node.number {
		return node.getCapacity()
	}
	return node.space.getCapacity(number)
}

// computeMoveCapacity returns the file data that the site of siteMap takes until one node has only its headroom left.
// Each active node receives its share of the extent groups, with the learners promoted. getCapacity returns nil for a silent node.
// One without an online disk limits nothing either. The trash counts as free, because the nodes discard it for the extents of a move.
func computeMoveCapacity(siteMap *pb.SiteMap, getCapacity func(node uint32) *pb.Capacity) uint64 {
	groupCount, replicaCounts := 0, map[uint32]int{}
	for _, set := range sitemap.ListExtentSets(siteMap) {
		groupCount++
		for _, voter := range sitemap.ListTargetVoters(set) {
			replicaCounts[voter]++
		}
	}
	leastBytes, capacities := float64(fragment.MaxFileSize), sitemap.CountTrashAsAvailable(siteMap, getCapacity)
	for _, member := range siteMap.Nodes {
		capacity, replicaCount := capacities[member.Number], replicaCounts[member.Number]
		if member.State == pb.SiteNodeState_SITE_NODE_STATE_ACTIVE && capacity.GetTotalBytes() > 0 && replicaCount > 0 {
			headroomBytes := capacity.TotalBytes / 100 * fragment.MoveHeadroomPercent
			leastBytes = min(leastBytes, (float64(capacity.AvailableBytes)-float64(headroomBytes))*float64(groupCount)/float64(replicaCount))
		}
	}
	return uint64(max(0, leastBytes))
}

// hasFreeSpace reports whether no voter of shard is full, or a majority is known to have space. A full voter
// then uses up its reserve and exits, which the shard survives.
func (node *Node) hasFreeSpace(shard uint32) bool { return node.hasSpaceAtVoters(shard, false) }

// awaitsDiscard implements shard.Config.AwaitsDiscard.
func (node *Node) awaitsDiscard(shard uint32) bool { return node.hasSpaceAtVoters(shard, true) }

// hasSpaceAtVoters is hasFreeSpace. With countsTrash, a node that awaits a discard has space.
func (node *Node) hasSpaceAtVoters(shard uint32, countsTrash bool) bool {
	voters, fullCount, availableCount := node.watcher.GetMap().Shards[shard].Voters, 0, 0
	for _, number := range voters {
		switch capacity := node.space.getCapacity(number); {
		case countsTrash && (number == node.number && node.extents.AwaitsDiscard() || capacity.GetAwaitsDiscard()):
			availableCount++
		case number == node.number && !node.extents.HasFreeSpace(), number != node.number && sitemap.IsCapacityUsedUp(capacity):
			fullCount++
		case number == node.number || capacity != nil:
			availableCount++
		}
	}
	return fullCount == 0 || 2*availableCount > len(voters)
}

// checkSpace tells the site when the disk fills or has space again, and flushes the database.
func (node *Node) checkSpace() {
	if err := node.extents.MeasureSpace(); err != nil {
		node.logger.Error("cannot measure the free space", "error", err)
	}
	node.extents.SetBlockedCopyBytes(node.computeBlockedCopyBytes())
	monitor, isFull := &node.space, !node.extents.HasFreeSpace()
	if awaitsDiscard := node.extents.AwaitsDiscard(); awaitsDiscard != monitor.awaitedDiscard {
		monitor.awaitedDiscard = awaitsDiscard
		node.announcer.updateAll()
	}
	if isFull != monitor.wasFull {
		monitor.wasFull = isFull
		node.announcer.updateAll()
		if isFull {
			node.logger.Warn("the disk is full; shards with a replica here refuse new data if a second of their nodes is full or down")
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

// computeBlockedCopyBytes returns the size of an extent group if the node would repair one but for its space, and otherwise 0.
func (node *Node) computeBlockedCopyBytes() int64 {
	siteMap := node.watcher.GetMap()
	if sitemap.CountInactiveExtentVoters(siteMap) == 0 {
		return 0
	}
	for _, repair := range sitemap.ListBlockedRepairs(siteMap, node.collectReports(siteMap)) {
		if repair.Successor == node.number {
			return int64(repair.ByteCount)
		}
	}
	return 0
}

// getLogLimit leaves the Raft log half of the space that no extent has taken. The rest is for the databases.
func (node *Node) getLogLimit() int64 { return node.extents.GetSpareBytes() / 2 }
