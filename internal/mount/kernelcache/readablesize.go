package kernelcache

import (
	"maps"
	"slices"
)

// An append, and the truncation with which the kernel undoes a failed asynchronous write, read the kernel's size under the inode's
// lock, and can wait for any time before their request. A request with any other size is neither of them.

// maxReadableSizeCount bounds readableSizes.sizes.
const maxReadableSizeCount = 64

// readableSizes has, beside sizeState.announced, each size that the kernel may have or that the holder of the inode's lock may have read.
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
func (size *sizeState) addReadableSize(value uint64) {
	if _, isKnown := size.readable.sizes[value]; isKnown || value != size.announced {
		size.readable.addSize(value)
	}
}

func (size *sizeState) mayHaveRead(value uint64) bool {
	_, isReadable := size.readable.sizes[value]
	return isReadable || value == size.announced || value < size.readable.mergedEnd || value >= SizeMarker
}

// mayHaveReached reports whether mayHaveRead is true for end or a larger size that the kernel has had.
func (size *sizeState) mayHaveReached(end uint64) bool {
	for value := range size.readable.sizes {
		if value >= end {
			return true
		}
	}
	return size.announced >= end || size.readable.mergedEnd > end || size.readable.markedAt != 0
}

// hasOutdatedReadableSizes reports whether mayHaveRead is true for a size other than announced and the marker.
func (size *sizeState) hasOutdatedReadableSizes() bool {
	for value := range size.readable.sizes {
		if value != size.announced {
			return true
		}
	}
	return size.readable.mergedEnd != 0
}

// MayHaveReadSize reports whether the call that holds the lock of file may have read value as the kernel's size.
func (cache *Cache) MayHaveReadSize(file, value uint64) (isPossible bool) {
	cache.updateNode(file, func(node *node) { isPossible = node.pages.size.mayHaveRead(value) })
	return isPossible
}
