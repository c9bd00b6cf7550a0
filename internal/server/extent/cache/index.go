package cache

import (
	"bytes"
	"math/bits"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

// The first byte of an index key. The rest of the key is big-endian uint64 values.
const (
	prefixState     = 'm' // -> CacheState
	prefixChunk     = 'c' // extent ID, chunk index -> CacheChunk
	prefixRecord    = 'r' // fragment -> CacheChunk
	prefixQueue     = 'q' // CacheQueue, time -> the key of a chunk
	prefixLiveCount = 's' // segment -> number of chunks in it
	prefixGarbage   = 'g' // position -> length
)

const (
	queueGhost       = pb.CacheQueue_CACHE_QUEUE_GHOST
	queueSpeculative = pb.CacheQueue_CACHE_QUEUE_SPECULATIVE
	queueAhead       = pb.CacheQueue_CACHE_QUEUE_AHEAD
	queueReadOnce    = pb.CacheQueue_CACHE_QUEUE_READ_ONCE
	queueReused      = pb.CacheQueue_CACHE_QUEUE_REUSED
	queueRecord      = pb.CacheQueue_CACHE_QUEUE_RECORD
	queueCount       = int(queueRecord) + 1
)

// chunkKey is the key of a chunk's row, and the value of its queue entry.
type chunkKey []byte

func (key chunkKey) MarshalVT() ([]byte, error) { return key, nil }

func (key *chunkKey) UnmarshalVT(value []byte) error {
	*key = bytes.Clone(value)
	return nil
}

// GetDiskBytes returns the space that length bytes take in the cache.
func GetDiskBytes(length int64) int64 { return (length + pageLength - 1) &^ (pageLength - 1) }

// getQueueBytes returns the disk space of chunk, or for a ghost the space that its read blocks had.
func getQueueBytes(chunk *pb.CacheChunk) int64 {
	blocks := chunk.PresentBlocks
	if chunk.InlineContent != nil {
		return GetRecordBytes(len(chunk.InlineContent))
	}
	if chunk.Queue == queueRecord {
		return GetDiskBytes(int64(chunk.Length))
	}
	if chunk.Queue == queueGhost {
		blocks = chunk.ReadBlocks
	}
	byteCount := int64(bits.OnesCount32(blocks)) * block.Size
	if end := int64(bits.Len32(blocks)) * block.Size; end > int64(chunk.Length) {
		byteCount -= end - GetDiskBytes(int64(chunk.Length))
	}
	return byteCount
}

// indexUpdate is an atomic change of the index and its counters.
type indexUpdate struct {
	rows.Batch
	state   *pb.CacheState
	nowNs   uint64
	garbage []segmentRange
}

func (cache *Cache) updateIndex(build func(*indexUpdate)) error {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.updateIndexLocked(build)
}

// updateIndexLocked commits the changes that build makes, without syncing them.
func (cache *Cache) updateIndexLocked(build func(*indexUpdate)) error {
	update := &indexUpdate{Batch: rows.NewBatch(cache.index), state: cache.state.Load().CloneVT(), nowNs: cache.getTimeNs()}
	defer update.Close()
	if build(update); update.IsEmpty() {
		return update.Err
	}
	update.SetRow(rows.MakeKey(prefixState), update.state)
	if err := update.Commit(); err != nil {
		return err
	}
	cache.state.Store(update.state)
	cache.hasUnsyncedUpdates.Store(true)
	cache.addGarbageLocked(update.garbage...)
	return nil
}

// findChunk returns the row at key, or nil if it is absent or unreadable. It needs no mutex.
func (cache *Cache) findChunk(key chunkKey) *pb.CacheChunk {
	chunk := &pb.CacheChunk{}
	if isFound, err := rows.Get(cache.index, key, chunk); !isFound || err != nil {
		return nil
	}
	return chunk
}

// getChunk returns the row at key, or nil.
func (update *indexUpdate) getChunk(key chunkKey) *pb.CacheChunk {
	chunk := &pb.CacheChunk{}
	if !update.GetRow(key, chunk) {
		return nil
	}
	return chunk
}

// enqueueChunk stores a chunk that is in no queue at the end of chunk.Queue.
func (update *indexUpdate) enqueueChunk(key chunkKey, chunk *pb.CacheChunk) {
	update.state.LastTimeNs = max(update.state.LastTimeNs+1, update.nowNs)
	chunk.TimeNs = update.state.LastTimeNs
	update.SetRow(key, chunk)
	update.SetRow(rows.MakeKey(prefixQueue, uint64(chunk.Queue), chunk.TimeNs), key)
	update.state.QueueBytes[chunk.Queue] += getQueueBytes(chunk)
}

// dequeueChunk precedes each change of a chunk. The caller enqueues it again or deletes its row.
func (update *indexUpdate) dequeueChunk(chunk *pb.CacheChunk) {
	update.DeleteRow(rows.MakeKey(prefixQueue, uint64(chunk.Queue), chunk.TimeNs))
	update.state.QueueBytes[chunk.Queue] -= getQueueBytes(chunk)
}

// removeChunk deletes the row of chunk, and queues its space for Reclaim.
func (update *indexUpdate) removeChunk(key chunkKey, chunk *pb.CacheChunk) {
	update.dequeueChunk(chunk)
	update.DeleteRow(key)
	if hasSegmentSpace(chunk) {
		update.freeSpace(chunk)
	}
}

func (update *indexUpdate) removeChunkIfPresent(key chunkKey) {
	if chunk := update.getChunk(key); chunk != nil {
		update.removeChunk(key, chunk)
	}
}

// hasSegmentSpace accepts nil.
func hasSegmentSpace(chunk *pb.CacheChunk) bool {
	return chunk.GetQueue() != queueGhost && chunk.InlineContent == nil
}

// findOldestLocked returns the first entry of queue, or nil.
func (cache *Cache) findOldestLocked(queue pb.CacheQueue) (oldest chunkKey, timeNs uint64, err error) {
	start, end := rows.MakeKey(prefixQueue, uint64(queue), cache.queueStarts[queue]), rows.MakeKey(prefixQueue, uint64(queue)+1)
	err = rows.Visit(cache.index, start, end, func(entryKey []byte, key *chunkKey) bool {
		oldest, timeNs = *key, rows.GetKeyValue(entryKey, 1)
		cache.queueStarts[queue] = timeNs
		return false
	})
	return oldest, timeNs, err
}
