package extent

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/gateway"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// maxHintCount bounds each of the two queues. The sweep covers the hints that are dropped.
	maxHintCount = 1 << 18
	// maxHintAttemptCount is how often a hinted replica is audited while it is kept.
	maxHintAttemptCount     = 4
	maxConcurrentAuditCount = 8
)

// hintQueues holds the audit hints that wait for delivery or for their audit.
type hintQueues struct {
	mutex sync.Mutex
	// outgoing has outgoingCount claims in total, by site.
	outgoing      map[uint32][]*pb.ExtentClaim
	outgoingCount int
	// incoming has incomingCount claims in total, ordered by dueTime.
	incoming      []hintBatch
	incomingCount int
}

type hintBatch struct {
	claims       []*pb.ExtentClaim
	dueTime      time.Time
	attemptCount int
	// isTakenEarly states that takeNewClaims has returned the claims.
	isTakenEarly bool
}

// SuggestAudit hints that site probably no longer needs claims, which the caller must not modify
// afterwards. It never blocks.
func (service *Service) SuggestAudit(site uint32, claims []*pb.ExtentClaim) {
	if service.checkRemoval(site) != nil {
		return
	}
	hints := &service.hints
	hints.mutex.Lock()
	defer hints.mutex.Unlock()
	if hints.outgoing == nil {
		hints.outgoing = map[uint32][]*pb.ExtentClaim{}
	}
	claims = claims[:min(len(claims), maxHintCount-hints.outgoingCount)]
	hints.outgoing[site] = append(hints.outgoing[site], claims...)
	hints.outgoingCount += len(claims)
}

// deliverHints sends the outgoing hints once. A site that fails loses the rest of its hints.
func (service *Service) deliverHints(ctx context.Context) error {
	hints := &service.hints
	hints.mutex.Lock()
	outgoing := hints.outgoing
	hints.outgoing, hints.outgoingCount = nil, 0
	hints.mutex.Unlock()
	var group errgroup.Group
	for site, claims := range outgoing {
		group.Go(func() error {
			for batch := range slices.Chunk(removeDuplicateClaims(claims), extentrpc.MaxBatchLength) {
				if _, err := service.callSite(ctx, site, gateway.NewPriority(pb.Class_CLASS_MIGRATION), newHintRequest(batch)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// removeDuplicateClaims keeps the first claim of each extent. Each copy of a file hints at the extents that they all share.
func removeDuplicateClaims(claims []*pb.ExtentClaim) []*pb.ExtentClaim {
	isSeen := map[block.ID]bool{}
	return slices.DeleteFunc(claims, func(claim *pb.ExtentClaim) bool {
		id := block.GetID(claim.Extent)
		isDuplicate := isSeen[id]
		isSeen[id] = true
		return isDuplicate
	})
}

func newHintRequest(claims []*pb.ExtentClaim) *pb.ExtentRequest {
	return &pb.ExtentRequest{Kind: &pb.ExtentRequest_SuggestAudit{SuggestAudit: &pb.ExtentBatch{Claims: claims}}}
}

// distributeHints sends each claim to its replicas at this site.
func (service *Service) distributeHints(ctx context.Context, claims []*pb.ExtentClaim) {
	claimsByNode := map[uint32][]*pb.ExtentClaim{}
	for group, groupClaims := range service.client.GroupClaims(claims) {
		for _, node := range extentrpc.ListMembers(service.config.Shards.GetReplicas(group)) {
			claimsByNode[node] = append(claimsByNode[node], groupClaims...)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, fragment.RefusalTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for node, nodeClaims := range claimsByNode {
		calls.Go(func() {
			request := newHintRequest(nodeClaims)
			if _, err := service.client.CallNode(ctx, node, extentrpc.LaneWrite, request, extentrpc.EncodeMessage(request, nil)); err != nil {
				service.config.Logger.Debug("audit hints are lost", "claim_count", len(nodeClaims), "error", err)
			}
		})
	}
	calls.Wait()
}

func (service *Service) handleSuggestAudit(claims []*pb.ExtentClaim) error {
	err := extentrpc.ValidateClaims(claims)
	if err == nil {
		service.queueAudit(claims, 0)
	}
	return err
}

func (service *Service) queueAudit(claims []*pb.ExtentClaim, attemptCount int) {
	hints := &service.hints
	hints.mutex.Lock()
	defer hints.mutex.Unlock()
	for batch := range slices.Chunk(claims[:min(len(claims), maxHintCount-hints.incomingCount)], auditBatchLength) {
		hints.incoming = append(hints.incoming, hintBatch{batch, time.Now().Add(service.config.Intervals.AuditDelay), attemptCount, false})
		hints.incomingCount += len(batch)
	}
}

func (hints *hintQueues) takeDueBatch() (batch hintBatch, isFound bool) {
	hints.mutex.Lock()
	defer hints.mutex.Unlock()
	if len(hints.incoming) == 0 || time.Now().Before(hints.incoming[0].dueTime) {
		return hintBatch{}, false
	}
	batch, hints.incoming[0] = hints.incoming[0], hintBatch{}
	hints.incoming = hints.incoming[1:]
	hints.incomingCount -= len(batch.claims)
	return batch, true
}

// takeNewClaims returns the claims that have had no audit, and that it has not returned before. They stay queued.
func (hints *hintQueues) takeNewClaims() (claims []*pb.ExtentClaim) {
	hints.mutex.Lock()
	defer hints.mutex.Unlock()
	for index := range hints.incoming {
		if batch := &hints.incoming[index]; batch.attemptCount == 0 && !batch.isTakenEarly {
			claims, batch.isTakenEarly = append(claims, batch.claims...), true
		}
	}
	slices.Reverse(claims) // Those of the latest discard come first, in case the audits time out.
	return claims
}

// auditHints audits the hints that are due. An audit may wait for a WAN round trip, so several overlap.
func (service *Service) auditHints(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentAuditCount)
	for ctx.Err() == nil {
		batch, isFound := service.hints.takeDueBatch()
		if !isFound {
			break
		}
		group.Go(func() error {
			kept, err := service.auditReplicas(ctx, batch.claims)
			if batch.attemptCount+1 < maxHintAttemptCount {
				service.queueAudit(kept, batch.attemptCount+1)
			}
			return err
		})
	}
	return group.Wait()
}
