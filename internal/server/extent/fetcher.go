package extent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/extent/cache"
	"github.com/guhl-pictures/roamfs/internal/server/gateway"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// maxFetchBlockCount limits one WAN request, so that the first bytes of a range are served early.
	maxFetchBlockCount = 4
	// maxFetchBytes limits the bytes that have been received and wait for the cache's disk.
	maxFetchBytes = 64 << 20
	// The blocks of a move soon become a replica, which replaces them in the cache. Up to maxStagedBytes therefore wait
	// in memory, where readers find them too, and are written to the cache only if stagedTimeout passes first.
	maxStagedBytes = 256 << 20
	stagedTimeout  = 2 * time.Second
	// minBudgetWeight makes a budget of bytes also bound the number of small operations.
	minBudgetWeight = 16 << 10
)

// fetcher obtains the blocks that the node has no good replica of, and fills the site cache.
//
// A block is in at most one fetch that can be joined. A fetch leaves the table only after its blocks
// are in the cache, so a later request finds them in one of the two. A fetch that no reader waits for
// reserves its space in the cache before it crosses the WAN.
type fetcher struct {
	service *Service
	// budgets has one element per class, so a demand read never waits for the budget of a prefetch.
	budgets [pb.Class_CLASS_SPECULATIVE + 1]*linkWindow
	// uncachedBytes bounds the blocks that have been served but not yet written to the cache.
	uncachedBytes *semaphore.Weighted
	// stagedBytes bounds those that wait for their replica.
	stagedBytes *semaphore.Weighted
	// admissions has, by purpose, the queue of the fetches that need space in the cache.
	admissions [cache.Explicit + 1]*semaphore.Weighted
	// lastRead is the clock.Instant of the latest readBlocks.
	lastRead atomic.Int64

	mutex   sync.Mutex
	fetches map[block.ID][]*fetch
}

// fetch is one transfer of at most maxFetchBlockCount blocks.
type fetch struct {
	extent *pb.Extent
	// excerpt is that of pb.ExtentRead.
	excerpt  *pb.ExtentExcerpt
	blocks   block.Range
	priority *gateway.Priority
	cancel   context.CancelFunc
	// waiterCount is guarded by fetcher.mutex. The fetch is cancelled if it drops to 0 before isReceived is closed.
	waiterCount int
	// purpose is the strongest one of the waiters, and readBlocks covers the blocks that readers have asked
	// for. A change of them calls restartAdmission. All three are guarded by fetcher.mutex.
	restartAdmission context.CancelFunc
	purpose          cache.Purpose
	readBlocks       block.Range

	// isStored and hasEnded are guarded by fetcher.mutex. They state that the node has a replica of the extent, and that the
	// fetch's goroutine no longer uses run.
	isStored, hasEnded bool

	// run, buffer, isFromWAN and err are set before isReceived is closed. run may lie in buffer, which is recycled after its last use.
	run        block.Run
	buffer     []byte
	isFromWAN  bool
	err        error
	isReceived chan struct{}
	// isCached is closed after the attempt to write run to the cache.
	isCached chan struct{}
}

// piece is a part of a requested range. Its fetch is nil if the cache has it.
type piece struct {
	blocks block.Range
	fetch  *fetch
	// isInitiator is true if the fetch was started for this request.
	isInitiator bool
}

func newFetcher(service *Service) *fetcher {
	created := &fetcher{
		service: service, uncachedBytes: semaphore.NewWeighted(maxFetchBytes), stagedBytes: semaphore.NewWeighted(maxStagedBytes), fetches: map[block.ID][]*fetch{},
	}
	for class := range created.budgets {
		created.budgets[class] = newLinkWindow()
	}
	for purpose := range created.admissions {
		created.admissions[purpose] = semaphore.NewWeighted(1)
	}
	return created
}

// readBlocks fills run. It returns as soon as the bytes have arrived, before they are cached. It adds the
// bytes of the fetches that it has started to wanBytes.
func (fetcher *fetcher) readBlocks(ctx context.Context, read *pb.ExtentRead, run block.Run, wanBytes *atomic.Int64) error {
	fetcher.lastRead.Store(int64(clock.Now()))
	if fetcher.readCache(read.Extent, run) {
		return nil
	}
	transport.SuspendReservation(ctx)
	return fetcher.runWithBudget(ctx, read.Extent, run.GetRange(), read.Class, func() error {
		return fetcher.fillRun(ctx, read, run, true, wanBytes)
	})
}

