package prefetch

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// The planner pauses for planPauseFactor times the duration of a round, and at least for minPlanPause.
	planPauseFactor = 2
	minPlanPause    = 200 * time.Microsecond
	// idlePlanInterval is the time between its rounds while nothing happens.
	idlePlanInterval = time.Second
	// maxQueuedAccesses bounds the accesses that wait for it. Further ones are dropped.
	maxQueuedAccesses = 1 << 16
	// closeTimeout limits how long Close waits for the last recordings to be stored.
	closeTimeout = time.Second
	// repetitionPeriod is the longest time for which a thread's repetitions of an access are not reported.
	repetitionPeriod = 8 * time.Second
)

// Config describes the mount of a Prefetcher.
type Config struct {
	Site                                uint32
	MetadataCacheBytes, BlockCacheBytes int
	// NameReplayer is nil without a kernel.
	NameReplayer NameReplayer
}

// Prefetcher runs the planner for one mount. It is safe for concurrent use, and has no goroutine while the mount is idle.
type Prefetcher struct {
	Counters Counters

	source Source
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	// recent is a direct-mapped table of the hashes of reported accesses. It keeps the reuse of data cheap.
	recent []atomic.Uint64
	seed   maphash.Seed
	wakeup chan struct{}
	// isBulk is that of the planner's bulkDetector.
	isBulk atomic.Bool

	mutex               sync.Mutex
	accesses            []Access
	finished            []*request
	isRunning, isClosed bool
	running             sync.WaitGroup
}

// New returns the prefetcher of a mount.
func New(source Source, config Config) *Prefetcher {
	ctx, cancel := context.WithCancel(context.Background())
	return &Prefetcher{
		source: source, config: config, ctx: ctx, cancel: cancel, wakeup: make(chan struct{}, 1),
		recent: make([]atomic.Uint64, config.MetadataCacheBytes/directoryCost+1), seed: maphash.MakeSeed(),
	}
}

// Observe reports an access that has just ended.
func (prefetcher *Prefetcher) Observe(access Access) {
	if access.Thread == ReplayThread {
		return
	}
	access.time = clock.Now()
	if prefetcher.isRepetition(&access) && access.MissedAt == 0 && access.ReadAhead.End == 0 {
		return
	}
	prefetcher.mutex.Lock()
	defer prefetcher.mutex.Unlock()
	if prefetcher.isClosed || len(prefetcher.accesses) == maxQueuedAccesses {
		return
	}
	if prefetcher.accesses = append(prefetcher.accesses, access); !prefetcher.isRunning {
		prefetcher.isRunning = true
		prefetcher.running.Go(prefetcher.runPlanner)
	} else if len(prefetcher.accesses) == 1 {
		prefetcher.wakePlanner()
	}
}

func (prefetcher *Prefetcher) isRepetition(access *Access) bool {
	key := [4]uint64{access.Directory, uint64(access.Thread)<<32 | uint64(access.Kind)<<24 | uint64(access.time)/uint64(repetitionPeriod)&(1<<24-1)}
	if access.Inode != nil {
		key[0] = access.Inode.Id
	}
	if access.Kind == KindRead {
		key[2], key[3] = workingset.GetPageRange(access.Offset, access.Length)
	} else {
		key[2] = uint64(access.Length)
	}
	hash := maphash.Comparable(prefetcher.seed, key)
	slot := &prefetcher.recent[hash%uint64(len(prefetcher.recent))]
	return slot.Load() == hash || slot.Swap(hash) == hash
}

// PlanReadAhead records a read of file through stream, before it is served.
func (prefetcher *Prefetcher) PlanReadAhead(stream *Stream, file *pb.Inode, offset uint64, length int) ReadAhead {
	if len(file.Slices) == 0 || length == 0 {
		return ReadAhead{}
	}
	memoryLimit, siteLimit := maxMemoryWindow, int64(0)
	if site := file.Slices[len(file.Slices)-1].Extent.Site; site != prefetcher.config.Site { // The end of a file moves last.
		var budget account
		budget.setLink(prefetcher.source.GetLink(site), 0)
		memoryLimit, siteLimit = maxRemoteMemoryWindow, max(siteWindowStalls*budget.stallBytes, maxMemoryWindow)
		if prefetcher.isBulk.Load() { // The window has the priority of a demand read.
			memoryLimit = int(min(max(budget.stallBytes/bulkMemoryDivisor, minWindowStep), maxRemoteMemoryWindow))
		}
	}
	ahead := stream.recordRead(offset, uint64(length), uint64(min(memoryLimit, prefetcher.config.BlockCacheBytes/4)), uint64(siteLimit))
	if ahead.Site.End = min(ahead.Site.End, file.Size); ahead.Site.Start >= ahead.Site.End {
		ahead.Site = Range{}
	}
	return ahead
}

