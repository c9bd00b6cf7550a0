package kernelcache

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
)

// The kernel writes no dirty page back before LSEEK, GETATTR or SETATTR, and a written page stays cached.

// MayHaveStores reports whether a shared mapping of file may have stores that the volume lacks.
func (cache *Cache) MayHaveStores(file uint64) (isPossible bool) {
	cache.updateNode(file, func(node *node) { isPossible = node.pages.mayHaveStores() })
	return isPossible
}

// HasPages reports whether the kernel may have pages of file.
func (cache *Cache) HasPages(file uint64) (isPossible bool) {
	cache.updateNode(file, func(node *node) { isPossible = node.pages.getFillTime() != 0 })
	return isPossible
}

func (pages *pageState) mayHaveStores() bool {
	return pages.storerCount > 0 && pages.getFillTime() != 0
}

// A notification writes back one page per request, and the pages that it has not reached yet stay in use. It must end before the lease
// does. Above largeMappingLength filled bytes, a drop therefore also has the kernel write back in batches, and a lease that is
// not renewed counts as earlyRevocationDuration shorter, also for the watchdog, which cannot request batches.
const (
	largeMappingLength      = 16 << 20
	earlyRevocationDuration = time.Second
	// postponementInterval is the period of postponeWatchdog.
	postponementInterval = 20 * time.Millisecond
)

func (pages *pageState) hasLargeMapping() bool {
	return pages.origins.countFilledBytes() > largeMappingLength
}

// getUsableExpiry returns the end of the lease with expiry, less the additional time that the drop of pages can need.
func (cache *Cache) getUsableExpiry(pages *pageState, expiry clock.Instant) clock.Instant {
	if pages.hasLargeMapping() {
		return expiry.Add(-earlyRevocationDuration)
	}
	return expiry.Add(-cache.getDropDuration(pages))
}

// postponeWatchdog keeps the watchdog out of an early revocation of file until finished is closed, for as long as this process runs
// and the lease lasts. Its notifications would take all background requests, and the kernel then skips the batches.
func (cache *Cache) postponeWatchdog(file uint64, finished <-chan struct{}) {
	for {
		cache.updateNode(file, func(node *node) {
			pages := &node.pages
			postponedExpiry := min(pages.recalledExpiry, getLeaseTime().Add(expiryMargin))
			isArmed := pages.revocationCount > 0 && pages.userCount > 0 && pages.recalledExpiry != 0
			if isArmed && postponedExpiry > cache.getUsableExpiry(pages, pages.recalledExpiry) {
				cache.watchdog.Arm(&pages.watchdogSlot, file, postponedExpiry)
			}
		})
		select {
		case <-finished:
			return
		case <-newTimeout(postponementInterval):
		}
	}
}

// mayHaveOldPages is MayHavePages, except that pages which can be dirty count until their drop has ended. A write must not return
// before that, or their write-back would revert it.
func (pages *pageState) mayHaveOldPages() bool {
	return pages.kernel.MayHavePages() || len(pages.origins.generations) > 0
}

// lacksLeaseForStores reports whether file has had a READ that needs the write lease, and the next one would wait for that lease.
// It can then wait for a recall, so nothing that a recall waits for may wait for it.
func (cache *Cache) lacksLeaseForStores(file uint64) bool {
	var isUsed bool
	cache.updateNode(file, func(node *node) {
		isUsed = node.pages.mayHaveStores() || node.pages.storerCount > 0 && len(node.pages.fills) > 0
	})
	return isUsed && !cache.backend.RetainWriteLease(file)
}

// RecordWriteBack records that pages of file have bytes that are not saved, and returns their origin. It precedes the reply to their write-back.
func (cache *Cache) RecordWriteBack(file uint64) (origin filebuffer.PageOrigin) {
	cache.updateNode(file, func(node *node) {
		node.pages.handleEvent(coherence.PagesWrittenBack{})
		node.pages.restoration.holds.count = 0
		origin = node.pages.origins.getOldestOrigin()
	})
	return origin
}

// recallFile is revokeFile for a recall, and for any other revocation outside a request. A hold can precede the marker under
// a file lock, and with mayBeChanged, which states that another mount may be about to change file.
func (cache *Cache) recallFile(file uint64, mayBeChanged bool) {
	pages := cache.updatePages(file, func(node *node) {
		if node.openCount > 0 {
			node.pages.recallingCount++
		}
	})
	if cache.hasLockedAppender(file) {
		cache.holdAppends(file, (*pageState).admitLockedHold, lockedHoldTimeout)
	} else if mayBeChanged {
		cache.holdAppends(file, (*pageState).admitHold, settleDuration)
	}
	if cache.revokeFile(file); pages != nil {
		cache.updateNode(file, func(*node) { pages.recallingCount-- })
	}
}

