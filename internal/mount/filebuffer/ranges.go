package filebuffer

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxHoleLength fits Slice.length.
const maxHoleLength = 1 << 31

// ReplaceRange makes region of the file, which is at least region.End bytes long afterwards, read as shared, and as zeros between
// those. shared is sorted, and has durable extents. Inline content shows through a hole, so the caller must then
// write zeros over the result, except where shared covers it.
func (buffer *Buffer) ReplaceRange(base *pb.Inode, region Range, shared []*pb.Slice, timeNs int64) (inline Range) {
	var holes []*pb.Slice
	for _, slice := range buffer.ListSlices(base, region.Start, region.End) {
		if count := len(holes); count > 0 && fragment.GetSliceEnd(slice)-holes[count-1].FileOffset <= maxHoleLength {
			holes[count-1].Length = uint32(fragment.GetSliceEnd(slice) - holes[count-1].FileOffset)
		} else {
			holes = append(holes, &pb.Slice{FileOffset: slice.FileOffset, Length: slice.Length})
		}
	}
	buffer.slices, buffer.hasHoles = fragment.OverlaySlices(buffer.slices, fragment.OverlaySlices(holes, shared)), buffer.hasHoles || len(holes) > 0
	buffer.Extend(region.End, timeNs)
	return Range{region.Start, max(region.Start, min(region.End, uint64(base.InlineLength)))}
}

// ListGaps returns the parts of region that sorted does not cover.
func ListGaps(region Range, sorted []*pb.Slice) (gaps []Range) {
	for _, slice := range fragment.ClipSlices(sorted, region.Start, region.End) {
		if region.Start < slice.FileOffset {
			gaps = append(gaps, Range{region.Start, slice.FileOffset})
		}
		region.Start = fragment.GetSliceEnd(slice)
	}
	if region.Start < region.End {
		gaps = append(gaps, region)
	}
	return gaps
}

// splitHoles returns copies of the buffer's slices with an extent, and of the others.
func (buffer *Buffer) splitHoles() (data, holes []*pb.Slice) {
	for _, slice := range buffer.slices {
		if fragment.IsHole(slice) {
			holes = append(holes, slice)
		}
	}
	return slices.DeleteFunc(slices.Clone(buffer.slices), fragment.IsHole), holes
}
