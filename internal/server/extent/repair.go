package extent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// maxRepairBytes bounds the extents that anti-entropy holds in memory, and separately those of CatchUp.
	maxRepairBytes = 32 << 20
	// repairBatchLength is the number of queued repairs that are attempted per Intervals.AntiEntropy,
	// if all fail.
	repairBatchLength = 64
	scrubBatchLength  = 64
)

// restoreMissingReplicas gives this node a durable replica of each claim of group that the site still needs.
// An extent that no sibling can serve is queued for repair. On success, the result is durable.
func (service *Service) restoreMissingReplicas(ctx context.Context, group uint32, claims []*pb.ExtentClaim) error {
	if len(claims) == 0 {
		return nil
	}
	missing, err := service.store.Confirm(claims)
	if err != nil || len(missing) == 0 {
		return err
	}
	// A sibling lists an extent until its own audit, so copying without a verdict would undo this node's.
	needed := service.selectNeededClaims(ctx, missing)
	isTouched, err := service.store.Touch(needed)
	if err != nil {
		return err
	}
	copyClaim := func(ctx context.Context, claim *pb.ExtentClaim) error {
		err := service.restoreFromSiblings(ctx, claim)
		if isWithoutGoodCopy(err) || hasCorruptCause(err) || extentrpc.IsDiskOffline(err) {
			return errors.Join(service.store.QueueRepair(claim), service.store.SyncIndex())
		}
		return err
	}
	if service.rebuilds.hasGroup(group) {
		return service.rebuilds.copyClaims(ctx, group, selectClaims(needed, isTouched, false), copyClaim)
	}
	// A voter that has only missed some puts is not paced, or it could stay behind the writers for good.
	return visitClaimsWithBudget(ctx, service.repairBytes, selectClaims(needed, isTouched, false), copyClaim)
}

// restoreQueuedReplicas succeeds once this node has each extent of group in its repair queue that the site needs, and of which a voter
// has a good replica or one on a disk that may return. A log cursor passes such an extent, so that the others are copied meanwhile.
func (service *Service) restoreQueuedReplicas(ctx context.Context, group uint32) error {
	if service.store.HasUnqueuedRepairs() {
		return errors.New("the node has yet to queue the replicas of an offline disk for repair")
	}
	return service.store.VisitRepairs(group, auditBatchLength, func(claims []*pb.ExtentClaim) error {
		return service.rebuilds.copyClaims(ctx, group, service.selectNeededClaims(ctx, claims), func(ctx context.Context, claim *pb.ExtentClaim) error {
			err := service.restoreFromSiblings(ctx, claim)
			if !extentrpc.IsDiskOffline(err) && (isWithoutGoodCopy(err) || hasCorruptCause(err)) {
				return nil
			}
			return err
		})
	})
}

// selectNeededClaims returns the claims that have no verdict which releases them.
func (service *Service) selectNeededClaims(ctx context.Context, claims []*pb.ExtentClaim) (needed []*pb.ExtentClaim) {
	for index, verdict := range service.getVerdicts(ctx, claims) {
		if !store.IsRelease(verdict) {
			needed = append(needed, claims[index])
		}
	}
	return needed
}

// isWithoutGoodCopy reports whether err is the answer of the voters that none of them can serve an extent.
func isWithoutGoodCopy(err error) bool {
	return errors.Is(err, extentrpc.ErrNotFound) || errors.Is(err, extentrpc.ErrCorrupt) || errors.Is(err, extentrpc.ErrInvalid)
}

// hasCorruptCause reports whether one voter has a damaged replica while others, such as this node during
// its catch-up or the node that it replaces, cannot say what they have.
func hasCorruptCause(err error) bool {
	unavailable, isFound := errors.AsType[*extentrpc.UnavailableError](err)
	return isFound && errors.Is(unavailable.Cause, extentrpc.ErrCorrupt)
}

// selectClaims returns the claims whose element of values equals selected.
func selectClaims(claims []*pb.ExtentClaim, values []bool, selected bool) []*pb.ExtentClaim {
	var result []*pb.ExtentClaim
	for index, claim := range claims {
		if values[index] == selected {
			result = append(result, claim)
		}
	}
	return result
}

func (service *Service) restoreFromSiblings(ctx context.Context, claim *pb.ExtentClaim) error {
	return service.restoreReplica(claim, func(run block.Run) error { return service.readFromSiblings(ctx, claim.Extent, run) })
}

// restoreReplica stores the extent that fill provides, unless a concurrent call or put has.
func (service *Service) restoreReplica(claim *pb.ExtentClaim, fill func(block.Run) error) error {
	_, err, _ := service.restores.Do(block.GetID(claim.Extent).String(), func() (any, error) {
		if missing, err := service.store.Confirm([]*pb.ExtentClaim{claim}); err != nil || len(missing) == 0 {
			return nil, err
		}
		if service.isLearnerWithoutHeadroom(claim.Extent) || !service.HasFreeSpace() {
			return nil, extentrpc.ErrNoSpace
		}
		if service.isSpaceSweepDue() {
			return nil, errAwaitingSweep
		}
		run := newWholeRun(claim.Extent)
		if err := fill(run); err != nil {
			return nil, err
		}
		// The concurrent copies have passed the first check together.
		if service.isLearnerWithoutHeadroom(claim.Extent) {
			return nil, extentrpc.ErrNoSpace
		}
		release, err := service.reserveForRestore(int64(len(run.Data)))
		if err != nil {
			return nil, err
		}
		defer release()
		if err := service.storeReservedReplica(&pb.ExtentPut{Claim: claim, Class: pb.Class_CLASS_MIGRATION}, run); err != nil {
			return nil, err
		}
		service.counters.repairedCount.Add(1)
		return nil, nil
	})
	return err
}

