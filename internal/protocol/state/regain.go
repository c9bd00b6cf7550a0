package state

import (
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A truncated file may regain its size and its stored bytes at a quota, so that an overwrite can replace what it has truncated.
// What was a hole comes back only as a hole.

// countStoredBytes returns the number of bytes in [start, end) that are in inline content of inlineLength bytes or in fileSlices.
func countStoredBytes(inlineLength uint64, fileSlices []*pb.Slice, start, end uint64) uint64 {
	inlineEnd := max(start, min(inlineLength, end))
	byteCount := inlineEnd - start
	for _, slice := range fileSlices {
		if first, last := max(slice.FileOffset, inlineEnd), min(fragment.GetSliceEnd(slice), end); first < last {
			byteCount += last - first
		}
	}
	return byteCount
}

// countAddedBytes returns the number of bytes that change stores beyond the size of file.
func countAddedBytes(file *pb.Inode, change *pb.ContentChange) uint64 {
	return countStoredBytes(uint64(len(change.InlineContent)), change.Slices, file.Size, change.Size)
}

// recordRegainableSize precedes the application of change to inode.
func (edit *change) recordRegainableSize(inode *pb.Inode, change *pb.ContentChange) {
	largestSize := max(inode.Size, inode.RegainableSize)
	switch {
	case change.Size >= largestSize:
		inode.RegainableSize, inode.RegainableHoleBytes = 0, 0
	case !edit.state.IsFormatActive(format.Version5):
	case change.Size < inode.Size:
		edit.loadPages(inode, nil, change.Size)
		inode.RegainableSize = largestSize
		inode.RegainableHoleBytes += inode.Size - change.Size - countStoredBytes(uint64(inode.InlineLength), inode.Slices, change.Size, inode.Size)
	default:
		addedHoleBytes := change.Size - inode.Size - countAddedBytes(inode, change)
		inode.RegainableHoleBytes = min(inode.RegainableHoleBytes-min(inode.RegainableHoleBytes, addedHoleBytes), largestSize-change.Size)
	}
}

// GetRegainableDataEnd returns the size up to which no quota refuses contiguous writes to file.
func GetRegainableDataEnd(file *pb.Inode) uint64 {
	return max(file.GetSize(), file.GetRegainableSize()-file.GetRegainableHoleBytes())
}

// IsExemptFromQuota reports whether no quota refuses change of file.
func IsExemptFromQuota(file *pb.Inode, change *pb.ContentChange) bool {
	return change.Size <= file.Size ||
		change.Size <= file.RegainableSize && countAddedBytes(file, change) <= GetRegainableDataEnd(file)-file.Size
}
