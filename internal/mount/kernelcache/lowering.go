package kernelcache

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// A thread that stores a new size from a reply then waits for each READ, and overwrites the rest of the last
// page with zeros, whichever version that READ has brought. The size of an open file is therefore lowered only
// by the mount's own lookups, whose end it knows, and a recall lets those finish with the old version.

const (
	// resizeTimeout is how long after a truncation a recall waits for the kernel to finish it, if no READ is waiting.
	resizeTimeout = time.Second
	// truncatingLookupTimeout is how long a READ waits for a lookup before it fails.
	truncatingLookupTimeout = ReplyMargin
)

var errLookupIgnored = fmt.Errorf("the kernel has ignored a lookup: %w", errNotCovered)

// sizeLookup is a call of Backend.LookUpFile that was answered with size.
type sizeLookup struct{ size uint64 }

// lowerSize returns once the kernel's size is not above that of attributes, which have a lease, or else
// fails with errNotCovered. The request that needs this arrived at receivedAt. beforeWait precedes a long wait.
func (cache *Cache) lowerSize(ctx context.Context, attributes *volume.Attributes, receivedAt instant, beforeWait func()) error {
	file, invalidationCount := attributes.ID, cache.invalidationCount.Load()
	var mayExceed bool
	var markedAt coherence.Instant
	cache.updateNode(file, func(node *node) {
		mayExceed = node.pages.kernel.MayExceed(attributes.Size)
		_, markedAt = node.pages.kernel.GetMarker()
	})
	if !mayExceed {
		return nil
	}
	if delay := cache.GetChangeDelay(attributes); delay > 0 {
		beforeWait()
		sleepFor(delay)
		return errNotCovered
	}
	if err := cache.waitForWrites(file); err != nil {
		return err
	}
	start := getNow()
	kernelSize, err := cache.refreshKernelSize(ctx, file)
	switch {
	case errors.Is(err, errNotCovered):
		return err
	case err != nil && receivedAt > instant(markedAt).addDuration(ReplyMargin):
		return nil // No notification has raced with the request, so the kernel applies the size of its reply.
	case errors.Is(err, syscall.EHOSTUNREACH):
		return fmt.Errorf("set the kernel's size of file %s: %w", fragment.Format(file), err)
	case errors.Is(err, context.DeadlineExceeded) && cache.backend.GetLeaseExpiry(file) == 0:
		return errNotCovered // The lookup waits for a refusal, which the request for a lease gets too.
	case err != nil:
		return fmt.Errorf("%w: set the kernel's size of file %s: %w", syscall.EIO, fragment.Format(file), err)
	}
	var actions coherence.ActionSet
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		actions = pages.handleEvent(coherence.LookupFinished{
			ExpectedSize: attributes.Size, KernelSize: kernelSize, StartedAt: coherence.Instant(start),
			IsRecalled: pages.revocationCount > 0 || pages.recallCount > invalidationCount, IsWriting: pages.writeCount > 0,
		})
	})
	switch {
	case actions.Has(coherence.RepeatLookup):
		return errLookupIgnored
	case actions.Has(coherence.FailRequest):
		return fmt.Errorf("the kernel has ignored the size of file %s for %v: %w", fragment.Format(file), coherence.MismatchTimeout, syscall.EIO)
	}
	return nil
}

