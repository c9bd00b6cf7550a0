package kernelcache

import (
	"slices"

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

// ownExtension is the latest extension of a file by a write of this mount. The zero value states that the kernel has applied it.
type ownExtension struct {
	end    uint64
	thread uint32
	// appliedAt is the Cache.invalidationCount of its effect.
	appliedAt uint64
}

// hasReaders reports whether a handle can read through the page cache, or asynchronously.
func (pages *pageState) hasReaders() bool {
	return pages.userCount > pages.writerCount-pages.storerCount
}

// ObserveSize implements volume.WriteHook.
func (write *Write) ObserveSize(size uint64) {
	write.cache.updateNode(write.file, func(node *node) {
		if state := &node.pages.size; !state.isMarked && size > state.lowerBound {
			state.extension = ownExtension{size, write.thread, write.cache.invalidationCount.Add(1)}
		}
	})
}

// PublishSize precedes a reply that may show the content or the size of file. thread is 0 unless it waits for that reply, which
// proves that its own earlier calls have returned.
func (cache *Cache) PublishSize(file uint64, thread uint32) {
	var extension ownExtension
	cache.updateNode(file, func(node *node) {
		size := &node.pages.size
		if thread != 0 && size.extension.thread == thread {
			size.extension = ownExtension{}
		}
		if size.extension.end != 0 && node.pages.hasReaders() {
			extension = size.extension
			size.beginRaise(extension.end)
		}
	})
	if extension.end == 0 {
		return
	}
	cache.raiseAroundReads(file, extension.end)
	cache.updateNode(file, func(node *node) {
		if size := &node.pages.size; size.extension == extension {
			size.extension = ownExtension{}
		}
	})
}

// publishSizeAtOpen follows Open of a file that has size. Without users, its lease can have ended unnoticed, and
// another mount can have truncated it since the extension.
func (grant *Grant) publishSizeAtOpen(file, size uint64, opener procfs.Thread) {
	grant.cache.updateNode(file, func(node *node) {
		if state := &node.pages.size; state.extension.end > size && state.extension.appliedAt <= grant.invalidationCount {
			state.extension = ownExtension{}
		}
	})
	grant.cache.PublishSize(file, uint32(opener))
}

// beginRaise records a notification of value that is about to be sent. finishRaise must follow.
func (size *sizeState) beginRaise(value uint64) {
	size.setAnnounced(max(size.announced, value))
	size.addReadableSize(value)
	size.pendingRaises = append(size.pendingRaises, value)
}

func (size *sizeState) finishRaise(value uint64) {
	if index := slices.Index(size.pendingRaises, value); index >= 0 { // A FORGET may have replaced the node.
		size.pendingRaises = slices.Delete(size.pendingRaises, index, index+1)
	}
}

// raiseAroundReads follows beginRaise, and returns once the kernel's size of file is at least value. The notification stores the size
// and then waits for a READ of the last page, which can be waiting for the caller. So it has its own thread, and is left behind if that sleeps.
func (cache *Cache) raiseAroundReads(file, value uint64) {
	system.RaiseSizeUntilBlocked(cache.kernel, file, value, func(err error) {
		cache.checkNotification(err)
		cache.updateNode(file, func(node *node) {
			size := &node.pages.size
			if size.finishRaise(value); size.announced < value {
				size.recordExcess(value, 0)
			}
		})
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
		pages.size.isResizeSent, mustDrop = true, pages.mayExist || len(pages.fills) > 0
		if pages.size.hasLastPage { // A larger size would turn its padding into data before the truncation does.
			dropped.start = min(newSize, pages.size.paddedSize)
		}
		mustRaise = newSize > pages.size.lowerBound && !pages.size.isMarked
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
		cache.updateNode(file, func(node *node) { node.pages.size.isResizeSent = false })
	}
}

// raiseBeforeResize gives the kernel a size that file does not have yet. No stat(2) or SEEK_END may return it, so those
// that are answered finish first. Later ones find the kernel's size too large, and wait until it is exact.
func (cache *Cache) raiseBeforeResize(file, newSize uint64) {
	cache.invalidateAttributes(file)
	cache.updateNode(file, func(node *node) {
		node.pages.size.beginRaise(newSize)
		node.pages.size.raisedAheadAt = cache.invalidationCount.Add(1)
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
