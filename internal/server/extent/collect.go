package extent

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
)

const (
	auditTimeout     = 15 * time.Second
	auditBatchLength = 512
	// spaceSweepClaimsPerSecond replaces computeSweepRate while less than lowSpaceBytes, or a quarter of the capacity, is available.
	spaceSweepClaimsPerSecond = 4096
	lowSpaceBytes             = 1 << 30
	// spaceSweepPauseFactor times the duration of such a sweep, or Intervals.AuditDelay if that is more, precedes the next.
	spaceSweepPauseFactor = 4
)

var errAwaitingSweep = errors.New("the node is short of space, and first frees its deleted extents")

// getVerdicts returns one verdict per claim, which is UNKNOWN if the Auditor fails.
func (service *Service) getVerdicts(ctx context.Context, claims []*pb.ExtentClaim) []pb.ExtentVerdict {
	if len(claims) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	verdicts, err := service.config.Auditor(ctx, claims)
	if err != nil || len(verdicts) != len(claims) {
		service.counters.auditFailureCount.Add(1)
		service.config.Logger.Debug("extent audit failed", "claim_count", len(claims), "verdict_count", len(verdicts), "error", err)
		return make([]pb.ExtentVerdict, len(claims))
	}
	return verdicts
}

// auditReplicas applies the Auditor's verdicts to those claims that the node has a replica of, and
// returns the ones that it has neither freed nor demoted.
func (service *Service) auditReplicas(ctx context.Context, claims []*pb.ExtentClaim) (kept []*pb.ExtentClaim, err error) {
	audit, err := service.store.BeginAudit(claims)
	if err != nil {
		return nil, err
	}
	return service.finishAudit(audit, service.getVerdicts(ctx, audit.Claims))
}

func (service *Service) finishAudit(audit *store.Audit, verdicts []pb.ExtentVerdict) (kept []*pb.ExtentClaim, err error) {
	result, err := audit.Finish(verdicts)
	service.counters.freedCount.Add(int64(result.FreedCount))
	service.counters.demotedCount.Add(int64(result.DemotedCount))
	return result.Kept, err
}

// sweepReplicas audits every replica once. It finds lost hints, extents that were never committed,
// and extents of groups that the node has left.
func (service *Service) sweepReplicas(ctx context.Context) error {
	return service.runSweep(ctx, store.ScanSweep, computeSweepRate(service.store.GetState()))
}

// isSpaceSweepDue reports whether deleted extents, whose hints this node has missed, may be about to fill it.
func (service *Service) isSpaceSweepDue() bool {
	if clock.Now() < clock.Instant(service.nextSpaceSweep.Load()) {
		return false
	}
	usage, err := service.space.getUsage()
	return err == nil && usage.UnusedBytes+usage.evictableBytes-service.space.pendingBytes.Load() < min(lowSpaceBytes, usage.CapacityBytes/4)
}

// sweepForSpace is a fast sweep, if one is due. Anti-entropy copies nothing until it has ended.
func (service *Service) sweepForSpace(ctx context.Context) error {
	if !service.isSpaceSweepDue() {
		return nil
	}
	startTime := clock.Now()
	err := errors.Join(service.runSweep(ctx, store.ScanSpace, spaceSweepClaimsPerSecond), service.space.enforceLimits())
	pause := spaceSweepPauseFactor * max(clock.Now().Sub(startTime), service.config.Intervals.AuditDelay)
	service.nextSpaceSweep.Store(int64(clock.Now().Add(pause)))
	return err
}

func (service *Service) runSweep(ctx context.Context, scan store.Scan, claimsPerSecond rate.Limit) error {
	limiter := rate.NewLimiter(claimsPerSecond, auditBatchLength)
	return service.scanReplicas(scan, auditBatchLength, func(claims []*pb.ExtentClaim) error {
		if err := limiter.WaitN(ctx, len(claims)); err != nil {
			return err
		}
		kept, err := service.auditReplicas(ctx, claims)
		_, dropErr := service.dropSurplusClaims(ctx, kept)
		return errors.Join(err, dropErr)
	})
}
