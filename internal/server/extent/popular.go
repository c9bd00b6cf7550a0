package extent

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// All clients of a site ask the same node for an extent, so that it crosses the WAN and fills a cache once. When a farm
// starts, that node's network interface would limit them all. It therefore serves the first readsPerNode reads of each MiB,
// and redirects each further readsPerNode to another node, which gets the blocks from it once and keeps them in memory.
const (
	readsPerNode = 12
	// The count of a MiB starts again after popularityTimeout without a read. A node counts maxCountedSpans at a time.
	popularityTimeout = 2 * time.Second
	maxCountedSpans   = 4096
	// maxPopularBytes bounds the blocks in memory. Each is needed only while its reads are redirected here.
	maxPopularBytes = 128 << 20
)

// popularKey is a block, or the first one of a block.ExcerptSpan.
type popularKey struct {
	extent        block.ID
	length, index uint32
}

type spanPopularity struct {
	// blockCount is the sum over the reads.
	blockCount uint32
	lastRead   clock.Instant
}

// popularBlocks counts the reads that this node may redirect, and has the blocks of those that are redirected to it.
type popularBlocks struct {
	fetches singleflight.Group

	mutex sync.Mutex
	spans *simplelru.LRU[popularKey, spanPopularity]
	// blocks has the run with which each block came. Runs are immutable.
	blocks       *simplelru.LRU[popularKey, block.Run]
	lastRedirect clock.Instant
}

func newPopularBlocks() *popularBlocks {
	spans, _ := simplelru.NewLRU[popularKey, spanPopularity](maxCountedSpans, nil) // Fails only for a size below 1.
	blocks, _ := simplelru.NewLRU[popularKey, block.Run](maxPopularBytes/block.Size, nil)
	return &popularBlocks{spans: spans, blocks: blocks}
}

// countRead returns the key of the span of read, and how often all blocks of that have been read lately.
func (popular *popularBlocks) countRead(read *pb.ExtentRead) (key popularKey, readCount uint32) {
	first := read.FirstBlock - read.FirstBlock%extentrpc.MaxReadBlockCount
	key = popularKey{block.GetID(read.Extent), read.Extent.Length, first}
	popular.mutex.Lock()
	defer popular.mutex.Unlock()
	span, _ := popular.spans.Get(key)
	now := clock.Now()
	if now.Sub(span.lastRead) > popularityTimeout {
		span.blockCount = 0
	}
	popular.spans.Add(key, spanPopularity{span.blockCount + extentrpc.GetBlocks(read).GetCount(), now})
	return key, span.blockCount / min(block.GetCoveringRange(0, key.length).End-first, extentrpc.MaxReadBlockCount)
}

// selectRedirect returns the node that should serve read instead of this one, or 0.
func (service *Service) selectRedirect(read *pb.ExtentRead) uint32 {
	if !read.GetAcceptsRedirect() || read.IsHedge || read.Excerpt != nil || extentrpc.ValidateRead(read, extentrpc.MaxReadBlockCount) != nil {
		return 0
	}
	key, readCount := service.popular.countRead(read)
	if readCount < readsPerNode {
		return 0
	}
	// The voters of a pseudo-random extent are working nodes, in proportion to their capacities.
	hash := key.extent.ComputeHash(uint64(key.index)<<32 | uint64(readCount/readsPerNode))
	voters := service.client.GetReplicas(&pb.Extent{Mount: hash}).Voters
	if len(voters) == 0 {
		return 0
	}
	if node := voters[hash%uint64(len(voters))]; node != service.config.Node && !service.config.Shards.IsDegraded(node) {
		return node
	}
	return 0
}