// isLearnerWithoutHeadroom reports whether this node is the learner of the group of extent, and has only the space for saves left.
// The site map then cancels the copy, but not before the node's next report, and not while the map group lacks a quorum.
func (service *Service) isLearnerWithoutHeadroom(extent *pb.Extent) bool {
	return slices.Contains(service.client.GetReplicas(extent).Learners, service.config.Node) && !service.makeCopyHeadroom()
}

func (service *Service) readFromSiblings(ctx context.Context, extent *pb.Extent, run block.Run) error {
	for _, blocks := range run.GetRange().Split(extentrpc.MaxReadBlockCount) {
		read := extentrpc.NewRead(extent, blocks, pb.Class_CLASS_MIGRATION)
		received, err := service.client.CallHolder(ctx, extentrpc.NewReadStoredRequest(read), read)
		if err != nil {
			return err
		}
		run.CopyFrom(received.GetRun(blocks.First))
		received.ReleaseBuffer()
	}
	return nil
}

// repairQueuedReplicas works through the repair queue until all repairs of a batch fail.
func (service *Service) repairQueuedReplicas(ctx context.Context) (firstErr error) {
	for {
		claims, err := service.store.ScanClaims(store.ScanRepair, repairBatchLength)
		if err != nil || len(claims) == 0 {
			return cmp.Or(err, firstErr)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if _, err := service.auditReplicas(ctx, claims); err != nil {
			return err
		}
		failures := make([]error, len(claims))
		var repairs sync.WaitGroup
		for index, verdict := range service.getVerdicts(ctx, claims) {
			// A failed disk queues millions of repairs, so they are paced like a rebuild.
			repairs.Go(func() {
				failures[index] = service.rebuilds.copyClaims(ctx, service.getGroup(claims[index].Extent), claims[index:index+1],
					func(ctx context.Context, claim *pb.ExtentClaim) error {
						return service.repairReplica(ctx, claim, verdict)
					})
			})
		}
		repairs.Wait()
		if firstErr = cmp.Or(firstErr, cmp.Or(failures...)); !slices.Contains(failures, nil) || len(claims) < repairBatchLength {
			return firstErr
		}
	}
}

// repairReplica takes each block from any good copy, so it succeeds even if every replica is damaged.
func (service *Service) repairReplica(ctx context.Context, claim *pb.ExtentClaim, verdict pb.ExtentVerdict) error {
	id, extent := block.GetID(claim.Extent), claim.Extent.CloneVT()
	extent.Site = service.config.Site
	if !store.IsRelease(verdict) {
		if !extentrpc.IsMember(service.client.GetReplicas(extent), service.config.Node) {
			service.lag.lostExtents.Delete(id)
			return service.dropQueuedRepair(service.getGroup(extent), id)
		}
		err := service.restoreReplica(claim, func(run block.Run) error {
			// The replicas of a failed disk must not take the space of saves. The site map moves extent groups away instead.
			if service.store.IsOffline(id) {
				if !service.makeCopyHeadroom() {
					return extentrpc.ErrNoSpace
				}
				if err := service.readFromSiblings(ctx, extent, run); !isWithoutGoodCopy(err) && !hasCorruptCause(err) {
					return err
				}
			}
			return service.readEachBlock(ctx, extent, run, pb.Class_CLASS_MIGRATION, new(atomic.Int64))
		})
		if isWithoutGoodCopy(err) {
			service.lag.lostExtents.Store(id, true)
		} else {
			service.lag.lostExtents.Delete(id)
		}
		if err != nil {
			return fmt.Errorf("repair extent %v: %w", id, err)
		}
	}
	service.lag.lostExtents.Delete(id)
	return service.store.FinishRepair(id)
}

// scrubReplicas verifies every replica once. The store queues the damaged ones for repair.
func (service *Service) scrubReplicas(ctx context.Context) error {
	limiter := rate.NewLimiter(minScrubBytesPerSecond, fragment.MaxExtentLength)
	return service.scanReplicas(store.ScanScrub, scrubBatchLength, func(claims []*pb.ExtentClaim) error {
		limiter.SetLimit(computeScrubRate(service.store.GetState()))
		for _, claim := range claims {
			if err := limiter.WaitN(ctx, max(int(claim.Extent.Length), block.Size)); err != nil {
				return err
			}
			if err := service.verifyReplica(claim.Extent); err != nil && !isWithoutGoodCopy(err) && !extentrpc.IsDiskOffline(err) {
				return err
			}
			service.counters.scrubbedBytes.Add(int64(claim.Extent.Length))
		}
		return nil
	})
}

// scanReplicas passes the rest of the current cycle of scan to visit, in batches.
func (service *Service) scanReplicas(scan store.Scan, batchLength int, visit func([]*pb.ExtentClaim) error) error {
	for {
		claims, err := service.store.ScanClaims(scan, batchLength)
		if err != nil || len(claims) == 0 {
			return err
		}
		if err := visit(claims); err != nil || len(claims) < batchLength {
			return err
		}
	}
}

// verifyReplica waits for a stalled disk only until that goes offline.
func (service *Service) verifyReplica(extent *pb.Extent) error {
	return service.store.RunRead(block.GetID(extent), func() error { return service.verifyBlocks(extent) })
}

func (service *Service) verifyBlocks(extent *pb.Extent) error {
	buffer := transport.GetBuffer(extentrpc.MaxReadBlockCount * block.Size)
	defer transport.PutBuffer(buffer)
	for _, blocks := range block.GetCoveringRange(0, extent.Length).Split(extentrpc.MaxReadBlockCount) {
		if err := service.readReplica(extent, block.NewEmptyRun(blocks, buffer[:blocks.GetLength(extent.Length)])); err != nil {
			return err
		}
	}
	return nil
}
