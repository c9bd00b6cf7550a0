package kernelcache

import (
	"context"
	"math"
	"os"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// A thread in splice(2) takes a page and then reads the size, so a page that is padded with zeros must be out of
// use before anything reports a larger size. A write therefore drops that page before it changes the file, and
// until its reply no READ is answered short and no lookup stores a size.

// Write is a write in progress that bypasses the page cache.
type Write struct {
	// IsAtMarker states that the kernel took the offset from the marker, so the write is an append.
	// MayBeAtEnd states that the offset is a size that the kernel has had.
	IsAtMarker, MayBeAtEnd       bool
	isPrepared, isWrittenThrough bool
	// IsRaiseDelayed states that another part or a commit may precede the end of the call, at which the kernel raises its size. It is set before Finish.
	IsRaiseDelayed bool
	// NeedsCommit states that the request can still fail after Finish, which leaves the kernel's size. It is set before Finish.
	NeedsCommit bool
	// committedEnd, unless it is 0, is the lowest size that the kernel has after RecordCommit.
	committedEnd uint64
	// Call is set by Finish if the bytes went to another offset than the kernel's.
	Call *LockedCall
	// hasLock states that the kernel holds the inode's lock until it has applied the result.
	hasLock bool

	cache      *Cache
	file       uint64
	thread     uint32
	receivedAt instant
	// kernelOffset is the offset of the request. The write ends at or before maxEnd.
	kernelOffset, maxEnd uint64
	// requested is the range of the request.
	requested byteRange
}

// BeginWrite precedes thread's write of length bytes. Finish must follow.
func (cache *Cache) BeginWrite(file uint64, thread uint32, kernelOffset uint64, length int, isAppend bool) *Write {
	write := &Write{cache: cache, file: file, thread: thread, receivedAt: getNow(), kernelOffset: kernelOffset, maxEnd: kernelOffset + uint64(length)}
	write.requested = byteRange{kernelOffset, write.maxEnd}
	cache.updateNode(file, func(node *node) {
		cache.adoptWatchdogMarker(file, node)
		size := &node.pages.size
		node.pages.writeCount++
		node.pages.beginLockedRequest()
		size.endMisplacedCall() // The inode's lock has ordered this write after that one.
		_, markedAt := node.pages.kernel.GetMarker()
		write.IsAtMarker, write.MayBeAtEnd = markedAt != 0 && isMarker(kernelOffset), node.pages.kernel.MayHaveBeenEnd(kernelOffset)
	})
	if write.hasLock = isAppend || write.IsAtMarker; isAppend || write.MayBeAtEnd {
		write.maxEnd = math.MaxUint64
	}
	return write
}

// BeginExtension precedes call's fallocate(2) up to size. FinishExtension must follow. The padding of the last page is
// right for an extension with zeros, so that page is kept unless a mapping can have stored into its padding.
func (cache *Cache) BeginExtension(file, size uint64, call *LockedCall) *Write {
	write := cache.BeginWrite(file, uint32(call.thread), 0, 0, false)
	write.maxEnd, write.hasLock, write.Call = 0, true, call
	cache.updateNode(file, func(node *node) {
		node.pages.fillsHeldUntil = 0
		if node.pages.mayHaveStores() {
			write.maxEnd = size
		}
	})
	return write
}

// Reject precedes Finish if the write fails because it may be an append, and another mount has changed the size. The
// kernel then has another size than the offset, so a repetition is at that offset only if its caller has chosen it.
func (write *Write) Reject(ctx context.Context) {
	var isKernelSize bool
	write.cache.updateNode(write.file, func(node *node) { isKernelSize = !node.pages.kernel.IsMarked() })
	if isKernelSize {
		write.cache.revokeFile(write.file)
	}
	write.cache.refreshUnleasedSize(ctx, write.file)
	write.cache.reportEvent(write.file, coherence.WriteRejected{Offset: write.kernelOffset})
}

// Suspend undoes PrepareWrite after an attempt that had no effect, so that no READ waits for the write until its next attempt.
func (write *Write) Suspend() {
	write.cache.updateNode(write.file, func(node *node) { write.endPreparation(&node.pages) })
}

func (write *Write) endPreparation(pages *pageState) {
	if write.isPrepared {
		pages.preparedWrites = slices.DeleteFunc(pages.preparedWrites, func(other *Write) bool { return other == write })
		pages.writeNumber++
		write.isPrepared = false
	}
}

// AddSizeUser makes a handle with O_WRONLY and O_APPEND count as one without HandleKind.NeedsNoLease. Write.Reject must follow.
func (cache *Cache) AddSizeUser(file uint64) {
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		if pages.countUser(HandleKind{IsWritable: true}, 1); pages.userCount == 1 {
			pages.expiry = 0
			pages.handleEvent(coherence.MarkerDoubted{})
		}
	})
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
	var mustSettle, mustDrop bool
	var pages *pageState
	// A lookup of the old size would overwrite the new bytes of its last page with zeros.
	deadline := getNow().addDuration(lookupTimeout)
	cache.waitWhile(file, leaseTimeout, func(current *pageState) bool {
		size := &current.size
		if size.pendingLookupCount > 0 && (current.expiry != 0 || cache.hasGrace(current)) && getNow() < deadline {
			current.wakeFills(0)
			return true
		}
		pages, write.isPrepared = current, true
		pages.preparedWrites = append(pages.preparedWrites, write)
		mustDrop = pages.mayHaveOldPages() && write.requested.start < write.requested.end
		pages.writeNumber++
		mustSettle = write.maxEnd > pages.kernel.GetPaddedSize() && pages.kernel.MayUsePadding()
		return false
	})
	if !mustSettle && !mustDrop {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		if mustDrop { // A read(2) can return the new bytes before the write returns, and no page may have the old ones after that.
			cache.dropRange(file, write.requested)
		}
		if mustSettle {
			cache.dropPadding(file, pages)
		}
	}()
	select {
	case <-done:
	case <-newTimeout(lookupTimeout): // A truncation can delay the write-back of a dirty page, and wait for an asynchronous write.
	}
}

