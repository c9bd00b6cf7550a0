package extent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/block"
)

const (
	// maxStageBytes bounds the extents that all Stage and CopySlices calls of a node hold in memory. An extent is
	// held during its WAN read and its fsyncs.
	maxStageBytes = 64 << 20
	// maxConcurrentTouchCount bounds the batches of one Stage call that are in progress.
	maxConcurrentTouchCount = 32
)

// Stage makes extents durable on a majority of their replicas at this site, and exempts those
// replicas from earlier audits. It transfers only the bytes that the site has neither as replicas
// nor in its cache, from Extent.site. It is idempotent. In a background class, which no save
// waits for, it leaves each node fragment.MoveHeadroomPercent of its capacity.
func (service *Service) Stage(ctx context.Context, claims []*pb.ExtentClaim, class pb.Class) error {
	if err := validateClaims(claims); err != nil {
		return err
	}
	return service.runUnlessClosed(ctx, func(ctx context.Context) error {
		missing, err := service.touchClaims(ctx, claims)
		if err != nil {
			return err
		}
		return visitClaimsWithBudget(ctx, service.stageBytes, missing, func(ctx context.Context, claim *pb.ExtentClaim) error {
			run := newWholeRun(claim.Extent)
			if err := service.client.readBlocks(ctx, claim.Extent, run.GetRange(), class, run.CopyFrom); err != nil {
				return err
			}
			put := &pb.ExtentPut{Claim: claim, Class: class}
			if isBackground(class) {
				put.HeadroomPercent = fragment.MoveHeadroomPercent
			}
			if _, err := service.client.putRun(ctx, put, run); err != nil {
				return err
			}
			service.counters.stagedBytes.Add(int64(len(run.Data)))
			return nil
		})
	})
}

// touchClaims touches the existing replicas and returns the claims for which they are no quorum.
func (service *Service) touchClaims(ctx context.Context, claims []*pb.ExtentClaim) ([]*pb.ExtentClaim, error) {
	var mutex sync.Mutex
	isSettled := map[block.ID]bool{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentTouchCount)
	for shard, shardClaims := range groupByShard(claims, service.config.ShardCount) {
		for batch := range slices.Chunk(shardClaims, maxBatchLength) {
			group.Go(func() error {
				request := &pb.ExtentRequest{Kind: &pb.ExtentRequest_Touch{Touch: &pb.ExtentBatch{Claims: batch}}}
				call, err := service.client.callQuorum(ctx, shard, request, nil)
				if err != nil {
					return fmt.Errorf("stage extents of shard %d: %w", shard, err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				for index, claim := range batch {
					isSettled[block.GetID(claim.Extent)] = isWriteQuorum(call.request.ReplicaSet, func(node uint32) bool {
						return call.hasResponse(node) && call.responses[node].IsDurable[index]
					})
				}
				return nil
			})
		}
	}
	err := group.Wait()
	return slices.DeleteFunc(slices.Clone(claims), func(claim *pb.ExtentClaim) bool {
		id := block.GetID(claim.Extent)
		wasSettled := isSettled[id]
		// A repeated claim is copied once.
		isSettled[id] = true
		return wasSettled
	}), err
}

func newWholeRun(extent *pb.Extent) block.Run {
	return block.NewEmptyRun(block.GetCoveringRange(0, extent.Length), make([]byte, extent.Length))
}

// visitClaimsWithBudget runs visit concurrently for as many claims as budget has bytes for, in
// order, until the first error.
func visitClaimsWithBudget(ctx context.Context, budget *semaphore.Weighted, claims []*pb.ExtentClaim, visit func(context.Context, *pb.ExtentClaim) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	for _, claim := range claims {
		weight := max(int64(claim.Extent.Length), block.Size)
		if err := budget.Acquire(groupContext, weight); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer budget.Release(weight)
			return visit(groupContext, claim)
		})
	}
	return group.Wait()
}
