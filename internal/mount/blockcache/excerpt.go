package blockcache

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// The index has one excerpt for each bytesPerIndexedExcerpt of the cache, in each of its two generations.
	bytesPerIndexedExcerpt = 32 << 10
	// maxSpanExcerptCount bounds the excerpts of one span. Each working set, and each MiB of a file in it, can add one.
	maxSpanExcerptCount = 4
	// A span with an excerpt is not read ahead by less than minExcerptReadAhead. The excerpt has what follows a header.
	minExcerptReadAhead = 2 * blockLength
)

// spanKey is one block.ExcerptSpan of an extent.
type spanKey struct {
	extent fragment.ExtentID
	index  uint32
}

// excerptIndex has the excerpts that the mount or its site probably has, the latest of a span first. Its elements are immutable.
type excerptIndex struct {
	current, previous map[spanKey][]origin
	maxCount          int
}

func (index *excerptIndex) listExcerpts(extent *pb.Extent, offset uint32) []origin {
	key := spanKey{fragment.GetExtentID(extent), offset / block.ExcerptSpan}
	if listed := index.current[key]; listed != nil {
		return listed
	}
	return index.previous[key]
}

func (index *excerptIndex) addExcerpt(added origin) {
	source, offset := added.excerpt.Source, added.excerpt.Bounds[0]
	others := slices.DeleteFunc(slices.Clone(index.listExcerpts(source, offset)), func(other origin) bool {
		return fragment.GetExtentID(other.extent) == fragment.GetExtentID(added.extent)
	})
	if index.current == nil || len(index.current) >= index.maxCount {
		index.current, index.previous = map[spanKey][]origin{}, index.current
	}
	index.current[spanKey{fragment.GetExtentID(source), offset / block.ExcerptSpan}] = slices.Insert(others[:min(len(others), maxSpanExcerptCount-1)], 0, added)
}

// findOffset returns the offset in the derived extent of the source's bytes [offset, end), and false unless the excerpt has them all.
func (from origin) findOffset(offset, end uint32) (derivedOffset uint32, isCovered bool) {
	for rangeStart, rangeEnd := range block.IterateRanges(from.excerpt.Bounds) {
		if offset < rangeEnd {
			return derivedOffset + offset - rangeStart, rangeStart <= offset && end <= rangeEnd
		}
		derivedOffset += rangeEnd - rangeStart
	}
	return 0, false
}

// selectOrigin returns where to read the first of the bytes [offset, end) of extent, and the range that they have there.
// That is an excerpt if one has them, unless their block is cached.
func (cache *Cache) selectOrigin(extent *pb.Extent, offset, end uint32) (from origin, fromOffset, fromEnd uint32) {
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	spanEnd := min(end, (offset/block.ExcerptSpan+1)*block.ExcerptSpan)
	for _, candidate := range cache.excerpts.listExcerpts(extent, offset) {
		derivedOffset, isCovered := candidate.findOffset(offset, spanEnd)
		if !isCovered || cache.runs[makeBlockKey(extent, offset/blockLength)].isFetched() {
			continue
		}
		if !block.IsSameCopy(candidate.excerpt.Source, extent) { // The reader's inode is the current one.
			candidate = newExcerptOrigin(&pb.ExtentExcerpt{Source: extent, Bounds: candidate.excerpt.Bounds})
		}
		if bounds := candidate.excerpt.Bounds; bounds[len(bounds)-1] <= extent.Length {
			return candidate, derivedOffset, derivedOffset + spanEnd - offset
		}
	}
	return origin{extent: extent}, offset, end
}

func newExcerptOrigin(excerpt *pb.ExtentExcerpt) origin {
	return origin{block.DeriveExtent(excerpt), excerpt}
}

func (cache *Cache) hasExcerpt(extent *pb.Extent, offset uint32) bool {
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	return len(cache.excerpts.listExcerpts(extent, offset)) > 0
}

// AddExcerpt makes later reads of the ranges of excerpt fetch that instead of their blocks. Nobody may modify it.
// It reports whether the excerpt is needed, which it is not if the cache has all those blocks.
func (cache *Cache) AddExcerpt(excerpt *pb.ExtentExcerpt) (isNeeded bool) {
	added := newExcerptOrigin(excerpt)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.addExcerptLocked(added)
}

func (cache *Cache) addExcerptLocked(added origin) (isNeeded bool) {
	excerpt := added.excerpt
	for _, blocks := range block.ListCoveringRanges(excerpt.Bounds) {
		for index := blocks.First; index < blocks.End; index++ {
			isNeeded = isNeeded || cache.runs[makeBlockKey(excerpt.Source, index)] == nil
		}
	}
	if isNeeded {
		cache.excerpts.addExcerpt(added)
	}
	return isNeeded
}
