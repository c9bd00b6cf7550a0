package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const catchUpRetryInterval = time.Second

// catchUp is the copying of one shard's extents for one assignment.
type catchUp struct {
	// learnerVersion is 0 if the site map names this node as a voter, and it lost its disk.
	learnerVersion uint64
	cancel         context.CancelFunc
	isCopied       atomic.Bool
}

// replicaPut is the putting of one shard's extents by an uncopied voter, for one pb.ReplicaSet.uncopied_version.
type replicaPut struct {
	version uint64
	cancel  context.CancelFunc
	// report is nil until it has ended.
	report atomic.Pointer[pb.ReadyLearner]
}

// learners supervises the Raft groups and the extent sets that this node is joining. The site map
// promotes it in a group after the group has, and in an extent set after it has copied the extents.
// Neither waits for the other. See journal/extent-sets.md.
type learners struct {
	node *Node
	// hadSharedSets means that the site map at the node's start had no separate extent sets. A Raft
	// voter then had its shard's extents.
	hadSharedSets bool
	// stored is the durable list of the shards whose extents the node has. It is nil until the first is written.
	stored atomic.Pointer[pb.ExtentCatchUps]
	// incarnation is that of the disk, or 0 while the peers have not confirmed it.
	incarnation atomic.Uint64
	// catchUps and puts are used only by the maintenance goroutine, which also publishes ready.
	catchUps map[uint32]*catchUp
	puts     map[uint32]*replicaPut
	ready    atomic.Pointer[[]*pb.ReadyLearner]
}

func newLearners(node *Node) *learners {
	created := &learners{node: node, hadSharedSets: len(node.watcher.GetMap().ExtentSets) == 0, catchUps: map[uint32]*catchUp{}, puts: map[uint32]*replicaPut{}}
	created.ready.Store(new([]*pb.ReadyLearner))
	return created
}

func (learners *learners) loadCatchUps() error {
	stored, err := learners.node.extents.LoadCatchUps()
	learners.stored.Store(stored)
	return err
}

// listCopiedShards returns the shards whose extents the current disk has copied at some time.
func (learners *learners) listCopiedShards() []uint32 {
	if stored := learners.stored.Load(); stored.GetDiskIncarnation() == learners.incarnation.Load() {
		return stored.GetShards()
	}
	return nil
}

// isCaughtUp is extent.ServiceConfig.IsCaughtUp.
func (learners *learners) isCaughtUp(shard uint32) bool {
	return slices.Contains(learners.listCopiedShards(), shard) &&
		slices.Contains(sitemap.GetExtentSet(learners.node.watcher.GetMap(), shard).GetVoters(), learners.node.number)
}

func (learners *learners) listCaughtUpShards() []uint32 {
	return slices.DeleteFunc(slices.Clone(learners.listCopiedShards()), func(shard uint32) bool { return !learners.isCaughtUp(shard) })
}

// isReadyToVote is multiraft.Config.IsReadyToVote. A promotion before the first list is stored would
// count as proof of the extents.
func (learners *learners) isReadyToVote(uint32) bool { return learners.stored.Load() != nil }

func (learners *learners) listReady() []*pb.ReadyLearner { return *learners.ready.Load() }

// updateCatchUps starts, cancels and records catch-ups to match siteMap and the local replicas.
func (learners *learners) updateCatchUps(ctx context.Context, siteMap *pb.SiteMap, status multiraft.Status) {
	if !status.IsVerified {
		status.Incarnation = 0
	}
	if learners.incarnation.Swap(status.Incarnation) != status.Incarnation {
		for shard := range learners.catchUps {
			learners.cancelCatchUp(shard)
		}
		for shard := range learners.puts {
			learners.cancelPut(shard)
		}
	}
	var ready []*pb.ReadyLearner
	if status.IsVerified {
		if err := learners.storeCopiedShards(status); err != nil {
			learners.node.logger.Warn("cannot record which extents the node has", "error", err)
			return
		}
		ready = learners.listPromotedReplicas(siteMap, status)
		for shard := range uint32(len(siteMap.Shards)) {
			if version := learners.updateCatchUp(ctx, shard, sitemap.GetExtentSet(siteMap, shard)); version != 0 {
				ready = append(ready, &pb.ReadyLearner{Group: shard, LearnerVersion: version, IsExtentSet: true})
			}
			if report := learners.updatePut(ctx, shard, sitemap.GetExtentSet(siteMap, shard)); report != nil {
				ready = append(ready, report)
			}
		}
	}
	learners.ready.Store(&ready)
}

