// Package blockcache is a mount's bounded cache of extent bytes.
//
// Extents are immutable, so the cache needs no invalidation. Its unit is a run: consecutive blocks
// of one extent that one request fetched. An excerpt, a few short ranges of an extent, is cached as an extent of its own.
//
// Invariants:
//   - A block is in at most one run, from the start of its fetch, so concurrent misses are coalesced.
//   - A run's frames are recycled only when the cache, its fetch and all its readers have dropped it.
//   - A hit takes only a read lock.
//
// journal/client-reads.md and journal/direct-reads.md explain the design.
package blockcache

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// blockLength is the unit in which extents are checksummed and transferred.
	blockLength = 64 << 10
	// A run does not cross a multiple of maxRunBlocks.
	maxRunBlocks = 16
	// runOverheadBytes estimates the heap usage of a run besides its bytes.
	runOverheadBytes = 512
	// readAheadDivisor limits the bytes that are being read ahead to this fraction of the cache.
	readAheadDivisor = 4
	// loadDivisor limits the free frames of Cache.loadFrames in the same way.
	loadDivisor = 32
)

// Source reads extents. *extent.Client implements it.
type Source interface {
	ReadRange(ctx context.Context, file uint64, extent *pb.Extent, offset uint32, length int, class pb.Class, consume func(position int, data []byte)) error
	ReadExcerpt(ctx context.Context, file uint64, excerpt *pb.ExtentExcerpt, class pb.Class, consume func(data []byte)) error
	// QueueRead returns at once, and calls finish once from another goroutine. promote reports that an application waits for the read.
	QueueRead(ctx context.Context, file uint64, read *pb.ExtentRead, position int64, finish func(data []byte, err error)) (promote func())
}

// Cache is safe for concurrent use.
type Cache struct {
	source Source
	// background is the context of read-ahead.
	background          context.Context
	maxBytes            int
	readAheadBytes      *semaphore.Weighted
	hitCount, missCount atomic.Uint64
	// loadFrames serves Load. It fills new memory while the application is starting, and a hypervisor that has taken back
	// the free huge pages makes their first use five times as slow.
	frames, loadFrames *framePool
	history            streamHistory

	mutex sync.RWMutex
	runs  map[blockKey]*run
	// queue has each run of runs once, oldest first.
	queue     list.List
	usedBytes int
	excerpts  excerptIndex
}

// blockKey has the extent's length, so that no read joins a fetch for which a working set has named a wrong one.
type blockKey struct {
	extent        fragment.ExtentID
	length, block uint32
}

func makeBlockKey(extent *pb.Extent, index uint32) blockKey {
	return blockKey{fragment.GetExtentID(extent), extent.Length, index}
}

// origin is where the bytes of a run come from. With excerpt, extent is derived from that, and has only one run.
type origin struct {
	extent  *pb.Extent
	excerpt *pb.ExtentExcerpt
}

type run struct {
	origin
	// class is that of the fetch.
	class pb.Class
	// The run has the extent's bytes [offset, end). offset is a multiple of blockLength.
	offset, end uint32
	pool        *framePool
	// frames and err are valid once done is closed.
	frames [][]byte
	err    error
	done   chan struct{}
	// promote is that of Source.QueueRead, or nil.
	promote func()

	referenceCount atomic.Int32
	// hitCount is the number of reads since the run entered the queue. More than one spares it once.
	hitCount atomic.Int32
	// isTransient states that the run leaves the cache once it has been read.
	isTransient atomic.Bool
	// element is nil once the run has left the cache.
	element *list.Element
}

// New returns a cache of maxBytes. Read-ahead stops when background ends.
func New(background context.Context, source Source, maxBytes int) *Cache {
	loadFrames := newFramePool(maxBytes / loadDivisor)
	loadFrames.avoidsHugePages = true
	return &Cache{
		loadFrames: loadFrames,
		source:     source, background: background, maxBytes: maxBytes, runs: map[blockKey]*run{},
		frames: newFramePool(maxBytes / readAheadDivisor), history: newStreamHistory(maxBytes), excerpts: excerptIndex{maxCount: maxBytes/bytesPerIndexedExcerpt + 1},
		readAheadBytes: semaphore.NewWeighted(int64(maxBytes / readAheadDivisor)),
	}
}

func (cached *run) getLength() int { return int(cached.end - cached.offset) }

func (cached *run) getUsedBytes() int {
	return getFrameCount(cached.getLength())*frameLength + runOverheadBytes
}

