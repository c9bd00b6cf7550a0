package kernelcache

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// From before it sends the SETATTR of a truncation until the reply, the kernel sends no write-back of that file, so a
// dirty page blocks each drop and each recall. It reads the file's capabilities first. That request, the capability
// probe, writes the pages back, and no page is filled from then until the reply.

const (
	// truncationRevokeTimeout ends the wait of a truncation for a revocation. Only the reply ends one that has met a dirty page.
	truncationRevokeTimeout = time.Second
	// maxProbedSizeCount bounds sizeState.probedSizes, after which the probe no longer counts.
	maxProbedSizeCount = 64
	// refreshAttemptCount is the number of attempts to replace an outdated size. A change delay and a reply that raced with another each cost one.
	refreshAttemptCount = 3
)

// RecordCapabilityProbe precedes the reply to a request for the length of file's capabilities, with which
// each truncation begins. mayTruncate is called only if file can have dirty pages.
func (cache *Cache) RecordCapabilityProbe(ctx context.Context, file uint64, mayTruncate func() bool) {
	var hasStorers bool
	pages := cache.updatePages(file, func(node *node) { hasStorers = node.pages.storerCount > 0 })
	if pages == nil {
		return
	}
	cache.refreshUnleasedSize(ctx, file)
	if hasStorers && mayTruncate() {
		cache.waitForEarlierTruncations(file)
		// A lookup of the old size would discard the stores into an extension.
		cache.waitWhile(file, lookupTimeout, func(pages *pageState) bool { return pages.size.pendingLookupCount > 0 })
		cache.DropPages(file)
		cache.updateNode(file, func(*node) { pages.probedAt, pages.fillsHeldUntil = getNow(), getNow().addDuration(ReplyMargin) })
	}
	cache.updateNode(file, func(*node) {
		// The first user's open has verified the kernel's size.
		if pages.size.probedSizes = []uint64{pages.size.announced}; pages.size.excessSize != 0 && pages.userCount == 0 {
			pages.size.probedSizes = append(pages.size.probedSizes, pages.size.excessSize)
		}
	})
}

// waitForEarlierTruncations holds the READ requests of file once no earlier truncation needs them. The kernel sends a probe before
// it takes the inode's lock, and waits for those requests under that lock after each reply.
func (cache *Cache) waitForEarlierTruncations(file uint64) {
	var followsTruncation bool
	cache.waitWhile(file, fragment.RefusalTimeout, func(pages *pageState) bool {
		if pages.isProbeWaiting || pages.size.truncationCount > 0 || pages.isTruncationExpected() {
			followsTruncation = true
			return true
		}
		pages.isProbeWaiting = true
		followsTruncation = followsTruncation || pages.size.isTruncatedSince(getNow().addDuration(-contentionDuration))
		return false
	})
	if followsTruncation {
		cache.waitForInodeLock(file)
	}
	cache.updateNode(file, func(node *node) { node.pages.isProbeWaiting, node.pages.fillsHeldUntil = false, math.MaxInt64 })
}

// waitForInodeLock returns when the calls that have the lock of file have ended, or after ReplyMargin. The caller's own call may be one.
func (cache *Cache) waitForInodeLock(file uint64) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		// A failure only lets a page become dirty.
		_ = cache.backend.UseInode(file, func() bool { return cache.admitIgnoredLookup(file) }, func(waitForLock func() (uint64, error)) { _, _ = waitForLock() })
	}()
	select {
	case <-ended:
	case <-time.After(ReplyMargin):
	}
}

// CheckCapabilityProbe reports whether a probe of file precedes a truncation to size, and whether the kernel may have had size since
// that or the latest truncation. A probe is not used up, because the kernel sends it before it takes the inode's lock.
func (cache *Cache) CheckCapabilityProbe(file, size uint64) (isProbed, isKernelSize bool) {
	cache.updateNode(file, func(node *node) {
		state := &node.pages.size
		isProbed, isKernelSize = state.probedSizes != nil, slices.Contains(state.probedSizes, size)
	})
	return isProbed, isKernelSize
}

// areFillsHeld reports whether a READ must wait for a truncation. It must not if a lookup or a recall waits for the READ.
func (pages *pageState) areFillsHeld() bool {
	return pages.isTruncationExpected() && len(pages.size.lookups) == 0 && !pages.size.isDraining
}

