package kernelcache

import (
	"fmt"
	"os"
	"syscall"
)

// After the reply to a copy_file_range(2) or to the zeroing of a range, the kernel truncates the range's pages under the inode's lock, and only
// then raises its size. Until the reply, such a call is therefore a write, and from then on an extension by fallocate(2).

// MayBlockOnFills reports whether a call that may raise the size of file to end can deadlock with a READ. The kernel ignores each lookup
// until the call has truncated its range, for which it waits for the pages of that READ, and a short READ needs a lookup.
func (cache *Cache) MayBlockOnFills(file, end uint64) (mayBlock bool) {
	cache.updateNode(file, func(node *node) { mayBlock = node.pages.hasHadFills() && end > node.pages.kernel.GetLowerBound() })
	return mayBlock
}

// CountExposedReaders returns the number of handles whose first READ could meet such a call. The marker hides whether the call raises the size.
func (cache *Cache) CountExposedReaders(file, end uint64) (readerCount int) {
	cache.updateNode(file, func(node *node) {
		if pages := &node.pages; end > pages.kernel.GetLowerBound() || pages.kernel.IsMarked() {
			readerCount = pages.userCount - pages.writerCount + pages.storerCount
		}
	})
	return readerCount
}

var errRangeChangeBlocked = fmt.Errorf("a call that has extended the file is waiting to discard this page: %w", syscall.EINTR)

// isBlockingRangeChange reports whether that deadlock has happened all the same, with a READ of pages through a new handle or the caller's own. The kernel has just
// ignored its lookup. Only a failure of the READ ends the deadlock, and the kernel repeats a read-ahead. beforeWait precedes a wait.
func (cache *Cache) isBlockingRangeChange(file uint64, pages byteRange, beforeWait func()) bool {
	var write *Write
	cache.updateNode(file, func(node *node) { write = node.pages.size.rangeExtension })
	if write == nil || max(write.requested.start, pages.start) >= min(write.requested.end, pages.end) {
		return false
	}
	call := write.Call
	isBlocked := func() bool { return call.hasStoredSize() && !call.checkEnd() }
	if !isBlocked() {
		return false
	}
	beforeWait()
	call.lockWait.Do(func() { go cache.waitForEnd(file, call) }) // The thread may be asleep in a later call.
	cache.waitWhile(file, settleDuration, func(*pageState) bool { return !call.hasEnded.Load() })
	return isBlocked()
}

// BeginRangeChange precedes call's replacement of length bytes at offset. FinishRangeChange must follow.
func (cache *Cache) BeginRangeChange(file uint64, call *LockedCall, offset, length uint64) *Write {
	write := cache.BeginWrite(file, uint32(call.thread), offset, int(length), false)
	write.maxEnd, write.hasLock, write.Call = offset+length, true, call
	return write
}

// DropChangedPages follows the change, and precedes any commit of it.
func (write *Write) DropChangedPages() {
	var mustDrop bool
	write.cache.updateNode(write.file, func(node *node) { mustDrop = node.pages.mayHaveOldPages() || len(node.pages.fills) > 0 })
	if mustDrop {
		write.cache.dropRange(write.file, write.requested)
	}
}

// FinishRangeChange is FinishExtension for a call that has changed bytes with hasEffect, whether or not it raises the size.
func (write *Write) FinishRangeChange(size uint64, hasEffect bool) {
	if size > 0 {
		write.cache.updateNode(write.file, func(node *node) { node.pages.size.rangeExtension = write })
		write.FinishExtension(size)
	} else {
		write.recordEnd(0, hasEffect, false)
	}
}

// DropZeroedPagesLater drops the pages at both ends of a zeroed range once its call has ended. The kernel zeroes their parts in place
// whenever that thread runs, which can be after another mount has written them and they have been filled again.
func (write *Write) DropZeroedPagesLater() {
	cache, file, pageMask := write.cache, write.file, uint64(os.Getpagesize()-1)
	var mayHaveFills bool
	cache.updateNode(file, func(node *node) { mayHaveFills = node.pages.hasHadFills() })
	if !mayHaveFills || (write.requested.start|write.requested.end)&pageMask == 0 {
		return
	}
	go func() {
		cache.waitForEnd(file, write.Call)
		cache.dropRange(file, byteRange{write.requested.start, write.requested.start + 1})
		cache.dropRange(file, byteRange{write.requested.end - 1, write.requested.end})
	}()
}
