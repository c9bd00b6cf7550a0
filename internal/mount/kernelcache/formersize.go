package kernelcache

import (
	"errors"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
)

// A write with RWF_APPEND arrives as one at the size that the kernel had when the call took the inode's lock, and
// can wait for any time in between. So each size that the kernel has had stays a possible end of file until a lock
// barrier, which takes that lock itself, has shown that all earlier calls have ended.

// barrierLookupTimeout is how long a revocation waits for the lookup with which a lock barrier begins.
const barrierLookupTimeout = 100 * time.Millisecond

var errBacklog = errors.New("the kernel may have held back an asynchronous write during each wait for the lock of its file")

// MayHaveReadSize reports whether the call that holds the lock of file may have read value as the kernel's size.
func (cache *Cache) MayHaveReadSize(file, value uint64) (isPossible bool) {
	cache.updateNode(file, func(node *node) { isPossible = node.pages.kernel.MayHaveRead(value) })
	return isPossible
}

// MayBeAtEnd returns what Write.MayBeAtEnd would be for a write at offset.
func (cache *Cache) MayBeAtEnd(file, offset uint64) (isPossible bool) {
	cache.updateNode(file, func(node *node) { isPossible = node.pages.kernel.MayHaveBeenEnd(offset) })
	return isPossible
}

// startLockBarrier follows the marker of file. It waits only briefly for the lock, which a write can hold while it waits for
// this recall. The lookup discards the replies in flight, so it must not happen once another mount may change the file.
func (cache *Cache) startLockBarrier(file uint64) {
	var isNeeded, isLocked bool
	var ticket coherence.LockTicket
	cache.updateNode(file, func(node *node) {
		pages, hold := &node.pages, node.pages.restoration.holds.current
		isNeeded = pages.kernel.HasFormerSizes() && !pages.size.hasBarrier && !cache.isStopping()
		if isNeeded {
			pages.size.hasBarrier, ticket = true, pages.kernel.GetLockTicket()
			isLocked = pages.hasLockedChange() || pages.restoration.guardCount > 0 || hold != nil && hold.isTaken
			node.openCount++ // The state must outlive a concurrent close.
		}
	})
	if !isNeeded {
		return
	}
	var lookup sync.Once
	ended, passed := make(chan struct{}), make(chan struct{})
	admitReply := func() (isAdmitted bool) {
		lookup.Do(func() {
			defer close(ended)
			isAdmitted = cache.admitIgnoredLookup(file)
		})
		return isAdmitted
	}
	go func() {
		isRunning := true
		// After a failure the sizes remain, which is safe.
		_ = cache.backend.UseInode(file, admitReply, func(waitForLock func() (uint64, error)) {
			isRunning = cache.runLockBarrier(file, ticket, waitForLock)
			for close(passed); isRunning; isRunning = cache.runLockBarrier(file, ticket, waitForLock) {
				// The kernel has a size until the marker that replaces it is sent.
				cache.waitWhile(file, leaseTimeout, func(pages *pageState) bool {
					ticket = pages.kernel.GetLockTicket()
					return pages.revocationCount > 0
				})
			}
		})
		lookup.Do(func() { close(ended) })
		cache.updateNode(file, func(node *node) {
			if node.openCount--; isRunning {
				node.pages.size.hasBarrier = false
			}
		})
	}()
	select {
	case <-ended:
	case <-newTimeout(barrierLookupTimeout):
		lookup.Do(func() {})
	}
	if !isLocked {
		select {
		case <-passed:
		case <-newTimeout(settleDuration):
		}
	}
}

// admitIgnoredLookup reports whether the kernel will take a reference to file from the reply to a LOOKUP, and ignore its attributes.
func (cache *Cache) admitIgnoredLookup(file uint64) bool {
	if cache.kernel.InvalidateAttributes(file) != nil {
		return false
	}
	cache.updateNode(file, func(node *node) { node.lookupCount++ })
	return true
}

// runLockBarrier forgets the sizes before ticket, which a marker has replaced. It reports whether there are newer ones, and otherwise ends the barrier.
func (cache *Cache) runLockBarrier(file uint64, ticket coherence.LockTicket, waitForLock func() (uint64, error)) (mustRepeat bool) {
	kernelSize, err := cache.waitForSubmittedWrites(waitForLock)
	var mustRevoke bool
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		if err == nil {
			mustRevoke = pages.handleEvent(coherence.BarrierPassed{Ticket: ticket, KernelSize: kernelSize}).Has(coherence.RevokeFile)
		}
		mustRepeat = err == nil && pages.kernel.HasFormerSizesAfter(ticket)
		pages.size.hasBarrier = mustRepeat
	})
	if mustRevoke {
		go cache.revokeFile(file) // This thread has no descriptor of the device.
	}
	return mustRepeat
}

// waitForSubmittedWrites is waitForLock, and fails unless that has also followed each asynchronous write that had released the lock.
func (cache *Cache) waitForSubmittedWrites(waitForLock func() (uint64, error)) (uint64, error) {
	const attemptCount = 3
	for range attemptCount {
		mayHaveBacklog := cache.backend.WatchBacklog()
		if kernelSize, err := waitForLock(); err != nil || !mayHaveBacklog() {
			return kernelSize, err
		}
	}
	return 0, errBacklog
}

// StartLockWait is startLockWait for the end of a write that the kernel has split.
func (cache *Cache) StartLockWait(file uint64) <-chan struct{} { return cache.startLockWait(file) }
