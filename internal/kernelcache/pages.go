package kernelcache

import (
	"context"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/volume"
)

// unleasedPageLifetime is how long pages that no recall will remove stay mapped.
const unleasedPageLifetime = 20 * time.Millisecond

// pageState describes the page cache of a file. The stripe's lock guards all but changeMutex.
type pageState struct {
	// changeMutex is held while the pages are dropped or the kernel's file size is changed. READ and
	// WRITE never take it, because dropping waits for them.
	changeMutex sync.Mutex
	// mayExist is set before each READ into the page cache, and cleared before the pages are dropped.
	mayExist bool
	// version is not newer than any page.
	version dataVersion
	// cachedHandleCount counts the open handles whose read(2) uses the pages.
	cachedHandleCount int
	// writeCount counts the writes in progress that bypass the page cache.
	writeCount      int
	isDropScheduled bool
	size            sizeState
}

type dataVersion struct {
	committed uint64
	// isBuffered states that this mount's writes are applied on top.
	isBuffered bool
}

func getDataVersion(attributes *volume.Attributes) dataVersion {
	return dataVersion{attributes.DataVersion, attributes.IsBuffered}
}

func (pages *pageState) isOutdated(attributes *volume.Attributes) bool {
	return pages.mayExist && (pages.version != getDataVersion(attributes) || pages.writeCount > 0)
}

// ReadFunc is volume.Handle.Read.
type ReadFunc func(ctx context.Context, buffer []byte, offset uint64) (int, volume.Attributes, error)

// CachePolicy says whether read(2) on a new handle uses the page cache.
type CachePolicy int

// A file is contended if it has no lease or was recalled recently.
const (
	CacheNever CachePolicy = iota
	CacheUnlessContended
	CacheAlways
	// CacheTruncated is CacheNever for an open with O_TRUNC, at which the kernel drops all pages.
	CacheTruncated
)

// Open records a new handle, and drops the pages that are older than attributes.
func (cache *Cache) Open(attributes *volume.Attributes, policy CachePolicy) (isCached bool) {
	var isFinished bool
	pages := cache.updatePages(attributes.ID, func(node *node) {
		node.openCount++
		// Nearly every open finds the pages current and unchanging, and needs only this step.
		if pages := &node.pages; policy != CacheTruncated && pages.changeMutex.TryLock() {
			defer pages.changeMutex.Unlock()
			if isFinished = !pages.isOutdated(attributes); isFinished {
				pages.version, isCached = getDataVersion(attributes), node.addHandle(attributes, policy)
			}
		}
	})
	if pages == nil || isFinished || policy == CacheTruncated {
		return isCached
	}
	pages.changeMutex.Lock()
	defer pages.changeMutex.Unlock()
	cache.dropOutdatedPages(attributes)
	cache.updateNode(attributes.ID, func(node *node) { isCached = node.addHandle(attributes, policy) })
	return isCached
}

func (file *node) addHandle(attributes *volume.Attributes, policy CachePolicy) (isCached bool) {
	isContended := attributes.Horizon == 0 || file.contendedUntil != 0 && getNow() < file.contendedUntil
	if isCached = policy == CacheAlways || policy == CacheUnlessContended && !isContended; isCached {
		file.pages.cachedHandleCount++
	}
	return isCached
}

// Release is the inverse of Open.
func (cache *Cache) Release(file uint64, isCached bool) {
	cache.updateNode(file, func(node *node) {
		if node.openCount--; isCached {
			node.pages.cachedHandleCount--
		}
	})
}

// IsOpen reports whether file has a handle. Its attributes must then come from FetchAttributes.
func (cache *Cache) IsOpen(file uint64) bool { return cache.updatePages(file, func(*node) {}) != nil }

