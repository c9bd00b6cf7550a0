package blockcache

import (
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxRunLength is the most that one request fetches.
const maxRunLength = maxRunBlocks * blockLength

// ReadAhead starts to fetch slices, as far as the limit of concurrent read-ahead allows. It never blocks.
// With isLongStream, bytes that are read for the first time leave the cache once they have been read.
func (cache *Cache) ReadAhead(file uint64, slices []*pb.Slice, isLongStream bool) {
	for _, slice := range slices {
		end := min(slice.ExtentOffset+slice.Length, slice.Extent.Length)
		if slice.Length < minExcerptReadAhead && cache.hasExcerpt(slice.Extent, slice.ExtentOffset) {
			continue
		}
		for offset := slice.ExtentOffset; offset < end && cache.readAheadBytes.TryAcquire(maxRunLength); {
			source, isNew := cache.acquireRun(origin{extent: slice.Extent}, offset, end, pb.Class_CLASS_DEMAND)
			offset = source.end
			source.dropReference()
			if !isNew {
				cache.readAheadBytes.Release(maxRunLength)
				continue
			}
			source.isTransient.Store(isLongStream && !cache.history.recordRun(source))
			go func() {
				defer cache.readAheadBytes.Release(maxRunLength)
				cache.fetchRun(file, source)
			}()
		}
	}
}
