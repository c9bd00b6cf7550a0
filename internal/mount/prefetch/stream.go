package prefetch

import "sync"

const (
	// maxMemoryWindow is read ahead into the mount. It spans more than one extent, and so several nodes.
	maxMemoryWindow = 24 << 20
	// maxRemoteMemoryWindow replaces it for a file at another site, where it delays other demand reads.
	maxRemoteMemoryWindow = 8 << 20
	// A bulk reader gets only 1/bulkMemoryDivisor of a stall.
	bulkMemoryDivisor = 16
	// siteWindowStalls are read ahead into the site's cache.
	siteWindowStalls = 3
	// minWindowStep is the read-ahead that is always worth a request.
	minWindowStep = 1 << 20
	// maxReordering is how far a read may be from the end of the previous ones and still be
	// sequential. The kernel sends its own read-ahead concurrently.
	maxReordering = 4 << 20
	// longStreamLength is the length from which a stream's first pass over a file is not kept in the mount. It would
	// evict everything else, or fill the cache with bytes that nobody reads again.
	longStreamLength = 64 << 20
)

// Stream detects sequential reading through one open file. It runs on the reader's goroutine, so that a fast reader
// never waits for the planner. The zero Stream is at offset 0.
type Stream struct {
	mutex sync.Mutex
	// end is the highest end of the reads of the current sequence, and length their total length.
	end, length uint64
	// memoryEnd and siteEnd are the file offsets up to which read-ahead has been started.
	memoryEnd, siteEnd uint64
	hasJumped          bool
}

// ReadAhead is what to fetch because of one read.
type ReadAhead struct {
	// Memory is for the mount, and Site for the site's cache.
	Memory, Site Range
	// IsSequential states that the read continues earlier ones, and IsLong that they are too long to keep.
	IsSequential, IsLong bool
}

// recordRead takes the limits of both windows.
func (stream *Stream) recordRead(offset, length, memoryLimit, siteLimit uint64) (ahead ReadAhead) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if distance := max(offset, stream.end) - min(offset, stream.end); distance > min(stream.length, maxReordering) {
		stream.end, stream.length, stream.memoryEnd, stream.siteEnd, stream.hasJumped = offset+length, length, 0, 0, true
		return ahead
	}
	stream.end, stream.length = max(stream.end, offset+length), stream.length+length
	window := stream.length + stream.length/2 // The factor bounds the waste.
	if stream.hasJumped {
		window = stream.length - min(stream.length, 2*length) // Two adjacent reads among scattered ones are no sequence.
	}
	ahead.Memory = advanceWindow(&stream.memoryEnd, stream.end, min(window, memoryLimit))
	if ahead.Site = advanceWindow(&stream.siteEnd, stream.end, min(window, siteLimit)); ahead.Site.End <= stream.memoryEnd {
		ahead.Site = Range{}
	} else {
		ahead.Site.Start = max(ahead.Site.Start, stream.memoryEnd)
	}
	ahead.IsSequential, ahead.IsLong = stream.length > length, stream.length >= longStreamLength
	return ahead
}

func advanceWindow(started *uint64, position, window uint64) Range {
	next := Range{max(*started, position), position + window}
	if window == 0 || next.End < next.Start+min(window/2, minWindowStep) {
		return Range{}
	}
	*started = next.End
	return next
}

// getPrefixEnd returns the end of the reads if they were one sequence from the file's start.
func (stream *Stream) getPrefixEnd() (end uint64, isPrefix bool) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	return stream.end, !stream.hasJumped
}