// refreshKernelSize has the kernel fetch the attributes of file, and returns its size afterwards.
//
// The lookup that changes the size then blocks behind the READ that needs it. So there are two: the other
// one finds the size changed or is ignored. If that waits for a lock, the sleep of the first shows that it has stored its size.
func (cache *Cache) refreshKernelSize(ctx context.Context, file uint64) (uint64, error) {
	type result struct {
		size uint64
		err  error
	}
	const lookupCount = 2
	var isWriting bool
	isLeased := !cache.lacksLeaseForStores(file)
	cache.updateNode(file, func(node *node) {
		areFillsDelayed := node.pages.areFillsHeld() || node.pages.wakeFillsWithoutWriteLease() ||
			!isLeased && !node.pages.isFinishingLookups && slices.ContainsFunc(node.pages.fills, func(current *fill) bool { return !current.isWriteLeaseDenied })
		// The kernel ignores each lookup during a truncation, although the mount would record its size.
		isWriting = len(node.pages.preparedWrites) > 0 || node.pages.size.misplacedAt != 0 || areFillsDelayed || node.pages.kernel.IsTruncating()
		if !isWriting {
			node.pages.size.pendingLookupCount += lookupCount
			node.pages.size.areLookupsLeased = isLeased
			node.openCount += lookupCount // The counts must outlive a concurrent close.
		}
	})
	if isWriting {
		return 0, errNotCovered
	}
	results := make(chan result, 2*lookupCount)
	for range lookupCount {
		go func() {
			lookup, returned := new(sizeLookup), make(chan struct{})
			defer close(returned)
			size, err := cache.backend.LookUpFile(file, func(size uint64, thread uint32) {
				cache.updateNode(file, func(node *node) {
					lookup.size, node.pages.size.lookups = size, append(node.pages.size.lookups, lookup)
				})
				go func() {
					if waitUntilBlocked(procfs.Thread(thread), returned) {
						results <- result{size: size}
					}
				}()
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

// waitUntilBlocked reports whether thread, whose lookup is being answered, is in an uninterruptible sleep after ReplyMargin or later, and
// before returned is closed. A thread that waits for a processor has stored nothing. One that /proc does not show counts as asleep.
func waitUntilBlocked(thread procfs.Thread, returned <-chan struct{}) bool {
	for delay := ReplyMargin; ; delay = settleDuration {
		select {
		case <-returned:
			return false
		case <-newTimeout(delay):
		}
		if status := system.ReadStatus(thread); !status.IsRunnable() && !status.IsInterruptible() {
			return true
		}
	}
}

// finishLookups serves READ requests under the recalled lease until no lookup, and no truncation that has just been
// answered, waits for one. It requires changeMutex.
func (cache *Cache) finishLookups(file uint64) {
	cache.checkNotification(cache.kernel.InvalidateAttributes(file)) // Later replies are ignored.
	var awaitedResize uint64
	start := getNow()
	cache.waitWhile(file, lookupTimeout, func(pages *pageState) bool {
		size := &pages.size
		// The next holder of the lock can be waiting for this recall, with a request that is not recorded.
		// In a drain, that request is postponed, and WaitForSizeStores has followed the truncation instead.
		isRecent := pages.kernel.HasAttributeChange() || pages.getFillTime() != 0 && pages.isTruncatedWithin(resizeTimeout) && cache.drainPhase.Load() < drainPages
		pendingResize := pages.kernel.GetPendingResize()
		isResizing := pendingResize != 0 && (isRecent || len(pages.fills) > 0)
		if isResizing && awaitedResize != pendingResize {
			awaitedResize = pendingResize
			go cache.startLockWait(file)
		}
		pages.isResizeBlocked = isResizing && getNow() > start.addDuration(ReplyMargin)
		if pages.isFinishingLookups = (len(size.lookups) > 0 && !pages.lacksWriteLease() || isResizing) && cache.hasGrace(pages); pages.isFinishingLookups {
			pages.wakeFills(0)
		}
		return pages.isFinishingLookups
	})
	cache.updateNode(file, func(node *node) { node.pages.isFinishingLookups = false })
}

// waitForTruncatingLookups returns when no lookup can destroy filled, or after truncatingLookupTimeout, because a lookup
// may be waiting for those pages. One can outlast its lease behind the READ of another page.
func (cache *Cache) waitForTruncatingLookups(file uint64, filled byteRange) {
	cache.waitWhile(file, truncatingLookupTimeout, func(pages *pageState) bool {
		return pages.isTruncatedByLookup(filled) && pages.wakeFills(0)
	})
}

// isTruncatedByLookup reports whether a lookup in progress may overwrite some of filled with zeros, or discard
// a store into it. The kernel drops the pages after the last one without a write-back.
func (pages *pageState) isTruncatedByLookup(filled byteRange) bool {
	return slices.ContainsFunc(pages.size.lookups, func(lookup *sizeLookup) bool {
		hasPadding := lookup.size%uint64(os.Getpagesize()) != 0 && filled.start < lookup.size
		return max(lookup.size, filled.start) < filled.end && (hasPadding || pages.storerCount > 0)
	})
}
