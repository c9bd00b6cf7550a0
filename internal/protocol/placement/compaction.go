package placement

import (
	"iter"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// minDeadBytes is the least gain for which the extents of a file are rewritten.
	minDeadBytes = 64 << 10
	// A file's extents below tinyExtentLength are merged once there are minTinyExtentCount of them.
	tinyExtentLength   = 64 << 10
	minTinyExtentCount = 64
	// maxSourceCount bounds the reads for one new extent, and the size of its log entry.
	maxSourceCount = 4096
)

// SelectCompaction returns those slices of a file that should be copied into new extents: the ones in
// extents of site that are at least minDeadPercent dead, or tiny and numerous. The copies have no dead
// bytes, so repeating the selection on an unchanged file ends.
func SelectCompaction(slices []*pb.Slice, site uint32, minDeadPercent uint64) []*pb.Slice {
	if len(slices) == 0 || len(slices) == 1 && slices[0].Length == slices[0].Extent.Length {
		return nil
	}
	liveBytes := make(map[fragment.ExtentID]uint64, len(slices))
	for _, slice := range slices {
		liveBytes[fragment.GetExtentID(slice.Extent)] += uint64(slice.Length)
	}
	// getGain returns the dead bytes of extent if they justify its rewrite, and otherwise 0.
	getGain := func(extent *pb.Extent) uint64 {
		length := uint64(extent.Length)
		if deadBytes := length - min(length, liveBytes[fragment.GetExtentID(extent)]); extent.Site == site && 100*deadBytes >= minDeadPercent*length {
			return deadBytes
		}
		return 0
	}
	isTiny := func(extent *pb.Extent) bool { return extent.Site == site && extent.Length < tinyExtentLength }
	var totalGain, tinyCount uint64
	for _, extent := range fragment.ListExtents(slices) {
		if totalGain += getGain(extent); isTiny(extent) {
			tinyCount++
		}
	}
	var selected []*pb.Slice
	for _, slice := range slices {
		if totalGain >= minDeadBytes && getGain(slice.Extent) > 0 || tinyCount >= minTinyExtentCount && isTiny(slice.Extent) {
			selected = append(selected, slice)
		}
	}
	return selected
}

// GroupIntoExtents divides slices, in order, into groups that each fit into one extent.
func GroupIntoExtents(slices []*pb.Slice) iter.Seq[[]*pb.Slice] {
	return func(yield func([]*pb.Slice) bool) {
		for remaining := slices; len(remaining) > 0; {
			count, length := 1, remaining[0].Length
			for ; count < min(len(remaining), maxSourceCount) && length+remaining[count].Length <= fragment.MaxExtentLength; count++ {
				length += remaining[count].Length
			}
			if !yield(remaining[:count]) {
				return
			}
			remaining = remaining[count:]
		}
	}
}