func (fetcher *fetcher) readCache(extent *pb.Extent, run block.Run) (isHit bool) {
	service := fetcher.service
	if isHit = service.readCache(extent, run); isHit {
		service.cache.RecordUse(extent, run.GetRange(), cache.Read)
		service.counters.cacheHitBytes.Add(int64(len(run.Data)))
	}
	return isHit
}

func (fetcher *fetcher) fillRun(ctx context.Context, read *pb.ExtentRead, run block.Run, useCache bool, wanBytes *atomic.Int64) error {
	return fetcher.visitPieces(ctx, fetcher.planPieces(read, run.GetRange(), cache.Read, useCache), func(ctx context.Context, part piece) error {
		target := run.Slice(part.blocks)
		if part.fetch != nil {
			err := part.fetch.waitFor(ctx, part.fetch.isReceived)
			if err == nil {
				target.CopyFrom(part.fetch.run)
			}
			if err == nil && part.isInitiator && part.fetch.isFromWAN {
				wanBytes.Add(int64(len(part.fetch.run.Data)))
			}
			return err
		}
		if !fetcher.readCache(read.Extent, target) {
			return fetcher.fillRun(ctx, read, target, false, wanBytes)
		}
		return nil
	})
}

// planPieces divides blocks into cached ranges and ranges of fetches, which it joins or starts. The
// caller must pass the result to visitPieces.
func (fetcher *fetcher) planPieces(read *pb.ExtentRead, blocks block.Range, purpose cache.Purpose, useCache bool) []piece {
	extent, class := read.Extent, read.Class
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	isPresent := fetcher.service.cache.GetPresence(extent, blocks)
	var pieces []piece
	for index := blocks.First; index < blocks.End; index++ {
		next := piece{blocks: block.Range{First: index, End: index + 1}}
		if !useCache || !isPresent[index-blocks.First] {
			next.fetch = fetcher.findFetchLocked(extent, index)
			next.isInitiator = next.fetch == nil
		}
		if last := len(pieces) - 1; last >= 0 && pieces[last].canAppend(next) {
			pieces[last].blocks.End++
		} else {
			pieces = append(pieces, next)
		}
	}
	for index := range pieces {
		part := &pieces[index]
		if part.isInitiator {
			part.fetch = fetcher.startFetchLocked(read, part.blocks)
		}
		if part.fetch != nil {
			part.fetch.addWaiterLocked(part.blocks, class, purpose)
		}
	}
	return pieces
}

func (awaited *fetch) addWaiterLocked(blocks block.Range, class pb.Class, purpose cache.Purpose) {
	awaited.waiterCount++
	awaited.priority.Promote(class)
	if awaited.restartAdmission != nil && (purpose > awaited.purpose || purpose == cache.Read) {
		awaited.restartAdmission()
	}
	awaited.purpose = max(awaited.purpose, purpose)
	if previous := awaited.readBlocks; purpose == cache.Read && previous.GetCount() > 0 {
		awaited.readBlocks = block.Range{First: min(previous.First, blocks.First), End: max(previous.End, blocks.End)}
	} else if purpose == cache.Read {
		awaited.readBlocks = blocks
	}
}

func (part piece) canAppend(next piece) bool {
	return part.fetch == next.fetch && part.isInitiator == next.isInitiator &&
		(!part.isInitiator || part.blocks.GetCount() < maxFetchBlockCount)
}

// findFetchLocked ignores fetches from another Extent.site, whose failure would not apply to extent.
func (fetcher *fetcher) findFetchLocked(extent *pb.Extent, index uint32) *fetch {
	for _, candidate := range fetcher.fetches[block.GetID(extent)] {
		if candidate.blocks.First <= index && index < candidate.blocks.End &&
			candidate.extent.Site == extent.Site && candidate.extent.Length == extent.Length {
			return candidate
		}
	}
	return nil
}

// visitPieces runs visit concurrently for all pieces, and leaves their fetches.
func (fetcher *fetcher) visitPieces(ctx context.Context, pieces []piece, visit func(context.Context, piece) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, part := range pieces {
		group.Go(func() error {
			if part.fetch != nil {
				defer fetcher.leaveFetch(part.fetch)
			}
			return visit(ctx, part)
		})
	}
	return group.Wait()
}

