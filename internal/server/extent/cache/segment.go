package cache

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

const (
	// pageLength aligns the chunks, so that punching one returns all of its space.
	pageLength = 4096
	// Segment n has the positions from n*segmentLength on.
	segmentLength = 256 << 20
)

// segmentRange is the positions [start, end) of one segment.
type segmentRange struct{ start, end uint64 }

func getSegmentRange(chunk *pb.CacheChunk) segmentRange {
	return segmentRange{chunk.Position, chunk.Position + uint64(GetDiskBytes(int64(chunk.Length)))}
}

func (cache *Cache) getSegmentDirectory() string { return filepath.Join(cache.directory, "segments") }

func (cache *Cache) getSegmentPath(segment uint64) string {
	return filepath.Join(cache.getSegmentDirectory(), fmt.Sprintf("%012d", segment))
}

// accessSegment calls access with the file and the offset of position.
func (cache *Cache) accessSegment(position uint64, flags int, access func(file *os.File, offset int64) error) error {
	file, err := os.OpenFile(cache.getSegmentPath(position/segmentLength), flags, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(access(file, int64(position%segmentLength)), file.Close())
}

// allocateChunk returns a chunk with space for length bytes, which is in no queue. Its absent blocks stay holes.
func (update *indexUpdate) allocateChunk(length uint32) *pb.CacheChunk {
	chunk := &pb.CacheChunk{Position: update.state.EndPosition, Length: length, Checksums: make([]uint32, block.GetCoveringRange(0, length).End)}
	if segmentEnd := (chunk.Position/segmentLength + 1) * segmentLength; getSegmentRange(chunk).end >= segmentEnd {
		update.addGarbage(segmentRange{chunk.Position, segmentEnd}) // Reclaim then checks whether the segment is empty.
		chunk.Position = segmentEnd
	}
	update.state.EndPosition = getSegmentRange(chunk).end
	update.AddNumber(rows.MakeKey(prefixLiveCount, chunk.Position/segmentLength), +1)
	return chunk
}

func (update *indexUpdate) freeSpace(chunk *pb.CacheChunk) {
	update.AddNumber(rows.MakeKey(prefixLiveCount, chunk.Position/segmentLength), -1)
	update.addGarbage(getSegmentRange(chunk))
}

func (update *indexUpdate) addGarbage(garbage segmentRange) {
	update.SetRow(rows.MakeKey(prefixGarbage, garbage.start), rows.Number(garbage.end-garbage.start))
	update.garbage = append(update.garbage, garbage)
}

func (cache *Cache) addGarbageLocked(ranges ...segmentRange) {
	for _, garbage := range ranges {
		cache.garbage, cache.garbageBytes = append(cache.garbage, garbage), cache.garbageBytes+int64(garbage.end-garbage.start)
	}
}

func (cache *Cache) loadGarbage() error {
	return rows.Visit(cache.index, rows.MakeKey(prefixGarbage), rows.MakeKey(prefixGarbage+1), func(key []byte, length *rows.Number) bool {
		start := rows.GetKeyValue(key, 0)
		cache.addGarbageLocked(segmentRange{start, start + uint64(*length)})
		return true
	})
}

// truncateSegments deletes the bytes from endPosition on, whose rows were lost in a crash.
func (cache *Cache) truncateSegments(endPosition uint64) error {
	entries, err := os.ReadDir(cache.getSegmentDirectory())
	for _, entry := range entries {
		path := filepath.Join(cache.getSegmentDirectory(), entry.Name())
		if segment, parseErr := strconv.ParseUint(entry.Name(), 10, 64); parseErr != nil || segment > endPosition/segmentLength {
			err = errors.Join(err, os.RemoveAll(path))
		} else if segment == endPosition/segmentLength {
			err = errors.Join(err, os.Truncate(path, int64(endPosition%segmentLength)))
		}
	}
	return err
}

// Reclaim returns the disk space of evicted chunks to the file system.
func (cache *Cache) Reclaim() error {
	cache.reclaimMutex.Lock()
	defer cache.reclaimMutex.Unlock()
	return cache.reclaimLocked()
}

// reclaimLocked requires reclaimMutex.
func (cache *Cache) reclaimLocked() error {
	cache.mutex.Lock()
	garbage := cache.garbage
	cache.garbage, cache.garbageBytes = nil, 0
	cache.mutex.Unlock()
	if len(garbage) == 0 {
		return nil
	}
	var emptySegments []uint64
	for _, hole := range mergeRanges(garbage) {
		isEmpty, err := cache.deallocateRange(hole)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			cache.mutex.Lock()
			defer cache.mutex.Unlock()
			cache.addGarbageLocked(garbage...)
			return err
		}
		if isEmpty {
			emptySegments = append(emptySegments, hole.start/segmentLength)
		}
	}
	return cache.updateIndex(func(update *indexUpdate) {
		for _, reclaimed := range garbage {
			update.DeleteRow(rows.MakeKey(prefixGarbage, reclaimed.start))
		}
		for _, segment := range emptySegments {
			update.DeleteRow(rows.MakeKey(prefixLiveCount, segment))
		}
	})
}

// mergeRanges sorts ranges, and returns them with the adjacent ones joined. None crosses the end of a segment.
func mergeRanges(ranges []segmentRange) (merged []segmentRange) {
	slices.SortFunc(ranges, func(left, right segmentRange) int { return cmp.Compare(left.start, right.start) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && merged[last].end == next.start && next.start%segmentLength != 0 {
			merged[last].end = next.end
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// deallocateRange punches hole, or deletes its segment if that is complete and empty.
func (cache *Cache) deallocateRange(hole segmentRange) (isEmpty bool, err error) {
	segment := hole.start / segmentLength
	if segment < cache.state.Load().EndPosition/segmentLength {
		var liveCount rows.Number
		if _, err := rows.Get(cache.index, rows.MakeKey(prefixLiveCount, segment), &liveCount); err != nil {
			return false, err
		} else if liveCount == 0 {
			return true, os.Remove(cache.getSegmentPath(segment))
		}
	}
	return false, cache.accessSegment(hole.start, os.O_WRONLY, func(file *os.File, offset int64) error {
		return diskio.PunchHole(file, offset, int64(hole.end-hole.start))
	})
}
