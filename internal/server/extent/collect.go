package extent

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	auditTimeout     = 15 * time.Second
	auditBatchLength = 512
	// sweepClaimsPerSecond audits 10 million replicas in 22 hours.
	sweepClaimsPerSecond = 128
)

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
// and extents of shards that the node has left.
func (service *Service) sweepReplicas(ctx context.Context) error {
	limiter := rate.NewLimiter(sweepClaimsPerSecond, auditBatchLength)
	return service.scanReplicas(store.ScanSweep, auditBatchLength, func(claims []*pb.ExtentClaim) error {
		if err := limiter.WaitN(ctx, len(claims)); err != nil {
			return err
		}
		kept, err := service.auditReplicas(ctx, claims)
		for shard, shardClaims := range extentrpc.GroupByShard(kept, service.config.ShardCount) {
			if set := service.config.Shards.GetReplicas(shard); !extentrpc.IsMember(set, service.config.Node) {
				err = errors.Join(err, service.dropSurplusReplicas(ctx, shard, set, shardClaims))
			}
		}
		return err
	})
}

// dropSurplusReplicas frees the claims that every voter of set has. This node is not in set.
func (service *Service) dropSurplusReplicas(ctx context.Context, shard uint32, set *pb.ExtentReplicaSet, claims []*pb.ExtentClaim) error {
	service.cursorMutex.Lock()
	defer service.cursorMutex.Unlock()
	if len(set.Voters) == 0 || extentrpc.IsMember(service.config.Shards.GetReplicas(shard), service.config.Node) {
		return nil
	}
	// If the node rejoins the shard, it must read the logs from their start.
	if err := service.store.ResetCursors(shard); err != nil {
		return err
	}
	audit, err := service.store.BeginAudit(claims)
	if err != nil {
		return err
	}
	verdicts := slices.Repeat([]pb.ExtentVerdict{pb.ExtentVerdict_EXTENT_VERDICT_FREE}, len(audit.Claims))
	request := &pb.ExtentRequest{Kind: &pb.ExtentRequest_Inspect{Inspect: &pb.ExtentBatch{Claims: audit.Claims}}, ReplicaSet: set}
	for _, node := range set.Voters {
		received, err := service.client.CallNode(ctx, node, extentrpc.LaneWrite, request, extentrpc.EncodeMessage(request, nil))
		for index := range verdicts {
			if err != nil || !received.IsDurable[index] {
				verdicts[index] = pb.ExtentVerdict_EXTENT_VERDICT_KEEP
			}
		}
	}
	_, err = service.finishAudit(audit, verdicts)
	return err
}
