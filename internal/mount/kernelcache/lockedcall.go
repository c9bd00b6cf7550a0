package kernelcache

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// After the reply to a SETATTR, LINK, FALLOCATE or WRITE, the calling thread stores a size whenever it runs, whatever the kernel has
// learned since. A size that is too small zeroes the pages beyond it and crops their write-back, and one that is too large exposes
// the padding. So those pages are filled only once that call is known to have ended.

var errLockedCallBlocked = fmt.Errorf("a call that stores an outdated file size may be waiting for this page: %w", syscall.EINTR)

// LockedCall is a system call that applies the reply to one request. Except in repliedsize.go, it holds the lock of its file until then.
type LockedCall struct {
	thread procfs.Thread
	// request is the unique ID of that request.
	request             uint64
	isReplied, hasEnded atomic.Bool
	// mayHaveBacklog is the result of Backend.WatchBacklog at the request.
	mayHaveBacklog func() bool
	// lockWait starts the wait for the lock in waitForStoredSize.
	lockWait sync.Once
}

// BeginLockedCall precedes thread's SETATTR, LINK or FALLOCATE of file, whose unique ID is request. RecordReply must follow.
func (cache *Cache) BeginLockedCall(file uint64, thread uint32, request uint64) *LockedCall {
	cache.EndLockedCalls(file, request, false)
	cache.updateNode(file, func(node *node) {
		node.pages.size.endMisplacedCall()
		node.pages.handleEvent(coherence.LockedRequestReceived{})
	})
	return &LockedCall{thread: procfs.Thread(thread), request: request, mayHaveBacklog: cache.backend.WatchBacklog()}
}

// RecordReply records that the reply is written, which has woken the thread.
func (call *LockedCall) RecordReply() { call.isReplied.Store(true) }

// EndLockedCalls records that the kernel has sent the request with the unique ID request under the lock of file.
func (cache *Cache) EndLockedCalls(file, request uint64, mayBeAsynchronous bool) {
	cache.endCalls(file, func(call *LockedCall) bool { return call.isBefore(request, mayBeAsynchronous) })
}

// EndCallsOfThread records that thread has sent the READ of file with the unique ID request.
func (cache *Cache) EndCallsOfThread(file uint64, thread uint32, request uint64) {
	cache.endCalls(file, func(call *LockedCall) bool {
		return thread != 0 && call.thread == procfs.Thread(thread) && call.isBefore(request, true)
	})
}

// isBefore reports whether the kernel has created request after that of call. One that it has held back gets its ID later.
func (call *LockedCall) isBefore(request uint64, mayBeAsynchronous bool) bool {
	return call.request < request && (!mayBeAsynchronous || !call.mayHaveBacklog())
}

func (cache *Cache) endCalls(file uint64, isEarlier func(*LockedCall) bool) {
	cache.updateNode(file, func(node *node) {
		size := &node.pages.size
		if size.imposed != nil && isEarlier(size.imposed.call) {
			size.imposed.call.hasEnded.Store(true)
			node.pages.recordLateStore()
			if node.pages.revocationCount == 0 { // Otherwise it may just have replaced the marker.
				size.imposed = nil
			}
		}
		if write := size.rangeExtension; write != nil && isEarlier(write.Call) {
			write.Call.hasEnded.Store(true)
			size.rangeExtension = nil
		}
		for _, imposed := range size.outdated {
			if isEarlier(imposed.call) {
				imposed.call.hasEnded.Store(true)
			}
		}
	})
}

func (size *sizeState) endMisplacedCall() {
	if size.misplacedAt != 0 {
		size.misplacedAt = 0
		size.misplacedCall.hasEnded.Store(true)
	}
}

// checkEnd reports whether the call is known to have ended. After the reply, none of its waits is interruptible.
func (call *LockedCall) checkEnd() bool {
	if !call.hasEnded.Load() && call.isReplied.Load() && (system.ReadStatus(call.thread).IsInterruptible() || system.HasExited(call.thread)) {
		call.hasEnded.Store(true)
	}
	return call.hasEnded.Load()
}

