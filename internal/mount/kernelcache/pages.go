package kernelcache

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/mount/watchdog"
)

// pageState describes the page cache and the size of a file. The stripe's lock guards all but changeMutex.
type pageState struct {
	// changeMutex is held while all pages are dropped, and until the size that follows is raised to the marker.
	// Its holder waits for a lease only in a write-back, and only until IsDropUrgent.
	changeMutex sleepingMutex
	// kernel is what the kernel may have. Only handleEvent changes it.
	kernel coherence.File
	// origins describes the pages that were filled since storerCount was last 0. mmap(2) drops the others before they can receive stores.
	origins originList
	// filled is guarded by pageBudget.mutex.
	filled filledRanges
	// userCount counts the open handles through which the kernel may use the pages or its file size.
	userCount int
	// writerCount counts those that are open for writing, and storerCount those that can back a writable mapping.
	writerCount, storerCount int
	openers                  openerList
	// writeCount counts the writes in progress that bypass the page cache.
	writeCount int
	// preparedWrites are those that may have changed the file. writeNumber increases at each change of that list.
	preparedWrites []*Write
	writeNumber    uint64
	// fills are the READ requests that have locked pages and no result yet.
	fills   []*fill
	refused *refusedFill
	// sizeRequests are those that have asked for the write lease to lower the size, and are not answered yet.
	sizeRequests []*sizeRequest
	// fillsHeldUntil ends the wait of READ requests for a truncation (truncation.go).
	fillsHeldUntil instant
	// isWriteBackSuspended states that the SETATTR of a truncation holds them, also against a lookup.
	isWriteBackSuspended bool
	// isProbeWaiting states that a capability probe is about to hold them.
	isProbeWaiting bool
	// probedAt is when the latest probe that held them was answered. syncStartedAt is 0 unless an FSYNC, a WRITE or a FALLOCATE is in progress.
	probedAt, syncStartedAt instant
	// priorityUntil is when the READ requests after one that has waited stop delaying writers.
	priorityUntil instant
	// demandedAt is when a request last had to demand a lease.
	demandedAt instant

	// expiry is the end of the lease that covers the pages and the size while userCount is not 0. It is 0
	// once they are revoked. checkAt is when checkLease next runs, or 0.
	expiry, checkAt clock.Instant
	watchdogSlot    watchdog.Slot
	// recallCount is the Cache.invalidationCount of the latest recall or revocation.
	recallCount uint64
	// revocationCount counts the revocations in progress, and recallingCount those of them that a recall waits for.
	revocationCount, recallingCount int
	// recalledExpiry is the expiry that they have revoked. With isFinishingLookups, it still covers READ requests.
	recalledExpiry     clock.Instant
	isFinishingLookups bool
	// stopFills is not nil while WriteBackPages waits for a revocation. That calls it once no lookup needs a READ, and before a new one can.
	stopFills func()
	// isResizeBlocked states that a recall has waited ReplyMargin for a truncation, which then waits for a READ.
	isResizeBlocked bool
	// waitingCount counts those that still wait for READ requests, and have sent no notification.
	waitingCount int

	size        sizeState
	restoration restorationState
}

func (pages *pageState) handleEvent(event coherence.Event) coherence.ActionSet {
	return pages.kernel.HandleEvent(coherence.Instant(getNow()), event)
}

// reportEvent is handleEvent under the stripe's lock. It returns no action if the kernel has forgotten file.
func (cache *Cache) reportEvent(file uint64, event coherence.Event) (actions coherence.ActionSet) {
	cache.updateNode(file, func(node *node) { actions = node.pages.handleEvent(event) })
	return actions
}

func (pages *pageState) getFillTime() instant { return instant(pages.kernel.GetFillTime()) }

// hasLockedChange reports whether a write or a SETATTR is in progress.
func (pages *pageState) hasLockedChange() bool {
	return pages.writeCount > 0 || pages.kernel.HasAttributeChange()
}

func getDataVersion(attributes *volume.Attributes) coherence.DataVersion {
	return coherence.DataVersion{Committed: attributes.DataVersion, IsBuffered: attributes.IsBuffered}
}

func (pages *pageState) isOutdated(attributes *volume.Attributes) bool {
	return pages.kernel.HasOutdatedPages(getDataVersion(attributes), pages.writeCount > 0)
}

// checkVersion reports whether the pages must be dropped before they count as those of attributes.
func (pages *pageState) checkVersion(attributes *volume.Attributes) (mustDrop bool) {
	return pages.handleEvent(coherence.VersionChecked{Version: getDataVersion(attributes), IsWriting: pages.writeCount > 0}).Has(coherence.DropPages)
}

// HandleKind describes a new handle.
type HandleKind struct {
	// NeedsNoLease states that the file is sealed, or that the handle can neither read nor write at the kernel's file size.
	NeedsNoLease bool
	// IsWritable states that the handle is open for writing, and IsAppending that it also has O_APPEND.
	IsWritable, IsAppending bool
	// MayStore states that the handle can back a writable shared mapping.
	MayStore bool
	// IsCreated states that the reply has the attributes, which the kernel applies in any case.
	IsCreated bool
	// Opener is the thread that opens it.
	Opener procfs.Thread
}

