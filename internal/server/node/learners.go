package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const catchUpRetryInterval = time.Second

// catchUp is the copying of one extent group for one assignment.
type catchUp struct {
	// learnerVersion is 0 if the site map names this node as a voter, and it lost its disk.
	learnerVersion uint64
	cancel         context.CancelFunc
	isCopied       atomic.Bool
}

// replicaPut is the putting of one extent group by an uncopied voter, for one pb.ReplicaSet.uncopied_version.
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
	// initialMap is the site map at the node's start if that is version 0 and has extent sets of its own, and otherwise nil.
	initialMap *pb.SiteMap
	// stored is the durable list of the extent groups that the node has. It is nil until the first is written.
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
	if siteMap := node.watcher.GetMap(); siteMap.Version == 0 && !created.hadSharedSets {
		created.initialMap = siteMap
	}
	created.ready.Store(new([]*pb.ReadyLearner))
	return created
}

func (learners *learners) loadCatchUps() error {
	stored, err := learners.node.extents.LoadCatchUps()
	learners.stored.Store(stored)
	return err
}

// listCopiedGroups returns the extent groups that the current disk has copied at some time.
func (learners *learners) listCopiedGroups() []uint32 {
	if stored := learners.stored.Load(); stored.GetDiskIncarnation() == learners.incarnation.Load() {
		return stored.GetGroups()
	}
	return nil
}

// hasCopied reports whether listCopiedGroups has the extent group with this number, or one from which it was split.
func (learners *learners) hasCopied(number uint32) bool {
	shardCount, copied := learners.node.clusterFile.ShardCount, learners.listCopiedGroups()
	for group := block.DecodeGroup(number, shardCount); group.Count >= shardCount; group.Count /= 2 {
		group.Index %= group.Count
		if slices.Contains(copied, group.Encode(shardCount)) {
			return true
		}
	}
	return false
}

// isCaughtUp is extent.ServiceConfig.IsCaughtUp.
func (learners *learners) isCaughtUp(group uint32) bool {
	return slices.Contains(sitemap.GetExtentSet(learners.node.watcher.GetMap(), group).GetVoters(), learners.node.number) && learners.hasCopied(group)
}

// countMissingReplicas is extent.RebuildConfig.CountMissingReplicas, for a group that this node is copying. It does not know of other voters with empty disks.
func (learners *learners) countMissingReplicas(group uint32) int {
	siteMap, missingCount := learners.node.watcher.GetMap(), sitemap.ReplicaCount
	for _, voter := range sitemap.GetExtentSet(siteMap, group).GetVoters() {
		if voter != learners.node.number && sitemap.FindNode(siteMap, voter).State != pb.SiteNodeState_SITE_NODE_STATE_DEAD {
			missingCount--
		}
	}
	return missingCount
}

// isNodeInactive is extent.RebuildConfig.IsNodeInactive.
func (learners *learners) isNodeInactive(number uint32) bool {
	return sitemap.FindNode(learners.node.watcher.GetMap(), number).GetState() != pb.SiteNodeState_SITE_NODE_STATE_ACTIVE
}

