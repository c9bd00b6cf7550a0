package state

import (
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// GetWriteOffset returns where write puts its bytes in inode.
func GetWriteOffset(inode *pb.Inode, write *pb.WriteThrough) uint64 {
	if write.Offset == nil {
		return inode.Size
	}
	return write.GetOffset()
}

// FitsInline reports whether the data of write can become inline content of inode, which slices would overlay.
func FitsInline(inode *pb.Inode, write *pb.WriteThrough) bool {
	return len(inode.Slices) == 0 && inode.OmittedSliceCount == 0 && GetWriteOffset(inode, write)+uint64(len(write.Data)) <= fragment.MaxInlineLength
}

// writeThrough fails with EBUSY if the file has changed since the leader chose between data and an extent.
func (edit *change) writeThrough(inode *pb.Inode, write *pb.WriteThrough) error {
	offset, extent := GetWriteOffset(inode, write), write.Extent
	content := &pb.ContentChange{
		Size: max(inode.Size, offset+uint64(len(write.Data))+uint64(extent.GetLength())), MtimeNs: edit.getChangeTime(inode),
	}
	switch {
	case write.IsAtEnd && offset != inode.Size:
		return syscall.EAGAIN
	case extent != nil && write.Epoch == inode.Epoch: // Another owner would have let the extent be freed.
		content.Slices = []*pb.Slice{{FileOffset: offset, Length: extent.Length, Extent: extent}}
	case extent == nil && FitsInline(inode, write):
		content.InlineContent = make([]byte, max(int(inode.InlineLength), int(offset)+len(write.Data)))
		copy(content.InlineContent, edit.state.GetContent(inode.Id))
		copy(content.InlineContent[offset:], write.Data)
	default:
		return syscall.EBUSY
	}
	edit.writeOffset = offset
	clearPrivileges(edit.origin.GetCredentials(), inode, write.Cleared)
	return edit.changeContent(inode, content)
}
