package extent

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/cache"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// maxUnsavedRecordBytes bounds the records that are on their way to one node. Further ones are not saved there.
	maxUnsavedRecordBytes = 64 << 20
	// Beyond recordBurst, a node gets recordsPerSecond from each other one. Nobody waits for them, and saving a record three
	// times costs more CPU time than fetching it. See journal/pointer-repair.md.
	recordBurst      = 2048
	recordsPerSecond = 1024
	// maxRecordCount is the length of one request.
	maxRecordCount = 256
	// maxRecordBatchBytes bounds the records of one index update, for which reads of the cache may wait.
	maxRecordBatchBytes = 64 << 10
)

// recordBudget limits the records for one node.
type recordBudget struct {
	unsavedBytes *semaphore.Weighted
	limiter      *rate.Limiter
}

// SaveGrants copies grants on other sites' fragments into the cache of each of nodes, so that the next
// leader of their shard has them. It does not block, and any copy may be lost. Nobody may modify grants.
func (service *Service) SaveGrants(nodes []uint32, grants []*pb.Grant) {
	go service.runUnlessClosed(service.ctx, func(context.Context) error { //nolint:errcheck // A closed service saves nothing.
		for chunk := range slices.Chunk(grants, maxRecordCount) {
			batch := &pb.CacheRecords{}
			for _, grant := range chunk {
				batch.Records = append(batch.Records, &pb.CacheRecord{Fragment: grant.Inode.Id, Content: extentrpc.EncodeMessage(grant, nil)[0]})
			}
			request := &pb.ExtentRequest{Kind: &pb.ExtentRequest_CacheRecords{CacheRecords: batch}}
			parts := extentrpc.EncodeMessage(request, nil)
			for _, node := range nodes {
				service.startRecordTransfer(node, request, parts)
			}
		}
		return nil
	})
}

func (service *Service) startRecordTransfer(node uint32, request *pb.ExtentRequest, parts [][]byte) {
	stored, _ := service.recordBudgets.LoadOrStore(node, &recordBudget{semaphore.NewWeighted(maxUnsavedRecordBytes), rate.NewLimiter(recordsPerSecond, recordBurst)})
	budget, weight := stored.(*recordBudget), max(int64(len(parts[0])), minBudgetWeight)
	if !budget.unsavedBytes.TryAcquire(weight) {
		service.counters.cacheFailureCount.Add(1)
		return
	}
	service.workers.Go(func() {
		defer budget.unsavedBytes.Release(weight)
		if budget.limiter.WaitN(service.ctx, len(request.GetCacheRecords().Records)) != nil {
			return // The service is closing.
		}
		ctx, cancel := context.WithTimeout(service.ctx, fragment.RefusalTimeout)
		defer cancel()
		if _, err := service.client.CallNode(ctx, node, extentrpc.LaneBackground, request, parts); err != nil {
			service.counters.cacheFailureCount.Add(1)
			service.config.Logger.Debug("cannot cache listings and small files", "error", err)
		}
	})
}

func (service *Service) handleCacheRecords(records []*pb.CacheRecord) error {
	for len(records) > 0 {
		count, byteCount := 1, cache.GetRecordBytes(len(records[0].Content))
		for ; count < len(records) && byteCount+cache.GetRecordBytes(len(records[count].Content)) <= maxRecordBatchBytes; count++ {
			byteCount += cache.GetRecordBytes(len(records[count].Content))
		}
		release, err := service.space.reserveCache(byteCount, cache.Read)
		if err == nil {
			err = service.space.writeCache(int(byteCount), func() error { return service.cache.WriteRecords(records[:count]) })
			release()
		}
		if err != nil && !errors.Is(err, cache.ErrRefused) {
			return err
		}
		records = records[count:]
	}
	return nil
}

// RestoreGrants returns what this node has kept of SaveGrants for fragments, up to maxBytes. It may be outdated.
func (service *Service) RestoreGrants(fragments []uint64, maxBytes int) (grants []*pb.Grant) {
	_ = service.runUnlessClosed(service.ctx, func(context.Context) error { // A closed service has none.
		for _, id := range fragments {
			finishRead := service.config.ReadMeter.StartRead()
			content, grant := service.cache.ReadRecord(id, maxBytes), &pb.Grant{}
			finishRead()
			if grant.UnmarshalVTUnsafe(content) == nil && grant.Inode != nil && grant.Inode.Id == id {
				grants, maxBytes = append(grants, grant), maxBytes-len(content)
			}
		}
		return nil
	})
	return grants
}