// listPromotedReplicas returns the groups in which the node votes, while siteMap has it as their learner.
func (learners *learners) listPromotedReplicas(siteMap *pb.SiteMap, status multiraft.Status) (ready []*pb.ReadyLearner) {
	for _, replica := range status.Groups {
		if set := sitemap.GetReplicaSet(siteMap, replica.Group); !replica.IsLearner && set.GetLearner() == learners.node.number {
			ready = append(ready, &pb.ReadyLearner{Group: replica.Group, LearnerVersion: set.LearnerVersion})
		}
	}
	return ready
}

// storeCopiedShards adds the finished catch-ups to the durable list.
func (learners *learners) storeCopiedShards(status multiraft.Status) error {
	previous := learners.stored.Load()
	next := &pb.ExtentCatchUps{DiskIncarnation: status.Incarnation, Shards: slices.Clone(learners.listCopiedShards())}
	if previous == nil && learners.hadSharedSets {
		for _, replica := range status.Groups {
			if !replica.IsLearner && replica.Group != sitemap.MapGroup {
				next.Shards = append(next.Shards, replica.Group)
			}
		}
	}
	for shard, current := range learners.catchUps {
		if current.isCopied.Load() && !slices.Contains(next.Shards, shard) {
			next.Shards = append(next.Shards, shard)
		}
	}
	if previous.GetDiskIncarnation() == next.DiskIncarnation && len(previous.GetShards()) == len(next.Shards) {
		return nil
	}
	if err := learners.node.extents.StoreCatchUps(next); err != nil {
		return err
	}
	learners.stored.Store(next)
	return nil
}

// updateCatchUp returns the map version that made this node the learner of set, once it has all extents, and otherwise 0.
func (learners *learners) updateCatchUp(ctx context.Context, shard uint32, set *pb.ReplicaSet) (readyVersion uint64) {
	var learnerVersion uint64
	if set.Learner == learners.node.number {
		learnerVersion = set.LearnerVersion
	}
	isRecorded := slices.Contains(learners.listCopiedShards(), shard)
	// The record of an uncopied voter must tell whether it had all extents before the others did without it.
	isJoining := learnerVersion != 0 || !isRecorded && slices.Contains(set.Voters, learners.node.number) && !slices.Contains(set.UncopiedVoters, learners.node.number)
	if current := learners.catchUps[shard]; current != nil && (!isJoining || current.learnerVersion != learnerVersion) {
		learners.cancelCatchUp(shard)
	}
	if !isJoining {
		return 0
	}
	if learners.catchUps[shard] == nil {
		ctx, cancel := context.WithCancel(ctx)
		started := &catchUp{learnerVersion: learnerVersion, cancel: cancel}
		learners.catchUps[shard] = started
		learners.node.services.Go(func() { started.isCopied.Store(learners.copyExtents(ctx, shard)) })
	}
	if isRecorded && learners.catchUps[shard].isCopied.Load() {
		return learnerVersion
	}
	return 0
}

func (learners *learners) cancelCatchUp(shard uint32) {
	learners.catchUps[shard].cancel()
	delete(learners.catchUps, shard)
}

// updatePut returns the report of this node, once it is an uncopied voter of set and has put its extents, and otherwise nil.
func (learners *learners) updatePut(ctx context.Context, shard uint32, set *pb.ReplicaSet) *pb.ReadyLearner {
	isUncopied := slices.Contains(set.UncopiedVoters, learners.node.number)
	if current := learners.puts[shard]; current != nil && (!isUncopied || current.version != set.UncopiedVersion) {
		learners.cancelPut(shard)
	}
	if !isUncopied {
		return nil
	}
	if learners.puts[shard] == nil {
		ctx, cancel := context.WithCancel(ctx)
		started, isRecorded := &replicaPut{version: set.UncopiedVersion, cancel: cancel}, slices.Contains(learners.listCopiedShards(), shard)
		learners.puts[shard] = started
		learners.node.services.Go(func() {
			for isEnded := false; !isEnded; isEnded = clock.SleepFor(ctx, catchUpRetryInterval) != nil {
				hasDamage, err := learners.node.extents.PutReplicas(ctx, shard)
				if err == nil {
					started.report.Store(&pb.ReadyLearner{Group: shard, IsExtentSet: true, UncopiedVersion: started.version, HasAllExtents: isRecorded && !hasDamage})
					return
				}
				if ctx.Err() == nil {
					learners.node.logger.Warn("cannot put the extents that only this node may have", "shard", shard, "error", err)
				}
			}
		})
	}
	return learners.puts[shard].report.Load()
}

func (learners *learners) cancelPut(shard uint32) {
	learners.puts[shard].cancel()
	delete(learners.puts, shard)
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
