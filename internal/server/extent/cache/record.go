package cache

import (
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

const (
	maxRecordLength = segmentLength / 4
	// A record of up to maxInlineRecordLength is part of its index row. In a segment it would cost a page, a system call and
	// two index updates. inlineRowBytes is the size of such a row and its queue entry, besides the content.
	maxInlineRecordLength = 2 << 10
	inlineRowBytes        = 128
)

// GetRecordBytes returns the space that a record of length bytes takes in the cache.
func GetRecordBytes(length int) int64 {
	if length <= maxInlineRecordLength {
		return int64(length) + inlineRowBytes
	}
	return GetDiskBytes(int64(length))
}

// getRecordExtent returns the extent as which a record is checksummed.
func getRecordExtent(fragment uint64, length uint32) *pb.Extent {
	return &pb.Extent{Sequence: fragment, Length: length}
}

// WriteRecords replaces the record of each fragment. The caller has reserved their space.
func (cache *Cache) WriteRecords(records []*pb.CacheRecord) error {
	var inlined []*pb.CacheRecord
	for _, record := range records {
		if length := len(record.Content); length == 0 || length > maxRecordLength {
			return fmt.Errorf("record length %d is not in [1, %d]", length, maxRecordLength)
		} else if length <= maxInlineRecordLength {
			inlined = append(inlined, record)
		} else if err := cache.writeLongRecord(record.Fragment, record.Content); err != nil {
			return err
		}
	}
	defer cache.requestCheckpoint()
	return cache.updateIndex(func(update *indexUpdate) {
		for _, record := range inlined {
			key := rows.MakeKey(prefixRecord, record.Fragment)
			update.removeChunkIfPresent(key)
			update.enqueueChunk(key, &pb.CacheChunk{Queue: queueRecord, Length: uint32(len(record.Content)), PresentBlocks: 1, InlineContent: record.Content})
		}
	})
}

func (cache *Cache) writeLongRecord(fragment uint64, content []byte) error {
	key, extent := rows.MakeKey(prefixRecord, fragment), getRecordExtent(fragment, uint32(len(content)))
	allocate := func(update *indexUpdate) *pb.CacheChunk {
		update.removeChunkIfPresent(key)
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
	content := observed.InlineContent
	if content == nil {
		content = make([]byte, observed.Length)
		run := block.NewEmptyRun(block.GetCoveringRange(0, observed.Length), content)
		if !cache.readRun(key, observed, 0, getRecordExtent(fragment, observed.Length), run) {
			return nil
		}
	}
	cache.updateOrLog(func(update *indexUpdate) {
		if chunk := update.getChunk(key); chunk != nil {
			update.dequeueChunk(chunk)
			update.enqueueChunk(key, chunk)
		}
	})
	return content
}
