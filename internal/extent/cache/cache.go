// Package cache keeps blocks of other sites' extents on a node's disk.
//
// Each extent is one sparse file, and whole extents are evicted in LRU order. Nothing is fsynced:
// the index and the checksums are in memory, and a restart discards the files. Every read is
// verified, and a failed read removes the extent.
package cache

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/extent/block"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

const (
	// maxEntryCount bounds the index, at about 250 bytes per entry and 8 per block.
	maxEntryCount = 1 << 19
	// directoryCount spreads file creation, which locks the directory.
	directoryCount = 16
)

// Cache is safe for concurrent use. Its user bounds its bytes by calling Evict.
type Cache struct {
	// directory belongs to this instance alone.
	directory string
	logger    *slog.Logger
	cleanup   sync.WaitGroup
	byteCount atomic.Int64

	mutex          sync.Mutex
	entries        *simplelru.LRU[block.ID, *entry]
	lastFileNumber uint64
}

// entry is guarded by Cache.mutex, except for fileNumber, which is constant and never reused.
type entry struct {
	fileNumber uint64
	blocks     []blockState
	byteCount  int64
}

type blockState struct {
	checksum uint32
	// isPresent is set after the block is written to the file.
	isPresent bool
}

// Open returns an empty cache in directory, and deletes that directory's content in the background.
func Open(directory string, logger *slog.Logger) (*Cache, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	leftovers, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	cache := &Cache{logger: logger}
	if cache.entries, err = simplelru.NewLRU[block.ID, *entry](math.MaxInt, nil); err != nil {
		return nil, err
	}
	if cache.directory, err = os.MkdirTemp(directory, ""); err != nil {
		return nil, err
	}
	for index := range directoryCount {
		if err := os.Mkdir(filepath.Join(cache.directory, strconv.Itoa(index)), 0o700); err != nil {
			return nil, err
		}
	}
	cache.cleanup.Go(func() {
		for _, leftover := range leftovers {
			if err := os.RemoveAll(filepath.Join(directory, leftover.Name())); err != nil {
				logger.Warn("cannot delete the previous site cache", "error", err)
			}
		}
	})
	return cache, nil
}

// Close waits for the deletion that Open started.
func (cache *Cache) Close() { cache.cleanup.Wait() }

// GetByteCount returns the size of the cached blocks.
func (cache *Cache) GetByteCount() int64 { return cache.byteCount.Load() }

func (cache *Cache) getPath(target *entry) string {
	return filepath.Join(cache.directory, strconv.FormatUint(target.fileNumber%directoryCount, 10), strconv.FormatUint(target.fileNumber, 10))
}

// GetPresence reports for each block of blocks whether it is cached, and counts as a use.
func (cache *Cache) GetPresence(id block.ID, blocks block.Range) []bool {
	isPresent := make([]bool, blocks.GetCount())
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if found, isFound := cache.entries.Get(id); isFound && int(blocks.End) <= len(found.blocks) {
		for position, state := range found.blocks[blocks.First:blocks.End] {
			isPresent[position] = state.isPresent
		}
	}
	return isPresent
}

// Read fills and verifies run. It returns false unless all of its blocks are cached.
func (cache *Cache) Read(extent *pb.Extent, run block.Run) bool {
	id, blocks := block.GetID(extent), run.GetRange()
	found := cache.copyChecksums(id, run)
	if found == nil {
		return false
	}
	file, err := os.Open(cache.getPath(found))
	if err == nil {
		defer file.Close()
		if _, err = file.ReadAt(run.Data, blocks.GetOffset()); err == nil {
			err = run.Verify(extent, blocks)
		}
	}
	if err != nil {
		// A missing file is a concurrent eviction.
		if !errors.Is(err, fs.ErrNotExist) {
			cache.logger.Warn("discarding an unreadable cached extent", "extent", id, "error", err)
		}
		cache.Remove(id)
	}
	return err == nil
}

// copyChecksums fills run.Checksums. It returns nil unless all blocks of run are cached.
func (cache *Cache) copyChecksums(id block.ID, run block.Run) *entry {
	blocks := run.GetRange()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	found, isFound := cache.entries.Get(id)
	if !isFound || int(blocks.End) > len(found.blocks) {
		return nil
	}
	for position, state := range found.blocks[blocks.First:blocks.End] {
		if !state.isPresent {
			return nil
		}
		run.Checksums[position] = state.checksum
	}
	return found
}

// Write adds verified blocks of extent.
func (cache *Cache) Write(extent *pb.Extent, run block.Run) error {
	id := block.GetID(extent)
	target, evicted := cache.getOrAddEntry(extent)
	cache.deleteFile(evicted)
	if int(run.GetRange().End) > len(target.blocks) {
		return fmt.Errorf("extent %v is cached with %d blocks, but has length %d", id, len(target.blocks), extent.Length)
	}
	file, err := os.OpenFile(cache.getPath(target), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.WriteAt(run.Data, run.GetRange().GetOffset())
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		cache.Remove(id)
	}
	if !cache.markPresent(target, extent, run) {
		cache.deleteFile(target)
	}
	return err
}

func (cache *Cache) getOrAddEntry(extent *pb.Extent) (target, evicted *entry) {
	id := block.GetID(extent)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if found, isFound := cache.entries.Get(id); isFound {
		return found, nil
	}
	if cache.entries.Len() == maxEntryCount {
		_, evicted, _ = cache.entries.RemoveOldest()
		cache.byteCount.Add(-evicted.byteCount)
	}
	cache.lastFileNumber++
	target = &entry{fileNumber: cache.lastFileNumber, blocks: make([]blockState, block.GetCoveringRange(0, extent.Length).End)}
	cache.entries.Add(id, target)
	return target, evicted
}

// markPresent returns false if target was removed during the write.
func (cache *Cache) markPresent(target *entry, extent *pb.Extent, run block.Run) bool {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if current, _ := cache.entries.Peek(block.GetID(extent)); current != target {
		return false
	}
	for position, checksum := range run.Checksums {
		index := run.First + uint32(position)
		if !target.blocks[index].isPresent {
			length := block.Range{First: index, End: index + 1}.GetLength(extent.Length)
			target.byteCount += length
			cache.byteCount.Add(length)
		}
		target.blocks[index] = blockState{checksum, true}
	}
	return true
}

// Remove deletes the cached blocks of id.
func (cache *Cache) Remove(id block.ID) {
	cache.mutex.Lock()
	removed, isFound := cache.entries.Peek(id)
	if isFound {
		cache.entries.Remove(id)
		cache.byteCount.Add(-removed.byteCount)
	}
	cache.mutex.Unlock()
	cache.deleteFile(removed)
}

// Evict removes the least recently used extents until byteCount bytes are freed or none is left.
func (cache *Cache) Evict(byteCount int64) {
	for targetBytes := cache.GetByteCount() - byteCount; cache.GetByteCount() > targetBytes; {
		cache.mutex.Lock()
		id, _, isFound := cache.entries.GetOldest()
		cache.mutex.Unlock()
		if !isFound {
			return
		}
		cache.Remove(id)
	}
}

// deleteFile accepts a nil entry.
func (cache *Cache) deleteFile(removed *entry) {
	if removed == nil {
		return
	}
	if err := os.Remove(cache.getPath(removed)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		cache.logger.Warn("cannot delete a cached extent", "error", err)
	}
}
