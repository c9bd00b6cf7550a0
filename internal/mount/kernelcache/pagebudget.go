package kernelcache

import (
	"container/list"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// The kernel drops about 6 GiB of pages a second, and serves those that it has not reached yet. All leases of a mount can end at once.
// So the pages of all open files together have a limit, and their files are revoked earlier in proportion (journal/page-limit.md).
const (
	// defaultPageLimit is what a busy machine drops within earlyRevocationDuration.
	defaultPageLimit = 3 << 30
	// rangeCount is the number of full ranges in the limit. A range is the unit of eviction.
	rangeCount = 1536
	// rangeOverheadDivisor makes each range count this part of its length more, for its record and its notification.
	rangeOverheadDivisor = 32
	// dropDurationStep is the resolution of getDropDuration. expiryMargin covers the remainder.
	dropDurationStep = earlyRevocationDuration / 8
	// evictionTimeout is how long a READ waits for one eviction, which can be blocked by a write-back or by a READ in the kernel's queue.
	evictionTimeout = 20 * time.Millisecond
	// inheritedRangeIndex is that of the pages from before the file's first open handle.
	inheritedRangeIndex = math.MaxUint64
)

// pageBudget has an upper bound of the pages of the files that have users. The kernel reports none that it drops by itself.
type pageBudget struct {
	limit uint64
	// totalBytes counts the ranges in both queues, and those whose drop has not ended.
	totalBytes atomic.Uint64
	// mutex guards the queues, and each filledRange and filledRanges. It follows the lock of a stripe.
	mutex sync.Mutex
	// writable has the ranges that were filled while their file could be mapped for stores, and readOnly the others.
	readOnly, writable rangeQueue
}

// rangeQueue has elements of type *filledRange, in the order of their latest fills.
type rangeQueue struct {
	list.List
	byteCount uint64
}

type filledRange struct {
	byteRange
	file, index, byteCount uint64
	owner                  *filledRanges
	queue                  *rangeQueue
	element                *list.Element
}

// filledRanges is the part of one file.
type filledRanges struct {
	byIndex map[uint64]*filledRange
	// closedBytes bounds the pages of a file without users. They need no lease, and do not count.
	closedBytes uint64
}

// SetPageLimit replaces defaultPageLimit, for files that are much smaller than real ones. It must precede the first request.
func (cache *Cache) SetPageLimit(byteCount uint64) { cache.budget.limit = byteCount }

func (budget *pageBudget) getRangeLength() uint64 {
	return max(budget.limit/rangeCount, uint64(os.Getpagesize()))
}

func (budget *pageBudget) countQueuedBytesLocked() uint64 {
	return budget.readOnly.byteCount + budget.writable.byteCount
}

func (filled *filledRange) enqueue(queue *rangeQueue) {
	filled.queue, filled.element = queue, queue.PushBack(filled)
	queue.byteCount += filled.byteCount
}

func (filled *filledRange) dequeue() {
	filled.queue.Remove(filled.element)
	filled.queue.byteCount -= filled.byteCount
}

func (budget *pageBudget) addRangeLocked(ranges *filledRanges, added *filledRange, queue *rangeQueue) {
	if ranges.byIndex == nil {
		ranges.byIndex = map[uint64]*filledRange{}
	}
	ranges.byIndex[added.index], added.owner = added, ranges
	added.enqueue(queue)
}

// recordFill precedes the reply that fills the pages of filled.
func (budget *pageBudget) recordFill(file uint64, ranges *filledRanges, filled byteRange, isWritable bool) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	rangeLength, queue := budget.getRangeLength(), &budget.readOnly
	index, overhead := filled.start/rangeLength, rangeLength/rangeOverheadDivisor
	if isWritable {
		queue = &budget.writable
	}
	if inherited := ranges.byIndex[inheritedRangeIndex]; isWritable && inherited != nil && inherited.queue != queue { // It overlaps filled.
		inherited.dequeue()
		inherited.enqueue(queue)
	}
	current := ranges.byIndex[index]
	if current == nil {
		current = &filledRange{byteRange: filled, file: file, index: index}
	} else {
		current.dequeue()
	}
	current.byteRange = byteRange{min(current.start, filled.start), max(current.end, filled.end)}
	byteCount := min(max(current.byteCount, overhead)+filled.end-filled.start, overhead+current.end-current.start)
	budget.totalBytes.Add(byteCount - current.byteCount)
	current.byteCount = byteCount
	budget.addRangeLocked(ranges, current, queue)
}

