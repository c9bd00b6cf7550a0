package kernelcache

import (
	"math"
	"os"
	"slices"
	"time"
)

// A thread in splice(2) takes a page and then reads the size, so a page that is padded with zeros must be out of
// use before anything reports a larger size. A write therefore drops that page before it changes the file, and
// until its reply no READ is answered short and no lookup stores a size.

// Write is a write in progress that bypasses the page cache.
type Write struct {
	// IsAtMarker states that the kernel took the offset from the marker, so the write is an append.
	// MayBeAtEnd states that the offset is a size that the kernel has had.
	IsAtMarker, MayBeAtEnd bool
	// isAtEnd states that it is the present one, and followsMarker that the marker has only just replaced it.
	isAtEnd, followsMarker bool
	// followsRead states that a READ may have held it back since then, and fitsSize that it ends within the present size.
	followsRead, fitsSize        bool
	isPrepared, isWrittenThrough bool

	cache       *Cache
	file        uint64
	thread      uint32
	recallCount uint64
	receivedAt  instant
	// kernelOffset is the offset of the request. The write ends at or before maxEnd.
	kernelOffset, maxEnd uint64
}

// BeginWrite precedes thread's write of length bytes. Finish must follow.
func (cache *Cache) BeginWrite(file uint64, thread uint32, kernelOffset uint64, length int, isAppend bool) *Write {
	write := &Write{cache: cache, file: file, thread: thread, receivedAt: getNow(), kernelOffset: kernelOffset, maxEnd: kernelOffset + uint64(length)}
	cache.updateNode(file, func(node *node) {
		cache.adoptWatchdogMarker(file, node)
		size := &node.pages.size
		node.pages.writeCount++
		size.misplacedAt = 0 // The inode's lock has ordered this write after that one.
		write.IsAtMarker, write.isAtEnd, write.recallCount = size.markedAt != 0 && isMarker(kernelOffset), kernelOffset == size.announced, node.pages.recallCount
		index := slices.IndexFunc(size.formerSizes, func(former formerSize) bool { return former.value == kernelOffset })
		if write.MayBeAtEnd = write.isAtEnd; !write.isAtEnd && index >= 0 {
			settleTime, waited := size.formerSizes[index].replacedAt.addDuration(settleDuration), node.pages.waitedFill
			write.MayBeAtEnd, write.followsMarker = true, getNow() < settleTime
			write.followsRead = waited.end != 0 && waited.start < settleTime && getNow() < waited.end.addDuration(ReplyMargin)
			write.fitsSize = size.announced >= write.maxEnd
		}
	})
	if isAppend || write.MayBeAtEnd {
		write.maxEnd = math.MaxUint64
	}
	return write
}

// IsOvertaken reports whether the write began at the kernel's size, and its file has been recalled since.
// isExtension, if it is not nil, reports whether the kernel has taken it for a write past its size.
func (write *Write) IsOvertaken(isExtension func() bool) (isOvertaken bool) {
	if write.followsMarker || isExtension == nil && write.followsRead || isExtension != nil && (write.followsRead || write.fitsSize) && isExtension() {
		return true
	}
	write.cache.updateNode(write.file, func(node *node) { isOvertaken = write.isAtEnd && node.pages.recallCount != write.recallCount })
	return isOvertaken
}

// PrepareWrite implements volume.WriteHook.
func (write *Write) PrepareWrite() {
	if write.isPrepared {
		return
	}
	cache, file := write.cache, write.file
	if cache.hasWaitingReaders(file) {
		cache.serveWaitingReaders(file)
	}
	var mustSettle bool
	var pages *pageState
	// A lookup of the old size would overwrite the new bytes of its last page with zeros.
	deadline := getNow().addDuration(lookupTimeout)
	cache.waitWhile(file, leaseTimeout, func(current *pageState) bool {
		size := &current.size
		if size.pendingLookupCount > 0 && current.expiry != 0 && getNow() < deadline {
			current.wakeFills(0)
			return true
		}
		pages, write.isPrepared = current, true
		pages.preparedCount++
		pages.writeNumber++
		mustSettle = write.maxEnd > size.paddedSize && (size.hasLastPage || size.droppedAt > size.settledAt)
		return false
	})
	if !mustSettle {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		cache.dropPadding(file, pages)
	}()
	select {
	case <-done:
	case <-time.After(lookupTimeout): // The write-back of a dirty page can wait for this write, if too many stores are queued.
	}
}