// hasStoredSize reports whether the thread is known to have stored the size of the reply, which it does before it next sleeps.
func (call *LockedCall) hasStoredSize() bool {
	if !call.isReplied.Load() {
		return false
	}
	status := system.ReadStatus(call.thread)
	return status != "" && !status.IsRunnable()
}

// waitForProgress reports whether the thread of the call, which must be answered, has slept or run within timeout. It is false if that is unknown.
func (call *LockedCall) waitForProgress(timeout time.Duration) bool {
	return system.ReadStatus(call.thread) != "" && waitForPreemptedThreads([]procfs.Thread{call.thread}, system.ReadRunTime, timeout)
}

// isStalled reports whether the thread of the call is known to wait for the reply or for a processor.
func (call *LockedCall) isStalled() bool {
	return !call.isReplied.Load() || system.ReadStatus(call.thread).IsRunnable() && !call.waitForProgress(settleDuration)
}

// waitForStoredSize returns nil once call has raised the kernel's size of file, which it does before it next sleeps.
// For an unknown thread it also does after ReplyMargin: only the lock could tell, and in plain use its next holder waits for the READ.
func (cache *Cache) waitForStoredSize(file uint64, call *LockedCall) error {
	switch {
	case !call.isReplied.Load():
		return errNotCovered
	case call.checkEnd() || call.waitForProgress(ReplyMargin):
		return nil
	case system.ReadStatus(call.thread) != "":
		return errNotCovered
	}
	call.lockWait.Do(func() { go cache.revokeAfterLateMarker(file, call) })
	cache.waitWhile(file, ReplyMargin, func(*pageState) bool { return !call.hasEnded.Load() })
	return nil
}

// revokeAfterLateMarker drops the padded page of file if call ends with a marker that a lookup had replaced.
func (cache *Cache) revokeAfterLateMarker(file uint64, call *LockedCall) {
	kernelSize, _ := cache.waitForEnd(file, call)
	var isLate bool
	if cache.updateNode(file, func(node *node) { isLate = kernelSize >= SizeMarker && node.pages.kernel.HasPaddedPage() }); isLate {
		cache.revokeFile(file)
	}
}

// waitForEnd takes the lock of file after call, and returns the kernel's size. isKnown is false if that has failed
// until the call was otherwise known to have ended.
func (cache *Cache) waitForEnd(file uint64, call *LockedCall) (kernelSize uint64, isKnown bool) {
	for ; !call.hasEnded.Load() && !cache.isDisabled.Load(); sleepFor(ReplyMargin) {
		if kernelSize, isKnown = cache.takeInodeLock(file); isKnown {
			call.hasEnded.Store(true)
			break
		}
	}
	return kernelSize, isKnown
}

// imposedSize is a size below the marker that call stores. It may then zero the pages from zeroedFrom on.
type imposedSize struct {
	call             *LockedCall
	size, zeroedFrom uint64
	// isUnchanged states that the kernel had size at the reply. Unless it gets another one first, the call then touches no page.
	isUnchanged bool
}

// newImposedSize describes the size in the reply to call. In an extension, recent kernels zero the pages from their previous size on.
func (pages *pageState) newImposedSize(call *LockedCall, value uint64) *imposedSize {
	return &imposedSize{call, value, min(value, pages.kernel.GetLowerBound()), pages.kernel.HasExactSize(value)}
}

// setImposedSize requires the stripe's lock. imposed may be nil. If file has had pages, the wait for the call's end begins
// at once, since a later holder of the lock can be waiting for a READ.
func (cache *Cache) setImposedSize(file uint64, pages *pageState, imposed *imposedSize) {
	if pages.size.imposed = imposed; imposed != nil && pages.hasHadFills() {
		go cache.waitForEnd(file, imposed.call)
	}
}

// recordLateStore records that the kernel may have stored size.imposed after any later size.
func (pages *pageState) recordLateStore() {
	pages.handleEvent(coherence.ImposedSizeStored{Size: pages.size.imposed.size})
}

// differsFromImposed reports whether a call may still store another size than value.
func (size *sizeState) differsFromImposed(value uint64) bool {
	return size.imposed != nil && size.imposed.size != value
}