// ObserveWriteThrough implements volume.WriteHook.
func (write *Write) ObserveWriteThrough() {
	write.isWrittenThrough = true
	write.PrepareWrite()
}

// isBeingWritten reports whether a write may be about to change some of filled.
func (pages *pageState) isBeingWritten(filled byteRange) bool {
	return slices.ContainsFunc(pages.preparedWrites, func(write *Write) bool {
		return max(write.requested.start, filled.start) < min(write.requested.end, filled.end)
	})
}

// dropPadding returns once no thread holds a page with zeros past the end of file.
func (cache *Cache) dropPadding(file uint64, pages *pageState) {
	pages.changeMutex.Lock()
	defer pages.changeMutex.Unlock()
	var actions coherence.ActionSet
	var start uint64
	cache.updateNode(file, func(*node) {
		actions, start = pages.handleEvent(coherence.PaddingDropBegun{}), pages.kernel.GetPaddedSize()&^uint64(os.Getpagesize()-1)
	})
	cache.executeDrop(file, byteRange{start, wholeFile.end}, actions)
	cache.waitForSizeReaders(file, 0)
}

// Finish drops the pages of length bytes that were written at offset. That differs from the offset of
// the request for an append, if the kernel's size was outdated or marked.
func (write *Write) Finish(offset uint64, length int) {
	cache, file := write.cache, write.file
	isMisplaced := length > 0 && offset != write.kernelOffset
	var mustDrop, mustRevoke bool
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		// The kernel then raises its size to a value that the file never had, or that a later truncation has replaced.
		isSizeWrong := isMisplaced || write.isWrittenThrough && offset+uint64(length) > pages.kernel.GetAnnouncedSize()
		mustRevoke = isSizeWrong && pages.userCount > 0 && !pages.kernel.IsMarked()
		mustDrop = length > 0 && (pages.mayHaveOldPages() || len(pages.fills) > 0)
	})
	if mustRevoke {
		cache.revokeFile(file)
	} else if mustDrop {
		cache.dropRange(file, byteRange{offset, offset + uint64(length)})
	}
	if mustRaise, loweringCount := write.recordEnd(write.kernelOffset+uint64(length), length > 0, isMisplaced); mustRaise {
		cache.sendLargerSize(file, offset+uint64(length), loweringCount)
	} else if isMisplaced {
		write.correctUnleasedSize(offset + uint64(length))
	}
}

// correctUnleasedSize follows an append to a file without users that has ended at end, and not where the kernel
// believes. Each further append would otherwise begin at another size than the file's.
func (write *Write) correctUnleasedSize(end uint64) {
	var mustRaise bool
	write.cache.updateNode(write.file, func(node *node) {
		pages := &node.pages
		if mustRaise = pages.userCount == 0 && end > pages.kernel.GetAnnouncedSize(); mustRaise {
			pages.handleEvent(coherence.RaiseBegun{Size: end})
		} else {
			write.cache.outdateSize(write.file, pages)
		}
	})
	if mustRaise {
		write.cache.raiseAroundReads(write.file, end)
	}
}

