package kernelcache

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
)

// A thread that has stored a new size from the reply to a GETATTR, LOOKUP, READDIRPLUS or CREATE then truncates the pages to that size,
// whenever it runs. It holds no lock of the file, which can be opened, extended and mapped meanwhile. So no page beyond that size
// is filled until the thread is known to have passed that step (journal/bugs/332-late-size-zeroes-page.md).

const (
	// maxUnwatchedCount limits the replies that a closed file keeps without a look at their threads.
	maxUnwatchedCount = 4
	// minReturnTime is ample processor time to truncate the pages and to return.
	minReturnTime = time.Millisecond
)

var errCreateOfMappedFile = fmt.Errorf("another mount has given the name to a file that may be mapped here: %w", syscall.ESTALE)

// repliedSize is a size that call may be storing in place of another one.
type repliedSize struct {
	call      *LockedCall
	size      uint64
	isWatched bool
	// isImposed states that the kernel stores size even after a later one.
	isImposed bool
}

// SetReceiver names the thread that stores the attributes of the reply. It must precede AddInode and AddAttributes, and NeedsFinish must be obeyed.
func (grant *Grant) SetReceiver(thread uint32) { grant.receiver = procfs.Thread(thread) }

// PrepareCreateReply precedes a CREATE that would open the existing file, whose size the kernel stores even after a later one, and
// without the inode's lock. It fails with ESTALE if that could damage pages, so that the kernel repeats the call as a LOOKUP and an OPEN.
func (cache *Cache) PrepareCreateReply(file uint64) (err error) {
	cache.updateNode(file, func(node *node) {
		if pages := &node.pages; pages.storerCount > 0 || pages.userCount > 0 && pages.hasHadFills() {
			err = errCreateOfMappedFile
		}
	})
	return err
}

// SetCreator is SetReceiver for the reply to a CREATE. An inode that is new to the kernel has no other user until the call has stored its size.
func (grant *Grant) SetCreator(thread uint32) {
	grant.receiver, grant.isSizeImposed = procfs.Thread(thread), true
}

// recordRepliedSize precedes recordSize. The caller holds the stripe's lock.
func (grant *Grant) recordRepliedSize(file uint64, pages *pageState, attributes *volume.Attributes) {
	size, value := &pages.size, attributes.Size
	isUnchanged := pages.kernel.HasExactSize(value)
	if grant.isSizeImposed {
		isUnchanged = !grant.isInodeKnown
	}
	if isUnchanged || grant.receiver == 0 || grant.isIgnored || value >= SizeMarker || attributes.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return
	}
	if grant.sizeStore == nil {
		grant.sizeStore = &LockedCall{thread: grant.receiver}
	}
	size.endRepliedSizes(grant.receiver)
	size.replied = append(size.replied, &repliedSize{call: grant.sizeStore, size: value, isImposed: grant.isSizeImposed})
	if pages.userCount > 0 || grant.isSizeImposed || len(size.replied) > maxUnwatchedCount {
		grant.cache.watchRepliedSizes(file, size)
	}
}

// endRepliedSizes records that thread has sent a synchronous request, and so has processed its earlier replies.
func (size *sizeState) endRepliedSizes(thread procfs.Thread) {
	size.replied = slices.DeleteFunc(size.replied, func(replied *repliedSize) bool { return replied.call.thread == thread && !replied.isImposed })
}

// watchRepliedSizes removes each replied size once its thread has passed the truncation. The caller holds the stripe's lock.
func (cache *Cache) watchRepliedSizes(file uint64, size *sizeState) {
	for _, replied := range size.replied {
		if replied.isWatched {
			continue
		}
		replied.isWatched = true
		go func() {
			cache.waitForReturn(replied.call)
			cache.removeRepliedSize(file, replied)
		}()
	}
}

// removeRepliedSize follows the return of its thread. If that may have replaced a later size, a revocation takes over the exclusion of the READ requests.
func (cache *Cache) removeRepliedSize(file uint64, replied *repliedSize) {
	var mustRevoke bool
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		pages.size.replied = slices.DeleteFunc(pages.size.replied, func(other *repliedSize) bool { return other == replied })
		if !replied.isImposed || pages.kernel.HasExactSize(replied.size) {
			return
		}
		pages.handleEvent(coherence.ImposedSizeStored{Size: replied.size})
		if mustRevoke = pages.userCount > 0; mustRevoke {
			pages.revocationCount++
			node.openCount++ // The state must outlive a concurrent close.
		}
	})
	if mustRevoke {
		cache.recallFile(file, false)
		cache.updateNode(file, func(node *node) {
			node.pages.revocationCount, node.openCount = node.pages.revocationCount-1, node.openCount-1
		})
	}
}

// waitForReturn returns when the thread of call has processed its reply. If /proc cannot tell, it assumes that after lease.Duration.
func (cache *Cache) waitForReturn(call *LockedCall) {
	defer call.hasEnded.Store(true)
	var firstRunTime time.Duration
	knownAt := getNow()
	for delay := threadPollInterval; !call.checkEnd() && !cache.isDisabled.Load(); delay = min(2*delay, settleDuration) {
		// Before the reply, the thread sleeps for another reason.
		if call.isReplied.Load() {
			runTime, isRunnable := system.ReadRunTime(call.thread)
			isTruncating, isKnown := isRunnable, isRunnable
			if !isRunnable {
				isTruncating, isKnown = system.IsTruncatingPages(call.thread)
			} else if firstRunTime == 0 {
				firstRunTime = runTime
			}
			hasReturned := isKnown && !isTruncating || isRunnable && runTime >= firstRunTime+minReturnTime
			if isKnown {
				knownAt = getNow()
			}
			if hasReturned || getNow() > knownAt.addDuration(lease.Duration) {
				return
			}
		}
		sleepFor(delay)
	}
}
