package kernelcache

import (
	"context"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/volume"
)

// A cached read(2) takes the attributes, the pages and the file size in three steps, under no lock,
// and the kernel ignores a size in any reply that raced with a notification or with another reply.
// A size that is too small is a false end of file; one that is too large for a page reads as zeros.
// The first is prevented by raising the size first. Against the second, the changes to a file that
// has cached handles are kept settleDuration apart, so that each read(2) overlaps at most one:
//
//	new size sent | attributes expired, pages dropped | recall acknowledged | next size sent
const (
	settleDuration = 20 * time.Millisecond
	// localSettleDuration separates dropping the last page from the end of a local write past it.
	localSettleDuration = time.Millisecond
	// leaseWaitTimeout is how long attributes that have no lease, or overlap a truncation, are withheld
	// from a file with cached handles. They can become outdated at any time, which breaks the order above.
	leaseWaitTimeout = 500 * time.Millisecond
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
	// loweringCount counts the decreases of announced.
	loweringCount uint64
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

func (size *sizeState) announceSize(value uint64) {
	if value < size.announced {
		size.loweringCount++
	}
	if size.lowerBound = min(size.lowerBound, value); size.announced != value {
		size.announced, size.announcedAt = value, getNow()
	}
}

// isTruncatedSince reports whether a truncation is in progress or has ended after start.
func (size *sizeState) isTruncatedSince(start instant) bool {
	return size.truncationCount > 0 || size.truncatedAt > max(start, 0)
}

func (size *sizeState) recordEndOfFile(value uint64) {
	if size.hasLastPage = true; value < size.announced {
		size.announceSize(value)
	}
}

// BeginTruncation precedes a request after which the kernel sets the size of file itself, even if the
// reply is outdated. size is the requested size, or math.MaxUint64. FinishTruncation must follow.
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
	for start, mustWait := getNow(), true; mustWait; {
		mustWait = false
		cache.updateNode(file, func(node *node) {
			mustWait = node.pages.size.truncationCount > 0 && node.pages.size.truncatedAt <= start
		})
		if mustWait {
			time.Sleep(localSettleDuration)
		}
	}
	cache.waitForSettling(file, func(size *sizeState) instant { return size.truncatedAt })
}

// SizeUse says how the caller of a request uses the file size in the reply.
type SizeUse int

const (
	// SizeUnused is for LOOKUP.
	SizeUnused SizeUse = iota
	// SizeFromReply is for stat(2), whose GETATTR looks like that of a permission check. While a call
	// on this mount extends the file, recent kernels limit the reply's size to their own.
	SizeFromReply
	// SizeFromKernel is for read(2) and SEEK_END, which use the kernel's size even if it ignores the reply.
	SizeFromKernel
)

// FetchAttributes calls fetch, perhaps repeatedly, and prepares the kernel's pages and file size for
// its last result. It returns the Grant of that result.
func (cache *Cache) FetchAttributes(fetch func() (volume.Attributes, error), use SizeUse) (Grant, error) {
	for start, pause := getNow(), time.Millisecond; ; pause = min(2*pause, settleDuration) {
		grant, fetchedAt := cache.BeginGrant(), getNow()
		attributes, err := fetch()
		if delay := cache.GetChangeDelay(&attributes); err == nil && delay > 0 {
			time.Sleep(delay)
			continue
		}
		if err != nil || grant.admitAttributes(&attributes, use, fetchedAt, fetchedAt < start.addDuration(leaseWaitTimeout)) {
			return grant, err
		}
		time.Sleep(pause)
	}
}

func (grant *Grant) admitAttributes(attributes *volume.Attributes, use SizeUse, fetchedAt instant, mayRefuse bool) bool {
	cache, file := grant.cache, attributes.ID
	pages := cache.updatePages(file, func(*node) {})
	if pages == nil {
		cache.raiseSize(attributes, use)
		return true
	}
	pages.changeMutex.Lock()
	defer pages.changeMutex.Unlock()
	var isRefused, isLarger, isTruncated bool
	cache.updateNode(file, func(*node) {
		isLeased := attributes.IsBuffered || attributes.Horizon != 0 && pages.size.recallCount <= grant.invalidationCount
		isTruncated = pages.cachedHandleCount > 0 && pages.size.isTruncatedSince(fetchedAt)
		isRefused = mayRefuse && (isTruncated || !isLeased && pages.cachedHandleCount > 0)
		isLarger = attributes.Size > pages.size.announced
	})
	if isRefused {
		return false
	}
	cache.dropOutdatedPages(attributes)
	if isTruncated { // Raising could undo the truncation, whose size is no older than this request.
		cache.waitForTruncations(file)
		return true
	}
	if isLarger {
		cache.waitForSettling(file, func(size *sizeState) instant { return size.droppedAt })
	}
	cache.updateNode(file, func(*node) { pages.size.announceSize(attributes.Size) })
	cache.raiseSize(attributes, use)
	return true
}

// mustRaiseSize reports whether the kernel's file size must be raised before attributes are sent.
func (file *node) mustRaiseSize(attributes *volume.Attributes, use SizeUse) bool {
	pages := &file.pages
	if use == SizeUnused || attributes.Mode&syscall.S_IFMT != syscall.S_IFREG || attributes.Size <= pages.size.lowerBound {
		return false
	}
	// Raising makes the kernel ignore the reply, which a permission check needs if it has new permissions.
	return use == SizeFromKernel || file.sent.hasPermissions(attributes) || pages.size.truncationCount+pages.writeCount > 0
}

// raiseSize makes the kernel's file size at least that of attributes, whatever happens to the reply.
func (cache *Cache) raiseSize(attributes *volume.Attributes, use SizeUse) {
	file, size := attributes.ID, attributes.Size
	var mustRaise bool
	var loweringCount uint64
	cache.updateNode(file, func(node *node) {
		if mustRaise = node.mustRaiseSize(attributes, use); mustRaise {
			node.pages.size.announceSize(size)
			loweringCount = node.pages.size.loweringCount
		}
	})
	if !mustRaise {
		return
	}
	// This makes the kernel ignore older replies, which could lower the size again.
	cache.checkNotification(cache.kernel.InvalidateAttributes(file))
	isRaised := cache.checkNotification(cache.kernel.RaiseSize(file, size))
	// The empty page would split the next read-ahead. If the kernel's size is too large, the
	// reply to the part past the end could then set it to that page's end, which reads as zeros.
	cache.checkNotification(cache.kernel.InvalidatePages(file, int64(size-1), 1))
	cache.updateNode(file, func(node *node) {
		state := &node.pages.size
		// The kernel applies the size of a truncation whatever has happened since its request.
		if isRaised && !state.isTruncatedSince(getNow().addDuration(-ReplyMargin)) && state.loweringCount == loweringCount {
			state.lowerBound = max(state.lowerBound, size)
		}
	})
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
			settleTime = eventTime.addDuration(settleDuration)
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
