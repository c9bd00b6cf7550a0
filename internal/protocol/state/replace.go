package state

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// replaceSlices needs no version check: extents are immutable, so a range that still maps to the bytes
// of a source has the same content in the copy.
func (edit *change) replaceSlices(inode *pb.Inode, operation *pb.ReplaceSlices) error {
	if inode.Epoch != operation.Epoch {
		return errConflict
	}
	edit.loadPages(inode, operation.Sources, fragment.MaxFileSize)
	var replacements []*pb.Slice
	var copyOffset uint32
	for _, source := range operation.Sources {
		for _, current := range fragment.ClipSlices(inode.Slices, source.FileOffset, fragment.GetSliceEnd(source)) {
			distance := uint32(current.FileOffset - source.FileOffset)
			if fragment.GetExtentID(current.Extent) == fragment.GetExtentID(source.Extent) && current.ExtentOffset == source.ExtentOffset+distance {
				replacements = appendMerged(replacements, &pb.Slice{
					FileOffset: current.FileOffset, Length: current.Length, ExtentOffset: copyOffset + distance, Extent: operation.Extent,
				})
			}
		}
		copyOffset += source.Length
	}
	return edit.patchSlices(inode, &pb.SlicePatch{RetainedSize: fragment.MaxFileSize, Slices: replacements})
}

// appendMerged appends next to slices of the same extent, or extends their last one in place.
func appendMerged(slices []*pb.Slice, next *pb.Slice) []*pb.Slice {
	if len(slices) > 0 {
		if last := slices[len(slices)-1]; fragment.GetSliceEnd(last) == next.FileOffset && last.ExtentOffset+last.Length == next.ExtentOffset {
			last.Length += next.Length
			return slices
		}
	}
	return append(slices, next)
}
