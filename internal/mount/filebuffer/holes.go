package filebuffer

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// blockLength is the unit of holes. Programs such as tar rely on their ends being aligned as on a disk.
	blockLength = 4096
	// maxSummedSlices bounds the cost of GetAllocatedBytes. A file with more slices counts as dense.
	maxSummedSlices = 256
)

func roundDown(offset uint64) uint64 { return offset / blockLength * blockLength }

func roundUp(offset uint64) uint64 { return roundDown(offset + blockLength - 1) }

// FindData returns the first range of blocks with data that ends after offset, clipped to offset and to
// the size of the file. It is empty if there is none.
func (buffer *Buffer) FindData(base *pb.Inode, offset uint64) Range {
	size, data := buffer.GetSize(base), Range{End: roundUp(uint64(base.InlineLength))}
	if offset >= size {
		return Range{}
	}
	for _, slice := range buffer.ListSlices(base, roundDown(offset), size) {
		if start := roundDown(slice.FileOffset); data.End <= offset {
			data.Start = start
		} else if start > data.End {
			break
		}
		data.End = max(data.End, roundUp(fragment.GetSliceEnd(slice)))
	}
	if data.End <= offset {
		return Range{}
	}
	return Range{max(data.Start, offset), min(data.End, size)}
}

// GetAllocatedBytes returns the size of the file without its holes, or more.
func (buffer *Buffer) GetAllocatedBytes(base *pb.Inode) uint64 {
	size, storedBytes := buffer.GetSize(base), uint64(base.InlineLength)
	if base.OmittedSliceCount > 0 || len(base.Slices)+len(buffer.slices) > maxSummedSlices {
		return size
	}
	layers := [][]*pb.Slice{base.Slices, buffer.slices}
	if buffer.hasHoles {
		layers = [][]*pb.Slice{buffer.ListSlices(base, 0, size)}
	}
	for _, fileSlices := range layers {
		for _, slice := range fileSlices {
			storedBytes += uint64(slice.Length)
		}
	}
	return min(storedBytes, size)
}
