package kernelcache

import (
	"context"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// An append reads the kernel's size under the inode's lock. So the mount holds that lock from before a recall sets the marker until it
// has fetched the new size, and an append that follows the other mount's change waits for that size. No byte depends on a hold.
//
// It costs round trips, and cannot help appends that overlap. So it is left out where mounts do not take turns (journal/bugs/310-size-marker.md).

const (
	// raceDuration is how long a file gets no hold after an append that went to another offset than the kernel's.
	raceDuration = 5 * time.Second
	// maxHoldCount limits the consecutive holds without an append. Each takes the write lease from a mount that may be streaming.
	maxHoldCount = 8
	// maxLockedHoldCount is that limit under a file lock. It keeps an idle holder from slowing a mount that ignores the lock. It is
	// higher because the holds of another mount's appender cause up to two recalls each, if this one needs the write lease for a mapping.
	maxLockedHoldCount = 64
	// holdTimeout ends a hold in a cut, in which the append is refused anyway.
	holdTimeout = 2 * time.Second
	// lockedHoldTimeout is how long a recall under a file lock waits for the inode's lock. The hold's thread may have to wait for a processor.
	lockedHoldTimeout = ReplyMargin / 2
)

type holdState struct {
	// current is nil unless a hold is in progress.
	current *appendHold
	// count counts the holds since this mount's latest write, write-back or lock, or since a pause of raceDuration. The latest recall was at recalledAt.
	count      int
	recalledAt instant
	// racedAt is when an append last went to another offset than the kernel's.
	racedAt instant
}

type appendHold struct {
	isTaken bool
	// recallCount counts the recalls that rely on the hold.
	recallCount int
	// released is closed when the lock may be released, and ended when the call that takes it has returned.
	released, ended chan struct{}
}

// hasLockedRequest reports whether a call is known to have the inode's lock. It can be waiting for the mutation of a recall.
func (pages *pageState) hasLockedRequest() bool {
	return pages.hasLockedChange() || pages.restoration.guardCount > 0 || pages.syncStartedAt != 0
}

func (state *holdState) recordRecall() {
	now := getNow()
	if now > state.recalledAt.addDuration(raceDuration) {
		state.count = 0
	}
	state.recalledAt = now
	state.count++
}

// admitHold records a recall, and reports whether it gets a hold.
func (pages *pageState) admitHold() bool {
	state, now := &pages.restoration.holds, getNow()
	state.recordRecall()
	hasRaced := state.racedAt != 0 && now < state.racedAt.addDuration(raceDuration)
	needsSize := pages.needsRestoration() || pages.hasMarkableAppender()
	return needsSize && !pages.hasLockedRequest() && pages.kernel.GetPendingResize() == 0 && !hasRaced && state.count <= maxHoldCount
}

// admitLockedHold is admitHold under a file lock. A request with GuardSize needs no hold.
func (pages *pageState) admitLockedHold() bool {
	pages.restoration.holds.recordRecall()
	return pages.restoration.guardCount == 0 && pages.restoration.holds.count <= maxLockedHoldCount
}

// holdAppends is a step of a recall of file. If admitHold returns true, it waits at most timeout for the inode's lock.
func (cache *Cache) holdAppends(file uint64, admitHold func(*pageState) bool, timeout time.Duration) {
	var hold *appendHold
	var isNew bool
	cache.updateNode(file, func(node *node) {
		state := &node.pages.restoration.holds
		if cache.isStopping() || !admitHold(&node.pages) {
			return
		}
		if state.current == nil && !cache.slots.tryAcquireHold() {
			return
		}
		if isNew = state.current == nil; isNew {
			state.current = &appendHold{released: make(chan struct{}), ended: make(chan struct{})}
			node.openCount++ // The state must outlive a concurrent close.
		}
		hold = state.current
		hold.recallCount++
	})
	if hold == nil {
		return
	}
	if isNew {
		go func() {
			defer close(hold.ended)
			cache.takeInodeLock(file)
		}()
	}
	// A call that has taken the lock first overlaps the change, so the recall need not wait for it.
	cache.waitWhile(file, timeout, func(pages *pageState) bool {
		select {
		case <-hold.ended:
			return false
		default:
			return !hold.isTaken && !pages.mayWaitForRecall()
		}
	})
	if isNew {
		go func() { cache.finishHold(file, hold); cache.slots.releaseHold(hold.ended) }()
	}
}

// finishHold releases hold after one attempt to fetch the size that follows its latest recall.
func (cache *Cache) finishHold(file uint64, hold *appendHold) {
	for attemptedCount, isLocked, isReleased := 0, false, false; !isReleased; {
		cache.updateNode(file, func(node *node) {
			// The acquisition of the write lease in demandLockedSize can cause a recall, which that attempt has already outlasted.
			if isReleased = attemptedCount == hold.recallCount || isLocked && !node.pages.mayHaveMarker(); isReleased {
				node.pages.restoration.holds.current = nil
				node.openCount--
				close(hold.released)
			}
			attemptedCount = hold.recallCount
		})
		if isLocked = !isReleased && cache.hasLockedAppender(file); isLocked {
			cache.demandLockedSize(file)
		} else if !isReleased {
			cache.demandSize(file)
		}
	}
}

// demandSize is restoreSize with a lease that the owner would withhold. Without one, the next change would send no recall.
func (cache *Cache) demandSize(file uint64) {
	cache.waitForRecalls(file)
	sleepFor(minRestorationDelay) // The recall is acknowledged first.
	// This fails instead of fencing a silent writer.
	if cache.backend.PrefetchReadLease(context.Background(), file, volume.OverrideWithholding) != nil {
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
		node.pages.handleEvent(coherence.LockedRequestReceived{}) // A hold keeps the lock from the wait that would otherwise tell.
		if current := node.pages.restoration.holds.current; current != nil && !current.isTaken {
			hold, current.isTaken = current, true
		}
	})
	if hold == nil {
		return
	}
	select {
	case <-hold.released:
	case <-newTimeout(holdTimeout):
	}
}
