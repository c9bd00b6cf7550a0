package kernelcache

import (
	"context"
	"time"

	"github.com/guhl-pictures/roamfs/internal/volume"
)

// A cached read(2) takes the attributes, the pages and the file size in three steps, under no lock,
// and the kernel ignores a size in any reply that raced with a notification or with another reply.
// A size that is too small is a false end of file; one that is too large for a page reads as zeros.
// The first is prevented by storing the last byte. Against the second, the changes to a file that
// has cached handles are kept settleDuration apart, so that each read(2) overlaps at most one:
//
//	new size sent | attributes expired, pages dropped | recall acknowledged | next size sent
const (
	settleDuration = 20 * time.Millisecond
	// localSettleDuration separates dropping the last page from the end of a local write past it.
	localSettleDuration = time.Millisecond
	// leaseWaitTimeout is how long attributes without a lease are withheld from a file with cached
	// handles. They can become outdated at any time, which breaks the order above.
	leaseWaitTimeout = 500 * time.Millisecond
	// minTruncationWaitCount is how often attributes wait for a truncation even after leaseWaitTimeout.
	// One ftruncate(2) is two requests that count as such, and the wait may begin in the middle of one.
	minTruncationWaitCount = 3
	// openFileTimeout is how long a recall waits for the pages of an open file to be dropped. Only
	// mmap(2) and sendfile(2) can use them afterwards.
	openFileTimeout = 500 * time.Millisecond
)

type sizeState struct {
	// lowerBound is at most the kernel's file size.
	lowerBound uint64
	// announced is the size that the kernel was last sent, first at announcedAt.
	announced   uint64
	announcedAt instant
	// droppedAt is when pages that a read(2) may still hold were last dropped.
	droppedAt instant
	// truncationCount counts this mount's truncations in progress. The latest ended at truncatedAt.
	truncationCount int
	truncatedAt     instant
	// recallCount is the Cache.invalidationCount at which the latest recall expired the attributes.
	recallCount uint64
	// hasLastPage states that a page padded with zeros was read since the latest local write past it.
	hasLastPage bool
	// lowestReadPastEnd is the lowest offset among the READ requests in orderReadPastEnd, or 0.
	lowestReadPastEnd uint64
}

func (size *sizeState) announce(value uint64) {
	if size.lowerBound = min(size.lowerBound, value); size.announced != value {
		size.announced, size.announcedAt = value, getNow()
	}
}

func (size *sizeState) recordEndOfFile(value uint64) {
	if size.hasLastPage = true; value < size.announced {
		size.announce(value)
	}
}

// BeginTruncation precedes a change of the size of file that the kernel requests and applies itself.
// FinishTruncation must follow.
func (cache *Cache) BeginTruncation(file, size uint64) {
	cache.updateNode(file, func(node *node) {
		node.pages.size.truncationCount++
		node.pages.size.lowerBound = min(node.pages.size.lowerBound, size)
	})
}

// FinishTruncation must be followed by the reply without a wait for the pages of file.
func (cache *Cache) FinishTruncation(file uint64) {
	cache.updateNode(file, func(node *node) {
		node.pages.size.truncationCount--
		node.pages.size.truncatedAt = getNow()
	})
}

// waitForTruncations delays a short reply to a READ until the kernel has the size of a concurrent
// truncation. Until then the kernel ignores the reply's size, and reads its padding as data.
func (cache *Cache) waitForTruncations(file uint64) {
	cache.waitForRunningTruncation(file, getNow())
	cache.waitForSettling(file, func(size *sizeState) instant { return size.truncatedAt })
}

// waitForRunningTruncation reports whether a truncation of file has ended after since. If none has,
// it first waits for one that is in progress.
func (cache *Cache) waitForRunningTruncation(file uint64, since instant) bool {
	for {
		var isRunning, hasEnded bool
		cache.updateNode(file, func(node *node) {
			isRunning, hasEnded = node.pages.size.truncationCount > 0, node.pages.size.truncatedAt > since
		})
		if hasEnded || !isRunning {
			return hasEnded
		}
		time.Sleep(localSettleDuration)
	}
}

// FetchAttributes calls fetch, perhaps repeatedly, and prepares the kernel's pages and file size for
// its last result. It returns the Grant of that result. read is nil unless the caller goes on to use
// the kernel's file size, as read(2) and SEEK_END do.
func (cache *Cache) FetchAttributes(ctx context.Context, fetch func() (volume.Attributes, error), read ReadFunc) (Grant, error) {
	truncationWaitCount := 0
	for start, pause := getNow(), time.Millisecond; ; pause = min(2*pause, settleDuration) {
		grant, fetchedAt := cache.BeginGrant(), getNow()
		attributes, err := fetch()
		if err != nil {
			return grant, err
		}
		// Until it has processed a truncation, the kernel reports its own, possibly outdated, size
		// instead. After one, that size is no older than this request.
		mayRefuse := getNow() < start.add(leaseWaitTimeout)
		if (mayRefuse || truncationWaitCount < minTruncationWaitCount) && cache.waitForRunningTruncation(attributes.ID, fetchedAt) {
			truncationWaitCount++
			time.Sleep(settleDuration)
			continue
		}
		if isAdmitted, err := grant.admitAttributes(ctx, &attributes, read, mayRefuse); isAdmitted || err != nil {
			return grant, err
		}
		time.Sleep(pause)
	}
}

