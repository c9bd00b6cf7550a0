package extent

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// stagedPutDuration is about how long the largest extent takes to cross an idle LAN and become durable. Its bytes occupy
// their window for that and a round trip, so a window that followed the round trip alone would not grow.
const stagedPutDuration = 100 * time.Millisecond

// Stage makes extents durable on a majority of their replicas at this site, and exempts those
// replicas from earlier audits. It transfers only the bytes that the site has neither as replicas
// nor in its cache, from Extent.site. It is idempotent. In a background class, which no save
// waits for, it leaves each node fragment.MoveHeadroomPercent of its capacity.
func (service *Service) Stage(ctx context.Context, claims []*pb.ExtentClaim, class pb.Class) error {
	if err := extentrpc.ValidateClaims(claims); err != nil {
		return err
	}
	return service.runUnlessClosed(ctx, func(ctx context.Context) error {
		missing, err := service.client.TouchClaims(ctx, claims)
		if err != nil {
			return err
		}
		budget := service.saveBytes
		if extentrpc.IsBackground(class) {
			budget = service.moveBytes
		}
		return visitClaimsWithBudget(ctx, budget.Weighted, missing, func(ctx context.Context, claim *pb.ExtentClaim) error {
			return service.stageExtent(ctx, claim, class, budget)
		})
	})
}

// stageExtent copies the extent of claim, and counts it in budget.
func (service *Service) stageExtent(ctx context.Context, claim *pb.ExtentClaim, class pb.Class, budget *linkWindow) error {
	extent := claim.Extent
	run := block.NewEmptyRun(block.GetCoveringRange(0, extent.Length), transport.GetBuffer(int(extent.Length)))
	if err := service.client.ReadBlocks(ctx, extent, run.GetRange(), class, run.CopyFrom); err != nil {
		return err
	}
	put := &pb.ExtentPut{Claim: claim, Class: class}
	if extentrpc.IsBackground(class) {
		put.HeadroomPercent = fragment.MoveHeadroomPercent
	}
	waitForTransfers, err := service.client.PutRun(ctx, put, run)
	if err != nil {
		return err
	}
	go func() {
		waitForTransfers()
		transport.PutBuffer(run.Data)
	}()
	if roundTripTime := service.config.Gateway.GetRoundTripTime(extent.Site); roundTripTime > 0 {
		budget.recordArrival(int64(extent.Length), roundTripTime+stagedPutDuration, clock.Now())
	}
	service.counters.stagedBytes.Add(int64(extent.Length))
	return nil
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
