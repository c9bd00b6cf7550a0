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
	// A framePool grows by as much as it already has, within these limits.
	minMappingLength = maxRunBlocks * blockLength
	maxMappingLength = 64 << 20
)

// framePool allocates frames outside the Go heap, where the collector would double their cost. It
// keeps its peak size until it is unreachable, so the user of a frame must keep the pool reachable.
type framePool struct {
	mutex sync.Mutex
	// free is a stack, because the latest frames are the most likely to be in the CPU's cache.
	free        [][]byte
	mappedBytes int
}

func getFrameCount(length int) int { return (length + frameLength - 1) / frameLength }

// allocateFrames returns enough frames for length bytes, which is at most minMappingLength.
func (pool *framePool) allocateFrames(length int) ([][]byte, error) {
	count := getFrameCount(length)
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(pool.free) < count {
		if err := pool.addMappingLocked(); err != nil {
			return nil, err
		}
	}
	first := len(pool.free) - count
	frames := slices.Clone(pool.free[first:])
	pool.free = pool.free[:first]
	return frames, nil
}

func (pool *framePool) addMappingLocked() error {
	length := min(max(pool.mappedBytes, minMappingLength), maxMappingLength)
	mapping, err := unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("map %d bytes for the block cache: %w", length, err)
	}
	// The kernel pins each page of a FUSE reply, which is faster in a huge page. It may have none.
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE)
	runtime.AddCleanup(pool, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	pool.free = slices.AppendSeq(pool.free, slices.Chunk(mapping, frameLength))
	pool.mappedBytes += length
	return nil
}

func (pool *framePool) freeFrames(frames [][]byte) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.free = append(pool.free, frames...)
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