// RecordCommit follows Finish if the request of a write with NeedsCommit succeeds.
func (write *Write) RecordCommit() {
	write.cache.reportEvent(write.file, coherence.WriteCommitted{End: write.committedEnd})
}

// FinishExtension records that the kernel raises its size to size after the reply, which is 0 after a failure. Unless they have
// that size already, recent kernels then wait for each READ in the new range and ignore all sizes meanwhile, as after a truncation.
func (write *Write) FinishExtension(size uint64) {
	isRaised := write.raiseBeforeExtensionReply(size)
	var imposed *imposedSize
	write.cache.updateNode(write.file, func(node *node) {
		if size > node.pages.kernel.GetLowerBound() {
			imposed = node.pages.newImposedSize(write.Call, size)
		}
	})
	if write.recordEnd(size, size > 0, false); size > 0 {
		write.cache.reportEvent(write.file, coherence.AllocationFinished{})
		write.cache.markIfContended(write.file, imposed)
		write.cache.reportEvent(write.file, coherence.AllocationFinished{IsRaised: isRaised})
	}
}

// raiseBeforeExtensionReply gives the kernel size, which the file now has. Otherwise the call would zero the new range whenever its
// thread runs, and with it the stores that another thread has made there since it learned of that size.
func (write *Write) raiseBeforeExtensionReply(size uint64) (mustRaise bool) {
	write.cache.updateNode(write.file, func(node *node) {
		pages := &node.pages
		mustRaise = pages.storerCount > 0 && size > pages.kernel.GetLowerBound() && !pages.kernel.IsMarked()
		if mustRaise {
			pages.handleEvent(coherence.RaiseBegun{Size: size})
		}
	})
	if mustRaise {
		write.cache.raiseAroundReads(write.file, size)
	}
	return mustRaise
}

// recordEnd ends the write. With hasEffect, the kernel raises its size to kernelEnd after the reply, except perhaps with mustRaise.
func (write *Write) recordEnd(kernelEnd uint64, hasEffect, isMisplaced bool) (mustRaise bool, loweringCount uint64) {
	cache, file := write.cache, write.file
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		pages.finishLockedRequest()
		pages.writeCount--
		write.endPreparation(pages)
		if hasEffect {
			pages.restoration.holds.count, pages.restoration.idleRecallCount, pages.restoration.delay = 0, 0, 0
			actions := pages.handleEvent(coherence.WriteFinished{
				End: kernelEnd, ReceivedAt: coherence.Instant(write.receivedAt), ChangedAt: cache.invalidationCount.Add(1), IsMisplaced: isMisplaced,
				IsRaiseDelayed: write.IsRaiseDelayed, NeedsCommit: write.NeedsCommit, HasLock: write.hasLock, HasWriters: pages.writerCount > 0,
			})
			if actions.Has(coherence.AwaitCommit) {
				write.committedEnd = kernelEnd
			}
			mustRaise, loweringCount = actions.Has(coherence.RaiseSize) && pages.userCount > 0, pages.kernel.GetLoweringCount()
		}
		if isMisplaced {
			write.Call = &LockedCall{thread: procfs.Thread(write.thread)}
			pages.size.misplacedAt, pages.size.misplacedCall, pages.restoration.holds.racedAt = getNow(), write.Call, getNow()
			cache.scheduleRestoration(file, pages)
		}
	})
	return mustRaise, loweringCount
}

// waitForWrites returns when no write of this mount is about to raise the kernel's size of file, or after a timeout. Each error is errNotCovered.
func (cache *Cache) waitForWrites(file uint64) error {
	var misplacedAt instant
	var call *LockedCall
	cache.waitWhile(file, fillTimeout, func(pages *pageState) bool {
		misplacedAt, call = pages.size.misplacedAt, pages.size.misplacedCall
		return len(pages.preparedWrites) > 0 || misplacedAt != 0 && (getNow() < misplacedAt.addDuration(settleDuration) || !call.isReplied.Load())
	})
	if misplacedAt == 0 {
		return nil
	}
	err := cache.waitForStoredSize(file, call)
	cache.updateNode(file, func(node *node) {
		if size := &node.pages.size; err == nil && size.misplacedCall == call {
			size.misplacedAt = 0
		}
	})
	return err
}
