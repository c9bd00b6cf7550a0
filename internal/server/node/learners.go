package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const catchUpRetryInterval = time.Second

// catchUp is the copying of one group's extents for one assignment as a learner.
type catchUp struct {
	// learnerVersion is 0 if the site map names this node as a voter, and it lost its disk.
	learnerVersion uint64
	cancel         context.CancelFunc
	hasExtents     bool
}

// learners copies the extents of the groups that this node is joining. A replica is promoted in
// two steps: in its Raft group once it has the extents, and then in the site map.
type learners struct {
	node *Node

	mutex    sync.Mutex
	catchUps map[uint32]*catchUp
	// isVoter has the groups in whose Raft configuration the local replica votes.
	isVoter map[uint32]bool
}

// isCaughtUp is extent.ServiceConfig.IsCaughtUp.
func (learners *learners) isCaughtUp(shard uint32) bool {
	learners.mutex.Lock()
	defer learners.mutex.Unlock()
	return learners.isVoter[shard] && slices.Contains(learners.node.watcher.GetMap().Shards[shard].Voters, learners.node.number)
}

// isReadyToVote is multiraft.Config.IsReadyToVote.
func (learners *learners) isReadyToVote(group uint32) bool {
	learners.mutex.Lock()
	defer learners.mutex.Unlock()
	current := learners.catchUps[group]
	return current != nil && current.hasExtents
}

func (learners *learners) listReady() (ready []*pb.ReadyLearner) {
	learners.mutex.Lock()
	defer learners.mutex.Unlock()
	for group, current := range learners.catchUps {
		if current.hasExtents && learners.isVoter[group] {
			ready = append(ready, &pb.ReadyLearner{Group: group, LearnerVersion: current.learnerVersion})
		}
	}
	return ready
}

// updateCatchUps starts and cancels catch-ups to match siteMap and the local replicas.
func (learners *learners) updateCatchUps(ctx context.Context, siteMap *pb.SiteMap, status multiraft.Status) {
	learners.mutex.Lock()
	defer learners.mutex.Unlock()
	isLearner := map[uint32]bool{}
	clear(learners.isVoter)
	for _, replica := range status.Groups {
		isLearner[replica.Group] = replica.HasReplica && replica.IsLearner
		learners.isVoter[replica.Group] = status.IsVerified && replica.HasReplica && !replica.IsLearner
	}
	for _, group := range sitemap.ListGroups(siteMap) {
		var learnerVersion uint64
		if set := sitemap.GetReplicaSet(siteMap, group); set.Learner == learners.node.number {
			learnerVersion = set.LearnerVersion
		}
		isJoining := learnerVersion != 0 || isLearner[group]
		current := learners.catchUps[group]
		if current != nil && (!isJoining || current.learnerVersion != learnerVersion) {
			current.cancel()
			delete(learners.catchUps, group)
			current = nil
		}
		if isJoining && current == nil {
			learners.startCatchUpLocked(ctx, group, learnerVersion)
		}
	}
}

func (learners *learners) startCatchUpLocked(ctx context.Context, group uint32, learnerVersion uint64) {
	ctx, cancel := context.WithCancel(ctx)
	started := &catchUp{learnerVersion: learnerVersion, cancel: cancel, hasExtents: group == sitemap.MapGroup}
	learners.catchUps[group] = started
	if !started.hasExtents {
		learners.node.services.Go(func() {
			hasExtents := learners.copyExtents(ctx, group)
			learners.mutex.Lock()
			defer learners.mutex.Unlock()
			started.hasExtents = hasExtents
		})
	}
}

// copyExtents retries until this node has every extent of shard, and returns false if ctx ends first.
func (learners *learners) copyExtents(ctx context.Context, shard uint32) bool {
	logger := learners.node.logger.With("shard", shard)
	for {
		err := learners.node.extents.CatchUp(ctx, shard)
		if err == nil {
			logger.Info("the new replica has all extents")
			return true
		}
		if ctx.Err() == nil {
			logger.Warn("cannot copy the extents for a new replica", "error", err)
		}
		if clock.SleepFor(ctx, catchUpRetryInterval) != nil {
			return false
		}
	}
}
