package kernelcache

import (
	"context"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/volume"
)

const (
	// mappedPageTimeout is how long a recall waits for the pages of an open file to be dropped.
	// Only mmap(2) and sendfile(2) can use them in the meantime.
	mappedPageTimeout = 500 * time.Millisecond
	// unleasedPageLifetime is how long pages that no recall will remove stay mapped.
	unleasedPageLifetime = 20 * time.Millisecond
)

// pageState describes the page cache of a file. The stripe's lock guards all but dropMutex.
type pageState struct {
	// dropMutex is held from the decision to drop the pages until they are gone. READ and WRITE
	// never take it, because dropping waits for them.
	dropMutex sync.Mutex
	// mayExist is set before each READ into the page cache, and cleared before the pages are dropped.
	mayExist bool
	// version is not newer than any page.
	version dataVersion
	// minSize is a lower bound of the kernel's file size.
	minSize uint64
	// writeCount counts the writes in progress that bypass the page cache.
	writeCount      int
	isDropScheduled bool
}

type dataVersion struct {
	committed uint64
	// isBuffered states that this mount's writes are applied on top.
	isBuffered bool
}

// Open records an open file, and drops pages that are older than attributes. It reports whether
// the file is likely to change soon, so that the handle should bypass the page cache.
func (cache *Cache) Open(attributes *volume.Attributes) (isContended bool) {
	var pages *pageState
	cache.updateNode(attributes.ID, func(node *node) {
		node.openCount++
		pages, isContended = &node.pages, node.contendedUntil != 0 && getNow() < node.contendedUntil
	})
	if pages != nil {
		pages.dropMutex.Lock()
		defer pages.dropMutex.Unlock()
		cache.dropOutdatedPages(attributes)
	}
	return isContended || attributes.Horizon == 0
}

// Release is the inverse of Open.
func (cache *Cache) Release(file uint64) {
	cache.updateNode(file, func(node *node) { node.openCount-- })
}

// IsOpen reports whether RevalidatePages has anything to do for file.
func (cache *Cache) IsOpen(file uint64) bool { return cache.findOpenPages(file) != nil }

// RevalidatePages must precede a reply that carries attributes. If the file is open, it drops pages
// that are older than they are.
func (cache *Cache) RevalidatePages(attributes *volume.Attributes) {
	if pages := cache.findOpenPages(attributes.ID); pages != nil {
		pages.dropMutex.Lock()
		defer pages.dropMutex.Unlock()
		cache.dropOutdatedPages(attributes)
	}
}

// ReadFunc is volume.Handle.Read.
type ReadFunc func(ctx context.Context, buffer []byte, offset uint64) (int, volume.Attributes, error)

// RevalidateSize is RevalidatePages for a caller that goes on to use the kernel's file size: read(2)
// and SEEK_END. It raises that size to attributes.Size by storing the last byte of the file.
func (cache *Cache) RevalidateSize(ctx context.Context, attributes *volume.Attributes, read ReadFunc) error {
	pages := cache.findOpenPages(attributes.ID)
	if pages == nil {
		return nil
	}
	pages.dropMutex.Lock()
	defer pages.dropMutex.Unlock()
	var hasGrown bool
	cache.updateNode(attributes.ID, func(*node) {
		if hasGrown = attributes.Size > pages.minSize; hasGrown {
			pages.minSize = attributes.Size
		}
	})
	cache.dropOutdatedPages(attributes)
	if !hasGrown {
		return nil
	}
	cache.dropPages(attributes.ID) // This saves a dirty last page before it is overwritten.
	lastByte := make([]byte, 1)
	length, _, err := read(ctx, lastByte, attributes.Size-1)
	isStored := length == 1 && cache.checkNotification(cache.kernel.StoreBytes(attributes.ID, attributes.Size-1, lastByte))
	cache.updateNode(attributes.ID, func(*node) {
		if pages.mayExist = true; !isStored {
			pages.minSize = 0
		}
	})
	return err
}

// SetSize records that the kernel will set its size of file on the reply to a truncation.
func (cache *Cache) SetSize(file, size uint64) {
	cache.updateNode(file, func(node *node) { node.pages.minSize = size })
}

// FillPages is read for a READ into the page cache of file.
func (cache *Cache) FillPages(ctx context.Context, file uint64, read ReadFunc, buffer []byte, offset uint64) (int, error) {
	cache.updateNode(file, func(node *node) { node.pages.mayExist = true })
	length, attributes, err := read(ctx, buffer, offset)
	if err != nil || attributes.Horizon != 0 {
		return length, err
	}
	cache.updateNode(file, func(node *node) {
		if attributes.IsBuffered {
			node.pages.version.isBuffered = true
		} else if !node.pages.isDropScheduled {
			node.pages.isDropScheduled = true
			time.AfterFunc(unleasedPageLifetime, func() { cache.dropMappedPages(file) })
		}
	})
	return length, nil
}

// BeginWrite precedes a write that bypasses the page cache. FinishWrite must follow.
func (cache *Cache) BeginWrite(file uint64) {
	cache.updateNode(file, func(node *node) { node.pages.writeCount++ })
}

// FinishWrite drops the pages of the length bytes that were written at offset. kernelOffset is the
// offset of the request, which differs if another mount has appended since the kernel saw the size.
func (cache *Cache) FinishWrite(file, offset, kernelOffset uint64, length int) {
	var mayExist bool
	cache.updateNode(file, func(node *node) { mayExist = node.pages.mayExist })
	if mayExist && length > 0 {
		cache.checkNotification(cache.kernel.InvalidatePages(file, int64(offset), int64(length)))
	}
	cache.updateNode(file, func(node *node) {
		if node.pages.writeCount--; length > 0 {
			node.pages.version.isBuffered = true
			node.pages.minSize = max(node.pages.minSize, kernelOffset+uint64(length))
		}
	})
}

func (cache *Cache) findOpenPages(file uint64) (pages *pageState) {
	cache.updateNode(file, func(node *node) {
		if node.openCount > 0 {
			pages = &node.pages
		}
	})
	return pages
}

// dropOutdatedPages requires dropMutex.
func (cache *Cache) dropOutdatedPages(attributes *volume.Attributes) {
	var isOutdated bool
	cache.updateNode(attributes.ID, func(node *node) {
		pages, version := &node.pages, dataVersion{attributes.DataVersion, attributes.IsBuffered}
		isOutdated = pages.mayExist && (pages.version != version || pages.writeCount > 0)
		pages.version = version
	})
	if isOutdated {
		cache.dropPages(attributes.ID)
	}
}

// dropPages requires dropMutex.
func (cache *Cache) dropPages(file uint64) {
	var mayExist bool
	cache.updateNode(file, func(node *node) { mayExist, node.pages.mayExist = node.pages.mayExist, false })
	if mayExist {
		cache.checkNotification(cache.kernel.InvalidatePages(file, 0, 0))
	}
}

// dropMappedPages drops the pages of a file that is open, and waits for at most mappedPageTimeout.
func (cache *Cache) dropMappedPages(file uint64) {
	cache.updateNode(file, func(node *node) { node.pages.isDropScheduled = false })
	pages := cache.findOpenPages(file)
	if pages == nil {
		return
	}
	ctx, finish := context.WithTimeout(context.Background(), mappedPageTimeout)
	go func() {
		defer finish()
		pages.dropMutex.Lock()
		defer pages.dropMutex.Unlock()
		cache.dropPages(file)
	}()
	<-ctx.Done()
}
