package kernelcache

import (
	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// No recall precedes this mount's own change of a file's size, and the kernel applies it only when the calling thread runs after
// the reply. Until then sendfile(2), splice(2) and page faults use the old size and pages, although a read here or at another
// mount may have returned the result. So the mount updates the kernel itself before anything can observe the change:
//
//   - A write or fallocate(2) takes effect in the buffer. The size is raised before the next reply about the file, and before its
//     next commit. Raising it before the effect would let SEEK_END return a size that the file may never get.
//   - A truncation takes effect at the owner, where other mounts see it first. So its pages are dropped before it is sent.
//
// Neither waits for the inode's lock, whose next holder can be waiting for the same reply (journal/own-size-changes.md).

// hasReaders reports whether a handle can read through the page cache, or asynchronously.
func (pages *pageState) hasReaders() bool {
	return pages.userCount > pages.writerCount-pages.storerCount
}

// ObserveSize implements volume.WriteHook.
func (write *Write) ObserveSize(size uint64) {
	extension := coherence.Extension{End: size, Thread: write.thread, AppliedAt: write.cache.invalidationCount.Add(1)}
	write.cache.reportEvent(write.file, coherence.FileExtended{Extension: extension})
}

// settleExtension records that the kernel needs no notification of the latest extension.
func (pages *pageState) settleExtension() {
	pages.handleEvent(coherence.ExtensionSettled{Extension: pages.kernel.GetExtension()})
}

// PublishSize precedes a reply that may show the content or the size of file. thread is 0 unless it waits for that reply, which
// proves that its own earlier calls have returned.
func (cache *Cache) PublishSize(file uint64, thread uint32) {
	var extension coherence.Extension
	cache.updateNode(file, func(node *node) {
		switch pages, latest := &node.pages, node.pages.kernel.GetExtension(); {
		case latest.End == 0:
		case thread != 0 && latest.Thread == thread:
			pages.settleExtension()
		case pages.hasReaders():
			extension = latest
			pages.handleEvent(coherence.RaiseBegun{Size: extension.End})
		}
	})
	if extension.End != 0 {
		cache.raiseAroundReads(file, extension.End)
		cache.reportEvent(file, coherence.ExtensionSettled{Extension: extension})
	}
}

// publishSizeAtOpen follows Open of a file that has size. Without users, its lease can have ended unnoticed, and
// another mount can have truncated it since the extension.
func (grant *Grant) publishSizeAtOpen(file, size uint64, opener procfs.Thread) {
	grant.cache.updateNode(file, func(node *node) {
		if extension := node.pages.kernel.GetExtension(); extension.End > size && extension.AppliedAt <= grant.invalidationCount {
			node.pages.settleExtension()
		}
	})
	grant.cache.PublishSize(file, uint32(opener))
}

// raiseAroundReads follows coherence.RaiseBegun, and returns once the kernel's size of file is at least value. The notification stores the size
// and then waits for a READ of the last page, which can be waiting for the caller. So it has its own thread, and is left behind if that sleeps.
func (cache *Cache) raiseAroundReads(file, value uint64) {
	system.RaiseSizeUntilBlocked(cache.kernel, file, value, func(err error) {
		cache.checkNotification(err)
		cache.reportEvent(file, coherence.RaiseFinished{Size: value})
	})
}

// PrepareResize follows RequireCleanPages, and precedes the truncation of file to newSize. When it returns, each use
// of the bytes that change sends a READ, which waits until finish. That must follow the truncation, with its error.
func (cache *Cache) PrepareResize(file, newSize uint64) (finish func(err error)) {
	if newSize > fragment.MaxFileSize { // The truncation fails.
		return func(error) {}
	}
	var mustDrop, mustRaise bool
	dropped := byteRange{newSize, wholeFile.end}
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		pages.handleEvent(coherence.TruncationSent{})
		mustDrop = pages.kernel.MayHavePages() || len(pages.fills) > 0
		if pages.kernel.HasPaddedPage() { // A larger size would turn its padding into data before the truncation does.
			dropped.start = min(newSize, pages.kernel.GetPaddedSize())
		}
		mustRaise = newSize > pages.kernel.GetLowerBound() && !pages.kernel.IsMarked()
	})
	if mustDrop {
		cache.dropRange(file, dropped)
	}
	if mustRaise {
		cache.raiseBeforeResize(file, newSize)
	}
	return func(err error) {
		if err != nil && mustRaise {
			cache.InvalidateFragments([]uint64{file})
		}
		cache.reportEvent(file, coherence.TruncationAnswered{})
	}
}

// raiseBeforeResize gives the kernel a size that file does not have yet. No stat(2) or SEEK_END may return it, so those
// that are answered finish first. Later ones find the kernel's size too large, and wait until it is exact.
func (cache *Cache) raiseBeforeResize(file, newSize uint64) {
	cache.invalidateAttributes(file)
	cache.updateNode(file, func(node *node) {
		node.pages.handleEvent(coherence.RaiseBegun{Size: newSize, AheadAt: cache.invalidationCount.Add(1)})
	})
	cache.waitWhile(file, ReplyMargin, func(pages *pageState) bool { return pages.size.pendingReplyCount > 0 })
	var readers []procfs.Thread
	cache.updateNode(file, func(node *node) {
		for thread := range node.pages.size.readers {
			readers = append(readers, procfs.Thread(thread))
		}
	})
	waitForPreemptedThreads(readers, system.ReadRunTime, ReplyMargin)
	cache.raiseAroundReads(file, newSize)
}
