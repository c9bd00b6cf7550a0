package kernelcache

import (
	"context"
	"time"
)

// An append reads the kernel's size under the inode's lock. So the mount holds that lock from before it acknowledges a recall until it
// has fetched the new size, and an append that follows the other mount's change waits for that size. No byte depends on a hold.
//
// It costs round trips, and cannot help appends that overlap. So it is left out where mounts do not take turns (journal/bug-310-size-marker.md).

const (
	// raceDuration is how long a file gets no hold after an append that went to another offset than the kernel's.
	raceDuration = 5 * time.Second
	// maxHoldCount limits the consecutive holds without an append. Each takes the write lease from a mount that may be streaming.
	maxHoldCount = 8
	// holdTimeout ends a hold in a cut, in which the append is refused anyway.
	holdTimeout = 2 * time.Second
)

type holdState struct {
	// current is nil unless a hold is in progress.
	current *appendHold
	// count counts the holds since this mount's latest write, or since a pause of raceDuration. The latest recall was at recalledAt.
	count      int
	recalledAt instant
	// racedAt is when an append last went to another offset than the kernel's.
	racedAt instant
}

type appendHold struct {
	isTaken bool
	// recallCount counts the recalls that rely on the hold.
	recallCount int
	released    chan struct{}
}

// hasLockedRequest reports whether a call is known to have the inode's lock. It can be waiting for the mutation of a recall.
func (pages *pageState) hasLockedRequest() bool {
	return pages.writeCount+pages.size.truncationCount > 0 || pages.syncStartedAt != 0 || pages.size.isResizePending
}

// admitHold records a recall, and reports whether it gets a hold.
func (pages *pageState) admitHold() bool {
	state, now := &pages.restoration.holds, getNow()
	if now > state.recalledAt.addDuration(raceDuration) {
		state.count = 0
	}
	state.recalledAt = now
	state.count++
	hasRaced := state.racedAt != 0 && now < state.racedAt.addDuration(raceDuration)
	return pages.needsRestoration() && !pages.hasLockedRequest() && !hasRaced && state.count <= maxHoldCount
}

// holdAppends follows the other steps of a recall of file.
func (cache *Cache) holdAppends(file uint64) {
	var hold *appendHold
	var isNew bool
	cache.updateNode(file, func(node *node) {
		state := &node.pages.restoration.holds
		if cache.isDisabled.Load() || !node.pages.admitHold() {
			return
		}
		if state.current == nil && !cache.slots.tryAcquireHold() {
			return
		}
		if isNew = state.current == nil; isNew {
			state.current = &appendHold{released: make(chan struct{})}
			node.openCount++ // The state must outlive a concurrent close.
		}
		hold = state.current
		hold.recallCount++
	})
	if !isNew {
		return
	}
	lockWait := cache.startLockWait(file)
	// A call that has taken the lock first overlaps the change, so the recall need not wait for it.
	cache.waitWhile(file, settleDuration, func(pages *pageState) bool {
		select {
		case <-lockWait:
			return false
		default:
			return !hold.isTaken && !pages.hasLockedRequest()
		}
	})
	go func() { cache.finishHold(file, hold); cache.slots.releaseHold(lockWait) }()
}

// finishHold releases hold after one attempt to fetch the size that follows its latest recall.
func (cache *Cache) finishHold(file uint64, hold *appendHold) {
	for attemptedCount, isReleased := 0, false; !isReleased; {
		cache.updateNode(file, func(node *node) {
			if isReleased = attemptedCount == hold.recallCount; isReleased {
				node.pages.restoration.holds.current = nil
				node.openCount--
				close(hold.released)
			}
			attemptedCount = hold.recallCount
		})
		if !isReleased {
			cache.demandSize(file)
		}
	}
}

// demandSize is restoreSize with a lease that the owner would withhold. Without one, the next change would send no recall.
func (cache *Cache) demandSize(file uint64) {
	time.Sleep(minRestorationDelay) // The recall is acknowledged first.
	// This fails instead of fencing a silent writer.
	if cache.backend.PrefetchReadLease(context.Background(), file, cache.getHoldUrgency(file)) != nil {
		return
	}
	if cache.backend.GetLeaseExpiry(file) != 0 || cache.backend.AcquireReadLease(context.Background(), file) == nil {
		cache.restoreSize(file)
	}
}

// ServeLockRequest precedes the reply to a request with which this process has taken the lock of file.
func (cache *Cache) ServeLockRequest(file uint64) {
	var hold *appendHold
	cache.updateNode(file, func(node *node) {
		if current := node.pages.restoration.holds.current; current != nil && !current.isTaken {
			hold, current.isTaken = current, true
		}
	})
	if hold == nil {
		return
	}
	select {
	case <-hold.released:
	case <-time.After(holdTimeout):
	}
}
