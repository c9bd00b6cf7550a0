package pebblestore

import (
	"bytes"
	"sync/atomic"
)

const (
	// maxRecentBytes holds the rows that several hundred concurrent mutations read again when they are applied.
	maxRecentBytes = 512 << 10
	// maxCachedRowLength includes the key.
	maxCachedRowLength = 1 << 10
	// cachedRowOverhead is the memory that is charged for a row besides its key and value.
	cachedRowOverhead = 64
)

// row is the state of a key.
type row struct {
	value   []byte
	isFound bool
}

// rowCache has the recently used rows of one group, and the keys known to have none. It is not safe
// for concurrent use.
type rowCache struct {
	// recent replaces older when it is full. It takes precedence for a key that both have.
	recent, older map[string]row
	recentBytes   int
	// highestKeys maps the first byte of a key to a key that is not below any row with that byte. IDs
	// ascend, so it answers most reads of a new fragment, and all reads of an empty table.
	highestKeys map[byte]string
	// The rows are outdated if storeGeneration, which is Store.generation, differs from generation.
	storeGeneration *atomic.Uint64
	generation      uint64
}

func (cache *rowCache) dropRows() {
	cache.recent, cache.older, cache.recentBytes, cache.highestKeys = nil, nil, 0, nil
}

func (cache *rowCache) dropIfOutdated() {
	if current := cache.storeGeneration.Load(); current != cache.generation {
		cache.dropRows()
		cache.generation = current
	}
}

func (cache *rowCache) getRow(key []byte) (cached row, isCached bool) {
	cache.dropIfOutdated()
	if len(key) > 0 {
		if highest, isKnown := cache.highestKeys[key[0]]; isKnown && string(key) > highest {
			return row{}, true
		}
	}
	if cached, isCached = cache.recent[string(key)]; isCached {
		return cached, true
	}
	if cached, isCached = cache.older[string(key)]; isCached {
		cache.setRow(string(key), cached)
	}
	return cached, isCached
}

// loadHighestKey calls findHighestKey unless the highest key that starts with firstByte is known.
func (cache *rowCache) loadHighestKey(firstByte byte, findHighestKey func(firstByte byte) string) {
	if _, isKnown := cache.highestKeys[firstByte]; isKnown {
		return
	}
	if cache.highestKeys == nil {
		cache.highestKeys = map[byte]string{}
	}
	cache.highestKeys[firstByte] = findHighestKey(firstByte)
}

// setRow copies the value, which may be part of a large command.
func (cache *rowCache) setRow(key string, current row) {
	cache.dropIfOutdated()
	if current.isFound && len(key) > 0 {
		if highest, isKnown := cache.highestKeys[key[0]]; isKnown && key > highest {
			cache.highestKeys[key[0]] = key
		}
	}
	length := len(key) + len(current.value)
	if length > maxCachedRowLength {
		delete(cache.recent, key)
		delete(cache.older, key)
		return
	}
	if cache.recent == nil || cache.recentBytes >= maxRecentBytes {
		cache.recent, cache.older, cache.recentBytes = make(map[string]row, len(cache.recent)), cache.recent, 0
	}
	cache.recent[key] = row{bytes.Clone(current.value), current.isFound}
	cache.recentBytes += length + cachedRowOverhead
}
