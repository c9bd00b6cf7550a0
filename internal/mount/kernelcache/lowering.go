package kernelcache

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// A thread that stores a new size from a reply then waits for each READ, and overwrites the rest of the last
// page with zeros, whichever version that READ has brought. The size of an open file is therefore lowered only
// by the mount's own lookups, whose end it knows, and a recall lets those finish with the old version.

const (
	// lowerSize fails after minMismatchCount ignored lookups in a row that span mismatchTimeout.
	minMismatchCount = 20
	mismatchTimeout  = 2 * time.Second
)

// sizeLookup is a call of Backend.LookUpFile that was answered with size, and that thread makes.
type sizeLookup struct {
	size   uint64
	thread uint32
	// hasZeroed states that it only drops pages from now on.
	hasZeroed bool
}

// lowerSize returns once the kernel's size is not above that of attributes, which have a lease, or else
// fails with errNotCovered. The request that needs this arrived at receivedAt. beforeWait precedes a long wait.
func (cache *Cache) lowerSize(ctx context.Context, attributes *volume.Attributes, receivedAt instant, beforeWait func()) error {
	file, invalidationCount := attributes.ID, cache.invalidationCount.Load()
	var mayExceed bool
	var markedAt instant
	cache.updateNode(file, func(node *node) {
		mayExceed, markedAt = node.pages.size.mayExceed(attributes.Size), node.pages.size.markedAt
	})
	if !mayExceed {
		return nil
	}
	if delay := cache.GetChangeDelay(attributes); delay > 0 {
		beforeWait()
		time.Sleep(delay)
		return errNotCovered
	}
	cache.waitForWrites(file)
	start := getNow()
	kernelSize, err := cache.refreshKernelSize(ctx, file)
	switch {
	case errors.Is(err, errNotCovered):
		return err
	case err != nil && receivedAt > markedAt.addDuration(ReplyMargin):
		return nil // No notification has raced with the request, so the kernel applies the size of its reply.
	case errors.Is(err, syscall.EHOSTUNREACH): // The lookup needs the root's permissions too.
		return fmt.Errorf("set the kernel's size of file %s: %w", fragment.Format(file), err)
	case errors.Is(err, context.DeadlineExceeded) && cache.backend.GetLeaseExpiry(file) == 0:
		return errNotCovered // The lookup waits for a refusal, which the request for a lease gets too.
	case err != nil:
		return fmt.Errorf("%w: set the kernel's size of file %s: %w", syscall.EIO, fragment.Format(file), err)
	}
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		if kernelSize > attributes.Size {
			err = pages.size.recordMismatch(file, pages.writeCount > 0)
			return
		}
		isUnchanged := pages.revocationCount == 0 && pages.recallCount <= invalidationCount && !pages.size.isTruncatedSince(start)
		if pages.size.mismatchCount, pages.size.loweredAt = 0, start; isUnchanged && pages.size.uncertainUntil < getNow() {
			pages.size.excessSize = 0
		}
	})
	return err
}

// recordMismatch returns the error of a lookup that the kernel has ignored. It ignores all of them
// until a truncation has dropped its pages, which waits for the READ. Only a failure of that ends the wait.
// A write has the inode's lock, so with isWriting no truncation is in progress.
func (size *sizeState) recordMismatch(file uint64, isWriting bool) error {
	if size.mismatchCount == 0 || size.truncatedAt <= size.loweredAt || isWriting || size.isTruncatedSince(size.mismatchedAt) {
		size.mismatchCount, size.mismatchedAt = 0, getNow()
	}
	if size.mismatchCount++; size.mismatchCount < minMismatchCount || getNow() < size.mismatchedAt.addDuration(mismatchTimeout) {
		return errNotCovered
	}
	return fmt.Errorf("the kernel has ignored the size of file %s for %v: %w", fragment.Format(file), mismatchTimeout, syscall.EIO)
}

