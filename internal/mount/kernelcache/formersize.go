package kernelcache

import (
	"errors"
	"maps"
	"sync"
	"time"
)

// A write with RWF_APPEND arrives as one at the size that the kernel had when the call took the inode's lock, and
// can wait for any time in between. So each size that the kernel has had stays a possible end of file until a lock
// barrier, which takes that lock itself, has shown that all earlier calls have ended.

// barrierLookupTimeout is how long a revocation waits for the lookup with which a lock barrier begins.
const barrierLookupTimeout = 100 * time.Millisecond

var errBacklog = errors.New("the kernel may have held back an asynchronous write during each wait for the lock of its file")

type formerSizes struct {
	// sizes has the value of count at the latest addition of each size.
	sizes map[uint64]uint64
	count uint64
	// hasBarrier states that a lock barrier is in progress.
	hasBarrier bool
}

func (pages *pageState) addFormerSize(value uint64) {
	former := &pages.size.former
	if value >= SizeMarker || pages.writerCount == 0 {
		return
	}
	if former.sizes == nil {
		former.sizes = map[uint64]uint64{}
	}
	former.count++
	former.sizes[value] = former.count
}

// mayHaveBeen reports whether a call in progress may have read value as the kernel's size.
func (size *sizeState) mayHaveBeen(value uint64) bool {
	_, isFormer := size.former.sizes[value]
	return isFormer || value == size.announced
}

// MayBeAtEnd returns what Write.MayBeAtEnd would be for a write at offset.
func (cache *Cache) MayBeAtEnd(file, offset uint64) (isPossible bool) {
	cache.updateNode(file, func(node *node) { isPossible = node.pages.size.mayHaveBeen(offset) })
	return isPossible
}

// startLockBarrier follows the marker of file. It waits only briefly for the lock, which a write can hold while it waits for
// this recall. The lookup discards the replies in flight, so it must not happen once another mount may change the file.
func (cache *Cache) startLockBarrier(file uint64) {
	var isNeeded, isLocked bool
	var count uint64
	cache.updateNode(file, func(node *node) {
		former := &node.pages.size.former
		if isNeeded = len(former.sizes) > 0 && !former.hasBarrier && !cache.isDisabled.Load(); isNeeded {
			pages, hold := &node.pages, node.pages.restoration.holds.current
			former.hasBarrier, count = true, former.count
			isLocked = pages.writeCount+pages.size.truncationCount+pages.restoration.guardCount > 0 || hold != nil && hold.isTaken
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
			isRunning = cache.runLockBarrier(file, count, waitForLock)
			for close(passed); isRunning; isRunning = cache.runLockBarrier(file, count, waitForLock) {
				// The kernel has a size until the marker that replaces it is sent.
				cache.waitWhile(file, leaseTimeout, func(pages *pageState) bool {
					count = pages.size.former.count
					return pages.revocationCount > 0
				})
			}
		})
		lookup.Do(func() { close(ended) })
		cache.updateNode(file, func(node *node) {
			if node.openCount--; isRunning {
				node.pages.size.former.hasBarrier = false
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

// runLockBarrier forgets the first count sizes, which a marker has replaced. It reports whether there are newer ones, and otherwise ends the barrier.
func (cache *Cache) runLockBarrier(file, count uint64, waitForLock func() (uint64, error)) (mustRepeat bool) {
	kernelSize, err := cache.waitForSubmittedWrites(waitForLock)
	var mustRevoke bool
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		former := &pages.size.former
		if err == nil {
			maps.DeleteFunc(former.sizes, func(value, addedAt uint64) bool { return addedAt <= count && value != kernelSize })
			// A thread that held the lock has stored the size of its reply after the marker.
			mustRevoke = kernelSize < SizeMarker && pages.size.isMarked && former.count == count
		}
		mustRepeat = err == nil && former.count > count
		former.hasBarrier = mustRepeat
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
