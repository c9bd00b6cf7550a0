package blockcache

import (
	"sync"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

const (
	// maxMemoryWindow is read into this cache. It spans more than one extent, and so several nodes.
	maxMemoryWindow = 24 << 20
	// maxRemoteMemoryWindow replaces it for a file at another site, where it delays other demand reads.
	maxRemoteMemoryWindow = 8 << 20
	// maxSiteWindow is copied from another site into the site cache. It is more than twice the
	// bandwidth-delay product of 1 Gbit/s at 150 ms.
	maxSiteWindow = 64 << 20
	// maxStep is the read-ahead that is always worth a request.
	maxStep = maxRunBlocks * blockLength
	// maxReordering is how far a read may be from the end of the previous ones and still be
	// sequential. The kernel sends its own read-ahead concurrently.
	maxReordering = 4 << 20
)

// Stream detects sequential reading through one open file. The zero Stream is at offset 0.
type Stream struct {
	// ExpectedEnd, if set before the first read, is an offset that read-ahead does not pass until a read does.
	ExpectedEnd uint64

	mutex sync.Mutex
	// end is the highest end of the reads of the current sequence, and length their total length.
	end, length uint64
	// memoryEnd and siteEnd are the file offsets up to which read-ahead has been started.
	memoryEnd, siteEnd uint64
}

type byteRange struct{ start, end uint64 }

// GetReadAhead returns how far a remote file is fetched beyond length bytes that were read
// sequentially. The factor bounds the waste.
func GetReadAhead(length uint64) uint64 { return min(length+length/2, maxSiteWindow) }

// recordRead returns the ranges to read into memory and to copy into the site cache.
func (stream *Stream) recordRead(offset, length, memoryWindowLimit uint64) (memory, site byteRange, isLong bool) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if distance := max(offset, stream.end) - min(offset, stream.end); distance > min(stream.length, maxReordering) {
		stream.end, stream.length, stream.memoryEnd, stream.siteEnd = offset+length, length, 0, 0
		return memory, site, false
	}
	stream.end, stream.length = max(stream.end, offset+length), stream.length+length
	window := GetReadAhead(stream.length)
	if stream.end <= stream.ExpectedEnd {
		window = min(window, stream.ExpectedEnd-stream.end)
	}
	memory = advanceWindow(&stream.memoryEnd, stream.end, min(window, memoryWindowLimit))
	site = advanceWindow(&stream.siteEnd, stream.end, window)
	site.start = max(site.start, stream.memoryEnd)
	return memory, site, stream.length >= longStreamLength
}

func advanceWindow(started *uint64, position, window uint64) byteRange {
	next := byteRange{max(*started, position), position + window}
	if next.end < next.start+min(window/2, maxStep) {
		return byteRange{}
	}
	*started = next.end
	return next
}

// ReadAhead records a read of length bytes at offset, and starts to fetch what follows if the
// stream is sequential. slices are those of the whole file. It never blocks.
func (cache *Cache) ReadAhead(stream *Stream, slices []*pb.Slice, offset uint64, length int) {
	if len(slices) == 0 || length == 0 {
		return
	}
	memoryWindow := maxMemoryWindow
	if slices[len(slices)-1].Extent.Site != cache.site { // The end of a file moves last.
		memoryWindow = maxRemoteMemoryWindow
	}
	memory, site, isLong := stream.recordRead(offset, uint64(length), uint64(min(memoryWindow, cache.maxBytes/readAheadDivisor)))
	for _, slice := range fragment.ClipSlices(slices, memory.start, memory.end) {
		cache.startFetches(slice, isLong)
	}
	for _, slice := range fragment.ClipSlices(slices, site.start, site.end) {
		if slice.Extent.Site != cache.site && cache.warmSlots.TryAcquire(1) {
			go func() {
				defer cache.warmSlots.Release(1)
				// The read that needs these bytes reports a failure.
				_, _ = cache.source.Warm(cache.background, &pb.ExtentClaim{Extent: slice.Extent}, slice.ExtentOffset, slice.Length, pb.Class_CLASS_PREFETCH)
			}()
		}
	}
}

func (cache *Cache) startFetches(slice *pb.Slice, isLongStream bool) {
	end := min(slice.ExtentOffset+slice.Length, slice.Extent.Length)
	for offset := slice.ExtentOffset; offset < end && cache.readAheadBytes.TryAcquire(maxStep); {
		source, isNew := cache.acquireRun(slice.Extent, offset, end)
		offset = source.end
		source.dropReference()
		if !isNew {
			cache.readAheadBytes.Release(maxStep)
			continue
		}
		source.isTransient.Store(isLongStream && !cache.history.recordRun(source))
		go func() {
			defer cache.readAheadBytes.Release(maxStep)
			cache.fetchRun(cache.background, source)
		}()
	}
}