// refreshKernelSize has the kernel fetch the attributes of file, and returns its size afterwards.
//
// The lookup that changes the size then blocks behind the READ that needs it. So there are two: the other
// one finds the size changed or is ignored. If that waits for a lock, the first has had time to store its size.
func (cache *Cache) refreshKernelSize(ctx context.Context, file uint64) (uint64, error) {
	type result struct {
		size uint64
		err  error
	}
	const lookupCount = 2
	var isWriting bool
	cache.updateNode(file, func(node *node) {
		if isWriting = node.pages.preparedCount > 0 || node.pages.size.misplacedAt != 0; !isWriting {
			node.pages.size.pendingLookupCount += lookupCount
			node.openCount += lookupCount // The counts must outlive a concurrent close.
		}
	})
	if isWriting {
		return 0, errNotCovered
	}
	results := make(chan result, 2*lookupCount)
	for range lookupCount {
		go func() {
			lookup := new(sizeLookup)
			size, err := cache.backend.LookUpFile(file, func(size uint64, thread uint32) {
				cache.updateNode(file, func(node *node) {
					lookup.size, lookup.thread, node.pages.size.lookups = size, thread, append(node.pages.size.lookups, lookup)
				})
				time.AfterFunc(ReplyMargin, func() { results <- result{size: size} })
			})
			cache.updateNode(file, func(node *node) {
				node.pages.size.lookups = slices.DeleteFunc(node.pages.size.lookups, func(other *sizeLookup) bool { return other == lookup })
				node.pages.size.pendingLookupCount--
				node.openCount--
			})
			results <- result{size, err}
		}()
	}
	ctx, cancel := context.WithTimeout(ctx, fragment.RefusalTimeout)
	defer cancel()
	select {
	case first := <-results:
		return first.size, first.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// finishLookups serves READ requests under the recalled lease until no lookup, and no truncation that has just been
// answered, waits for one. It requires changeMutex.
func (cache *Cache) finishLookups(file uint64) {
	cache.checkNotification(cache.kernel.InvalidateAttributes(file)) // Later replies are ignored.
	cache.waitWhile(file, lookupTimeout, func(pages *pageState) bool {
		isTruncating := pages.size.truncatedAt != 0 && getNow() < pages.size.truncatedAt.addDuration(settleDuration)
		if pages.isFinishingLookups = (len(pages.size.lookups) > 0 || isTruncating && pages.filledAt != 0) && pages.hasGrace(); pages.isFinishingLookups {
			pages.wakeFills(0)
		}
		return pages.isFinishingLookups
	})
	cache.updateNode(file, func(node *node) { node.pages.isFinishingLookups = false })
}

// waitForZeroing returns when no lookup can overwrite filled, when one needs its pages for that, or after ReplyMargin. One can
// outlast its lease behind the READ of another page. Its kernel stack, which only root can read, shows its step.
func (cache *Cache) waitForZeroing(file uint64, filled byteRange) {
	for deadline := getNow().addDuration(ReplyMargin); getNow() < deadline; time.Sleep(threadPollInterval) {
		var lookups []*sizeLookup
		cache.updateNode(file, func(node *node) {
			if node.pages.size.isZeroedByLookup(filled) {
				lookups = slices.Clone(node.pages.size.lookups)
				node.pages.wakeFills(0)
			}
		})
		if len(lookups) == 0 {
			return
		}
		for _, lookup := range lookups {
			stack, _ := procfs.Thread(lookup.thread).ReadFile("stack")
			switch step := parseLookupStep(stack); {
			case step == stepAfterZeroing:
				cache.updateNode(file, func(*node) { lookup.hasZeroed = true })
			case step == stepLocksLastPage && lookup.overlapsPadding(filled):
				return // Readers can take the page's lock before it several times, so each failure must be quick.
			}
		}
	}
}

// lookupStep is where a lookup that stores a size waits for a READ. Its truncation finds and locks the last page,
// zeroes it, and locks the later ones until none is left. It then drops the others.
type lookupStep int

const (
	stepUnknown lookupStep = iota
	stepLocksLastPage
	stepAfterZeroing
)

func parseLookupStep(stack string) lookupStep {
	calledFrames, _, isTruncating := strings.Cut(stack, "truncate_inode_pages_range")
	hasFrame := func(name string) bool { return strings.Contains(calledFrames, name) }
	switch {
	case hasFrame("invalidate_inode_pages2"):
		return stepAfterZeroing
	case !isTruncating || !hasFrame("folio_wait_bit") || hasFrame("partial_folio") || hasFrame("writeback"):
		return stepUnknown
	case hasFrame("filemap_get_folio"):
		return stepLocksLastPage
	}
	return stepAfterZeroing
}

// overlapsPadding reports whether filled has bytes that the size of lookup makes the padding of the last page.
func (lookup *sizeLookup) overlapsPadding(filled byteRange) bool {
	return lookup.size%uint64(os.Getpagesize()) != 0 && filled.start < lookup.size && lookup.size < filled.end
}

// isZeroedByLookup reports whether a lookup in progress may overwrite some of filled with zeros.
func (size *sizeState) isZeroedByLookup(filled byteRange) bool {
	return slices.ContainsFunc(size.lookups, func(lookup *sizeLookup) bool { return !lookup.hasZeroed && lookup.overlapsPadding(filled) })
}
