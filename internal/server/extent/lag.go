package extent

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// maxLagIntervals is the age of a poll, in Intervals.AntiEntropy, up to which it counts as current. A poll
	// omits the last interval, and the next one follows after another.
	maxLagIntervals = 3
	// maxListedRepairCount bounds the part of the repair queue that ListLaggingShards reflects.
	maxListedRepairCount = 4096
	// pauseCheckInterval separates the calls of checkForPause.
	pauseCheckInterval = 500 * time.Millisecond
)

// siblingLog is one node's log of one shard.
type siblingLog struct{ shard, node uint32 }

// lagTracker knows how complete this node's replicas are. It starts with no knowledge.
type lagTracker struct {
	mutex sync.Mutex
	// copiedUntil has the time before which all entries of a log have been copied, unless the last attempt failed.
	copiedUntil map[siblingLog]clock.Instant
	// checkTime is the last checkForPause, and resumeTime the end of the last pause.
	checkTime, resumeTime clock.Instant
	// copiedVersions has ExtentLogPage.copied_versions of all shards.
	copiedVersions map[siblingLog]uint64
	// repairShards has the shards with a queued repair that may still succeed.
	repairShards map[uint32]bool
	// lostExtents has the queued extents of which no voter had a good copy. Only the repair task uses it.
	lostExtents map[block.ID]bool
}

// recordCopy follows the copy of page, which is the last of log. It has is_caught_up only if it includes the recent entries.
func (lag *lagTracker) recordCopy(log siblingLog, page *pb.ExtentLogPage, until clock.Instant) {
	lag.mutex.Lock()
	defer lag.mutex.Unlock()
	lag.copiedUntil[log] = max(lag.copiedUntil[log], until)
	if page.IsCaughtUp {
		lag.copiedVersions[log] = max(lag.copiedVersions[log], page.MapVersion)
	}
}

func (lag *lagTracker) getCopiedVersion(log siblingLog) uint64 {
	lag.mutex.Lock()
	defer lag.mutex.Unlock()
	return lag.copiedVersions[log]
}

func (lag *lagTracker) recordFailure(node uint32, shards ...uint32) {
	lag.mutex.Lock()
	defer lag.mutex.Unlock()
	for _, shard := range shards {
		delete(lag.copiedUntil, siblingLog{shard, node})
	}
}

// checkForPause notices a stop of this process that was long enough for its peers to give up their puts.
func (lag *lagTracker) checkForPause(context.Context) error {
	lag.mutex.Lock()
	defer lag.mutex.Unlock()
	lag.checkForPauseLocked()
	return nil
}

func (lag *lagTracker) checkForPauseLocked() {
	now := clock.Now()
	if now.Sub(lag.checkTime) > extentrpc.MaxDetectionDelay {
		lag.resumeTime = now
	}
	lag.checkTime = now
}

// isLogCurrent reports whether this node has the entries of log, except for those of the last seconds.
func (service *Service) isLogCurrent(log siblingLog) bool {
	service.lag.mutex.Lock()
	defer service.lag.mutex.Unlock()
	service.lag.checkForPauseLocked()
	until, isKnown := service.lag.copiedUntil[log]
	return isKnown && until >= service.lag.resumeTime && clock.Now().Sub(until) <= maxLagIntervals*service.config.Intervals.AntiEntropy
}

// recordRepair counts shard as lagging until the next publishRepairs.
func (lag *lagTracker) recordRepair(shard uint32) {
	lag.mutex.Lock()
	defer lag.mutex.Unlock()
	lag.repairShards[shard] = true
}

// publishRepairs reads the repair queue for ListLaggingShards.
func (service *Service) publishRepairs() error {
	queued, err := service.store.ListRepairs(maxListedRepairCount)
	if err != nil {
		return err
	}
	lag, shards, lostExtents := &service.lag, map[uint32]bool{}, map[block.ID]bool{}
	for _, id := range queued {
		if lag.lostExtents[id] {
			lostExtents[id] = true
		} else {
			shards[id.GetShard(service.config.ShardCount)] = true
		}
	}
	lag.mutex.Lock()
	defer lag.mutex.Unlock()
	lag.repairShards, lag.lostExtents = shards, lostExtents
	return nil
}

// ListLaggingShards returns the shards for which this node is a voter that may lack a good replica which another voter
// has. Puts of the last maxLagIntervals do not count, unless they preceded this process, a pause of it or a failed poll. It does no I/O.
func (service *Service) ListLaggingShards() (shards []uint32) {
	service.lag.mutex.Lock()
	repairShards := maps.Clone(service.lag.repairShards)
	service.lag.mutex.Unlock()
	for shard := range service.config.ShardCount {
		isBehind := func(node uint32) bool {
			return node != service.config.Node && !service.isLogCurrent(siblingLog{shard, node})
		}
		voters := service.config.Shards.GetReplicas(shard).Voters
		if slices.Contains(voters, service.config.Node) && (repairShards[shard] || slices.ContainsFunc(voters, isBehind)) {
			shards = append(shards, shard)
		}
	}
	return shards
}
