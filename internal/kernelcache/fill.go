package kernelcache

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/volume"
)

// ReadFunc is volume.Handle.Read.
type ReadFunc func(ctx context.Context, buffer []byte, offset uint64) (int, volume.Attributes, error)

// fill is a READ into the page cache.
type fill struct {
	byteRange
	// isCovered states that it is reading under a lease, so a recall gives it fillTimeout to finish.
	isCovered bool
	// isOutdated states that a drop has left out its pages since it began to read.
	isOutdated bool
}

// FillPages is read for a READ of thread into the page cache of file. It returns only bytes that a lease
// covers, because the kernel serves them until they are dropped. It may call read repeatedly.
func (cache *Cache) FillPages(ctx context.Context, file uint64, thread uint32, read ReadFunc, buffer []byte, offset uint64) (int, error) {
	current := &fill{byteRange: byteRange{offset, offset + uint64(len(buffer))}}
	cache.updateNode(file, func(node *node) { node.pages.fills = append(node.pages.fills, current) })
	for wait := cache.beginLeaseWait(file); ; {
		length, err := cache.attemptFill(ctx, file, thread, current, func() (int, volume.Attributes, error) { return read(ctx, buffer, offset) }, wait.start)
		if errors.Is(err, errNotCovered) {
			if err = wait.requestLease(ctx); err == nil {
				continue
			}
		}
		if err != nil {
			cache.updateNode(file, func(node *node) { node.pages.removeFill(current) })
			cache.refusalLogs.Do(func() {
				cache.logger.Warn("cannot read a page: a mapping of it gets SIGBUS, and sendfile fails", "file", fragment.Format(file), "offset", offset, "error", err)
			})
		}
		return length, err
	}
}

func (pages *pageState) removeFill(removed *fill) {
	pages.fills = slices.DeleteFunc(pages.fills, func(other *fill) bool { return other == removed })
}

func (cache *Cache) attemptFill(ctx context.Context, file uint64, thread uint32, current *fill, read func() (int, volume.Attributes, error), receivedAt instant) (int, error) {
	invalidationCount, isCovered := cache.invalidationCount.Load(), false
	horizon := cache.backend.GetLeaseHorizon(file)
	cache.updateNode(file, func(node *node) {
		isCovered = cache.extendCover(file, &node.pages, horizon, invalidationCount)
		current.isCovered, current.isOutdated = isCovered, false
	})
	if !isCovered {
		return 0, errNotCovered
	}
	uncover := func() { cache.updateNode(file, func(*node) { current.isCovered = false }) }
	length, attributes, err := read()
	isShort := uint64(length) < current.end-current.start
	// The kernel pads a short reply with zeros. If it ignores the reply's size, they are data up to its own.
	if err == nil && isShort {
		err = cache.lowerSize(ctx, &attributes, receivedAt, uncover)
	}
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		if err == nil && (current.isOutdated || !current.isCovered) {
			err = errNotCovered
		}
		if current.isCovered = false; err != nil {
			return
		}
		// From here a drop includes the pages, and blocks until the reply is written.
		pages.removeFill(current)
		if !pages.mayExist && pages.writeCount == 0 {
			pages.version = getDataVersion(&attributes)
		}
		pages.mayExist, pages.filledAt, pages.version.isBuffered = true, getNow(), pages.version.isBuffered || attributes.IsBuffered
		if isShort {
			pages.size.hasLastPage, pages.size.isLastPageIdle = true, false
			pages.size.addReader(thread)
		}
	})
	return length, err
}

// waitForFills lets the READ requests that have a lease finish and be consumed, for at most timeout. Otherwise
// a file that is recalled faster than a page can be fetched would never be read.
func (cache *Cache) waitForFills(file uint64, timeout time.Duration) {
	cache.waitWhile(file, timeout, func(pages *pageState) bool {
		return getNow() < pages.filledAt.addDuration(minPageLifetime) || slices.ContainsFunc(pages.fills, func(current *fill) bool { return current.isCovered })
	})
}
