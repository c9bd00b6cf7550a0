package kernelcache

import (
	"maps"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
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
	SizeMarker = coherence.SizeMarker
	// settleDuration is the time that a running thread gets between two of those steps.
	settleDuration = 20 * time.Millisecond
	// threadPollInterval is the period of a wait for a thread that has just been answered.
	threadPollInterval = time.Millisecond
)

func isMarker(offset uint64) bool {
	return offset >= SizeMarker && offset-SizeMarker <= fragment.MaxFileSize
}

// sizeState has the calls in progress that may store or read the kernel's size. What that size can be is in pageState.kernel.
type sizeState struct {
	// isProbed states that RecordCapabilityProbe has been called.
	isProbed bool
	// hasBarrier states that a lock barrier is in progress (formersize.go).
	hasBarrier bool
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
	// rangeExtension is the latest range change that may have raised the size, or nil (rangechange.go).
	rangeExtension *Write
	// replied has the sizes that threads without the inode's lock may be storing (repliedsize.go).
	replied   []*repliedSize
	markTimer *time.Timer
	// readers has the threads that read the size after a recent reply, with the time of that reply.
	readers map[uint32]instant
	// pendingReplyCount counts those replies to a GETATTR that are not written yet.
	pendingReplyCount int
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
		cache.adoptWatchdogMarker(file, node)
		marker, _ = node.pages.kernel.GetMarker()
	})
	if marker < SizeMarker {
		return 0
	}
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
		state, announced := &node.pages.size, node.pages.kernel.GetAnnouncedSize()
		switch {
		case node.pages.userCount == 0:
		case announced < SizeMarker:
			size = max(size, announced)
			state.addReader(uint32(call.thread))
		case state.misplacedAt != 0 && call.hasEnded.Load(): // A LOOKUP must not hide an earlier call that may still store the marker.
			size, state.misplacedAt = announced, getNow()
		default:
			size, state.misplacedAt, state.misplacedCall = announced, getNow(), call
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
		if isOutdated = pages.userCount > 0 && (pages.recallCount > invalidationCount || value < pages.kernel.GetAnnouncedSize()); !isOutdated {
			cache.setImposedSize(file, pages, pages.newImposedSize(call, value))
		}
	})
	return !isOutdated
}

// needsMarkerInReply reports whether the true size is likely to differ from the kernel's when it is stored, so that a READ would have to fail.
// An append would take the marker as its position, so with an appender an uncertain size or an unknown thread does not count.
// Neither does a recent recall with isLocked, the result of hasLockedAppender: no other mount is expected to change the size.
func (file *node) needsMarkerInReply(call *LockedCall, isLocked bool) bool {
	pages := &file.pages
	isUnverifiable := pages.kernel.IsUncertain() || call.thread == 0 && pages.storerCount > 0
	return pages.hasHadFills() && (pages.hasWaitingFills() || !isLocked && getNow() < file.contendedUntil || isUnverifiable && pages.restoration.appenderCount == 0)
}

func (pages *pageState) hasWaitingFills() bool {
	return slices.ContainsFunc(pages.fills, func(current *fill) bool { return current.waitingSince != 0 })
}

func (pages *pageState) hasHadFills() bool {
	return pages.userCount > 0 && (pages.getFillTime() != 0 || len(pages.fills) > 0)
}

// followReply takes the actions of an event that precedes a reply with a size. The caller holds the stripe's lock.
func (cache *Cache) followReply(file uint64, pages *pageState, actions coherence.ActionSet) {
	if actions.Has(coherence.ScheduleRestoration) {
		cache.scheduleRestoration(file, pages)
	}
	if actions.Has(coherence.ScheduleMarker) && pages.userCount > 0 && pages.expiry == 0 {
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
		droppedAt, _ := pages.kernel.GetPaddingTimes()
		if droppedAt != 0 && attributes.Size > pages.kernel.GetAnnouncedSize() {
			settleTime = instant(droppedAt).addDuration(settleDuration)
		}
	})
	sleepFor(settleTime.getRemainingTime())
}

