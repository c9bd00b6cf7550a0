package kernelcache

import (
	"maps"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// The kernel takes the attributes, the pages and the file size in separate steps, under no lock, and it ignores
// the size in any reply that raced with a notification or with another reply. A size that is too small is a
// false end of file. One that is too large turns the padding of the last page into data, and is what SEEK_END returns.
// So the size is raised by a notification, lowered by a LOOKUP whose effect is read back, and
// raised above the end of the file only when no thread is about to read it.
const (
	// SizeMarker is the kernel's size of a revoked file. It is above the size of any file.
	SizeMarker = 3 << 60
	// settleDuration is the time that a running thread gets between two of those steps.
	settleDuration = 20 * time.Millisecond
	// threadPollInterval is the period of a wait for a thread that has just been answered.
	threadPollInterval = time.Millisecond
)

func isMarker(offset uint64) bool {
	return offset >= SizeMarker && offset-SizeMarker <= fragment.MaxFileSize
}

type sizeState struct {
	// lowerBound is at most the kernel's file size.
	lowerBound uint64
	// announced is the size that the kernel was last sent.
	announced uint64
	// pendingRaises has the size of each notification that raiseSize is sending.
	pendingRaises []uint64
	// loweringCount counts the decreases of announced. The latest was at decreasedAt.
	loweringCount uint64
	decreasedAt   instant
	// The kernel's size is at most announced, or excessSize if it has ignored a decrease. Only a LOOKUP
	// that ends after uncertainUntil can show that it has not.
	excessSize     uint64
	uncertainUntil instant
	// isMarked states that no reply has replaced the marker, which was last set at markedAt.
	isMarked bool
	markedAt instant
	// marker is the highest size that the kernel was given as a marker, or by an append at one.
	marker uint64
	former formerSizes
	// ownChangeCount is the Cache.invalidationCount of this mount's latest write, extension or truncation. ownEnd
	// is the highest end of its writes and extensions since the marker was set.
	ownChangeCount, ownEnd uint64
	readable               readableSizes
	extension              ownExtension
	// isResizeSent states that a truncation may take effect at the owner at any time. raisedAheadAt is the
	// Cache.invalidationCount at which the kernel last got a size before the file did (ownsize.go).
	isResizeSent  bool
	raisedAheadAt uint64
	// isProbed states that RecordCapabilityProbe has been called.
	isProbed bool
	// isResized states that the truncation in progress, to truncatedSize, has taken effect.
	isResized     bool
	truncatedSize uint64
	// isResizePending states that the kernel may still be applying the true size from the latest of resizeCount truncations and
	// extensions. It waits for each READ meanwhile, and ignores all other sizes.
	isResizePending bool
	resizeCount     uint64
	// The lookups of lowerSize have been ignored mismatchCount times in a row, first at mismatchedAt.
	mismatchCount int
	mismatchedAt  instant
	// loweredAt is the start of the latest one that was not. The kernel had finished all earlier truncations.
	loweredAt instant
	// lookups are those of lowerSize that were answered and have not returned.
	lookups []*sizeLookup
	// pendingLookupCount also counts those that were not answered yet.
	pendingLookupCount int
	// areLookupsLeased states that the latest of them began without lacksLeaseForStores. They are then ignored with it.
	areLookupsLeased bool
	// misplacedAt is 0 unless misplacedCall may still raise the size, after an append at another offset than the kernel's, or a reply with the marker.
	misplacedAt   instant
	misplacedCall *LockedCall
	// imposed is nil unless its call may be in progress. It moves to outdated when the file may get another size (lockedcall.go).
	imposed  *imposedSize
	outdated []*imposedSize
	// replied has the sizes that threads without the inode's lock may be storing (repliedsize.go).
	replied []*repliedSize
	// imposedUntil is the time by which the kernel has applied the replies that would replace even a later marker.
	imposedUntil instant
	markTimer    *time.Timer

	// hasLastPage states that the kernel may have a page that is padded with zeros. isLastPageIdle states
	// that the only handle is still being opened, so no thread holds that page or has read the size.
	hasLastPage, isLastPageIdle bool
	// paddedSize is the lowest file size at which such a page was filled.
	paddedSize uint64
	// lastPageOffset is that of the lowest such READ. unblockedAt is when a higher one was answered after it.
	lastPageOffset uint64
	unblockedAt    instant
	// isDraining states that a READ past the announced size is answered at once.
	isDraining bool
	// droppedAt is when such a page, which a thread may still hold, was last dropped. No thread holds
	// one that was dropped before settledAt.
	droppedAt, settledAt instant
	// readers has the threads that read the size after a recent reply, with the time of that reply.
	readers map[uint32]instant
	// pendingReplyCount counts those replies to a GETATTR that are not written yet.
	pendingReplyCount int

	// truncationCount counts this mount's truncations in progress. The latest ended at truncatedAt.
	truncationCount int
	truncatedAt     instant
}

// setAnnounced is the only function that changes announced.
func (size *sizeState) setAnnounced(value uint64) {
	if value != size.announced {
		size.readable.addSize(size.announced)
	}
	size.announced = value
}

func (size *sizeState) announceSize(value uint64) {
	if value < size.announced {
		size.loweringCount++
		size.decreasedAt = getNow()
		size.recordExcess(size.announced, 0)
	}
	size.setAnnounced(value)
	size.lowerBound, size.isMarked = min(size.lowerBound, value), false
}

// recordExcess records that the kernel may have value as its size, or store it within delay.
func (size *sizeState) recordExcess(value uint64, delay time.Duration) {
	size.excessSize, size.uncertainUntil = max(size.excessSize, value), max(size.uncertainUntil, getNow().addDuration(delay))
}

// recordWrite records the reply to a write that arrived at receivedAt and has end at the kernel, which isWrong if
// the bytes went elsewhere. It reports whether the kernel's size may stay below a right end: an asynchronous
// write raises it only if it was an extension when it was submitted, which may have been before a decrease.
// isRaiseDelayed is Write.IsRaiseDelayed.
func (size *sizeState) recordWrite(end uint64, receivedAt instant, isWrong, isRaiseDelayed bool) (mayStayBelow bool) {
	mayStayBelow = !isWrong && !size.isMarked && end > size.lowerBound && size.decreasedAt != 0 && receivedAt < size.decreasedAt.addDuration(ReplyMargin)
	size.setAnnounced(max(size.announced, end))
	size.addReadableSize(end)
	if isWrong {
		size.marker = max(size.marker, end)
		size.recordExcess(end, ReplyMargin)
		return false
	}
	if size.ownEnd = max(size.ownEnd, end); !mayStayBelow && !isRaiseDelayed {
		size.lowerBound = max(size.lowerBound, end)
	}
	return mayStayBelow
}

// mayExceed reports whether the kernel's size can be above value.
func (size *sizeState) mayExceed(value uint64) bool {
	return max(size.announced, size.excessSize) > value
}

// isUncertain reports whether the kernel may have ignored the decrease to announced.
func (size *sizeState) isUncertain() bool {
	return size.announced < SizeMarker && size.excessSize > size.announced
}

// isTruncatedSince reports whether a truncation is in progress or has ended after start.
func (size *sizeState) isTruncatedSince(start instant) bool {
	return size.truncationCount > 0 || size.truncatedAt > max(start, 0)
}

// mayUndoTruncation reports whether value, whose read began at invalidationCount, may be older and larger than a size that the kernel is applying.
func (size *sizeState) mayUndoTruncation(value, invalidationCount uint64) bool {
	return (size.isResized || size.isResizePending) && size.ownChangeCount > invalidationCount && value > size.truncatedSize
}

func (size *sizeState) addReader(thread uint32) {
	now := getNow()
	if size.readers == nil {
		size.readers = map[uint32]instant{}
	}
	maps.DeleteFunc(size.readers, func(_ uint32, repliedAt instant) bool { return repliedAt.addDuration(ReplyMargin) < now })
	size.readers[thread] = now
}

// GetMarker returns the size that the kernel last got for file without a lease, or 0 if it never has.
func (cache *Cache) GetMarker(file uint64) (marker uint64) {
	cache.updateNode(file, func(node *node) {
		if cache.adoptWatchdogMarker(file, node); node.pages.size.marker >= SizeMarker {
			marker = node.pages.size.marker
		}
	})
	return marker
}

// keepKernelSize returns the size for the reply to call's change of other attributes of file, whose result has resultSize.
// The kernel takes a size below its own for a truncation. It then waits for each READ, and zeroes the page beyond that
// size, although the READ may have brought newer bytes. So the reply repeats the kernel's size, also if that is the marker.
func (cache *Cache) keepKernelSize(file uint64, call *LockedCall, resultSize uint64) (size uint64) {
	size = resultSize
	// The kernel may or may not have stored the size of such a lookup.
	cache.waitWhile(file, fillTimeout, func(pages *pageState) bool { return pages.userCount > 0 && pages.size.pendingLookupCount > 0 })
	cache.updateNode(file, func(node *node) {
		switch state := &node.pages.size; {
		case node.pages.userCount == 0:
		case state.announced < SizeMarker:
			size = max(size, state.announced)
			state.addReader(uint32(call.thread))
		default:
			size, state.misplacedAt, state.misplacedCall = state.announced, getNow(), call
		}
	})
	return size
}

// PrepareImposedSize sets the size of attributes for the reply to call's LINK or SETATTR, which the kernel stores even after
// a later size. A file for which needsMarkerInReply is true is revoked first.
func (cache *Cache) PrepareImposedSize(attributes *volume.Attributes, call *LockedCall) {
	isLocked := cache.hasLockedAppender(attributes.ID)
	cache.serveWaitingReaders(attributes.ID) // Each marker delays their lookups by settleDuration.
	for file, resultSize := attributes.ID, attributes.Size; ; {
		invalidationCount := cache.invalidationCount.Load()
		attributes.Size = cache.keepKernelSize(file, call, resultSize)
		var needsMarker bool
		cache.updateNode(file, func(node *node) { needsMarker = node.needsMarkerInReply(call, isLocked) })
		if needsMarker && attributes.Size < SizeMarker {
			cache.revokeFile(file)
		} else if delay := cache.GetChangeDelay(attributes); delay > 0 {
			sleepFor(delay)
		} else if attributes.Size >= SizeMarker || cache.admitImposedSize(file, call, attributes.Size, invalidationCount) {
			return
		}
	}
}

// admitImposedSize records that call stores value, which was chosen at invalidationCount. It returns false if pages may have a later size.
func (cache *Cache) admitImposedSize(file uint64, call *LockedCall, value, invalidationCount uint64) bool {
	var isOutdated bool
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		if isOutdated = pages.userCount > 0 && (pages.recallCount > invalidationCount || value < pages.size.announced); !isOutdated {
			cache.setImposedSize(file, pages, pages.size.newImposedSize(call, value))
		}
	})
	return !isOutdated
}