func (learners *learners) listCaughtUpGroups() (groups []uint32) {
	for group := range sitemap.ListExtentSets(learners.node.watcher.GetMap()) {
		if learners.isCaughtUp(group) {
			groups = append(groups, group)
		}
	}
	return groups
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
	isNewIncarnation := learners.incarnation.Swap(status.Incarnation) != status.Incarnation
	isVoid := func(group uint32) bool {
		set := sitemap.GetExtentSet(siteMap, group)
		return isNewIncarnation || set == nil || !sitemap.HasReplica(set, learners.node.number)
	}
	for group := range learners.catchUps {
		if isVoid(group) {
			learners.cancelCatchUp(group)
		}
	}
	for group := range learners.puts {
		if isVoid(group) {
			learners.cancelPut(group)
		}
	}
	var ready []*pb.ReadyLearner
	if status.IsVerified {
		if err := learners.storeCopiedGroups(status); err != nil {
			learners.node.logger.Warn("cannot record which extents the node has", "error", err)
			return
		}
		ready = learners.listPromotedReplicas(siteMap, status)
		for group, set := range sitemap.ListExtentSets(siteMap) {
			if !sitemap.HasReplica(set, learners.node.number) {
				continue
			}
			if version := learners.updateCatchUp(ctx, group, set); version != 0 {
				ready = append(ready, &pb.ReadyLearner{Group: group, LearnerVersion: version, IsExtentSet: true})
			}
			if report := learners.updatePut(ctx, group, set); report != nil {
				ready = append(ready, report)
			}
		}
	}
	if previous := learners.ready.Swap(&ready); len(ready) > len(*previous) {
		learners.node.announcer.updateNode(learners.node.watcher.GetLeader(sitemap.MapGroup))
	}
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

// storeCopiedGroups adds the finished catch-ups to the durable list.
func (learners *learners) storeCopiedGroups(status multiraft.Status) error {
	previous := learners.stored.Load()
	next := &pb.ExtentCatchUps{DiskIncarnation: status.Incarnation, Groups: slices.Clone(learners.listCopiedGroups())}
	if previous == nil && learners.hadSharedSets {
		for _, replica := range status.Groups {
			if !replica.IsLearner && replica.Group != sitemap.MapGroup {
				next.Groups = append(next.Groups, replica.Group)
			}
		}
	}
	// Before the first list, only a founder of the site votes. It has had its extent groups since they were empty.
	isFounder := previous == nil && slices.ContainsFunc(status.Groups, func(replica multiraft.GroupStatus) bool { return !replica.IsLearner })
	if isFounder && learners.initialMap != nil {
		for group, set := range sitemap.ListExtentSets(learners.initialMap) {
			if sitemap.HasReplica(set, learners.node.number) {
				next.Groups = append(next.Groups, group)
			}
		}
	}
	for group, current := range learners.catchUps {
		if current.isCopied.Load() && !slices.Contains(next.Groups, group) {
			next.Groups = append(next.Groups, group)
		}
	}
	if previous.GetDiskIncarnation() == next.DiskIncarnation && len(previous.GetGroups()) == len(next.Groups) {
		return nil
	}
	if err := learners.node.extents.StoreCatchUps(next); err != nil {
		return err
	}
	learners.stored.Store(next)
	return nil
}

// updateCatchUp returns the map version that made this node the learner of set, once it has all extents, and otherwise 0.
func (learners *learners) updateCatchUp(ctx context.Context, group uint32, set *pb.ReplicaSet) (readyVersion uint64) {
	var learnerVersion uint64
	if set.Learner == learners.node.number {
		learnerVersion = set.LearnerVersion
	}
	isRecorded := learners.hasCopied(group)
	// The record of an uncopied voter must tell whether it had all extents before the others did without it.
	isJoining := learnerVersion != 0 || !isRecorded && slices.Contains(set.Voters, learners.node.number) && !slices.Contains(set.UncopiedVoters, learners.node.number)
	if current := learners.catchUps[group]; current != nil && (!isJoining || current.learnerVersion != learnerVersion) {
		learners.cancelCatchUp(group)
	}
	if !isJoining {
		return 0
	}
	if learners.catchUps[group] == nil {
		ctx, cancel := context.WithCancel(ctx)
		started := &catchUp{learnerVersion: learnerVersion, cancel: cancel}
		learners.catchUps[group] = started
		learners.node.services.Go(func() { started.isCopied.Store(learners.copyExtents(ctx, group)) })
	}
	if isRecorded && learners.catchUps[group].isCopied.Load() {
		return learnerVersion
	}
	return 0
}

func (learners *learners) cancelCatchUp(group uint32) {
	learners.catchUps[group].cancel()
	delete(learners.catchUps, group)
}

// updatePut returns the report of this node, once it is an uncopied voter of set and has put its extents, and otherwise nil.
func (learners *learners) updatePut(ctx context.Context, group uint32, set *pb.ReplicaSet) *pb.ReadyLearner {
	isUncopied := slices.Contains(set.UncopiedVoters, learners.node.number)
	if current := learners.puts[group]; current != nil && (!isUncopied || current.version != set.UncopiedVersion) {
		learners.cancelPut(group)
	}
	if !isUncopied {
		return nil
	}
	if learners.puts[group] == nil {
		ctx, cancel := context.WithCancel(ctx)
		started, isRecorded := &replicaPut{version: set.UncopiedVersion, cancel: cancel}, learners.hasCopied(group)
		learners.puts[group] = started
		learners.node.services.Go(func() {
			for isEnded := false; !isEnded; isEnded = clock.SleepFor(ctx, catchUpRetryInterval) != nil {
				hasDamage, err := learners.node.extents.PutReplicas(ctx, group)
				if err == nil {
					started.report.Store(&pb.ReadyLearner{Group: group, IsExtentSet: true, UncopiedVersion: started.version, HasAllExtents: isRecorded && !hasDamage})
					return
				}
				if ctx.Err() == nil {
					learners.node.logger.Warn("cannot put the extents that only this node may have", "extent_group", group, "error", err)
				}
			}
		})
	}
	return learners.puts[group].report.Load()
}

func (learners *learners) cancelPut(group uint32) {
	learners.puts[group].cancel()
	delete(learners.puts, group)
}

// copyExtents retries until this node has every extent of group, and returns false if ctx ends first.
func (learners *learners) copyExtents(ctx context.Context, group uint32) bool {
	logger := learners.node.logger.With("extent_group", group)
	for {
		err := learners.node.extents.CatchUp(ctx, group)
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