// mustRaiseSize reports whether the kernel's file size must be raised before attributes are sent.
func (file *node) mustRaiseSize(attributes *volume.Attributes, use SizeUse) bool {
	pages := &file.pages
	if use == SizeUnused || attributes.Mode&syscall.S_IFMT != syscall.S_IFREG || attributes.Size <= pages.kernel.GetLowerBound() || pages.kernel.IsMarked() {
		return false
	}
	// Raising makes the kernel ignore the reply, which a permission check needs if it has new permissions.
	return use == SizeFromKernel || file.sent.hasPermissions(attributes) || pages.hasLockedChange()
}

// raiseSize makes the kernel's file size at least that of attributes, whatever happens to the reply. It
// does nothing if isSuperseded, which it calls under the stripe's lock, returns true.
func (cache *Cache) raiseSize(attributes *volume.Attributes, use SizeUse, isSuperseded func(*coherence.File) bool) {
	file, size := attributes.ID, attributes.Size
	var mustRaise bool
	var loweringCount uint64
	cache.updateNode(file, func(node *node) {
		if mustRaise = node.mustRaiseSize(attributes, use) && !isSuperseded(&node.pages.kernel); mustRaise {
			node.pages.handleEvent(coherence.RaiseBegun{Size: size})
			loweringCount = node.pages.kernel.GetLoweringCount()
		}
	})
	if !mustRaise {
		return
	}
	cache.sendLargerSize(file, size, loweringCount)
	cache.reportEvent(file, coherence.RaiseFinished{Size: size})
}

// sendLargerSize raises the kernel's size to one that was announced at loweringCount.
func (cache *Cache) sendLargerSize(file, size, loweringCount uint64) {
	cache.reportEvent(file, coherence.RaiseSent{Size: size, LoweringCount: loweringCount, IsStored: cache.notifySize(file, size)})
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
		if hasUsers = node.pages.userCount > 0; !node.pages.kernel.IsMarked() && node.sent.expiry > getNow() {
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
	pages := &node.pages
	actions := pages.handleEvent(coherence.MarkerSet{HasWriters: pages.writerCount > 0})
	node.sent.content.size, node.sent.recalledExpiry = math.MaxUint64, node.sent.expiry
	if actions.Has(coherence.ScheduleMarker) {
		cache.scheduleMark(file, &pages.size, settleDuration)
	}
	if actions.Has(coherence.ScheduleRestoration) {
		cache.scheduleRestoration(file, pages)
	}
	marker, _ = pages.kernel.GetMarker()
	return marker
}

// waitForSizeReaders returns, not before settleTime, when the threads that took a dropped page or were answered
// have read the size. It requires changeMutex.
func (cache *Cache) waitForSizeReaders(file uint64, settleTime instant) {
	var readers map[uint32]instant
	var droppedAt, unblockedAt coherence.Instant
	var openers openerList
	var timeout time.Duration
	cache.updateNode(file, func(node *node) {
		size := &node.pages.size
		openers, timeout = node.pages.openers, node.pages.getPreemptionTimeout()
		droppedAt, unblockedAt = node.pages.kernel.GetPaddingTimes()
		if droppedAt != 0 {
			settleTime = max(settleTime, instant(droppedAt).addDuration(settleDuration))
		}
		if unblockedAt != 0 { // The threads that this reply woke are unknown.
			settleTime = max(settleTime, instant(unblockedAt).addDuration(ReplyMargin/2))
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
	cache.reportEvent(file, coherence.ReadersSettled{DroppedAt: droppedAt})
}

// waitForThread returns when thread has used the reply that it got at repliedAt, as it has once it sleeps.
func waitForThread(thread uint32, repliedAt instant) {
	sleepFor(repliedAt.addDuration(settleDuration).getRemainingTime())
	for getNow() < repliedAt.addDuration(ReplyMargin) && system.ReadStatus(procfs.Thread(thread)).IsRunnable() {
		sleepFor(threadPollInterval)
	}
}
