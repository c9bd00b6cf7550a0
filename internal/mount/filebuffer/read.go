package filebuffer

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// A region is fragmented if it has more than maxSmallSlices slices below smallSliceLength.
	regionLength     = 4 << 20
	smallSliceLength = 256 << 10
	maxSmallSlices   = 64
)

// ListSlices returns the slices of the file in [start, end): those of base, overlaid by the buffer's.
func (buffer *Buffer) ListSlices(base *pb.Inode, start, end uint64) []*pb.Slice {
	committed := fragment.ClipSlices(base.Slices, start, end)
	if len(buffer.slices) == 0 {
		return committed
	}
	return fragment.PatchSlices(committed, &pb.SlicePatch{RetainedSize: end, Slices: fragment.ClipSlices(buffer.slices, start, end)})
}

// Read fills output from offset with what is in memory: the resident bytes, inlineContent and the
// zeros of holes. It returns the length of the read, and the slices that the caller must still copy
// from their extents.
func (buffer *Buffer) Read(base *pb.Inode, inlineContent, output []byte, offset uint64) (length int, stored []*pb.Slice) {
	end := offset + min(uint64(len(output)), max(buffer.GetSize(base), offset)-offset)
	fillGap := func(from, to uint64) {
		gap := output[from-offset : to-offset]
		clear(gap[copy(gap, inlineContent[min(from, uint64(len(inlineContent))):]):])
	}
	position, covering := offset, buffer.ListSlices(base, offset, end)
	stored = covering[:0]
	for _, slice := range covering {
		fillGap(position, slice.FileOffset)
		position = fragment.GetSliceEnd(slice)
		if data, isResident := buffer.resident[slice.Extent]; isResident {
			copy(output[slice.FileOffset-offset:position-offset], data[slice.ExtentOffset:])
		} else {
			stored = append(stored, slice)
		}
	}
	fillGap(position, end)
	return int(end - offset), stored
}

// Range is the bytes [Start, End) of a file.
type Range struct{ Start, End uint64 }

// ListFragmentedRanges returns the ranges that should be read and written again, because the buffer
// leaves too many small slices in them.
func (buffer *Buffer) ListFragmentedRanges(base *pb.Inode) []Range {
	var ranges []Range
	var regionEnd uint64
	for _, written := range buffer.slices {
		if written.FileOffset < regionEnd {
			continue
		}
		regionStart := written.FileOffset / regionLength * regionLength
		regionEnd = regionStart + regionLength
		var covering Range
		smallCount := 0
		for _, slice := range buffer.ListSlices(base, regionStart, regionEnd) {
			if slice.Length < smallSliceLength {
				if smallCount++; smallCount == 1 {
					covering.Start = slice.FileOffset
				}
				covering.End = fragment.GetSliceEnd(slice)
			}
		}
		if smallCount > maxSmallSlices {
			ranges = append(ranges, covering)
		}
	}
	return ranges
}
