package extent

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/cache"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// A warm waits for space for at most admissionTimeout, and only until no read has come for readerIdleTimeout.
const (
	admissionTimeout      = 3 * time.Second
	readerIdleTimeout     = 500 * time.Millisecond
	admissionPollInterval = 5 * time.Millisecond
)

// warmResult is the effect of one warm request.
type warmResult struct {
	wanBytes int64
	// isRefused is true if the cache had no space for some blocks, which were then not fetched.
	isRefused bool
}

func getWarmPurpose(warm *pb.ExtentRead) cache.Purpose {
	switch {
	case warm.IsExplicit:
		return cache.Explicit
	case warm.Class == pb.Class_CLASS_SPECULATIVE && !warm.IsLikely:
		return cache.Guess
	default:
		return cache.ReadAhead
	}
}

// warmBlocks returns once the blocks of warm are cached, or the cache has refused them for lack of space.
func (fetcher *fetcher) warmBlocks(ctx context.Context, warm *pb.ExtentRead) (warmResult, error) {
	extent, blocks, purpose := warm.Extent, extentrpc.GetBlocks(warm), getWarmPurpose(warm)
	fetcher.service.cache.RecordUse(extent, blocks, purpose)
	if !slices.Contains(fetcher.service.cache.GetPresence(extent, blocks), false) {
		return warmResult{}, nil
	}
	var wanBytes atomic.Int64
	var isRefused atomic.Bool
	err := fetcher.runWithBudget(ctx, extent, blocks, warm.Class, func() error {
		return fetcher.visitPieces(ctx, fetcher.planPieces(warm, blocks, purpose, true), func(ctx context.Context, part piece) error {
			if part.fetch == nil {
				return nil
			}
			err := part.fetch.waitFor(ctx, part.fetch.isCached)
			if errors.Is(err, cache.ErrRefused) {
				isRefused.Store(true)
				return nil
			}
			if err == nil && part.isInitiator && part.fetch.isFromWAN {
				wanBytes.Add(int64(len(part.fetch.run.Data)))
			}
			return err
		})
	})
	return warmResult{wanBytes.Load(), isRefused.Load()}, err
}

// admitFetch reserves the space of started, unless a reader is waiting for it: release is then nil.
// With cache.ErrRefused, the fetch has left the table without a reader.
func (fetcher *fetcher) admitFetch(ctx context.Context, started *fetch) (release func(), err error) {
	deadline := clock.Now().Add(admissionTimeout)
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	for started.readBlocks.GetCount() == 0 {
		purpose := started.purpose
		waitContext, cancel := context.WithCancel(ctx)
		started.restartAdmission = cancel
		fetcher.mutex.Unlock()
		release, err = fetcher.waitForSpace(waitContext, started.blocks.GetLength(started.extent.Length), purpose, deadline)
		cancel()
		fetcher.mutex.Lock()
		if err == nil {
			return release, nil
		}
		if started.purpose == purpose && started.readBlocks.GetCount() == 0 {
			fetcher.removeFetchLocked(started)
			fetcher.countCacheFailure(started, err)
			return nil, cmp.Or(ctx.Err(), cache.ErrRefused)
		}
	}
	return nil, nil
}

// waitForSpace admits the requests of one purpose in order. Reads make unread blocks evictable, so while
// there are any, a request waits for them. That paces read-ahead beyond a small cache instead of losing it.
func (fetcher *fetcher) waitForSpace(ctx context.Context, length int64, purpose cache.Purpose, deadline clock.Instant) (release func(), err error) {
	if err := fetcher.admissions[purpose].Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer fetcher.admissions[purpose].Release(1)
	for {
		release, err = fetcher.service.space.reserveCache(length, purpose)
		now := clock.Now()
		if !errors.Is(err, cache.ErrRefused) || now >= min(deadline, clock.Instant(fetcher.lastRead.Load()).Add(readerIdleTimeout)) {
			return release, err
		}
		if err := clock.SleepFor(ctx, admissionPollInterval); err != nil {
			return nil, err
		}
	}
}

// cacheBlocks does not fail: without space, the blocks are fetched again when they are needed.
func (fetcher *fetcher) cacheBlocks(finished *fetch, isReserved bool) {
	space := fetcher.service.space
	fetcher.mutex.Lock()
	purpose, isStored := finished.purpose, finished.isStored
	fetcher.mutex.Unlock()
	if isStored {
		return
	}
	if !isReserved {
		release, err := space.reserveCache(int64(len(finished.run.Data)), purpose)
		if err != nil {
			fetcher.countCacheFailure(finished, err)
			return
		}
		defer release()
	}
	write := func() error { return space.cache.Write(finished.extent, finished.run, purpose) }
	if err := space.writeCache(len(finished.run.Data), write); err != nil {
		fetcher.countCacheFailure(finished, err)
	}
}

func (fetcher *fetcher) countCacheFailure(failed *fetch, err error) {
	fetcher.service.counters.cacheFailureCount.Add(1)
	fetcher.service.config.Logger.Debug("cannot cache extent", "extent", block.GetID(failed.extent), "error", err)
}
