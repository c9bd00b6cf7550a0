package kernelcache

import (
	"context"
	"errors"
	"time"
)

// The kernel takes the offset of an append, checks it against RLIMIT_FSIZE and derives the descriptor's position
// from its own size, all without a request. So a file with such a descriptor does not keep the marker until the next read.

// minRestorationDelay is doubled for each attempt, up to contentionDuration, while only other mounts change the file.
const minRestorationDelay = 2 * time.Millisecond

type restorationState struct {
	// appenderCount counts the handles with O_APPEND.
	appenderCount int
	isScheduled   bool
	// delay preceded the latest attempt, which ended at attemptedAt.
	delay       time.Duration
	attemptedAt instant
}

func (pages *pageState) needsRestoration() bool {
	return pages.restoration.appenderCount > 0 && pages.size.announced >= SizeMarker
}

// scheduleRestoration replaces the marker of file soon, if an append can use it. The caller holds the stripe's lock.
func (cache *Cache) scheduleRestoration(file uint64, pages *pageState) {
	state := &pages.restoration
	if state.isScheduled || !pages.needsRestoration() || cache.isDisabled.Load() {
		return
	}
	if getNow() > state.attemptedAt.addDuration(contentionDuration) {
		state.delay = 0
	}
	state.isScheduled, state.delay = true, min(max(2*state.delay, minRestorationDelay), contentionDuration)
	time.AfterFunc(state.delay, func() {
		cache.restoreSize(file)
		cache.updateNode(file, func(node *node) {
			node.pages.restoration.isScheduled, node.pages.restoration.attemptedAt = false, getNow()
			cache.scheduleRestoration(file, &node.pages)
		})
	})
}

// restoreSize replaces the marker if an ordinary read gets a lease. It delays no writer by demanding one.
func (cache *Cache) restoreSize(file uint64) {
	const attemptCount = 3 // A change delay and a reply that raced with another each cost one.
	for range attemptCount {
		var isNeeded, hasUsers bool
		cache.waitWhile(file, leaseTimeout, func(pages *pageState) bool {
			isNeeded, hasUsers = pages.needsRestoration(), pages.userCount > 0
			return isNeeded && pages.revocationCount > 0
		})
		if !isNeeded {
			return
		}
		// Without a lease, GetAttributes would fence a silent writer, although no call needs the file.
		if cache.backend.GetLeaseExpiry(file) == 0 {
			if err := cache.backend.PrefetchReadLease(context.Background(), file); err != nil || hasUsers && cache.backend.GetLeaseExpiry(file) == 0 {
				return
			}
		}
		attributes, err := cache.backend.GetAttributes(context.Background(), file)
		// A recall would leave the lookup behind a READ that lacks the write lease, which must then fail (journal/bug-314-calls-fail-without-cause.md).
		if err != nil || hasUsers && getLeaseExpiry(&attributes) == 0 || cache.lacksLeaseForStores(file) {
			return
		}
		if err := cache.lowerSize(context.Background(), &attributes, 0, func() {}); !errors.Is(err, errNotCovered) {
			return
		}
	}
}

// addAppender records a new handle with O_APPEND. With mustWait, it makes one attempt to replace the marker itself.
func (cache *Cache) addAppender(file uint64, mustWait bool) {
	if cache.updateNode(file, func(node *node) { node.pages.restoration.appenderCount++ }); mustWait {
		cache.restoreSize(file)
	}
	cache.updateNode(file, func(node *node) { cache.scheduleRestoration(file, &node.pages) })
}