// needsMarkerInReply reports whether the true size is likely to differ from the kernel's when it is stored, so that a READ would have to fail.
// An append would take the marker as its position, so with an appender an uncertain size or an unknown thread does not count.
// Neither does a recent recall with isLocked, the result of hasLockedAppender: no other mount is expected to change the size.
func (file *node) needsMarkerInReply(call *LockedCall, isLocked bool) bool {
	pages := &file.pages
	isUnverifiable := pages.size.isUncertain() || call.thread == 0 && pages.storerCount > 0
	return pages.hasHadFills() && (pages.hasWaitingFills() || !isLocked && getNow() < file.contendedUntil || isUnverifiable && pages.restoration.appenderCount == 0)
}

func (pages *pageState) hasWaitingFills() bool {
	return slices.ContainsFunc(pages.fills, func(current *fill) bool { return current.waitingSince != 0 })
}

func (pages *pageState) hasHadFills() bool {
	return pages.userCount > 0 && (pages.filledAt != 0 || len(pages.fills) > 0)
}

// recordImposedSize records a reply whose size the kernel applies at an unknown time, with or without a
// lease. The caller holds the stripe's lock.
func (cache *Cache) recordImposedSize(file uint64, pages *pageState, size uint64) {
	if size >= SizeMarker {
		pages.size.setAnnounced(size)
		cache.scheduleRestoration(file, pages)
		return
	}
	pages.size.imposedUntil = getNow().addDuration(ReplyMargin)
	if pages.size.announceSize(size); pages.userCount > 0 && pages.expiry == 0 {
		cache.scheduleMark(file, &pages.size, threadPollInterval)
	}
}

