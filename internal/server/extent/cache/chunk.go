package cache

import (
	"errors"
	"iter"
	"os"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

const (
	chunkBlockCount = 16
	// useResolution spares the index an update for each read of a chunk that many machines read at once.
	useResolution = 100 * time.Millisecond
)

// chunkPart is the part of a range of blocks that lies in one chunk.
type chunkPart struct {
	key    chunkKey
	blocks block.Range
	// chunkLength is the length of the whole chunk.
	chunkLength uint32
}

func splitIntoChunks(extent *pb.Extent, blocks block.Range) iter.Seq[chunkPart] {
	return func(yield func(chunkPart) bool) {
		for index := blocks.First / chunkBlockCount; blocks.First < blocks.End; index++ {
			whole := block.Range{First: index * chunkBlockCount, End: (index + 1) * chunkBlockCount}
			part := chunkPart{
				key:    rows.MakeKey(prefixChunk, extent.Mount, extent.Sequence, uint64(index)),
				blocks: block.Range{First: blocks.First, End: min(blocks.End, whole.End)}, chunkLength: uint32(whole.GetLength(extent.Length)),
			}
			if blocks.First = part.blocks.End; !yield(part) {
				return
			}
		}
	}
}

// getFirst returns the index of the part's first block within its chunk.
func (part chunkPart) getFirst() uint32 { return part.blocks.First % chunkBlockCount }

func (part chunkPart) getMask() uint32 { return (1<<part.blocks.GetCount() - 1) << part.getFirst() }

// getPresent returns the mask of the part's blocks that chunk, which may be nil, has.
func (part chunkPart) getPresent(chunk *pb.CacheChunk) uint32 {
	if chunk.GetLength() != part.chunkLength {
		return 0
	}
	return chunk.PresentBlocks & part.getMask()
}

// GetPresence reports for each block of blocks whether it is cached.
func (cache *Cache) GetPresence(extent *pb.Extent, blocks block.Range) []bool {
	isPresent := make([]bool, 0, blocks.GetCount())
	for part := range splitIntoChunks(extent, blocks) {
		present := part.getPresent(cache.findChunk(part.key)) >> part.getFirst()
		for position := range part.blocks.GetCount() {
			isPresent = append(isPresent, present>>position&1 != 0)
		}
	}
	return isPresent
}

// Read fills and verifies run. It returns false unless all of its blocks are cached. It does not count as a use.
func (cache *Cache) Read(extent *pb.Extent, run block.Run) bool {
	for part := range splitIntoChunks(extent, run.GetRange()) {
		chunk, target := cache.findChunk(part.key), run.Slice(part.blocks)
		if part.getPresent(chunk) != part.getMask() {
			return false
		}
		if !cache.readRun(part.key, chunk, part.getFirst(), extent, target) {
			return false
		}
	}
	return true
}

// readRun fills run from block first of chunk on. It discards the chunk unless run is that of extent.
func (cache *Cache) readRun(key chunkKey, chunk *pb.CacheChunk, first uint32, extent *pb.Extent, run block.Run) (isValid bool) {
	copy(run.Checksums, chunk.Checksums[first:])
	err := cache.accessSegment(chunk.Position+uint64(first)*block.Size, os.O_RDONLY, func(file *os.File, offset int64) error {
		if _, err := file.ReadAt(run.Data, offset); err != nil {
			return err
		}
		return run.Verify(extent, run.GetRange())
	})
	if err != nil {
		cache.discardChunk(key, chunk, err)
	}
	return err == nil
}

// isSameAllocation reports whether current, which may be nil, still has the space of observed.
func isSameAllocation(current, observed *pb.CacheChunk) bool {
	return hasSegmentSpace(current) && current.Position == observed.Position
}

// discardChunk removes a chunk whose read or write has failed, unless it was evicted meanwhile.
func (cache *Cache) discardChunk(key chunkKey, observed *pb.CacheChunk, cause error) {
	cache.updateOrLog(func(update *indexUpdate) {
		if chunk := update.getChunk(key); isSameAllocation(chunk, observed) {
			cache.config.Logger.Warn("discarding a chunk of the site cache", "segment", cache.getSegmentPath(chunk.Position/segmentLength), "error", cause)
			update.removeChunk(key, chunk)
		}
	})
}

// updateOrLog is updateIndex for a change whose loss costs at most a later miss.
func (cache *Cache) updateOrLog(build func(*indexUpdate)) {
	if err := cache.updateIndex(build); err != nil {
		cache.config.Logger.Warn("cannot update the index of the site cache", "error", err)
	}
}

// Write adds verified blocks of extent, as unread ones. The caller has reserved their space.
func (cache *Cache) Write(extent *pb.Extent, run block.Run, purpose Purpose) (err error) {
	for part := range splitIntoChunks(extent, run.GetRange()) {
		written := run.Slice(part.blocks)
		allocate := func(update *indexUpdate) *pb.CacheChunk { return update.getOrAddChunk(part, purpose) }
		err = errors.Join(err, cache.writeChunk(part.key, allocate, part.getFirst(), written, func(chunk *pb.CacheChunk) {
			chunk.PresentBlocks |= part.getMask()
			markUnread(chunk, part.getMask(), purpose)
		}))
	}
	return err
}

// writeChunk writes run from block first on into the chunk that allocate returns, and then calls markPresent.
func (cache *Cache) writeChunk(key chunkKey, allocate func(*indexUpdate) *pb.CacheChunk, first uint32, run block.Run, markPresent func(*pb.CacheChunk)) error {
	var allocated *pb.CacheChunk
	if err := cache.updateIndex(func(update *indexUpdate) { allocated = allocate(update) }); err != nil {
		return err
	}
	defer cache.requestCheckpoint()
	writeErr := cache.accessSegment(allocated.Position+uint64(first)*block.Size, os.O_WRONLY|os.O_CREATE, func(file *os.File, offset int64) error {
		cache.writeMutex.Lock()
		defer cache.writeMutex.Unlock()
		_, err := file.WriteAt(run.Data, offset)
		return err
	})
	return errors.Join(writeErr, cache.updateIndex(func(update *indexUpdate) {
		switch chunk := update.getChunk(key); {
		case !isSameAllocation(chunk, allocated):
			update.addGarbage(getSegmentRange(allocated)) // Its hole may have been punched before the write.
		case writeErr != nil:
			update.removeChunk(key, chunk)
		default:
			update.dequeueChunk(chunk)
			copy(chunk.Checksums[first:], run.Checksums)
			markPresent(chunk)
			update.enqueueChunk(key, chunk)
		}
	}))
}

// getOrAddChunk returns a chunk that has space for part.
func (update *indexUpdate) getOrAddChunk(part chunkPart, purpose Purpose) *pb.CacheChunk {
	previous := update.getChunk(part.key)
	if previous.GetQueue() != queueGhost && previous.Length == part.chunkLength {
		return previous
	}
	chunk := update.allocateChunk(part.chunkLength)
	if previous != nil {
		update.removeChunk(part.key, previous)
		if previous.Length == chunk.Length {
			chunk.ReadBlocks = previous.ReadBlocks
		}
	}
	markUnread(chunk, 0, purpose)
	update.enqueueChunk(part.key, chunk)
	return chunk
}

// RecordUse records that the cached ones of blocks were read, or were requested for another purpose.
func (cache *Cache) RecordUse(extent *pb.Extent, blocks block.Range, purpose Purpose) {
	for part := range splitIntoChunks(extent, blocks) {
		observed := cache.findChunk(part.key)
		if purpose == Guess || part.getPresent(observed) == 0 {
			continue
		}
		changed := observed.CloneVT()
		markUse(changed, part.getPresent(observed), purpose)
		isSame := changed.Queue == observed.Queue && changed.UnreadBlocks == observed.UnreadBlocks && changed.ReadBlocks == observed.ReadBlocks
		if isSame && observed.TimeNs+uint64(useResolution) > cache.getTimeNs() {
			continue
		}
		cache.updateOrLog(func(update *indexUpdate) {
			if chunk := update.getChunk(part.key); part.getPresent(chunk) != 0 {
				update.dequeueChunk(chunk)
				markUse(chunk, part.getPresent(chunk), purpose)
				update.enqueueChunk(part.key, chunk)
			}
		})
	}
}

// Remove deletes the cached blocks of extent.
func (cache *Cache) Remove(extent *pb.Extent) {
	for part := range splitIntoChunks(extent, block.GetCoveringRange(0, extent.Length)) {
		if cache.findChunk(part.key) == nil {
			continue
		}
		cache.updateOrLog(func(update *indexUpdate) { update.removeChunkIfPresent(part.key) })
	}
}