func (cached *run) dropReference() {
	if cached.referenceCount.Add(-1) == 0 {
		cached.pool.freeFrames(cached.frames)
	}
}

// isUsableFor reports whether the run exists, and has been fetched or is being fetched with the priority of class.
// A prefetch gets any priority by its promotion.
func (cached *run) isUsableFor(class pb.Class) bool {
	return cached != nil && cached.class <= max(class, pb.Class_CLASS_PREFETCH) || cached.isFetched()
}

// isFetched reports whether the run exists and its fetch has ended.
func (cached *run) isFetched() bool {
	if cached == nil {
		return false
	}
	select {
	case <-cached.done:
		return true
	default:
		return false
	}
}

// acquireRun returns a reference to the run that has the byte at offset. If isNew is set, the run
// reaches toward end, and the caller must pass it to fetchRun.
//
// A run whose fetch has a lower priority than class is replaced by one for the same bytes. The site joins both
// fetches and raises the priority of the transfer, and the new one has the timeouts of its class.
func (cache *Cache) acquireRun(from origin, offset, end uint32, class pb.Class) (cached *run, isNew bool) {
	cache.mutex.RLock()
	cached = cache.runs[makeBlockKey(from.extent, offset/blockLength)]
	isUsable := cached.isUsableFor(class)
	if isUsable {
		cached.referenceCount.Add(1)
	}
	cache.mutex.RUnlock()
	if isUsable {
		return cached, false
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.acquireRunLocked(from, offset, end, class)
}

func (cache *Cache) acquireRunLocked(from origin, offset, end uint32, class pb.Class) (cached *run, isNew bool) {
	key := makeBlockKey(from.extent, offset/blockLength)
	switch cached = cache.runs[key]; {
	case cached.isUsableFor(class):
		cached.referenceCount.Add(1)
		return cached, false
	case cached != nil:
		key.block, end = cached.offset/blockLength, cached.end
		cache.removeRunLocked(cached)
	case from.excerpt != nil:
		key.block, end = 0, from.extent.Length
	}
	return cache.insertRunLocked(from, key, end, class), true
}

func (cache *Cache) insertRunLocked(from origin, key blockKey, end uint32, class pb.Class) *run {
	added := &run{origin: from, class: class, offset: key.block * blockLength, pool: cache.frames, done: make(chan struct{})}
	added.referenceCount.Store(3) // The cache, the fetch and the caller.
	for {
		cache.runs[key] = added
		if key.block++; key.block*blockLength >= end || key.block%maxRunBlocks == 0 || cache.runs[key] != nil {
			break
		}
	}
	added.end = min(key.block*blockLength, from.extent.Length)
	added.element = cache.queue.PushBack(added)
	cache.usedBytes += added.getUsedBytes()
	for cache.usedBytes > cache.maxBytes {
		oldest := cache.queue.Front().Value.(*run)
		if oldest.hitCount.Swap(0) > 1 {
			cache.queue.MoveToBack(oldest.element)
		} else {
			cache.removeRunLocked(oldest)
		}
	}
	return added
}

func (cache *Cache) removeRun(cached *run) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.removeRunLocked(cached)
}

func (cache *Cache) removeRunLocked(cached *run) {
	if cached.element == nil {
		return
	}
	for offset := cached.offset; offset < cached.end; offset += blockLength {
		delete(cache.runs, makeBlockKey(cached.extent, offset/blockLength))
	}
	cache.queue.Remove(cached.element)
	cached.element = nil
	cache.usedBytes -= cached.getUsedBytes()
	cached.dropReference()
}

func (cached *run) storeBytes(position int, data []byte) {
	for part := range iterateFrameRange(cached.frames, position, len(data)) {
		data = data[copy(part, data):]
	}
}

func (cache *Cache) fetchRun(file uint64, added *run) {
	switch added.frames, added.err = added.pool.allocateFrames(added.getLength()); {
	case added.err != nil:
	case added.excerpt != nil:
		added.err = cache.source.ReadExcerpt(cache.background, file, added.excerpt, added.class, func(data []byte) { added.storeBytes(0, data) })
	default:
		added.err = cache.source.ReadRange(cache.background, file, added.extent, added.offset, added.getLength(), added.class, added.storeBytes)
	}
	cache.finishRun(added)
}

func (cache *Cache) finishRun(added *run) {
	if added.err != nil {
		cache.removeRun(added)
	}
	close(added.done)
	added.dropReference()
}
