package blockcache

import (
	"hash/maphash"
	"sync/atomic"
)

// streamHistory is a direct-mapped table of the hashes of the runs that long streams have fetched.
// It has as many elements as the cache has room for whole runs, so it forgets most of a larger file.
type streamHistory struct {
	seed   maphash.Seed
	hashes []atomic.Uint64
}

func newStreamHistory(cacheBytes int) streamHistory {
	return streamHistory{maphash.MakeSeed(), make([]atomic.Uint64, cacheBytes/maxRunLength+1)}
}

// recordRun reports whether the history already had streamed.
func (history streamHistory) recordRun(streamed *run) (isRepeated bool) {
	hash := maphash.Comparable(history.seed, makeBlockKey(streamed.extent, streamed.offset/blockLength))
	return history.hashes[hash%uint64(len(history.hashes))].Swap(hash) == hash
}

// dropIfConsumed removes a transient run once current has read its last byte.
func (cache *Cache) dropIfConsumed(current piece) {
	if current.source.isTransient.Load() && current.offset+uint32(current.length) == current.source.end {
		cache.removeRun(current.source)
	}
}
