package coherence

import (
	"maps"
	"slices"
)

// An append, and the truncation with which the kernel undoes a failed asynchronous write, read the kernel's size under the inode's
// lock, and can wait for any time before their request. A request with a size that is not readable is neither of them.
//
// A write with RWF_APPEND looks like any other write at that size. So a size that the marker has replaced stays a former one,
// and a possible end of file, until the mount has had the lock after all asynchronous writes.

// LockTicket identifies the sizes and the resize that precede a wait for the inode's lock.
type LockTicket struct{ readableCount, formerCount, resizeCount uint64 }

// LockPassed states that the mount has taken the inode's lock after Ticket, and that the kernel then had KernelSize.
type LockPassed struct {
	event
	Ticket     LockTicket
	KernelSize uint64
}

// BarrierPassed is like LockPassed for the former sizes. The lock has also followed each asynchronous write that had released it.
type BarrierPassed struct {
	event
	Ticket     LockTicket
	KernelSize uint64
}

// CreationAnswered precedes the reply to a CREATE or a LINK of an open file, which the kernel stores even after a later write.
type CreationAnswered struct{ event }

// WriteRejected states that a write at Offset has failed because it may have been an append. Its repetition is none.
type WriteRejected struct {
	event
	Offset uint64
}

// WritersClosed states that the file is not open for writing.
type WritersClosed struct{ event }

func (file *File) handleHistoryEvent(event Event) ActionSet {
	switch event := event.(type) {
	case LockPassed:
		file.readable.removeOlderSizes(event.Ticket.readableCount, event.KernelSize)
		file.truncation.isPending = file.truncation.isPending && file.truncation.resizeCount != event.Ticket.resizeCount
	case BarrierPassed:
		count, kernelSize := event.Ticket.formerCount, event.KernelSize
		maps.DeleteFunc(file.former.sizes, func(value, addedAt uint64) bool { return addedAt <= count && value != kernelSize })
		// A thread that held the lock has stored the size of its reply after the marker.
		return selectIf(kernelSize < SizeMarker && file.size.isMarked && file.former.count == count, RevokeFile)
	case CreationAnswered:
		file.readable.addSizesBelow(SizeMarker)
	case WriteRejected:
		delete(file.former.sizes, event.Offset)
	case WritersClosed:
		clear(file.former.sizes)
	}
	return 0
}

// GetLockTicket precedes a wait for the inode's lock.
func (file *File) GetLockTicket() LockTicket {
	return LockTicket{file.readable.count, file.former.count, file.truncation.resizeCount}
}

type formerSizes struct {
	// sizes has the value of count at the latest addition of each size.
	sizes map[uint64]uint64
	count uint64
}

func (former *formerSizes) addSize(value uint64) {
	if value >= SizeMarker {
		return
	}
	if former.sizes == nil {
		former.sizes = map[uint64]uint64{}
	}
	former.count++
	former.sizes[value] = former.count
}

// HasFormerSizes reports whether a BarrierPassed could forget a size.
func (file *File) HasFormerSizes() bool { return len(file.former.sizes) > 0 }

// HasFormerSizesAfter reports whether a size has become a former one after ticket.
func (file *File) HasFormerSizesAfter(ticket LockTicket) bool {
	return file.former.count > ticket.formerCount
}

// MayHaveBeenEnd reports whether a write in progress may have taken value from the kernel's size.
func (file *File) MayHaveBeenEnd(value uint64) bool {
	_, isFormer := file.former.sizes[value]
	return isFormer || value == file.size.announced
}

// maxReadableSizeCount bounds readableSizes.sizes.
const maxReadableSizeCount = 64

// readableSizes has, beside sizeBounds.announced, each size that the kernel may have or that the holder of the inode's lock may have read.
type readableSizes struct {
	// sizes has the value of count at the latest addition of each size.
	sizes map[uint64]uint64
	count uint64
	// Each size below mergedEnd counts too. mergedAt is the value of count at its latest change.
	mergedEnd, mergedAt uint64
	// markedAt is 0 unless the marker is one of the sizes.
	markedAt uint64
}

func (readable *readableSizes) addSize(value uint64) {
	if readable.count++; value >= SizeMarker {
		readable.markedAt = readable.count
		return
	}
	if len(readable.sizes) >= maxReadableSizeCount {
		readable.addSizesBelow(slices.Max(slices.Collect(maps.Keys(readable.sizes))) + 1)
		clear(readable.sizes)
	}
	if readable.sizes == nil {
		readable.sizes = map[uint64]uint64{}
	}
	readable.sizes[value] = readable.count
}

func (readable *readableSizes) addSizesBelow(end uint64) {
	readable.count++
	readable.mergedEnd, readable.mergedAt = max(readable.mergedEnd, end), readable.count
}

// removeSizesBelow records that the holder of the lock raises the kernel's size to at least end before it releases it.
func (readable *readableSizes) removeSizesBelow(end uint64) {
	if maps.DeleteFunc(readable.sizes, func(value, _ uint64) bool { return value < end }); readable.mergedEnd <= end {
		readable.mergedEnd = 0
	}
}

// removeOlderSizes records that the lock was free, and the kernel had kernelSize, after count sizes had been added.
func (readable *readableSizes) removeOlderSizes(count, kernelSize uint64) {
	if maps.DeleteFunc(readable.sizes, func(_, addedAt uint64) bool { return addedAt <= count }); readable.mergedAt <= count {
		readable.mergedEnd = 0
	}
	if readable.markedAt <= count {
		readable.markedAt = 0
	}
	readable.addSize(kernelSize)
}

// addReadableSize records a size that the kernel may store, although announced stays.
func (file *File) addReadableSize(value uint64) {
	if _, isKnown := file.readable.sizes[value]; isKnown || value != file.size.announced {
		file.readable.addSize(value)
	}
}

// MayHaveRead reports whether the holder of the inode's lock may have read value as the kernel's size.
func (file *File) MayHaveRead(value uint64) bool {
	_, isReadable := file.readable.sizes[value]
	return isReadable || value == file.size.announced || value < file.readable.mergedEnd || value >= SizeMarker
}

// mayHaveReached reports whether MayHaveRead is true for end or a larger size that the kernel has had.
func (file *File) mayHaveReached(end uint64) bool {
	for value := range file.readable.sizes {
		if value >= end {
			return true
		}
	}
	return file.size.announced >= end || file.readable.mergedEnd > end || file.readable.markedAt != 0
}

// HasOutdatedReadableSizes reports whether MayHaveRead is true for a size other than announced and the marker.
func (file *File) HasOutdatedReadableSizes() bool {
	for value := range file.readable.sizes {
		if value != file.size.announced {
			return true
		}
	}
	return file.readable.mergedEnd != 0
}
