package cache

import (
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

const maxRecordLength = segmentLength / 4

// getRecordExtent returns the extent as which a record is checksummed.
func getRecordExtent(fragment uint64, length uint32) *pb.Extent {
	return &pb.Extent{Sequence: fragment, Length: length}
}

// WriteRecord replaces the record of fragment. The caller has reserved its space.
func (cache *Cache) WriteRecord(fragment uint64, content []byte) error {
	if len(content) == 0 || len(content) > maxRecordLength {
		return fmt.Errorf("record length %d is not in [1, %d]", len(content), maxRecordLength)
	}
	key, extent := rows.MakeKey(prefixRecord, fragment), getRecordExtent(fragment, uint32(len(content)))
	allocate := func(update *indexUpdate) *pb.CacheChunk {
		if previous := update.getChunk(key); previous != nil {
			update.removeChunk(key, previous)
		}
		chunk := update.allocateChunk(extent.Length)
		chunk.Queue = queueRecord
		update.enqueueChunk(key, chunk)
		return chunk
	}
	return cache.writeChunk(key, allocate, 0, block.NewRun(block.GetID(extent), content), func(chunk *pb.CacheChunk) { chunk.PresentBlocks = 1 })
}

// ReadRecord returns the verified record of fragment, or nil if there is none of at most maxLength bytes. It counts as a use.
func (cache *Cache) ReadRecord(fragment uint64, maxLength int) []byte {
	key := rows.MakeKey(prefixRecord, fragment)
	observed := cache.findChunk(key)
	if observed.GetPresentBlocks() == 0 || int(observed.Length) > maxLength {
		return nil
	}
	run := block.NewEmptyRun(block.GetCoveringRange(0, observed.Length), make([]byte, observed.Length))
	if !cache.readRun(key, observed, 0, getRecordExtent(fragment, observed.Length), run) {
		return nil
	}
	cache.updateOrLog(func(update *indexUpdate) {
		if chunk := update.getChunk(key); chunk != nil {
			update.dequeueChunk(chunk)
			update.enqueueChunk(key, chunk)
		}
	})
	return run.Data
}