func (fetcher *fetcher) startFetchLocked(read *pb.ExtentRead, blocks block.Range) *fetch {
	service, id, budget := fetcher.service, block.GetID(read.Extent), fetcher.budgets[read.Class]
	ctx, cancel := context.WithCancel(service.ctx)
	started := &fetch{
		extent: read.Extent, excerpt: read.Excerpt, blocks: blocks, priority: gateway.NewPriority(read.Class), cancel: cancel,
		isReceived: make(chan struct{}), isCached: make(chan struct{}),
	}
	fetcher.fetches[id] = append(fetcher.fetches[id], started)
	service.workers.Go(func() {
		defer cancel()
		defer close(started.isCached)
		release, err := fetcher.admitFetch(ctx, started)
		if started.err = err; err == nil {
			started.err = extentrpc.RetryUntilRefusal(ctx, func() error { return service.receiveFromAnySite(ctx, started) })
		}
		if started.isFromWAN {
			service.counters.wanFetchedBytes.Add(int64(len(started.run.Data)))
			service.recordArrival(budget, started.extent.Site, len(started.run.Data))
		}
		fetcher.finishFetch(ctx, started, release)
	})
	return started
}

// finishFetch serves the waiters and caches the blocks. When the cache's disk is slower than the
// WAN, waiters are served after the write, so that their budgets bound the blocks in memory.
// release ends the reservation of admitFetch, and is nil without one.
func (fetcher *fetcher) finishFetch(ctx context.Context, finished *fetch, release func()) {
	weight := int64(len(finished.run.Data))
	isStaged := finished.isFromWAN && release == nil && finished.priority.GetClass() == pb.Class_CLASS_MIGRATION
	switch {
	case isStaged && fetcher.stagedBytes.TryAcquire(weight):
		defer fetcher.stagedBytes.Release(weight)
		close(finished.isReceived)
		_ = clock.SleepFor(ctx, stagedTimeout) // noteReplica ends it.
	case finished.isFromWAN && fetcher.uncachedBytes.TryAcquire(weight):
		defer fetcher.uncachedBytes.Release(weight)
		close(finished.isReceived)
	default:
		defer close(finished.isReceived)
	}
	if finished.isFromWAN {
		fetcher.cacheBlocks(finished, release != nil)
	}
	if release != nil {
		release()
	}
	fetcher.mutex.Lock()
	fetcher.removeFetchLocked(finished)
	finished.hasEnded = true
	finished.recycleBufferLocked()
	fetcher.mutex.Unlock()
	fetcher.service.cache.RecordUse(finished.extent, finished.readBlocks, cache.Read)
}

// noteReplica keeps the received blocks of extent out of the cache, since the node has stored all of them.
func (fetcher *fetcher) noteReplica(extent *pb.Extent) {
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	for _, running := range fetcher.fetches[block.GetID(extent)] {
		if running.hasReceived() {
			running.isStored = true
			running.cancel()
		}
	}
}

func (awaited *fetch) hasReceived() bool { return isClosed(awaited.isReceived) }

func isClosed(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}

// recycleBufferLocked does nothing before the last use of run. A fetch that has ended gets no further waiter.
func (awaited *fetch) recycleBufferLocked() {
	if awaited.hasEnded && awaited.waiterCount == 0 {
		transport.PutBuffer(awaited.buffer)
	}
}

func (fetcher *fetcher) leaveFetch(left *fetch) {
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	left.waiterCount--
	left.recycleBufferLocked()
	if left.waiterCount == 0 && !left.hasReceived() {
		fetcher.removeFetchLocked(left)
		left.cancel()
	}
}

func (fetcher *fetcher) removeFetchLocked(removed *fetch) {
	id := block.GetID(removed.extent)
	fetcher.fetches[id] = slices.DeleteFunc(fetcher.fetches[id], func(candidate *fetch) bool { return candidate == removed })
	if len(fetcher.fetches[id]) == 0 {
		delete(fetcher.fetches, id)
	}
}

// buildRead returns the description of the fetch's blocks, in its current class.
func (awaited *fetch) buildRead() *pb.ExtentRead {
	read := extentrpc.NewRead(awaited.extent, awaited.blocks, awaited.priority.GetClass())
	read.Excerpt = awaited.excerpt
	return read
}

// waitFor returns the result of the fetch once event, which is isReceived or isCached, is closed.
func (awaited *fetch) waitFor(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return awaited.err
	case <-ctx.Done():
		return ctx.Err()
	}
}