// beginSizeChange precedes a notification that replaces the imposed size of file. finish must follow it.
func (cache *Cache) beginSizeChange(file uint64) (finish func()) {
	var imposed *imposedSize
	var isUnchanged bool
	cache.updateNode(file, func(node *node) {
		kernel := &node.pages.kernel
		imposed = node.pages.size.imposed
		isUnchanged = imposed != nil && imposed.isUnchanged && kernel.GetAnnouncedSize() == imposed.size && !kernel.MayExceed(imposed.size)
	})
	// The thread's next call can have the lock and wait for a READ, so that nothing else would prove the end of this one.
	if imposed != nil && (imposed.call.checkEnd() || isUnchanged && imposed.call.hasStoredSize()) {
		cache.updateNode(file, func(node *node) {
			if size := &node.pages.size; size.imposed == imposed {
				node.pages.recordLateStore()
				size.imposed = nil
			}
		})
	}
	return func() { cache.updateNode(file, func(node *node) { cache.outdateImposedSize(file, node) }) }
}

// outdateImposedSize records that the imposed size of file, if any, may be wrong when it is stored. It requires the stripe's lock.
func (cache *Cache) outdateImposedSize(file uint64, node *node) {
	size := &node.pages.size
	if imposed := size.imposed; imposed != nil && node.pages.userCount > 0 {
		node.pages.recordLateStore()
		size.imposed, size.outdated = nil, append(size.outdated, imposed)
		node.openCount++ // The state must outlive a concurrent close.
		go cache.replaceOutdatedSize(file, imposed)
	}
}

// replaceOutdatedSize waits for the end of the call of imposed, and revokes file unless the kernel then has another size.
func (cache *Cache) replaceOutdatedSize(file uint64, imposed *imposedSize) {
	results := make(chan bool, 1)
	go func() {
		kernelSize, isKnown := cache.waitForEnd(file, imposed.call)
		results <- isKnown && kernelSize != imposed.size
	}()
	var isReplaced bool
	// The next holder of the lock can be waiting for a READ that waits for this function.
	for hasEnded := false; !hasEnded && !cache.isDisabled.Load(); hasEnded = imposed.call.checkEnd() {
		select {
		case isReplaced = <-results:
		case <-newTimeout(settleDuration):
		}
	}
	defer cache.updateNode(file, func(node *node) { node.openCount-- })
	// The revocation can wait for a lookup, and that for a READ. So it takes over the exclusion of the READ requests.
	cache.updateNode(file, func(node *node) {
		size := &node.pages.size
		size.outdated = slices.DeleteFunc(size.outdated, func(other *imposedSize) bool { return other == imposed })
		node.pages.handleEvent(coherence.ImposedSizeStored{Size: imposed.size})
		if !isReplaced {
			node.pages.revocationCount++
			for _, current := range node.pages.fills {
				current.isCovered = false
			}
		}
	})
	if !isReplaced {
		cache.recallFile(file, false)
		cache.updateNode(file, func(node *node) { node.pages.revocationCount-- })
	}
}

// findConflictingCall returns a call whose outdated size could zero some of filled, which was read at fileSize, or expose its padding, or nil.
func (size *sizeState) findConflictingCall(fileSize uint64, filled byteRange, isShort bool) *LockedCall {
	for _, imposed := range size.outdated {
		isHarmless := imposed.size == fileSize && imposed.zeroedFrom == fileSize
		if !isHarmless && (isShort || filled.end > imposed.zeroedFrom) {
			return imposed.call
		}
	}
	for _, replied := range size.replied {
		if filled.end > max(replied.size, filled.start) {
			return replied.call
		}
	}
	return nil
}

// waitForConflictingCalls returns nil if no call can damage filled, which was read at fileSize. Otherwise the READ must be repeated or fail.
func (cache *Cache) waitForConflictingCalls(file, fileSize uint64, filled byteRange, isShort bool, beforeWait func()) error {
	var call *LockedCall
	cache.updateNode(file, func(node *node) { call = node.pages.size.findConflictingCall(fileSize, filled, isShort) })
	if call == nil {
		return nil
	}
	beforeWait()
	cache.waitWhile(file, ReplyMargin, func(pages *pageState) bool { return pages.size.findConflictingCall(fileSize, filled, isShort) == call })
	if call.isStalled() || call.checkEnd() {
		return errNotCovered
	}
	return errLockedCallBlocked
}
