package fragment

import (
	"slices"
	"sort"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// GetSliceEnd returns the file offset after slice.
func GetSliceEnd(slice *pb.Slice) uint64 { return slice.FileOffset + uint64(slice.Length) }

// ClipSlices returns the parts of sorted slices that lie in [start, end). It changes no slice.
func ClipSlices(slices []*pb.Slice, start, end uint64) []*pb.Slice {
	return appendClipped(nil, slices, start, end)
}

func appendClipped(result, slices []*pb.Slice, start, end uint64) []*pb.Slice {
	if start >= end {
		return result
	}
	first := sort.Search(len(slices), func(index int) bool { return GetSliceEnd(slices[index]) > start })
	count := sort.Search(len(slices)-first, func(index int) bool { return slices[first+index].FileOffset >= end })
	if count > 0 {
		result = append(result, slices[first:first+count]...)
		added := result[len(result)-count:]
		added[0] = clipSlice(added[0], start, end)
		added[count-1] = clipSlice(added[count-1], start, end)
	}
	return result
}

func clipSlice(slice *pb.Slice, start, end uint64) *pb.Slice {
	from, to := max(slice.FileOffset, start), min(GetSliceEnd(slice), end)
	if to-from == uint64(slice.Length) {
		return slice
	}
	return &pb.Slice{FileOffset: from, Length: uint32(to - from), ExtentOffset: slice.ExtentOffset + uint32(from-slice.FileOffset), Extent: slice.Extent}
}

// OverlaySlices returns lower with the ranges of upper replaced. Both are sorted and have no overlaps. It keeps their holes.
func OverlaySlices(lower, upper []*pb.Slice) []*pb.Slice {
	return overlayPatch(lower, &pb.SlicePatch{RetainedSize: MaxFileSize, Slices: upper})
}

// IsHole reports whether slice, which is part of a change, discards the slices in its range.
func IsHole(slice *pb.Slice) bool { return slice.Extent == nil }

// MergeHoles returns the slices and the holes of a pb.ContentChange as one sorted list.
func MergeHoles(data, holes []*pb.Slice) []*pb.Slice {
	if len(holes) == 0 {
		return data
	}
	return OverlaySlices(data, holes)
}

// PatchSlices returns the result of patch on base, which it does not change.
func PatchSlices(base []*pb.Slice, patch *pb.SlicePatch) []*pb.Slice {
	result := overlayPatch(base, patch)
	if slices.ContainsFunc(patch.Slices, IsHole) {
		return slices.DeleteFunc(result, IsHole)
	}
	return result
}

func overlayPatch(base []*pb.Slice, patch *pb.SlicePatch) []*pb.Slice {
	result := make([]*pb.Slice, 0, len(base)+2*len(patch.Slices))
	var offset uint64
	for _, slice := range patch.Slices {
		result = append(appendClipped(result, base, offset, min(slice.FileOffset, patch.RetainedSize)), slice)
		offset = GetSliceEnd(slice)
	}
	return appendClipped(result, base, offset, patch.RetainedSize)
}

// ExtentID identifies an extent as a map key.
type ExtentID struct{ Mount, Sequence uint64 }

// GetExtentID returns the ID of extent.
func GetExtentID(extent *pb.Extent) ExtentID {
	return ExtentID{extent.GetMount(), extent.GetSequence()}
}

// ListExtents returns the distinct extents of slices in order of first use.
func ListExtents(slices []*pb.Slice) []*pb.Extent {
	var extents []*pb.Extent
	seen := make(map[ExtentID]bool, len(slices))
	for _, slice := range slices {
		if id := GetExtentID(slice.Extent); !seen[id] {
			seen[id] = true
			extents = append(extents, slice.Extent)
		}
	}
	return extents
}

// ShareSlices returns copies of the slices of file that another holder can use: each extent has a claim_file.
func ShareSlices(fileSlices []*pb.Slice, file uint64) []*pb.Slice {
	shared := make([]*pb.Slice, len(fileSlices))
	for index, slice := range fileSlices {
		shared[index] = slice.CloneVT()
		shared[index].Extent.ClaimFile = GetClaimFile(slice.Extent, file)
	}
	return shared
}

// ListReplicatedExtents is ListExtents with an element for each site at which fileSlices name an extent.
func ListReplicatedExtents(fileSlices []*pb.Slice) (extents []*pb.Extent) {
	type replica struct {
		ExtentID
		site uint32
	}
	seen := make(map[replica]bool, len(fileSlices))
	for _, slice := range fileSlices {
		if key := (replica{GetExtentID(slice.Extent), slice.Extent.Site}); !seen[key] {
			seen[key] = true
			extents = append(extents, slice.Extent)
		}
	}
	return extents
}