func (grant *Grant) admitAttributes(ctx context.Context, attributes *volume.Attributes, read ReadFunc, mayRefuse bool) (bool, error) {
	cache, file := grant.cache, attributes.ID
	pages := cache.updatePages(file, func(*node) {})
	if pages == nil {
		return true, nil
	}
	pages.changeMutex.Lock()
	defer pages.changeMutex.Unlock()
	var isRefused, isLarger, mustStore bool
	cache.updateNode(file, func(*node) {
		isLeased := attributes.IsBuffered || attributes.Horizon != 0 && pages.size.recallCount <= grant.invalidationCount
		if isRefused = mayRefuse && !isLeased && pages.cachedHandleCount > 0; isRefused {
			return
		}
		isLarger = attributes.Size > pages.size.announced
		if mustStore = read != nil && attributes.Size > pages.size.lowerBound; mustStore {
			pages.size.lowerBound = attributes.Size
		}
	})
	if isRefused {
		return false, nil
	}
	cache.dropOutdatedPages(attributes)
	if isLarger {
		cache.waitForSettling(file, func(size *sizeState) instant { return size.droppedAt })
	}
	cache.updateNode(file, func(*node) { pages.size.announce(attributes.Size) })
	if mustStore {
		return true, cache.storeLastByte(ctx, attributes, read)
	}
	return true, nil
}

// storeLastByte raises the kernel's file size, whatever happens to the reply. It requires changeMutex.
func (cache *Cache) storeLastByte(ctx context.Context, attributes *volume.Attributes, read ReadFunc) error {
	file, offset, lastByte := attributes.ID, attributes.Size-1, make([]byte, 1)
	// This writes back a dirty last page, and makes the kernel ignore older replies.
	cache.checkNotification(cache.kernel.InvalidatePages(file, int64(offset), 1))
	length, _, err := read(ctx, lastByte, offset)
	isStored := length == 1 && cache.checkNotification(cache.kernel.StoreBytes(file, offset, lastByte))
	// The incomplete page would split the next read-ahead. If the kernel's size is too large, the
	// reply to the part past the end could then set it to that page's end, which reads as zeros.
	cache.checkNotification(cache.kernel.InvalidatePages(file, int64(offset), 1))
	cache.updateNode(file, func(node *node) {
		if node.pages.mayExist, node.pages.size.hasLastPage = true, true; !isStored {
			node.pages.size.lowerBound = 0
		}
	})
	return err
}

// invalidateOpenFile returns once the kernel uses no attributes of file that have a timeout now.
func (cache *Cache) invalidateOpenFile(file uint64, pages *pageState) {
	ctx, finish := context.WithTimeout(context.Background(), openFileTimeout)
	go func() {
		defer finish()
		pages.changeMutex.Lock()
		defer pages.changeMutex.Unlock()
		cache.waitForSettledSize(file)
		var hasCachedHandles bool
		cache.updateNode(file, func(*node) {
			pages.size.recallCount, hasCachedHandles = cache.invalidationCount.Add(1), pages.cachedHandleCount > 0
		})
		cache.invalidateAttributes(file)
		cache.dropPages(file)
		if hasCachedHandles { // Reads that are past their attribute check get the old version.
			time.Sleep(settleDuration)
			cache.dropPages(file)
		}
	}()
	<-ctx.Done()
	cache.invalidateAttributes(file)
}

func (cache *Cache) waitForSettledSize(file uint64) {
	cache.waitForSettling(file, func(size *sizeState) instant { return size.announcedAt })
}

// waitForSettling waits until settleDuration after an event, if file has cached handles.
func (cache *Cache) waitForSettling(file uint64, getEventTime func(*sizeState) instant) {
	var settleTime instant
	cache.updateNode(file, func(node *node) {
		if eventTime := getEventTime(&node.pages.size); eventTime != 0 && node.pages.cachedHandleCount > 0 {
			settleTime = eventTime.add(settleDuration)
		}
	})
	time.Sleep(settleTime.getRemainingTime())
}

// orderReadPastEnd delays the reply to a READ beyond the end of file behind those of lower offsets.
// Of concurrent short replies, only the first lowers the kernel's size; the others read as zeros.
func (cache *Cache) orderReadPastEnd(file, offset uint64) {
	var isLowest bool
	cache.updateNode(file, func(node *node) {
		if size := &node.pages.size; size.lowestReadPastEnd == 0 || offset < size.lowestReadPastEnd {
			size.lowestReadPastEnd = offset
		}
	})
	time.Sleep(settleDuration / 4)
	cache.updateNode(file, func(node *node) {
		if isLowest = node.pages.size.lowestReadPastEnd == offset; isLowest {
			node.pages.size.lowestReadPastEnd = 0
		}
	})
	if !isLowest {
		time.Sleep(settleDuration / 4)
	}
}
