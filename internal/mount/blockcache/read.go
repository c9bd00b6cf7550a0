package blockcache

import (
	"cmp"
	"context"
	"fmt"
	"iter"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// maxBatchRuns bounds the runs that one read keeps in memory at a time, and so does the size of the cache.
const maxBatchRuns = 32

// piece is the part of a read that one run serves.
type piece struct {
	source *run
	isNew  bool
	// The piece has length bytes, at offset in the run's extent and at position in the read's output.
	offset           uint32
	position, length int
}

func (current piece) iterateParts() iter.Seq[[]byte] {
	return iterateFrameRange(current.source.frames, int(current.offset-current.source.offset), current.length)
}

// Read copies slices of file, which are sorted, into output, whose first byte has the file offset outputOffset.
// If vector is not nil, it must be empty, and takes the place of output for the bytes that it can
// reference. isMiss reports that the call waited for a fetch. Errors are those of the Source.
func (cache *Cache) Read(ctx context.Context, file uint64, slices []*pb.Slice, output []byte, outputOffset uint64, vector *Vector) (isMiss bool, err error) {
	var storage [4]piece
	pieces, batchBytes := storage[:0], 0
	for _, slice := range slices {
		if uint64(slice.ExtentOffset)+uint64(slice.Length) > uint64(min(slice.Extent.GetLength(), fragment.MaxExtentLength)) {
			err = fmt.Errorf("%w: slice at file offset %d exceeds its extent", extentrpc.ErrInvalid, slice.FileOffset)
		}
		position := int(slice.FileOffset - outputOffset)
		for offset, end := slice.ExtentOffset, slice.ExtentOffset+slice.Length; offset < end && err == nil; {
			from, fromOffset, fromEnd := cache.selectOrigin(slice.Extent, offset, end)
			source, isNew := cache.acquireRun(from, fromOffset, fromEnd, pb.Class_CLASS_DEMAND)
			length := min(source.end, fromEnd) - fromOffset
			pieces = append(pieces, piece{source, isNew, fromOffset, position, int(length)})
			offset, position = offset+length, position+int(length)
			if batchBytes += source.getLength(); len(pieces) == maxBatchRuns || batchBytes >= cache.maxBytes {
				err, pieces = cache.deliverPieces(ctx, file, pieces, output, vector, &isMiss), pieces[:0]
				batchBytes = 0
			}
		}
	}
	err = cmp.Or(err, cache.deliverPieces(ctx, file, pieces, output, vector, &isMiss))
	if isMiss {
		cache.missCount.Add(1)
	} else if len(slices) > 0 {
		cache.hitCount.Add(1)
	}
	return isMiss, err
}

// GetCounts returns how many calls of Read found all their bytes in memory, and how many did not.
func (cache *Cache) GetCounts() (hitCount, missCount uint64) {
	return cache.hitCount.Load(), cache.missCount.Load()
}

// deliverPieces fetches the new runs concurrently, adds each piece to vector or output, and releases the runs.
func (cache *Cache) deliverPieces(ctx context.Context, file uint64, pieces []piece, output []byte, vector *Vector, isMiss *bool) (err error) {
	for index, current := range pieces {
		switch {
		case !current.isNew:
		case index == len(pieces)-1 && ctx.Done() == nil:
			*isMiss = true
			cache.fetchRun(file, current.source)
		default:
			// Other readers may join the fetch, so it must outlive ctx.
			go cache.fetchRun(file, current.source)
		}
	}
	for _, current := range pieces {
		if err == nil {
			err = current.waitForBytes(ctx, isMiss)
		}
		if err == nil && !vector.addPiece(current, output) {
			current.copyBytes(output[current.position:])
		}
		cache.dropIfConsumed(current)
		current.source.dropReference()
	}
	return err
}

func (current piece) waitForBytes(ctx context.Context, isMiss *bool) error {
	source := current.source
	select {
	case <-source.done:
	default:
		if *isMiss = true; source.promote != nil {
			source.promote()
		}
		select {
		case <-source.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if source.err != nil {
		return source.err
	}
	// A sequential reader takes a run in many pieces, which must not count as reuse.
	if current.offset == source.offset && source.hitCount.Load() < 2 {
		source.hitCount.Add(1)
	}
	return nil
}

func (current piece) copyBytes(destination []byte) {
	for part := range current.iterateParts() {
		destination = destination[copy(destination, part):]
	}
}