// scheduleMark sets the marker again after delay, unless a lease covers file by then. The caller holds the stripe's lock.
func (cache *Cache) scheduleMark(file uint64, size *sizeState, delay time.Duration) {
	if size.markTimer == nil {
		size.markTimer = startTimer(delay, func() { cache.revokeIfUncovered(file) })
	} else {
		size.markTimer.Reset(delay)
	}
}

// prepareGrowth drops the pages that are older than attributes, and waits until no thread holds a padded one
// that a larger size would expose.
func (cache *Cache) prepareGrowth(attributes *volume.Attributes, pages *pageState) {
	cache.dropOutdatedPages(attributes, pages)
	var settleTime instant
	cache.updateNode(attributes.ID, func(*node) {
		if pages.size.droppedAt != 0 && attributes.Size > pages.size.announced {
			settleTime = pages.size.droppedAt.addDuration(settleDuration)
		}
	})
	sleepFor(settleTime.getRemainingTime())
}

// mustRaiseSize reports whether the kernel's file size must be raised before attributes are sent.
func (file *node) mustRaiseSize(attributes *volume.Attributes, use SizeUse) bool {
	pages := &file.pages
	if use == SizeUnused || attributes.Mode&syscall.S_IFMT != syscall.S_IFREG || attributes.Size <= pages.size.lowerBound || pages.size.isMarked {
		return false
	}
	// Raising makes the kernel ignore the reply, which a permission check needs if it has new permissions.
	return use == SizeFromKernel || file.sent.hasPermissions(attributes) || pages.size.truncationCount+pages.writeCount > 0
}