// removeFileLocked returns the bytes of ranges, which stay in totalBytes.
func (ranges *filledRanges) removeFileLocked() (byteCount uint64) {
	for _, filled := range ranges.byIndex {
		filled.dequeue()
		byteCount += filled.byteCount
	}
	*ranges = filledRanges{}
	return byteCount
}

// beginDrop precedes a drop of all pages of a file. finishDrop must get the result.
func (budget *pageBudget) beginDrop(ranges *filledRanges) (byteCount uint64) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	return ranges.removeFileLocked()
}

func (budget *pageBudget) finishDrop(byteCount uint64) { budget.totalBytes.Add(-byteCount) }

// closeFile follows the release of the last user.
func (budget *pageBudget) closeFile(ranges *filledRanges) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	closedBytes, byteCount := ranges.closedBytes, ranges.removeFileLocked()
	ranges.closedBytes = max(closedBytes, byteCount)
	budget.finishDrop(byteCount)
}

// openFile takes each new user of a file with size. If it returns false, the pages do not fit, and must be dropped.
func (budget *pageBudget) openFile(file uint64, ranges *filledRanges, size uint64) (isAdmitted bool) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if ranges.closedBytes == 0 {
		return true
	}
	byteCount := min(ranges.closedBytes, size+budget.getRangeLength()/rangeOverheadDivisor)
	if budget.countQueuedBytesLocked()+byteCount > budget.limit {
		return false
	}
	inherited := &filledRange{byteRange: byteRange{0, size + 1}, file: file, index: inheritedRangeIndex, byteCount: byteCount}
	budget.addRangeLocked(ranges, inherited, &budget.readOnly)
	budget.readOnly.MoveToFront(inherited.element) // Most mappings have dropped these pages already.
	budget.totalBytes.Add(byteCount)
	ranges.closedBytes = 0
	return true
}

// takeExcessRange returns a range to drop, or nil within the limit. finishDrop must follow. Writable ranges go last,
// because a direct read of another file system loses its bytes if its destination is dropped.
func (budget *pageBudget) takeExcessRange() *filledRange {
	if budget.totalBytes.Load() <= budget.limit {
		return nil
	}
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if budget.countQueuedBytesLocked() <= budget.limit {
		return nil
	}
	queue := &budget.readOnly
	if queue.byteCount < budget.limit/4 {
		queue = &budget.writable
	}
	oldest := queue.Front().Value.(*filledRange)
	oldest.dequeue()
	delete(oldest.owner.byIndex, oldest.index)
	return oldest
}

// evictPages precedes a fill. The READ must be in pageState.fills, so that no drop waits for its locked pages.
func (cache *Cache) evictPages() {
	for evicted := cache.budget.takeExcessRange(); evicted != nil; evicted = cache.budget.takeExcessRange() {
		dropped := make(chan struct{})
		go func() {
			defer close(dropped)
			cache.dropRange(evicted.file, evicted.byteRange)
			cache.budget.finishDrop(evicted.byteCount)
		}()
		select {
		case <-dropped:
		case <-newTimeout(evictionTimeout):
		}
	}
}

// getDropDuration returns the time beyond expiryMargin that the revocation of pages can need, while all other files are revoked too.
func (cache *Cache) getDropDuration(pages *pageState) time.Duration {
	if !pages.kernel.MayHavePages() && len(pages.fills) == 0 && pages.revocationCount == 0 {
		return 0
	}
	share := min(float64(cache.budget.totalBytes.Load())/float64(cache.budget.limit), 1)
	return time.Duration(share * float64(earlyRevocationDuration)).Round(dropDurationStep)
}