// FillPages is read for a READ into the page cache of file.
func (cache *Cache) FillPages(ctx context.Context, file uint64, read ReadFunc, buffer []byte, offset uint64) (int, error) {
	cache.updateNode(file, func(node *node) { node.pages.mayExist = true })
	length, attributes, err := read(ctx, buffer, offset)
	if err != nil {
		return 0, err
	}
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		if length < len(buffer) { // A short reply makes the kernel lower its file size.
			pages.size.recordEndOfFile(attributes.Size)
		}
		if attributes.IsBuffered {
			pages.version.isBuffered = true
		} else if attributes.Horizon == 0 && !pages.isDropScheduled {
			pages.isDropScheduled = true
			time.AfterFunc(unleasedPageLifetime, func() { cache.dropUnleasedPages(file) })
		}
	})
	if length < len(buffer) {
		cache.waitForTruncations(file)
	}
	if offset > attributes.Size {
		cache.orderReadPastEnd(file, offset)
	}
	return length, nil
}

// BeginWrite precedes a write that bypasses the page cache. FinishWrite must follow.
func (cache *Cache) BeginWrite(file uint64) {
	cache.updateNode(file, func(node *node) { node.pages.writeCount++ })
}

// FinishWrite drops the pages of data, which was written at offset. kernelOffset is the
// offset of the request, which differs if another mount has appended since the kernel saw the size.
func (cache *Cache) FinishWrite(file, offset, kernelOffset uint64, data []byte) {
	var mustDrop, mustSettle, mustStore bool
	length := len(data)
	kernelEnd := kernelOffset + uint64(length)
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		mustDrop = pages.mayExist && length > 0
		// kernelEnd is then a size that the file never had, at which a concurrent read(2) would stop.
		if mustStore = pages.cachedHandleCount > 0 && length > 0 && offset > kernelOffset; mustStore {
			kernelEnd, pages.mayExist = offset+uint64(length), true
		}
		if mustSettle = pages.cachedHandleCount > 0 && pages.size.hasLastPage && kernelEnd > pages.size.lowerBound; mustSettle {
			pages.size.hasLastPage = false
		}
	})
	if mustDrop {
		cache.checkNotification(cache.kernel.InvalidatePages(file, int64(offset), int64(length)))
	}
	if mustSettle {
		time.Sleep(localSettleDuration)
	}
	if mustStore && !cache.checkNotification(cache.kernel.StoreBytes(file, kernelEnd-1, data[length-1:])) {
		kernelEnd = 0
	}
	cache.updateNode(file, func(node *node) {
		if node.pages.writeCount--; length > 0 {
			node.pages.version.isBuffered = true
			node.pages.size.lowerBound = max(node.pages.size.lowerBound, kernelEnd)
		}
	})
}

// updatePages is updateNode. It returns the state of the pages if the file is then open.
func (cache *Cache) updatePages(file uint64, update func(*node)) (pages *pageState) {
	cache.updateNode(file, func(node *node) {
		if update(node); node.openCount > 0 {
			pages = &node.pages
		}
	})
	return pages
}

// dropOutdatedPages requires changeMutex.
func (cache *Cache) dropOutdatedPages(attributes *volume.Attributes) {
	var isOutdated bool
	cache.updateNode(attributes.ID, func(node *node) {
		isOutdated, node.pages.version = node.pages.isOutdated(attributes), getDataVersion(attributes)
	})
	if isOutdated {
		cache.dropPages(attributes.ID)
	}
}

// dropPages requires changeMutex.
func (cache *Cache) dropPages(file uint64) {
	var mayExist bool
	cache.updateNode(file, func(node *node) { mayExist, node.pages.mayExist = node.pages.mayExist, false })
	if !mayExist {
		return
	}
	cache.checkNotification(cache.kernel.InvalidatePages(file, 0, 0))
	cache.updateNode(file, func(node *node) {
		if node.pages.cachedHandleCount > 0 {
			node.pages.size.droppedAt = getNow()
		}
	})
}

func (cache *Cache) dropUnleasedPages(file uint64) {
	if pages := cache.updatePages(file, func(node *node) { node.pages.isDropScheduled = false }); pages != nil {
		pages.changeMutex.Lock()
		defer pages.changeMutex.Unlock()
		cache.waitForSettledSize(file)
		cache.dropPages(file)
	}
}