// raiseSize makes the kernel's file size at least that of attributes, whatever happens to the reply. It
// does nothing if isSuperseded, which it calls under the stripe's lock, returns true.
func (cache *Cache) raiseSize(attributes *volume.Attributes, use SizeUse, isSuperseded func(*sizeState) bool) {
	file, size := attributes.ID, attributes.Size
	var mustRaise bool
	var loweringCount uint64
	cache.updateNode(file, func(node *node) {
		if mustRaise = node.mustRaiseSize(attributes, use) && !isSuperseded(&node.pages.size); mustRaise {
			node.pages.size.beginRaise(size)
			loweringCount = node.pages.size.loweringCount
		}
	})
	if !mustRaise {
		return
	}
	cache.sendLargerSize(file, size, loweringCount)
	cache.updateNode(file, func(node *node) { node.pages.size.finishRaise(size) })
}

// sendLargerSize raises the kernel's size to one that was announced at loweringCount.
func (cache *Cache) sendLargerSize(file, size, loweringCount uint64) {
	isRaised := cache.notifySize(file, size)
	cache.updateNode(file, func(node *node) {
		state := &node.pages.size
		// The kernel applies the size of a truncation whatever has happened since its request.
		if isRaised && !state.isTruncatedSince(getNow().addDuration(-ReplyMargin)) && state.loweringCount == loweringCount {
			state.lowerBound = max(state.lowerBound, size)
		} else {
			state.recordExcess(size, 0)
		}
	})
}

