package extent

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// dropTracker keeps a log cursor from passing a replica that the node then drops. Were the node to rejoin the
// extent group, it would not copy that extent again, and would prove it absent.
//
// A drop begins its audit, and then resets the group's cursors and increments its count. A copy that has read the
// count before that fails. A later copy starts at the beginning of the log, and either finds a replica missing or
// confirms it, which exempts it from the audit.
type dropTracker struct {
	mutex      sync.Mutex
	dropCounts map[uint32]uint64
	// writtenGroups has the number of each group with a put since the last dropLeftGroups.
	writtenGroups sync.Map
	// shardDrops and lackedHeadroom are used only by dropLeftGroups.
	shardDrops map[uint32]*shardDrop
	// lackedHeadroom is the last result of lacksHeadroom.
	lackedHeadroom bool
}

// shardDrop is the state of the search for surplus replicas in one shard's log.
type shardDrop struct {
	// ownGroups were the node's extent groups in the shard at the last pass, and isComplete means that it left no other replica.
	ownGroups  []uint32
	isComplete bool
	// retryDelay doubles after each incomplete pass, and ends at retryTime.
	retryDelay time.Duration
	retryTime  clock.Instant
}

func (drops *dropTracker) getDropCounts(groups []uint32) []uint64 {
	drops.mutex.Lock()
	defer drops.mutex.Unlock()
	counts := make([]uint64, len(groups))
	for index, group := range groups {
		counts[index] = drops.dropCounts[group]
	}
	return counts
}

// runUnlessDropped runs update unless a drop in group has begun since getDropCounts returned dropCount.
func (drops *dropTracker) runUnlessDropped(group uint32, dropCount uint64, update func() error) error {
	drops.mutex.Lock()
	defer drops.mutex.Unlock()
	if drops.dropCounts[group] != dropCount {
		return fmt.Errorf("the node has dropped replicas of extent group %d during the copy", group)
	}
	return update()
}

// beginDrop reports whether the node is still outside the set of group, and may drop the replicas of an audit that has begun.
func (service *Service) beginDrop(group uint32) (bool, error) {
	service.drops.mutex.Lock()
	defer service.drops.mutex.Unlock()
	return service.beginDropLocked(group)
}

// dropQueuedRepair removes id from the repair queue if the node is still outside the set of group. That is a drop too,
// because a cursor may have passed the extent.
func (service *Service) dropQueuedRepair(group uint32, id block.ID) error {
	service.drops.mutex.Lock()
	defer service.drops.mutex.Unlock()
	if mayDrop, err := service.beginDropLocked(group); !mayDrop {
		return err
	}
	return service.store.FinishRepair(id)
}

func (service *Service) beginDropLocked(group uint32) (bool, error) {
	if set := service.config.Shards.GetReplicas(group); len(set.Voters) == 0 || extentrpc.IsMember(set, service.config.Node) {
		return false, nil
	}
	service.drops.dropCounts[group]++
	err := service.store.ResetCursors(group)
	return err == nil, err
}

// dropLeftGroups frees the space of the extent groups that the node has left, without waiting for the sweep. It reads the log
// of a shard once after the start and after each change of the node's groups in it, and again while the voters lack a replica.
func (service *Service) dropLeftGroups(ctx context.Context) (err error) {
	shardCount := service.config.ShardCount
	// The node may have joined and left a group since the last call, or a put may have ended after the last pass.
	for key := range service.drops.writtenGroups.Range {
		service.drops.writtenGroups.Delete(key)
		group := key.(uint32)
		if drop := service.drops.shardDrops[group%shardCount]; drop != nil && !slices.Contains(drop.ownGroups, group) {
			delete(service.drops.shardDrops, group%shardCount)
		}
	}
	lacksHeadroom := service.lacksHeadroom()
	if lacksHeadroom && !service.drops.lackedHeadroom {
		// The replicas that were kept for an inactive voter can be dropped now.
		maps.DeleteFunc(service.drops.shardDrops, func(_ uint32, drop *shardDrop) bool { return !drop.isComplete })
	}
	service.drops.lackedHeadroom = lacksHeadroom
	ownGroups, hasOtherGroups := make([][]uint32, shardCount), make([]bool, shardCount)
	for group := range service.listGroups() {
		if shard := group % shardCount; extentrpc.IsMember(service.config.Shards.GetReplicas(group), service.config.Node) {
			ownGroups[shard] = append(ownGroups[shard], group)
		} else {
			hasOtherGroups[shard] = true
		}
	}
	for shard := range shardCount {
		drop := service.drops.shardDrops[shard]
		if drop == nil || !slices.Equal(drop.ownGroups, ownGroups[shard]) {
			drop = &shardDrop{ownGroups: ownGroups[shard], isComplete: !hasOtherGroups[shard], retryDelay: service.config.Intervals.AntiEntropy}
			service.drops.shardDrops[shard] = drop
		}
		if drop.isComplete || clock.Now() < drop.retryTime {
			continue
		}
		isComplete, dropErr := service.dropFromShard(ctx, shard)
		drop.isComplete, drop.retryTime = isComplete, clock.Now().Add(drop.retryDelay)
		drop.retryDelay = min(2*drop.retryDelay, service.config.Intervals.Sweep)
		err = errors.Join(err, dropErr)
	}
	return err
}

