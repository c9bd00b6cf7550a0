// Package block defines extent IDs and the checksummed blocks that extents are stored, cached and
// transferred in.
//
// The writer computes each checksum once. It covers the extent's ID and the block's index as well as
// the bytes, so a block from another extent or offset fails verification.
package block

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/zeebo/xxh3"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Size is the length of each block of an extent but the last.
const Size = 64 << 10

// ErrCorrupt means that bytes do not match their checksum.
var ErrCorrupt = errors.New("extent is corrupt")

// ErrNotFound reports that no site which was asked has an extent.
var ErrNotFound = errors.New("extent not found")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ID identifies an extent.
type ID fragment.ExtentID

// GetID returns the ID of extent.
func GetID(extent *pb.Extent) ID { return ID(fragment.GetExtentID(extent)) }

// String returns id for logs and errors.
func (id ID) String() string { return fmt.Sprintf("%016x.%d", id.Mount, id.Sequence) }

// AppendKey appends the 16-byte encoding of id to key.
func (id ID) AppendKey(key []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, id.Mount), id.Sequence)
}

// ComputeHash returns a hash of id. It is part of the disk and wire formats.
func (id ID) ComputeHash(seed uint64) uint64 {
	var key [16]byte
	return xxh3.HashSeed(id.AppendKey(key[:0]), seed)
}

// GetShard returns the shard whose replicas store id.
func (id ID) GetShard(shardCount uint32) uint32 {
	return uint32(id.ComputeHash(0) % uint64(shardCount))
}

// Range is the block indexes [First, End).
type Range struct {
	First, End uint32
}

// GetCoveringRange returns the blocks that contain the bytes [offset, offset+length).
func GetCoveringRange(offset, length uint32) Range {
	return Range{offset / Size, uint32((uint64(offset) + uint64(length) + Size - 1) / Size)}
}

// GetCount returns the number of blocks in the range.
func (blocks Range) GetCount() uint32 { return blocks.End - blocks.First }

// GetOffset returns the offset of the range's first byte in its extent.
func (blocks Range) GetOffset() int64 { return int64(blocks.First) * Size }

// GetLength returns the number of bytes that the range covers in an extent of extentLength.
func (blocks Range) GetLength(extentLength uint32) int64 {
	return min(int64(blocks.End)*Size, int64(extentLength)) - blocks.GetOffset()
}

// Split divides the range into consecutive ranges of at most maxCount blocks.
func (blocks Range) Split(maxCount uint32) []Range {
	var pieces []Range
	for first := blocks.First; first < blocks.End; first += maxCount {
		pieces = append(pieces, Range{first, min(first+maxCount, blocks.End)})
	}
	return pieces
}

// Run is consecutive blocks of one extent, from index First, with one checksum each.
type Run struct {
	First     uint32
	Data      []byte
	Checksums []uint32
}

// NewRun checksums data, which is the whole content of id.
func NewRun(id ID, data []byte) Run {
	run := Run{Data: data, Checksums: make([]uint32, (len(data)+Size-1)/Size)}
	for position := range run.Checksums {
		run.Checksums[position] = run.computeChecksum(id, position)
	}
	return run
}

// NewEmptyRun returns a run of blocks to be filled. buffer has the length of blocks.
func NewEmptyRun(blocks Range, buffer []byte) Run {
	return Run{blocks.First, buffer, make([]uint32, blocks.GetCount())}
}

// CopyFrom fills the blocks of the run that source also has. The two must overlap.
func (run Run) CopyFrom(source Run) {
	overlap := Range{max(run.First, source.First), min(run.GetRange().End, source.GetRange().End)}
	run, source = run.Slice(overlap), source.Slice(overlap)
	copy(run.Data, source.Data)
	copy(run.Checksums, source.Checksums)
}

// GetRange returns the indexes of the run's blocks.
func (run Run) GetRange() Range { return Range{run.First, run.First + uint32(len(run.Checksums))} }

// Slice returns the part of the run at blocks, which must lie within it, without copying.
func (run Run) Slice(blocks Range) Run {
	first, end := int(blocks.First-run.First), int(blocks.End-run.First)
	return Run{blocks.First, run.Data[first*Size : min(end*Size, len(run.Data))], run.Checksums[first:end]}
}

// Verify returns ErrCorrupt unless the run is exactly the given blocks of extent.
func (run Run) Verify(extent *pb.Extent, blocks Range) error {
	id := GetID(extent)
	if run.GetRange() != blocks || int64(len(run.Data)) != blocks.GetLength(extent.Length) {
		return fmt.Errorf("%w: %d bytes and %d checksums for blocks [%d, %d) of %v with length %d",
			ErrCorrupt, len(run.Data), len(run.Checksums), blocks.First, blocks.End, id, extent.Length)
	}
	for position, checksum := range run.Checksums {
		if run.computeChecksum(id, position) != checksum {
			return fmt.Errorf("%w: checksum mismatch in block %d of %v", ErrCorrupt, int(run.First)+position, id)
		}
	}
	return nil
}

func (run Run) computeChecksum(id ID, position int) uint32 {
	seed := uint32(id.ComputeHash(0)>>32) + run.First + uint32(position)
	return crc32.Update(seed, castagnoliTable, run.Data[position*Size:min((position+1)*Size, len(run.Data))])
}