// ObserveClose reports the end of the reads of file through stream.
func (prefetcher *Prefetcher) ObserveClose(stream *Stream, file *pb.Inode) {
	if file.GetSize() <= largeFileLength {
		return
	}
	if end, isPrefix := stream.getPrefixEnd(); !isPrefix {
		prefetcher.Observe(Access{Kind: KindClose, Inode: file, Offset: file.Size})
	} else if end > 0 {
		prefetcher.Observe(Access{Kind: KindClose, Inode: file, Offset: end})
	}
}

func (prefetcher *Prefetcher) wakePlanner() {
	select {
	case prefetcher.wakeup <- struct{}{}:
	default:
	}
}

// runPlanner returns when the planner is idle or the prefetcher is closed.
func (prefetcher *Prefetcher) runPlanner() {
	plan, ticker := newPlanner(prefetcher.source, prefetcher.config), time.NewTicker(idlePlanInterval)
	defer ticker.Stop()
	plan.counters = &prefetcher.Counters
	var accesses []Access
	var finished []*request
	for {
		var isClosed bool
		prefetcher.mutex.Lock()
		clear(accesses)
		accesses, prefetcher.accesses, isClosed = prefetcher.accesses, accesses[:0], prefetcher.isClosed
		finished, prefetcher.finished = prefetcher.finished, nil
		if len(accesses) == 0 && plan.isIdle() {
			prefetcher.isRunning, prefetcher.accesses = false, nil
			prefetcher.mutex.Unlock()
			return
		}
		prefetcher.mutex.Unlock()

		start, previousHitCount := clock.Now(), plan.recordedHitCount
		for index := range accesses {
			plan.observeAccess(&accesses[index])
		}
		for _, done := range finished {
			plan.finishRequest(done)
		}
		prefetcher.isBulk.Store(plan.bulk.isBulk)
		var requests []*request
		if isClosed {
			requests = plan.planClose()
		} else {
			requests = plan.planRequests(start)
		}
		for _, next := range requests {
			prefetcher.running.Go(func() { prefetcher.runRequest(next) })
		}
		if isClosed && plan.storeCount == 0 {
			prefetcher.cancel()
			return
		}
		duration, minPause := clock.Now().Sub(start), minPlanPause
		// Shorter rounds would only split the batches of a ramp, or cost a wakeup for each call that a replay has already served.
		if plan.isRamping || len(accesses) > 0 && plan.recordedHitCount-previousHitCount == len(accesses) {
			minPause = rampInterval - duration
		}
		time.Sleep(max(planPauseFactor*duration, minPause))
		if plan.isRamping {
			continue
		}
		select {
		case <-prefetcher.wakeup:
		case <-ticker.C:
		}
	}
}

func (prefetcher *Prefetcher) runRequest(next *request) {
	switch ctx, source := prefetcher.ctx, prefetcher.source; {
	case next.load != nil:
		next.wanBytes = source.LoadFragments(ctx, next.load, next.class)
	case next.file != nil:
		next.wanBytes = source.LoadRanges(ctx, RangeLoad{next.file, next.ranges, next.isForMount, next.isExact, next.isBulk, next.queuePosition}, next.class)
	case next.scanned != nil:
		next.references = scanReferences(source.ReadText(ctx, next.scanned))
	default:
		next.answer, next.err = source.CallWorkingSet(ctx, next.directory, next.workingSet)
	}
	prefetcher.mutex.Lock()
	defer prefetcher.mutex.Unlock()
	prefetcher.finished = append(prefetcher.finished, next)
	prefetcher.wakePlanner()
}

// Close stores the open recordings, cancels the other requests and waits for them.
func (prefetcher *Prefetcher) Close() {
	prefetcher.mutex.Lock()
	prefetcher.isClosed = true
	prefetcher.mutex.Unlock()
	prefetcher.wakePlanner()
	defer prefetcher.cancel()
	defer time.AfterFunc(closeTimeout, prefetcher.cancel).Stop()
	prefetcher.running.Wait()
}
