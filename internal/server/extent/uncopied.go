package extent

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// PutReplicas makes each extent of group that this node has, and that the site still needs, durable on a write quorum. It is
// for an uncopied voter, whose log no other voter reads. hasDamage means that it has skipped a damaged replica.
// It puts what it can, and fails after Intervals.AuditDelay, while a disk that is offline or unread may have further extents.
func (service *Service) PutReplicas(ctx context.Context, group uint32) (hasDamage bool, err error) {
	if !service.store.IsVerified() {
		return false, errUnverifiedIndex
	}
	var skipped skippedReplicas
	skipped.isOffline.Store(service.mayLackLogEntries(group))
	err = service.runUnlessClosed(ctx, func(ctx context.Context) error {
		isVisited := map[block.ID]bool{} // A touch moves its entry to the end of the log.
		for cursor := (&pb.ExtentLogCursor{Group: group}); ; {
			page, err := service.store.ListLog(cursor, 0)
			if err != nil {
				return err
			}
			claims := slices.DeleteFunc(page.Claims, func(claim *pb.ExtentClaim) bool { return isVisited[block.GetID(claim.Extent)] })
			for _, claim := range claims {
				isVisited[block.GetID(claim.Extent)] = true
			}
			if err := service.putMissingReplicas(ctx, claims, &skipped); err != nil || !page.HasMore {
				return err
			}
			cursor = page.Cursor
		}
	})
	if err == nil && skipped.isOffline.Load() {
		err = errors.Join(errUnreadDisks, clock.SleepFor(ctx, service.config.Intervals.AuditDelay))
	}
	return skipped.isDamaged.Load(), err
}

// skippedReplicas has the reasons for which putMissingReplicas has omitted replicas.
type skippedReplicas struct{ isDamaged, isOffline atomic.Bool }

func (service *Service) putMissingReplicas(ctx context.Context, claims []*pb.ExtentClaim, skipped *skippedReplicas) error {
	missing, err := service.client.TouchClaims(ctx, claims)
	if err != nil {
		return err
	}
	return visitClaimsWithBudget(ctx, service.moveBytes.Weighted, service.selectNeededClaims(ctx, missing), func(ctx context.Context, claim *pb.ExtentClaim) error {
		run := newWholeRun(claim.Extent)
		switch err := service.readReplica(claim.Extent, run); {
		case errors.Is(err, extentrpc.ErrCorrupt):
			skipped.isDamaged.Store(true)
			return nil
		case extentrpc.IsDiskOffline(err):
			skipped.isOffline.Store(true)
			return nil
		case errors.Is(err, extentrpc.ErrNotFound): // An audit has freed it meanwhile.
			return nil
		case err != nil:
			return err
		}
		_, err := service.client.PutRun(ctx, &pb.ExtentPut{Claim: claim, Class: pb.Class_CLASS_MIGRATION}, run)
		return err
	})
}