// notifySize reports whether the kernel's size is now at least size. It blocks behind a READ of that page.
func (cache *Cache) notifySize(file, size uint64) (isRaised bool) {
	// This makes the kernel ignore older replies, which could lower the size again.
	cache.checkNotification(cache.kernel.InvalidateAttributes(file))
	isRaised = cache.checkNotification(cache.kernel.RaiseSize(file, size))
	// The empty page would split the next read-ahead.
	cache.checkNotification(cache.kernel.InvalidatePages(file, int64(size-1), 1))
	return isRaised
}

// markSize raises the kernel's size of a file that has users to the marker. It requires changeMutex, and
// that the attributes are invalid and the pages dropped.
func (cache *Cache) markSize(file uint64) {
	cache.waitWhile(file, ReplyMargin, func(pages *pageState) bool { return pages.size.pendingReplyCount > 0 })
	var hasUsers bool
	var settleTime instant
	cache.updateNode(file, func(node *node) {
		// A stat(2) may have found its cached attributes valid.
		if hasUsers = node.pages.userCount > 0; !node.pages.size.isMarked && node.sent.expiry > getNow() {
			settleTime = getNow().addDuration(settleDuration)
		}
	})
	if !hasUsers {
		return
	}
	cache.waitForSizeReaders(file, settleTime)
	defer cache.beginSizeChange(file)()
	var marker uint64
	cache.updateNode(file, func(node *node) { marker = cache.recordMarker(file, node) })
	cache.notifySize(file, marker)
}

// recordMarker records that the kernel's size of file is the returned marker. The caller holds the stripe's lock.
func (cache *Cache) recordMarker(file uint64, node *node) (marker uint64) {
	size := &node.pages.size
	if marker = max(size.marker, SizeMarker); !size.isLastPageIdle {
		node.pages.addFormerSize(size.announced)
	}
	size.setAnnounced(marker)
	size.marker, size.isMarked, size.markedAt, size.ownEnd = marker, true, getNow(), 0
	size.extension = ownExtension{}
	node.sent.content.size, node.sent.recalledExpiry = math.MaxUint64, node.sent.expiry
	if size.markedAt < size.imposedUntil {
		cache.scheduleMark(file, size, settleDuration)
	}
	cache.scheduleRestoration(file, &node.pages)
	return marker
}

// waitForSizeReaders returns, not before settleTime, when the threads that took a dropped page or were answered
// have read the size. It requires changeMutex.
func (cache *Cache) waitForSizeReaders(file uint64, settleTime instant) {
	var readers map[uint32]instant
	var droppedAt instant
	var openers openerList
	var timeout time.Duration
	cache.updateNode(file, func(node *node) {
		size := &node.pages.size
		openers, timeout = node.pages.openers, node.pages.getPreemptionTimeout()
		if droppedAt = size.droppedAt; droppedAt != 0 {
			settleTime = max(settleTime, droppedAt.addDuration(settleDuration))
		}
		if size.unblockedAt != 0 { // The threads that this reply woke are unknown.
			settleTime = max(settleTime, size.unblockedAt.addDuration(ReplyMargin/2))
		}
		readers, size.readers = size.readers, nil
	})
	if timeout > 0 {
		waitForPreemptedThreads(openers.listThreads(), system.ReadRunTime, timeout)
	}
	sleepFor(settleTime.getRemainingTime())
	for thread, repliedAt := range readers {
		waitForThread(thread, repliedAt)
	}
	cache.updateNode(file, func(node *node) { node.pages.size.settledAt = droppedAt })
}

// waitForThread returns when thread has used the reply that it got at repliedAt, as it has once it sleeps.
func waitForThread(thread uint32, repliedAt instant) {
	sleepFor(repliedAt.addDuration(settleDuration).getRemainingTime())
	for getNow() < repliedAt.addDuration(ReplyMargin) && system.ReadStatus(procfs.Thread(thread)).IsRunnable() {
		sleepFor(threadPollInterval)
	}
}
