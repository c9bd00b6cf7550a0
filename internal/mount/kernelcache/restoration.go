package kernelcache

import (
	"context"
	"errors"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// The kernel takes the offset of an append, checks it against RLIMIT_FSIZE and derives the descriptor's position
// from its own size, all without a request. So a file with such a descriptor does not keep the marker, or an old size, until the
// next read. That takes round trips. The grant of a lock waits for them, and so does an append under a hold (appendhold.go).

// minRestorationDelay is doubled for each attempt, up to contentionDuration, while only other mounts change the file.
const minRestorationDelay = 2 * time.Millisecond

// refreshAttemptCount is the number of attempts to replace an outdated size. A change delay and a reply that raced with another each cost one.
const refreshAttemptCount = 3

// leaseCheckInterval is the period at which the lease of a file with an appender is renewed.
const leaseCheckInterval = time.Second

type restorationState struct {
	// appenderCount counts the handles with O_APPEND.
	appenderCount int
	isScheduled   bool
	holds         holdState
	// guardCount counts the requests between GuardSize and its finish.
	guardCount int
	// Until unlockExpectedUntil, the holder of the inode's lock is a call whose guard has finished, or a later call with a guard.
	unlockExpectedUntil instant
	// isOutdated states that another mount may have changed the size. It matters only without users, when no recall sets the marker.
	isOutdated bool
	// hasLeaseCheck states that checkAppenderLease is scheduled, and hasHadLock that a lock on the file was granted.
	hasLeaseCheck, hasHadLock bool
	// idleRecallCount counts the recalls since this mount's latest write, or open with O_APPEND.
	idleRecallCount int
	// delay preceded the latest attempt, which ended at attemptedAt.
	delay       time.Duration
	attemptedAt instant
}

func (pages *pageState) needsRestoration() bool {
	return pages.restoration.appenderCount > 0 && (pages.kernel.GetAnnouncedSize() >= SizeMarker || pages.userCount == 0 && pages.restoration.isOutdated)
}

// mayNeedExactSize reports whether the next marker is likely to be replaced at once. A timeout of the attributes would delay that (GetChangeDelay).
func (pages *pageState) mayNeedExactSize() bool {
	return pages.userCount > 0 && (pages.restoration.appenderCount > 0 || pages.restoration.hasHadLock)
}

// outdateSize records that another mount can change file without a further recall. The caller holds the stripe's lock.
func (cache *Cache) outdateSize(file uint64, pages *pageState) {
	pages.restoration.isOutdated = true
	cache.scheduleRestoration(file, pages)
}

// scheduleRestoration replaces the marker or the old size of file soon, if an append can use it. The caller holds the stripe's lock.
func (cache *Cache) scheduleRestoration(file uint64, pages *pageState) {
	state := &pages.restoration
	if state.isScheduled || !pages.needsRestoration() || cache.isStopping() {
		return
	}
	if getNow() > state.attemptedAt.addDuration(contentionDuration) {
		state.delay = 0
	}
	state.isScheduled, state.delay = true, min(max(2*state.delay, minRestorationDelay), contentionDuration)
	startTimer(state.delay, func() {
		// A hold fetches the size itself. A second request would only cost messages.
		var hasHold bool
		cache.updateNode(file, func(node *node) { hasHold = node.pages.restoration.holds.current != nil })
		if !hasHold {
			cache.restoreSizeInSlot(file)
		}
		cache.updateNode(file, func(node *node) {
			node.pages.restoration.isScheduled, node.pages.restoration.attemptedAt = false, getNow()
			cache.scheduleRestoration(file, &node.pages)
		})
	})
}

// restoreSize gives the kernel the true size if an ordinary read gets a lease. It delays no writer by demanding one.
func (cache *Cache) restoreSize(file uint64) {
	for range refreshAttemptCount {
		var isNeeded, hasUsers bool
		var urgency volume.LeaseUrgency
		cache.waitWhile(file, leaseTimeout, func(pages *pageState) bool {
			// The lookup of a concurrent call can have announced a size that the kernel has not stored yet.
			isNeeded = pages.needsRestoration() || pages.hasMarkableAppender() && pages.kernel.MayExceed(SizeMarker-1)
			hasUsers, urgency = pages.userCount > 0, pages.getRestorationUrgency()
			return isNeeded && pages.revocationCount > 0
		})
		if !isNeeded {
			return
		}
		// Without a lease, GetAttributes would fence a silent writer, although no call needs the file.
		if cache.backend.GetLeaseExpiry(file) == 0 {
			if err := cache.backend.PrefetchReadLease(context.Background(), file, urgency); err != nil || hasUsers && cache.backend.GetLeaseExpiry(file) == 0 {
				return
			}
		}
		if !hasUsers {
			cache.refreshUnleasedSize(context.Background(), file)
			return
		}
		if !errors.Is(cache.replaceMarker(context.Background(), file), errNotCovered) {
			return
		}
	}
}

// RestoreSize follows the last part of a successful write. Its own acquisition of the write lease can have recalled
// the read lease, and the next append of the same thread would then begin at the marker. It asks for no lease.
func (write *Write) RestoreSize(ctx context.Context) {
	cache, file := write.cache, write.file
	for range refreshAttemptCount {
		var isNeeded bool
		cache.updateNode(file, func(node *node) {
			pages := &node.pages
			isNeeded = pages.mayNeedExactSize() && pages.kernel.IsMarked() && pages.size.misplacedAt == 0 && pages.revocationCount == 0
		})
		if !isNeeded || cache.backend.GetLeaseExpiry(file) == 0 || !errors.Is(cache.replaceMarker(ctx, file), errNotCovered) {
			return
		}
	}
}

// replaceMarker makes one attempt for a file that has users and a lease. After errNotCovered, another one may succeed.
func (cache *Cache) replaceMarker(ctx context.Context, file uint64) error {
	attributes, err := cache.backend.GetAttributes(ctx, file)
	// A recall would leave the lookup behind a READ that lacks the write lease, which must then fail (journal/bugs/314-calls-fail-without-cause.md).
	if err != nil || getLeaseExpiry(&attributes) == 0 || cache.lacksLeaseForStores(file) {
		return err
	}
	return cache.lowerSize(ctx, &attributes, 0, func() {})
}

// refreshUnleasedSize gives the kernel the present size of a file without users, for which no recall sets the marker.
// A failure leaves the size that is recorded.
func (cache *Cache) refreshUnleasedSize(ctx context.Context, file uint64) {
	for range refreshAttemptCount {
		var hasUsers bool
		if cache.updateNode(file, func(node *node) { hasUsers = node.pages.userCount > 0 }); hasUsers {
			return
		}
		invalidationCount := cache.invalidationCount.Load()
		attributes, err := cache.backend.GetAttributes(ctx, file)
		if err != nil {
			return
		}
		var isOvertaken bool
		cache.raiseSize(&attributes, SizeFromKernel, func(kernel *coherence.File) bool {
			isOvertaken = kernel.IsChangedSince(invalidationCount) || kernel.HasAttributeChange()
			return isOvertaken
		})
		if err = cache.lowerSize(ctx, &attributes, 0, func() {}); isOvertaken || errors.Is(err, errNotCovered) {
			continue
		}
		cache.updateNode(file, func(node *node) {
			if err == nil && getLeaseExpiry(&attributes) != 0 && node.pages.recallCount <= invalidationCount {
				node.pages.restoration.isOutdated = false
			}
		})
		return
	}
}

// addAppender records a new handle with O_APPEND, which was opened with attributes. Unless the reply carries
// them, it makes one attempt to give the kernel the true size. For a file with users, that needs their lease.
func (grant *Grant) addAppender(attributes *volume.Attributes, isCreated bool) {
	cache, file, hasLease := grant.cache, attributes.ID, getLeaseExpiry(attributes) != 0
	var isExact bool
	cache.updateNode(file, func(node *node) {
		state, kernel := &node.pages.restoration, &node.pages.kernel
		state.appenderCount++
		state.idleRecallCount = 0
		isExact = isCreated || kernel.GetLowerBound() >= attributes.Size && kernel.GetAnnouncedSize() <= attributes.Size
		state.isOutdated = !isExact || !hasLease || node.pages.recallCount > grant.invalidationCount
		if !state.hasLeaseCheck {
			state.hasLeaseCheck = true
			startTimer(leaseCheckInterval, func() { cache.checkAppenderLease(file) })
		}
	})
	if hasLease && !isCreated {
		cache.restoreSize(file)
	} else if !isExact {
		cache.refreshUnleasedSize(context.Background(), file)
	}
	cache.updateNode(file, func(node *node) { cache.scheduleRestoration(file, &node.pages) })
}

// checkAppenderLease repeats while file has an appender. An unused lease would end, and the next change would then send no recall.
func (cache *Cache) checkAppenderLease(file uint64) {
	var hasAppenders bool
	cache.updateNode(file, func(node *node) {
		hasAppenders = node.pages.restoration.appenderCount > 0 && !cache.isStopping()
		node.pages.restoration.hasLeaseCheck = hasAppenders
	})
	if !hasAppenders {
		return
	}
	if cache.backend.GetLeaseExpiry(file) == 0 {
		cache.updateNode(file, func(node *node) { cache.outdateSize(file, &node.pages) })
	}
	startTimer(leaseCheckInterval, func() { cache.checkAppenderLease(file) })
}

// RefreshSizeForLock follows the grant of a lock on file, and returns once the kernel has the size that the previous holder has left.
// It reports no failure, because the lock is held by then, and an error would make its caller forget it.
func (cache *Cache) RefreshSizeForLock(ctx context.Context, file uint64) {
	var hasUsers, isExact bool
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		hasUsers, pages.restoration.hasHadLock = pages.userCount > 0, true
		pages.restoration.holds.count = 0
		isExact = pages.expiry != 0 && pages.kernel.GetAnnouncedSize() < SizeMarker && !pages.kernel.IsUncertain()
	})
	if !hasUsers {
		cache.refreshUnleasedSize(ctx, file)
	} else if !isExact {
		_ = cache.FetchExactSize(ctx, file)
	}
}
