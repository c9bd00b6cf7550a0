package extent

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// PutReplicas makes each extent of group that this node has, and that the site still needs, durable on a write quorum. It is
// for an uncopied voter, whose log no other voter reads. hasDamage means that it has skipped a damaged replica.
func (service *Service) PutReplicas(ctx context.Context, group uint32) (hasDamage bool, err error) {
	if !service.store.IsVerified() {
		return false, errUnverifiedIndex
	}
	var isDamaged atomic.Bool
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
			if err := service.putMissingReplicas(ctx, claims, &isDamaged); err != nil || !page.HasMore {
				return err
			}
			cursor = page.Cursor
		}
	})
	return isDamaged.Load(), err
}

func (service *Service) putMissingReplicas(ctx context.Context, claims []*pb.ExtentClaim, isDamaged *atomic.Bool) error {
	missing, err := service.client.TouchClaims(ctx, claims)
	if err != nil {
		return err
	}
	var needed []*pb.ExtentClaim
	for index, verdict := range service.getVerdicts(ctx, missing) {
		if !store.IsRelease(verdict) {
			needed = append(needed, missing[index])
		}
	}
	return visitClaimsWithBudget(ctx, service.moveBytes.Weighted, needed, func(ctx context.Context, claim *pb.ExtentClaim) error {
		run := newWholeRun(claim.Extent)
		switch err := service.readReplica(claim.Extent, run); {
		case errors.Is(err, extentrpc.ErrCorrupt):
			isDamaged.Store(true)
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
