package kernelcache

import (
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
)

// A thread that has stored a new size from the reply to a GETATTR, LOOKUP or READDIRPLUS then truncates the pages to that size,
// whenever it runs. It holds no lock of the file, which can be opened, extended and mapped meanwhile. So no page beyond that size
// is filled until the thread is known to have passed that step (journal/bugs/332-late-size-zeroes-page.md).

const (
	// maxUnwatchedCount limits the replies that a closed file keeps without a look at their threads.
	maxUnwatchedCount = 4
	// minReturnTime is ample processor time to truncate the pages and to return.
	minReturnTime = time.Millisecond
)

// repliedSize is a size that call may be storing in place of another one.
type repliedSize struct {
	call      *LockedCall
	size      uint64
	isWatched bool
}

// SetReceiver names the thread that stores the attributes of the reply. It must precede AddInode and AddAttributes, and NeedsFinish must be obeyed.
func (grant *Grant) SetReceiver(thread uint32) { grant.receiver = procfs.Thread(thread) }

// recordRepliedSize precedes recordSize. The caller holds the stripe's lock.
func (grant *Grant) recordRepliedSize(file uint64, pages *pageState, attributes *volume.Attributes) {
	size, value := &pages.size, attributes.Size
	if pages.kernel.HasExactSize(value) || grant.receiver == 0 || grant.isIgnored || value >= SizeMarker || attributes.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return
	}
	if grant.sizeStore == nil {
		grant.sizeStore = &LockedCall{thread: grant.receiver}
	}
	size.endRepliedSizes(grant.receiver)
	size.replied = append(size.replied, &repliedSize{call: grant.sizeStore, size: value})
	if pages.userCount > 0 || len(size.replied) > maxUnwatchedCount {
		grant.cache.watchRepliedSizes(file, size)
	}
}

// endRepliedSizes records that thread has sent a synchronous request, and so has processed its earlier replies.
func (size *sizeState) endRepliedSizes(thread procfs.Thread) {
	size.replied = slices.DeleteFunc(size.replied, func(replied *repliedSize) bool { return replied.call.thread == thread })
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
			cache.updateNode(file, func(node *node) {
				size := &node.pages.size
				size.replied = slices.DeleteFunc(size.replied, func(other *repliedSize) bool { return other == replied })
			})
		}()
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