// isTruncationExpected includes the time for which a probed truncation waits for the inode's lock behind an fsync(2), which needs no READ.
func (pages *pageState) isTruncationExpected() bool {
	if pages.fillsHeldUntil == 0 {
		return false
	}
	now := getNow()
	isBehindSync := pages.syncStartedAt != 0 && pages.syncStartedAt < pages.fillsHeldUntil && now < pages.probedAt.addDuration(fragment.RefusalTimeout)
	return now < pages.fillsHeldUntil || isBehindSync
}

// BeginSync precedes an FSYNC of file, for which the kernel holds the inode's lock. finish must follow.
func (cache *Cache) BeginSync(file uint64) (finish func()) {
	cache.updateNode(file, func(node *node) { node.pages.syncStartedAt = getNow() })
	return func() {
		cache.updateNode(file, func(node *node) {
			pages := &node.pages
			if pages.isTruncationExpected() && getNow() < pages.probedAt.addDuration(fragment.RefusalTimeout) {
				pages.fillsHeldUntil = max(pages.fillsHeldUntil, getNow().addDuration(ReplyMargin))
			}
			pages.syncStartedAt = 0
		})
	}
}

// refreshUnleasedSize gives the kernel the present size of a file without users, for which no recall sets the marker.
// A failure leaves the size that is recorded.
func (cache *Cache) refreshUnleasedSize(ctx context.Context, file uint64) {
	for range refreshAttemptCount {
		var hasUsers bool
		if cache.updateNode(file, func(node *node) { hasUsers = node.pages.userCount > 0 }); hasUsers {
			return
		}
		attributes, err := cache.backend.GetAttributes(ctx, file)
		if err != nil {
			return
		}
		cache.raiseSize(&attributes, SizeFromKernel, func(size *sizeState) bool { return attributes.Size <= size.announced })
		if !errors.Is(cache.lowerSize(ctx, &attributes, 0, func() {}), errNotCovered) {
			return
		}
	}
}

// BeginTruncation precedes a request after which the kernel sets the size of file itself, even if the
// reply is outdated. size is the requested size, or math.MaxUint64. FinishTruncation must follow.
func (cache *Cache) BeginTruncation(file, size uint64) {
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		pages.size.truncationCount++
		if pages.size.lowerBound = min(pages.size.lowerBound, size); size != math.MaxUint64 && pages.storerCount > 0 {
			pages.fillsHeldUntil = math.MaxInt64
		}
	})
}

// FinishTruncation must be followed by the reply without a wait for the pages of file.
func (cache *Cache) FinishTruncation(file uint64) {
	cache.updateNode(file, func(node *node) {
		node.pages.size.truncationCount--
		node.pages.size.truncatedAt = getNow()
		if size := &node.pages.size; size.isResized && size.probedSizes != nil {
			size.probedSizes = []uint64{size.announced}
		}
		node.pages.size.isResized, node.pages.fillsHeldUntil = false, 0
	})
}

// MarkAfterTruncation revokes a contended file that this mount has just truncated. The reply must then have marker as
// its size, so that the kernel finds it unchanged. It would otherwise wait for each READ, and ignore all sizes
// meanwhile, so that after a recall no READ could replace the marker.
func (cache *Cache) MarkAfterTruncation(file uint64) (marker uint64, isMarked bool) {
	cache.updateNode(file, func(node *node) {
		node.pages.size.ownChangeCount, node.pages.size.ownEnd, node.pages.size.isResized = cache.invalidationCount.Add(1), 0, true
	})
	return cache.markIfContended(file)
}

func (cache *Cache) markIfContended(file uint64) (marker uint64, isMarked bool) {
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		isInUse := len(pages.fills) > 0 || pages.filledAt != 0 && getNow() < pages.filledAt.addDuration(contentionDuration)
		isMarked = pages.userCount > 0 && (pages.expiry == 0 || isInUse && getNow() < node.contendedUntil)
		// With a dirty page, a revocation would set the marker after the reply, while the kernel waits for a READ.
		isMarked = isMarked && (pages.size.truncationCount == 0 || pages.storerCount == 0 || !pages.mayExist)
	})
	if !isMarked {
		return 0, false
	}
	revoked := make(chan struct{})
	go func() {
		defer close(revoked)
		cache.revokeFile(file)
	}()
	select {
	case <-revoked:
	case <-time.After(truncationRevokeTimeout):
		return 0, false // With the marker, the kernel would write back dirty pages beyond the new end.
	}
	cache.updateNode(file, func(node *node) {
		marker, isMarked = node.pages.size.marker, node.pages.userCount > 0 && node.pages.size.marker >= SizeMarker
	})
	return marker, isMarked
}