// ObserveWriteThrough implements volume.WriteHook.
func (write *Write) ObserveWriteThrough() {
	write.isWrittenThrough = true
	write.PrepareWrite()
}

// dropPadding returns once no thread holds a page with zeros past the end of file.
func (cache *Cache) dropPadding(file uint64, pages *pageState) {
	pages.changeMutex.Lock()
	defer pages.changeMutex.Unlock()
	var mustDrop bool
	var start uint64
	cache.updateNode(file, func(*node) {
		mustDrop, start = pages.size.hasLastPage, pages.size.paddedSize&^uint64(os.Getpagesize()-1)
		pages.size.hasLastPage = false
	})
	if mustDrop {
		cache.dropRange(file, byteRange{start, wholeFile.end})
		cache.updateNode(file, func(*node) { pages.size.droppedAt = getNow() })
	}
	cache.waitForSizeReaders(file, 0)
}

// Finish drops the pages of length bytes that were written at offset. That differs from the offset of
// the request for an append, if the kernel's size was outdated or marked.
func (write *Write) Finish(offset uint64, length int) {
	cache, file := write.cache, write.file
	isMisplaced := length > 0 && offset != write.kernelOffset
	var mustDrop, mustRevoke, mustRaise bool
	var loweringCount uint64
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		// The kernel then raises its size to a value that the file never had, or that a later truncation has replaced.
		isSizeWrong := isMisplaced || write.isWrittenThrough && offset+uint64(length) > pages.size.announced
		mustRevoke = isSizeWrong && pages.userCount > 0 && !pages.size.isMarked
		mustDrop = length > 0 && (pages.mayExist || len(pages.fills) > 0)
	})
	if mustRevoke {
		cache.revokeFile(file)
	} else if mustDrop {
		cache.dropRange(file, byteRange{offset, offset + uint64(length)})
	}
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		if pages.writeCount--; write.isPrepared {
			pages.preparedCount--
			pages.writeNumber++
		}
		if length > 0 {
			pages.version.isBuffered, pages.restoration.delay = true, 0
			mustRaise = pages.size.recordWrite(write.kernelOffset+uint64(length), write.receivedAt, isMisplaced) && pages.userCount > 0
			loweringCount = pages.size.loweringCount
		}
		if isMisplaced {
			pages.size.misplacedAt, pages.size.misplacedThread = getNow(), write.thread
			cache.scheduleRestoration(file, pages)
		}
	})
	if mustRaise {
		cache.sendLargerSize(file, offset+uint64(length), loweringCount)
	}
}

// waitForWrites returns when no write of this mount is about to raise the kernel's size of file, or after a timeout.
func (cache *Cache) waitForWrites(file uint64) {
	var misplacedAt instant
	var thread uint32
	cache.waitWhile(file, fillTimeout, func(pages *pageState) bool {
		misplacedAt, thread = pages.size.misplacedAt, pages.size.misplacedThread
		return pages.preparedCount > 0 || misplacedAt != 0 && getNow() < misplacedAt.addDuration(settleDuration)
	})
	if misplacedAt == 0 {
		return
	}
	waitForThread(thread, misplacedAt)
	cache.updateNode(file, func(node *node) {
		if node.pages.size.misplacedAt == misplacedAt {
			node.pages.size.misplacedAt = 0
		}
	})
}