// Open records a new handle, and brings the pages and the kernel's size in line with attributes, which
// grant must precede. It reports whether the file has no lease or was recalled recently.
func (grant *Grant) Open(attributes *volume.Attributes, kind HandleKind) (isContended bool) {
	cache, file := grant.cache, attributes.ID
	if kind.IsAppending {
		defer grant.addAppender(attributes, kind.IsCreated)
	}
	defer grant.publishSizeAtOpen(file, attributes.Size, kind.Opener)
	var isFinished, isCovered, mustRevoke, mustLower, differsFromImposed, exceedsLimit bool
	pages := cache.updatePages(file, func(node *node) {
		node.openCount++
		isContended = attributes.Expiry == 0 || node.contendedUntil != 0 && getNow() < node.contendedUntil
		if isFinished = kind.NeedsNoLease; isFinished {
			return
		}
		pages := &node.pages
		pages.openers.addOpener(kind.Opener)
		if imposed := pages.size.imposed; imposed != nil && kind.Opener != 0 && imposed.call.thread == kind.Opener {
			imposed.call.hasEnded.Store(true)
		}
		pages.size.endRepliedSizes(kind.Opener)
		cache.watchRepliedSizes(file, &pages.size)
		if pages.countUser(kind, 1); pages.userCount == 1 {
			pages.expiry = 0
		}
		exceedsLimit = pages.kernel.MayHavePages() && !cache.budget.openFile(file, &pages.filled, attributes.Size)
		isCovered = cache.extendCover(file, pages, getLeaseExpiry(attributes), grant.invalidationCount)
		if differsFromImposed = pages.size.differsFromImposed(attributes.Size); differsFromImposed {
			pages.recordLateStore()
		}
		mustRevoke = pages.expiry == 0 || pages.userCount == 1 && pages.kernel.GetAnnouncedSize() > attributes.Size
		mustLower = pages.userCount == 1 && pages.kernel.MayExceed(attributes.Size) // The kernel may have ignored a decrease.
		// Nearly every open finds the pages and the size current and unchanging, and needs only this step.
		if !mustRevoke && !mustLower && pages.kernel.GetLowerBound() >= attributes.Size && !pages.isOutdated(attributes) && pages.changeMutex.TryLock() {
			defer pages.changeMutex.Unlock()
			if isFinished = !kind.IsCreated; isCovered {
				pages.checkVersion(attributes)
			}
		}
		if pages.userCount == 1 && !isFinished {
			pages.handleEvent(coherence.OpenBegun{})
		} else if pages.userCount > 1 {
			pages.handleEvent(coherence.OpenFinished{})
		}
	})
	if exceedsLimit {
		cache.DropPages(file)
	}
	if differsFromImposed {
		defer cache.beginSizeChange(file)()
	}
	if pages == nil || isFinished {
		return isContended
	}
	defer cache.reportEvent(file, coherence.OpenFinished{})
	switch {
	case kind.IsCreated:
		cache.dropOutdatedPages(attributes, pages)
		cache.updateNode(file, func(*node) {
			cache.followReply(file, pages, pages.handleEvent(coherence.SizeImposed{Size: attributes.Size}))
		})
	case mustRevoke, mustLower && (!isCovered || cache.GetChangeDelay(attributes) > 0 || cache.lowerSize(context.Background(), attributes, 0, func() {}) != nil):
		cache.revokeFile(file)
	case isCovered:
		cache.prepareGrowth(attributes, pages)
		cache.raiseSize(attributes, SizeFromKernel, func(*coherence.File) bool { return false })
	}
	return isContended
}

func (pages *pageState) countUser(kind HandleKind, delta int) {
	if pages.userCount += delta; kind.MayStore {
		pages.storerCount += delta
	}
	if pages.storerCount == 0 {
		pages.origins.generations = nil
	}
	if kind.IsWritable {
		pages.writerCount += delta
	}
	if kind.IsWritable && pages.writerCount == 0 {
		pages.handleEvent(coherence.WritersClosed{})
	}
}

// Release is the inverse of Open.
func (cache *Cache) Release(file uint64, kind HandleKind) {
	cache.updateNode(file, func(node *node) {
		if node.openCount--; !kind.NeedsNoLease {
			node.pages.countUser(kind, -1)
		}
		if node.pages.userCount == 0 {
			cache.disarmWatchdog(file, node)
		}
		if node.pages.userCount == 0 && node.pages.getFillTime() != 0 {
			cache.budget.closeFile(&node.pages.filled)
		}
		if kind.IsAppending {
			node.pages.restoration.appenderCount--
		}
	})
}

// IsOpen reports whether file has a handle. Its attributes must then come from FetchAttributes.
func (cache *Cache) IsOpen(file uint64) bool { return cache.updatePages(file, func(*node) {}) != nil }

// updatePages is updateNode. It returns the state of the pages if the file is then open.
func (cache *Cache) updatePages(file uint64, update func(*node)) (pages *pageState) {
	cache.updateNode(file, func(node *node) {
		if update(node); node.openCount > 0 {
			pages = &node.pages
		}
	})
	return pages
}
