package extent

import (
	"context"
	"errors"
	"reflect"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// batchLinger is how long a batch that could be answered waits for its other reads. It covers reads from a working disk.
	batchLinger = 3 * time.Millisecond
	// maxDetachedBytes bounds the reads that continue whether or not a batch waits for them. Further ones fail.
	maxDetachedBytes = maxWindowBytes
)

var errTooManyDetachedReads = errors.New("the reads of batches in progress exceed maxDetachedBytes")

// sharedBatch is the references of one read_batch.
type sharedBatch struct {
	reads []*sharedRead
	// unfinished has the reads that had no result at the start, in order.
	unfinished []*sharedRead
	isPopular  bool
}

// handleReadBatch costs one lookup for a read whose response is in memory, and copies no block.
func (service *Service) handleReadBatch(ctx context.Context, request *pb.ExtentReadBatch) (extentrpc.Response, error) {
	byteCount, err := extentrpc.ValidateReadBatch(request)
	if err != nil {
		return extentrpc.Response{}, err
	}
	service.countDemand(request.Reads[0].Class)
	if err := transport.ReserveResponse(ctx, int(byteCount), true); err != nil {
		return extentrpc.Response{}, err
	}
	batch := service.startBatch(request, byteCount)
	if len(batch.unfinished) > 0 {
		needsResult := len(batch.unfinished) == len(batch.reads) && (request.Waits || batch.isPopular)
		if err := waitForReads(ctx, batch.unfinished, needsResult); err != nil {
			service.sharedReads.releaseReads(batch.reads...)
			return extentrpc.Response{}, err
		}
	}
	return service.buildBatchResponse(batch), nil
}

func (service *Service) startBatch(request *pb.ExtentReadBatch, byteCount int64) sharedBatch {
	table, batch, now := service.sharedReads, sharedBatch{reads: make([]*sharedRead, len(request.Reads))}, time.Now()
	var popularBytes int64
	var newIndexes []int
	table.mutex.Lock()
	for index, read := range request.Reads {
		shared, isNew := table.acquireReadLocked(makeAttemptKey(read, true), now, !request.IsRepeated)
		if batch.reads[index] = shared; isNew {
			shared.referenceCount++
			newIndexes = append(newIndexes, index)
		}
		if !shared.hasResult() {
			batch.unfinished = append(batch.unfinished, shared)
		}
		if shared.isPopularLocked() {
			popularBytes += extentrpc.GetReadLength(read)
		}
	}
	table.mutex.Unlock()
	for _, index := range newIndexes {
		service.workers.Go(func() { service.runDetachedRead(request.Reads[index], batch.reads[index]) })
	}
	batch.isPopular = 2*popularBytes > byteCount
	return batch
}

// runDetachedRead finishes shared, and releases one reference to it.
func (service *Service) runDetachedRead(read *pb.ExtentRead, shared *sharedRead) {
	weight := max(extentrpc.GetReadLength(read), minBudgetWeight)
	response, err := extentrpc.Response{}, errTooManyDetachedReads
	if service.detachedBytes.TryAcquire(weight) {
		response, err = service.respondToRead(service.ctx, read, true)
		service.detachedBytes.Release(weight)
	}
	service.sharedReads.finishRead(shared, response, err)
	service.sharedReads.releaseReads(shared)
}

func (shared *sharedRead) hasResult() bool { return isClosed(shared.done) }

// waitForReads waits up to batchLinger for all reads. With needsResult, that time begins at the first result of any.
func waitForReads(ctx context.Context, reads []*sharedRead, needsResult bool) error {
	if needsResult {
		transport.SuspendReservation(ctx)
		if err := waitForAnyRead(ctx, reads); err != nil {
			return err
		}
	}
	linger := time.NewTimer(batchLinger)
	defer linger.Stop()
	for _, shared := range reads {
		select {
		case <-shared.done:
		case <-linger.C:
			return nil
		}
	}
	return nil
}

func waitForAnyRead(ctx context.Context, reads []*sharedRead) error {
	cases := []reflect.SelectCase{{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(ctx.Done())}}
	for _, shared := range reads {
		cases = append(cases, reflect.SelectCase{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(shared.done)})
	}
	reflect.Select(cases)
	return ctx.Err()
}

// buildBatchResponse takes over the references of batch.
func (service *Service) buildBatchResponse(batch sharedBatch) extentrpc.Response {
	table, count := service.sharedReads, len(batch.reads)
	response := extentrpc.Response{
		ExtentResponse: &pb.ExtentResponse{
			IsPopular: batch.isPopular, ReadStates: make([]pb.ExtentReadState, count), ReadWanBytes: make([]int64, count), Checksums: make([]uint32, 0, count),
		},
		DataParts: make([][]byte, 0, count), Release: func() { table.releaseReads(batch.reads...) },
	}
	var sharedBytes int64
	table.mutex.Lock()
	for index, shared := range batch.reads {
		switch {
		case !shared.hasResult():
			response.ReadStates[index] = pb.ExtentReadState_EXTENT_READ_STATE_PENDING
		case shared.err != nil:
			response.ReadStates[index] = pb.ExtentReadState_EXTENT_READ_STATE_FAILED
		default:
			var isFirst bool
			if response.ReadWanBytes[index], isFirst = shared.deliverLocked(); !isFirst {
				sharedBytes += int64(len(shared.response.Data))
			}
			response.Checksums, response.DataParts = append(response.Checksums, shared.response.Checksums...), append(response.DataParts, shared.response.Data)
		}
	}
	table.mutex.Unlock()
	service.counters.cacheHitBytes.Add(sharedBytes)
	return response
}