// IsDropUrgent reports whether a drop of the pages of file must not wait until their stores are applied. That needs the write
// lease, which waits for a recall and for a write of this mount. Any other drop does wait, so that munmap(2) publishes the stores.
func (cache *Cache) IsDropUrgent(file uint64) (isUrgent bool) {
	expiry := cache.backend.GetLeaseExpiry(file)
	cache.updateNode(file, func(node *node) {
		isUrgent, expiry = node.pages.recallingCount+node.pages.writeCount > 0, cache.getUsableExpiry(&node.pages, expiry)
	})
	return isUrgent || expiry.Sub(getLeaseTime()) <= expiryMargin
}

// checkWriteLease reports whether current may fill pages now. Those that can receive stores need the write lease.
func (cache *Cache) checkWriteLease(file uint64, current *fill) bool {
	var isNeeded bool
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		isNeeded = pages.storerCount > 0 && !current.isWriteLeaseDenied
		current.lacksWriteLease = current.lacksWriteLease && isNeeded
	})
	if !isNeeded {
		return true
	}
	isHeld := cache.backend.RetainWriteLease(file)
	cache.updateNode(file, func(*node) { current.lacksWriteLease, current.isCovered = !isHeld, current.isCovered && isHeld })
	return isHeld
}

// getMissingWriteLeaseError returns the result of a READ that lacks the write lease. It cannot wait if that lease waits for a recall,
// the recall for a truncation, and the truncation for its page. The kernel repeats a read-ahead, and a page fault once.
func (cache *Cache) getMissingWriteLeaseError(file uint64) error {
	err := errNotCovered
	cache.updateNode(file, func(node *node) {
		if node.pages.isRecallBlocked() {
			err = errLockedCallBlocked
		}
	})
	return err
}

// acquireWriteLease does nothing unless current, which may be nil, lacks that lease. A file that cannot be written stays readable.
func (cache *Cache) acquireWriteLease(ctx context.Context, file uint64, current *fill) error {
	var isNeeded bool
	if cache.updateNode(file, func(*node) { isNeeded = current != nil && current.lacksWriteLease }); !isNeeded {
		return nil
	}
	err := cache.backend.AcquireWriteLease(ctx, file)
	if errors.Is(err, syscall.EHOSTUNREACH) {
		return err
	}
	cache.updateNode(file, func(*node) { current.isWriteLeaseDenied = err != nil })
	return nil
}

// sizeRequest needs the write lease for the lookups of lowerSize.
type sizeRequest struct{ hasWriteLease bool }

// acquireLeaseForSize waits for the write lease of file. Its release then waits for finish, as it does for a READ. finish must also follow a failure.
func (cache *Cache) acquireLeaseForSize(ctx context.Context, file uint64) (finish func(), err error) {
	request := new(sizeRequest)
	cache.updateNode(file, func(node *node) { node.pages.sizeRequests = append(node.pages.sizeRequests, request) })
	err = cache.backend.AcquireWriteLease(ctx, file)
	cache.updateNode(file, func(*node) { request.hasWriteLease = err == nil })
	return func() {
		cache.updateNode(file, func(node *node) {
			node.pages.sizeRequests = slices.DeleteFunc(node.pages.sizeRequests, func(other *sizeRequest) bool { return other == request })
		})
	}, err
}

// lacksWriteLease reports whether a READ waits for the write lease, and thus perhaps for a recall.
func (pages *pageState) lacksWriteLease() bool {
	return slices.ContainsFunc(pages.fills, func(current *fill) bool { return current.lacksWriteLease })
}

// WriteBackPages precedes the release of the write lease of file. It serves the READ requests that have waited for that
// lease, and returns once the kernel has written back and dropped each page that was filled before stopFills.
func (cache *Cache) WriteBackPages(file uint64, stopFills func()) {
	cache.updateNode(file, func(node *node) {
		for _, current := range node.pages.fills {
			current.lacksWriteLease = false
		}
		for _, request := range node.pages.sizeRequests {
			request.hasWriteLease = true
		}
	})
	cache.serveWaitingReaders(file)
	cache.updateNode(file, func(node *node) { node.pages.stopFills = stopFills })
	cache.recallFile(file, false)
	cache.updateNode(file, func(node *node) { node.pages.stopFills = nil })
	stopFills()
	cache.DropPages(file)
}

func (cache *Cache) stopFills(file uint64) {
	var stop func()
	if cache.updateNode(file, func(node *node) { stop = node.pages.stopFills }); stop != nil {
		stop()
	}
}
