package prefetch

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

// planInterval is the least time between two rounds of planning.
const planInterval = 2 * time.Millisecond

// maxBoundaryCount bounds Prefetcher.boundaries.
const maxBoundaryCount = 256

// Source is the mount's access to its site.
type Source interface {
	// GetParent returns the cached parent of directory, or 0. It must not block.
	GetParent(directory uint64) uint64
	// GetLastRemoteFetch returns when a read of the mount last made its site ask another site.
	GetLastRemoteFetch() clock.Instant
	// WarmMetadata sends warm to the shard of id.
	WarmMetadata(ctx context.Context, id uint64, warm *pb.Warm) (*pb.Reply, error)
	// WarmRange copies the extents of a range of file to the site, and returns the bytes that crossed the WAN.
	WarmRange(ctx context.Context, file *pb.Inode, start, end uint64, class pb.Class) (int64, error)
}

// Prefetcher runs the planner for one mount. It is safe for concurrent use, and has no goroutine
// while the mount reads nothing remote. The Observe methods take only remote fragments.
type Prefetcher struct {
	source Source
	site   uint32

	mutex sync.Mutex
	// boundaries has the remote directories that contain a directory created at this site. Their other
	// children are probably other sites' work, whose next saves would have to recall a guess's leases.
	boundaries *simplelru.LRU[uint64, struct{}]
	// planner is nil between bursts.
	planner *planner
	// cancel ends the requests of planner.
	cancel   context.CancelFunc
	wakeup   chan struct{}
	isClosed bool
	running  sync.WaitGroup
}

// New returns the prefetcher of a mount at site.
func New(source Source, site uint32) *Prefetcher {
	boundaries, _ := simplelru.NewLRU[uint64, struct{}](maxBoundaryCount, nil) // Fails only for a size below 1.
	return &Prefetcher{source: source, site: site, boundaries: boundaries}
}

// ObserveBoundary reports that a path walk has left directory for one that was created at this site.
// No guess then crosses directory from one child to another.
func (prefetcher *Prefetcher) ObserveBoundary(directory uint64) {
	prefetcher.mutex.Lock()
	defer prefetcher.mutex.Unlock()
	prefetcher.boundaries.Add(directory, struct{}{})
}

// getParent needs the mutex. It makes each child of a boundary the root of a tree.
func (prefetcher *Prefetcher) getParent(directory uint64) uint64 {
	if parent := prefetcher.source.GetParent(directory); !prefetcher.boundaries.Contains(parent) {
		return parent
	}
	return 0
}

// ObserveDirectory reports that a path walk has entered directory.
func (prefetcher *Prefetcher) ObserveDirectory(directory uint64) {
	prefetcher.recordObservation(func(current *planner, now clock.Instant) {
		if !prefetcher.boundaries.Contains(directory) {
			current.observeDirectory(directory, now)
		}
	})
}

// ObserveLookup reports that the attributes of a file in directory were not cached.
func (prefetcher *Prefetcher) ObserveLookup(directory uint64) {
	prefetcher.recordObservation(func(current *planner, now clock.Instant) { current.observeLookup(directory, now) })
}

// ObserveOpen reports that file was opened for reading. If only its start will probably be read, it
// returns that length. Reads within it must not read ahead beyond it, which would spend the credit for the next files.
func (prefetcher *Prefetcher) ObserveOpen(file *pb.Inode) (prefixLength uint64) {
	prefetcher.recordObservation(func(current *planner, now clock.Instant) { prefixLength = current.observeOpen(file, now) })
	return prefixLength
}

// ObserveRead reports a read of an open file.
func (prefetcher *Prefetcher) ObserveRead(file, offset uint64, length int) {
	prefetcher.recordObservation(func(current *planner, now clock.Instant) { current.observeRead(file, offset, length, now) })
}

// ObserveClose reports that a file has been closed after ObserveOpen.
func (prefetcher *Prefetcher) ObserveClose(file uint64) {
	prefetcher.mutex.Lock()
	defer prefetcher.mutex.Unlock()
	if prefetcher.planner != nil {
		prefetcher.planner.observeClose(file)
	}
}

func (prefetcher *Prefetcher) recordObservation(record func(*planner, clock.Instant)) {
	now := clock.Now()
	prefetcher.mutex.Lock()
	defer prefetcher.mutex.Unlock()
	if prefetcher.isClosed {
		return
	}
	if prefetcher.planner == nil {
		prefetcher.startBurstLocked(now)
	}
	if record(prefetcher.planner, now); prefetcher.planner.lastActivity == now {
		sendWakeup(prefetcher.wakeup)
	}
}

func sendWakeup(wakeup chan struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}

func (prefetcher *Prefetcher) startBurstLocked(now clock.Instant) {
	current, wakeup := newPlanner(prefetcher.site, prefetcher.getParent), make(chan struct{}, 1)
	current.lastActivity = now
	ctx, cancel := context.WithCancel(context.Background())
	prefetcher.planner, prefetcher.wakeup, prefetcher.cancel = current, wakeup, cancel
	prefetcher.running.Go(func() {
		defer cancel()
		for prefetcher.runRound(ctx, current, wakeup) {
			time.Sleep(planInterval)
			select {
			case <-wakeup:
			case <-ctx.Done():
			case <-time.After(burstTimeout / 4):
			}
		}
	})
}

// runRound starts the requests that are due. It returns false when the burst has ended.
func (prefetcher *Prefetcher) runRound(ctx context.Context, current *planner, wakeup chan struct{}) bool {
	lastRemoteFetch := prefetcher.source.GetLastRemoteFetch()
	prefetcher.mutex.Lock()
	defer prefetcher.mutex.Unlock()
	now := clock.Now()
	current.isSiteWarm = now.Sub(max(lastRemoteFetch, current.lastTransfer)) > burstTimeout
	if prefetcher.isClosed || current.isExpired(now) {
		prefetcher.planner = nil
		return false
	}
	for _, next := range current.planRequests(now) {
		prefetcher.running.Go(func() {
			reply, wanBytes := prefetcher.runRequest(ctx, next)
			prefetcher.mutex.Lock()
			defer prefetcher.mutex.Unlock()
			current.finishRequest(next, reply, wanBytes, clock.Now())
			sendWakeup(wakeup)
		})
	}
	return true
}

// runRequest ignores failures: the read that needs the data reports them.
func (prefetcher *Prefetcher) runRequest(ctx context.Context, next *request) (reply *pb.Reply, wanBytes int64) {
	if next.inode != nil {
		wanBytes, _ = prefetcher.source.WarmRange(ctx, next.inode, next.start, next.end, next.class)
		return nil, wanBytes
	}
	if next.directory != nil {
		reply, _ = prefetcher.source.WarmMetadata(ctx, next.directory.id, &pb.Warm{MaxBytes: fragment.ListedFileBytes, MaxContent: next.maxContent})
	} else {
		// The sizes of files without an inode were guesses.
		warm := &pb.Warm{MaxBytes: 8 * maxLoadBytes, MaxContent: next.maxContent}
		for _, loaded := range next.files[1:] {
			warm.Files = append(warm.Files, loaded.id)
		}
		reply, _ = prefetcher.source.WarmMetadata(ctx, next.files[0].id, warm)
	}
	return reply, int64(reply.GetSequence())
}

// Close cancels the requests in flight and waits for them.
func (prefetcher *Prefetcher) Close() {
	prefetcher.mutex.Lock()
	if prefetcher.isClosed = true; prefetcher.cancel != nil {
		prefetcher.cancel()
	}
	prefetcher.mutex.Unlock()
	prefetcher.running.Wait()
}