// findBlocks returns blocks of extent if they are all in memory. It copies them only if they came in several runs.
func (popular *popularBlocks) findBlocks(extent *pb.Extent, blocks block.Range) (found block.Run, isHit bool) {
	var sources []block.Run
	popular.mutex.Lock()
	popular.lastRedirect = clock.Now()
	for index := blocks.First; index < blocks.End; index++ {
		source, isFound := popular.blocks.Get(popularKey{block.GetID(extent), extent.Length, index})
		if !isFound {
			popular.mutex.Unlock()
			return block.Run{}, false
		}
		if len(sources) == 0 || index >= sources[len(sources)-1].GetRange().End {
			sources = append(sources, source)
		}
	}
	popular.mutex.Unlock()
	if len(sources) == 1 {
		return sources[0].Slice(blocks), true
	}
	found = block.NewEmptyRun(blocks, make([]byte, blocks.GetLength(extent.Length)))
	for _, source := range sources {
		found.CopyFrom(source)
	}
	return found, true
}

func (popular *popularBlocks) addBlocks(extent *pb.Extent, run block.Run) {
	popular.mutex.Lock()
	defer popular.mutex.Unlock()
	for index := run.First; index < run.GetRange().End; index++ {
		popular.blocks.Add(popularKey{block.GetID(extent), extent.Length, index}, run)
	}
}

func (popular *popularBlocks) dropIfIdle() {
	popular.mutex.Lock()
	defer popular.mutex.Unlock()
	if clock.Now().Sub(popular.lastRedirect) > popularityTimeout {
		popular.blocks.Purge()
	}
}

// readRedirected answers a valid read from this node's memory or replica, or else from the node that a client asks first.
func (service *Service) readRedirected(ctx context.Context, read *pb.ExtentRead) (extentrpc.Response, error) {
	if read.Excerpt != nil {
		return service.copyExcerpt(ctx, read)
	}
	run, isHit := service.popular.findBlocks(read.Extent, extentrpc.GetBlocks(read))
	if !isHit {
		response, err := respondWithBlocks(read, func(stored block.Run) error { return service.useReplica(read.Extent, stored) })
		if err == nil {
			return response, nil
		}
		if run, err = service.fetchPopular(ctx, read); err != nil {
			return extentrpc.Response{}, err
		}
	}
	service.counters.cacheHitBytes.Add(int64(len(run.Data)))
	return extentrpc.Response{ExtentResponse: &pb.ExtentResponse{Checksums: run.Checksums, Data: run.Data}}, nil
}

// copyExcerpt is readRedirected for a read with an excerpt. All readers ask for the same bytes of one, so sharedReads keeps them.
func (service *Service) copyExcerpt(ctx context.Context, read *pb.ExtentRead) (extentrpc.Response, error) {
	if response, err := respondWithBlocks(read, func(run block.Run) error { return service.cutStoredExcerpt(read, run) }); err == nil {
		return response, nil
	}
	transport.SuspendReservation(ctx)
	// A failover can call this node, whose handler would otherwise take over the reservation in ctx, and might outlast its release.
	copyContext, cancel := context.WithCancel(service.ctx)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	return service.client.CopyBlocks(copyContext, read)
}

// fetchPopular brings the blocks of read into memory, once for all concurrent calls.
func (service *Service) fetchPopular(ctx context.Context, read *pb.ExtentRead) (block.Run, error) {
	transport.SuspendReservation(ctx)
	extent, blocks, class := read.Extent.CloneVT(), extentrpc.GetBlocks(read), read.Class
	results := service.popular.fetches.DoChan(fmt.Sprint(block.GetID(extent), extent.Length, extent.Site, blocks, class), func() (any, error) {
		fetched := block.NewEmptyRun(blocks, make([]byte, blocks.GetLength(extent.Length)))
		err := service.runUnlessClosed(service.ctx, func(ctx context.Context) error {
			received, err := service.client.CopyBlocks(ctx, extentrpc.NewRead(extent, blocks, class))
			if err == nil {
				fetched.CopyFrom(received.GetRun(blocks.First))
				received.ReleaseBuffer()
			}
			return err
		})
		if err == nil {
			service.popular.addBlocks(extent, fetched)
		}
		return fetched, err
	})
	select {
	case result := <-results:
		return result.Val.(block.Run), result.Err
	case <-ctx.Done():
		return block.Run{}, ctx.Err()
	}
}