// dropFromShard reports whether it has dropped all surplus replicas of shard.
func (service *Service) dropFromShard(ctx context.Context, shard uint32) (isComplete bool, err error) {
	isComplete = true
	for page := (&pb.ExtentLogPage{Cursor: &pb.ExtentLogCursor{Group: shard}, HasMore: true}); page.HasMore; {
		if page, err = service.store.ListLog(page.Cursor, 0); err != nil {
			return false, err
		}
		keptCount, err := service.dropSurplusClaims(ctx, page.Claims)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return false, err
		}
		isComplete = isComplete && keptCount == 0
	}
	return isComplete, nil
}

// dropSurplusClaims frees those of claims that belong to other nodes, which have them. keptCount counts the ones that a voter may lack.
func (service *Service) dropSurplusClaims(ctx context.Context, claims []*pb.ExtentClaim) (keptCount int, err error) {
	for group, groupClaims := range service.client.GroupClaims(claims) {
		if set := service.config.Shards.GetReplicas(group); !extentrpc.IsMember(set, service.config.Node) {
			kept, unreplicated, dropErr := service.dropSurplusReplicas(ctx, group, set, groupClaims)
			keptCount += len(kept)
			err = errors.Join(err, dropErr, service.putReferencedReplicas(ctx, unreplicated))
		}
	}
	return keptCount, err
}

// lacksHeadroom reports whether the node has less space than copies must leave to saves.
func (service *Service) lacksHeadroom() bool {
	return service.space.isBelowPercent(sitemap.CopyHeadroomPercent)
}

// dropSurplusReplicas frees the claims that every voter of set has, and returns the others, and those that none has. This node is not in set.
//
// A node that lacks its headroom does without the answer of one inactive voter, because a cancelled repair could otherwise never
// free its space. The other voters are a majority and must have the claim, so it keeps the replicas that it had before the repair.
func (service *Service) dropSurplusReplicas(
	ctx context.Context, group uint32, set *pb.ExtentReplicaSet, claims []*pb.ExtentClaim,
) (kept, unreplicated []*pb.ExtentClaim, err error) {
	audit, err := service.store.BeginAudit(claims)
	if err != nil {
		return claims, nil, err
	}
	mayDrop, err := service.beginDrop(group)
	if !mayDrop || len(set.Voters) == 0 || len(audit.Claims) == 0 {
		_, finishErr := audit.Finish(nil)
		return audit.Claims, nil, errors.Join(err, finishErr)
	}
	verdicts := slices.Repeat([]pb.ExtentVerdict{pb.ExtentVerdict_EXTENT_VERDICT_FREE}, len(audit.Claims))
	request := &pb.ExtentRequest{Kind: &pb.ExtentRequest_Inspect{Inspect: &pb.ExtentBatch{Claims: audit.Claims}}, ReplicaSet: set}
	mayBeReplicated := make([]bool, len(audit.Claims))
	maySkipVoter := len(set.Voters) >= sitemap.ReplicaCount && service.lacksHeadroom()
	for _, node := range set.Voters {
		received, err := service.callIndex(ctx, node, request)
		isSkipped := err != nil && maySkipVoter && service.config.Rebuild.IsNodeInactive(node)
		maySkipVoter = maySkipVoter && !isSkipped
		for index := range verdicts {
			mayBeReplicated[index] = mayBeReplicated[index] || err != nil || received.IsDurable[index]
			if !isSkipped && (err != nil || !received.IsDurable[index]) {
				verdicts[index] = pb.ExtentVerdict_EXTENT_VERDICT_KEEP
			}
		}
	}
	kept, err = service.finishAudit(audit, verdicts)
	return kept, selectClaims(audit.Claims, mayBeReplicated, false), err
}

// putReferencedReplicas gives the voters those claims that a file is known to need. This node has the last good replica
// if it was replaced while the other node of a write quorum had a damaged one, or an empty disk.
func (service *Service) putReferencedReplicas(ctx context.Context, claims []*pb.ExtentClaim) error {
	var referenced []*pb.ExtentClaim
	for index, verdict := range service.getVerdicts(ctx, claims) {
		if verdict == pb.ExtentVerdict_EXTENT_VERDICT_KEEP {
			referenced = append(referenced, claims[index])
		}
	}
	return service.putMissingReplicas(ctx, referenced, new(skippedReplicas))
}
