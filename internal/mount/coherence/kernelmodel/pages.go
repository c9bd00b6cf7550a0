package kernelmodel

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// Each size and offset is a multiple of BlockSize.
const (
	PageSize      = 4096
	BlockSize     = 1024
	blocksPerPage = PageSize / BlockSize
	// readAheadPageCount is the length of the aligned window that one READ fills.
	readAheadPageCount = 2
	noEnd              = math.MaxInt64
)

// Block stands for the content of BlockSize bytes. Zeros are 0.
type Block uint32

type page struct {
	index  uint64
	blocks [blocksPerPage]Block
	// isMapped states that an access needs no page fault.
	isLocked, isUpToDate, isMapped, isDirty bool
}

func (inode *Inode) isCached(found *page) bool { return inode.pages[found.index] == found }

// listPages returns the cached pages that have a byte from start to end.
func (inode *Inode) listPages(start, end uint64) (found []*page) {
	for _, index := range slices.Sorted(maps.Keys(inode.pages)) {
		if index >= start/PageSize && index*PageSize < end {
			found = append(found, inode.pages[index])
		}
	}
	return found
}

// lockIfCached waits for the lock of found. It keeps that only if the page is then still cached.
func (inode *Inode) lockIfCached(thread *Thread, found *page) bool {
	thread.WaitUntil(func() bool { return !found.isLocked })
	found.isLocked = inode.isCached(found)
	return found.isLocked
}

// lockPage returns the locked page with index, which it may create.
func (inode *Inode) lockPage(thread *Thread, index uint64) *page {
	for {
		if inode.pages[index] == nil {
			inode.pages[index] = &page{index: index}
		}
		if found := inode.pages[index]; inode.lockIfCached(thread, found) {
			return found
		}
	}
}

// visitPages calls visit with each page from start to end, locked, in the order of their offsets.
func (inode *Inode) visitPages(thread *Thread, start, end uint64, visit func(*page)) {
	for batch := inode.listPages(start, end); len(batch) > 0; batch = inode.listPages((batch[len(batch)-1].index+1)*PageSize, end) {
		for _, found := range batch {
			if inode.lockIfCached(thread, found) {
				visit(found)
				found.isLocked = false
			}
			thread.Step()
		}
	}
}

// writeBack cleans a locked page. The kernel sends only the bytes below its size.
func (inode *Inode) writeBack(thread *Thread, found *page) {
	found.isMapped = false
	if !found.isDirty {
		return
	}
	found.isDirty = false
	thread.WaitUntil(func() bool { return !inode.isWriteBackSuspended })
	start := found.index * PageSize
	if size := inode.attributes.Size; size > start {
		blocks := slices.Clone(found.blocks[:min(size-start, PageSize)/BlockSize])
		thread.State = StateUninterruptible
		inode.scheduler.RunUnlocked(func() { inode.server.WriteBack(start, blocks) })
		thread.Wake()
	}
}

// dropPages is invalidate_inode_pages2_range.
func (inode *Inode) dropPages(thread *Thread, start, end uint64) {
	inode.visitPages(thread, start, end, func(found *page) {
		inode.writeBack(thread, found)
		inode.scheduler.Tracef("thread %d drops page %d", thread.ID, found.index)
		delete(inode.pages, found.index)
	})
}

// truncatePages is truncate_inode_pages_range. It zeroes a part of a page whatever that has by then, and writes nothing back.
func (inode *Inode) truncatePages(thread *Thread, start, end uint64) {
	thread.IsTruncating = true
	defer func() { thread.IsTruncating = false }()
	inode.visitPages(thread, start, end, func(found *page) {
		pageStart := found.index * PageSize
		inode.scheduler.Tracef("thread %d truncates page %d from %d", thread.ID, found.index, start)
		if start <= pageStart && pageStart+PageSize <= end {
			found.isMapped = false
			delete(inode.pages, found.index)
			return
		}
		clear(found.blocks[(max(start, pageStart)-pageStart)/BlockSize : min(end-pageStart, PageSize)/BlockSize])
	})
}

// readPages sends one READ for consecutive locked pages, and unlocks them.
func (inode *Inode) readPages(thread *Thread, requestThread uint32, filled []*page) (err error) {
	var blocks []Block
	start, length, version := filled[0].index*PageSize, uint64(len(filled))*PageSize, inode.version
	inode.sendRequest(thread, fmt.Sprintf("READ of %d bytes at %d", length, start), func(request *Request) {
		request.Thread = requestThread
		blocks, err = inode.server.ReadPages(request, start, length)
	})
	// This is fuse_read_update_size.
	end := start + uint64(len(blocks))*BlockSize
	isShort := err == nil && end < start+length
	if isShort && inode.version == version && end < inode.attributes.Size && !inode.isSizeUnstable {
		inode.version++
		inode.attributes.Size = end
		inode.scheduler.Tracef("a short READ lowers the size to %d", end)
	}
	thread.Step()
	for _, current := range filled {
		current.blocks = [blocksPerPage]Block{}
		blocks = blocks[copy(current.blocks[:], blocks):]
		current.isUpToDate, current.isLocked = err == nil, false
		inode.scheduler.Tracef("page %d gets %v (error %v)", current.index, current.blocks, err)
	}
	return err
}

// startReadAhead adds the missing pages from index to the end of its window, and has another thread fill them.
func (inode *Inode) startReadAhead(thread *Thread, index uint64) {
	var added []*page
	for windowEnd := (index/readAheadPageCount + 1) * readAheadPageCount; index < windowEnd; index++ {
		if inode.pages[index] != nil || index*PageSize >= inode.attributes.Size {
			break
		}
		inode.pages[index] = &page{index: index, isLocked: true}
		added = append(added, inode.pages[index])
	}
	if len(added) > 0 {
		thread.Step()
		go inode.scheduler.Run(func(worker *Thread) {
			_ = inode.readPages(worker, thread.GetVisibleID(), added) // A user of the page repeats a failed READ.
		})
	}
}

// getPage returns the page with index, up to date and locked.
func (inode *Inode) getPage(thread *Thread, index uint64) (*page, error) {
	for {
		inode.startReadAhead(thread, index)
		found := inode.lockPage(thread, index)
		if found.isUpToDate {
			return found, nil
		}
		if err := inode.readPages(thread, thread.GetVisibleID(), []*page{found}); err != nil {
			return nil, err
		}
	}
}
