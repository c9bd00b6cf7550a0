package pebblestore

import (
	"bytes"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A mutation reads the same few rows about thirty times, so a small cache per group is enough.
const (
	maxCachedRowCount = 512
	// maxCachedRowLength includes the key.
	maxCachedRowLength = 1 << 10
)

type cachedRow struct {
	value   []byte
	isFound bool
}

// rowCache has the recently used rows of one group, and the keys known to have none. It includes
// uncommitted writes. It is not safe for concurrent use.
type rowCache struct {
	rows *simplelru.LRU[string, cachedRow]
	// rows is outdated if storeGeneration, which is Store.generation, differs from generation.
	storeGeneration *atomic.Uint64
	generation      uint64
}

func newRowCache(storeGeneration *atomic.Uint64) rowCache {
	rows, _ := simplelru.NewLRU[string, cachedRow](maxCachedRowCount, nil) // It fails only for a size below 1.
	return rowCache{rows: rows, storeGeneration: storeGeneration}
}

func (cache *rowCache) dropIfOutdated() {
	if current := cache.storeGeneration.Load(); current != cache.generation {
		cache.rows.Purge()
		cache.generation = current
	}
}

func (cache *rowCache) getRow(key []byte) (row cachedRow, isCached bool) {
	cache.dropIfOutdated()
	return cache.rows.Get(string(key))
}

// setRow copies value, which may be part of a large command.
func (cache *rowCache) setRow(key, value []byte, isFound bool) {
	cache.dropIfOutdated()
	if len(key)+len(value) > maxCachedRowLength {
		cache.rows.Remove(string(key))
		return
	}
	cache.rows.Add(string(key), cachedRow{bytes.Clone(value), isFound})
}
