package blockcache

import (
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// frameLength is the unit of allocation.
	frameLength = 16 << 10
	// chunkLength is the unit of growth, and the length of a huge page.
	chunkLength = 2 << 20
	// maxGrowthCount limits the chunks that are being added, and so the growth beyond the demand.
	maxGrowthCount = 16
	// maxMappingLength limits the length of a new mapping, which is otherwise that of all earlier ones.
	maxMappingLength = 64 << 20
)

// framePool allocates frames outside the Go heap, where the collector would double their cost. It keeps
// its mappings until it is unreachable, so the user of a frame must keep the pool reachable.
type framePool struct {
	growthSlots chan struct{}
	// maxFreeCount bounds free. The memory of further frames returns to the kernel.
	maxFreeCount    int
	avoidsHugePages bool

	mutex sync.Mutex
	// free is a stack, because the latest frames are the most likely to be in the CPU's cache.
	free [][]byte
	// released has the free frames without memory.
	released [][]byte
	// unused is the part of the latest mapping that is not yet divided into frames.
	unused      []byte
	mappedBytes int
}

func newFramePool(maxFreeBytes int) *framePool {
	return &framePool{growthSlots: make(chan struct{}, maxGrowthCount), maxFreeCount: getFrameCount(max(maxFreeBytes, chunkLength))}
}

func getFrameCount(length int) int { return (length + frameLength - 1) / frameLength }

// allocateFrames returns enough frames for length bytes, which is 1 to chunkLength.
func (pool *framePool) allocateFrames(length int) ([][]byte, error) {
	count := getFrameCount(length)
	if frames := pool.takeFreeFrames(count); frames != nil {
		return frames, nil
	}
	pool.growthSlots <- struct{}{}
	defer func() { <-pool.growthSlots }()
	if frames := pool.takeFreeFrames(count); frames != nil {
		return frames, nil
	}
	chunk, err := pool.takeChunk()
	if err != nil {
		return nil, err
	}
	chunk[0] = 0 // Threads that fault on one huge page together each clear a page of their own.
	frames := slices.Collect(slices.Chunk(chunk, frameLength))
	pool.freeFrames(frames[count:])
	return slices.Clone(frames[:count]), nil
}

// takeFreeFrames returns count frames or nil.
func (pool *framePool) takeFreeFrames(count int) (frames [][]byte) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if missingCount := count - len(pool.free); missingCount > 0 && missingCount <= len(pool.released) {
		first := len(pool.released) - missingCount
		pool.free, pool.released = append(pool.free, pool.released[first:]...), pool.released[:first]
	}
	if first := len(pool.free) - count; first >= 0 {
		frames, pool.free = slices.Clone(pool.free[first:]), pool.free[:first]
	}
	return frames
}

func (pool *framePool) takeChunk() (chunk []byte, err error) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(pool.unused) == 0 {
		length := min(max(pool.mappedBytes, chunkLength), maxMappingLength)
		if pool.unused, err = unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
			return nil, fmt.Errorf("map %d bytes for the block cache: %w", length, err)
		}
		// The kernel pins each page of a FUSE reply, which is faster in a huge page. A pool that stays
		// small does without them, as does a kernel that has none.
		if pool.mappedBytes > 0 && !pool.avoidsHugePages {
			_ = unix.Madvise(pool.unused, unix.MADV_HUGEPAGE)
		}
		runtime.AddCleanup(pool, func(mapping []byte) { _ = unix.Munmap(mapping) }, pool.unused)
		pool.mappedBytes += length
	}
	chunk, pool.unused = pool.unused[:chunkLength], pool.unused[chunkLength:]
	return chunk, nil
}

func (pool *framePool) freeFrames(frames [][]byte) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	keptCount := min(len(frames), pool.maxFreeCount-len(pool.free))
	if unix.Getpagesize() > frameLength { // The kernel would also discard the other frames of a page.
		keptCount = len(frames)
	}
	for _, frame := range frames[keptCount:] {
		_ = unix.Madvise(frame, unix.MADV_DONTNEED) // It cannot fail for whole pages of a private mapping.
	}
	pool.free, pool.released = append(pool.free, frames[:keptCount]...), append(pool.released, frames[keptCount:]...)
}

// iterateFrameRange yields the parts of frames that hold length bytes from position.
func iterateFrameRange(frames [][]byte, position, length int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for end := position + length; position < end; {
			part := frames[position/frameLength][position%frameLength:]
			part = part[:min(len(part), end-position)]
			if position += len(part); !yield(part) {
				return
			}
		}
	}
}
