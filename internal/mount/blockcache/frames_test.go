package blockcache

import (
	"testing"

	"golang.org/x/sync/errgroup"
)

func TestLargeReadsLeaveNoMoreMemoryThanTheLimit(t *testing.T) {
	const maxBytes, readerCount, extentCount = 1 << 20, 8, 10
	cache := New(t.Context(), newTestSource(), maxBytes)
	var group errgroup.Group
	for index := range readerCount {
		group.Go(func() error {
			_, err := readAndVerify(t.Context(), cache, buildSlices(readerCount*extentCount), uint64(index*extentCount*testExtentLength), extentCount*testExtentLength)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	pool := cache.frames
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if freeBytes := len(pool.free) * frameLength; freeBytes > chunkLength {
		t.Errorf("the pool keeps the memory of %d free bytes, expected at most %d", freeBytes, chunkLength)
	}
}
