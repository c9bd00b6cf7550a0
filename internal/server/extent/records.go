package extent

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/cache"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// maxUnsavedRecordBytes bounds the records that are on their way to one node. Further ones are not saved there.
const maxUnsavedRecordBytes = 64 << 20

// SaveGrants copies grants on other sites' fragments into the cache of each of nodes, so that the next
// leader of their shard has them. It does not block, and any copy may be lost. Nobody may modify grants.
func (service *Service) SaveGrants(nodes []uint32, grants []*pb.Grant) {
	go service.runUnlessClosed(service.ctx, func(context.Context) error { //nolint:errcheck // A closed service saves nothing.
		batch := &pb.CacheRecords{}
		for _, grant := range grants {
			batch.Records = append(batch.Records, &pb.CacheRecord{Fragment: grant.Inode.Id, Content: extentrpc.EncodeMessage(grant, nil)[0]})
		}
		request := &pb.ExtentRequest{Kind: &pb.ExtentRequest_CacheRecords{CacheRecords: batch}}
		parts := extentrpc.EncodeMessage(request, nil)
		for _, node := range nodes {
			service.startRecordTransfer(node, request, parts)
		}
		return nil
	})
}

func (service *Service) startRecordTransfer(node uint32, request *pb.ExtentRequest, parts [][]byte) {
	stored, _ := service.recordBudgets.LoadOrStore(node, semaphore.NewWeighted(maxUnsavedRecordBytes))
	budget, weight := stored.(*semaphore.Weighted), max(int64(len(parts[0])), minBudgetWeight)
	if !budget.TryAcquire(weight) {
		service.counters.cacheFailureCount.Add(1)
		return
	}
	service.workers.Go(func() {
		defer budget.Release(weight)
		ctx, cancel := context.WithTimeout(service.ctx, fragment.RefusalTimeout)
		defer cancel()
		if _, err := service.client.CallNode(ctx, node, extentrpc.LaneBackground, request, parts); err != nil {
			service.counters.cacheFailureCount.Add(1)
			service.config.Logger.Debug("cannot cache listings and small files", "error", err)
		}
	})
}

func (service *Service) handleCacheRecords(records []*pb.CacheRecord) error {
	for _, record := range records {
		release, err := service.space.reserveCache(int64(len(record.Content)), cache.Read)
		if err == nil {
			err = service.space.writeCache(len(record.Content), func() error { return service.cache.WriteRecord(record.Fragment, record.Content) })
			release()
		}
		if err != nil && !errors.Is(err, cache.ErrRefused) {
			return err
		}
	}
	return nil
}

// RestoreGrants returns what this node has kept of SaveGrants for fragments, up to maxBytes. It may be outdated.
func (service *Service) RestoreGrants(fragments []uint64, maxBytes int) (grants []*pb.Grant) {
	_ = service.runUnlessClosed(service.ctx, func(context.Context) error { // A closed service has none.
		for _, id := range fragments {
			content, grant := service.cache.ReadRecord(id, maxBytes), &pb.Grant{}
			if grant.UnmarshalVTUnsafe(content) == nil && grant.Inode != nil && grant.Inode.Id == id {
				grants, maxBytes = append(grants, grant), maxBytes-len(content)
			}
		}
		return nil
	})
	return grants
}
