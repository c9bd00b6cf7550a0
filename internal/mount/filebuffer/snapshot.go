package filebuffer

import (
	"bytes"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Snapshot is the content of a file at one instant. It refers to extents, and does not keep them from being freed.
type Snapshot struct {
	base          *pb.Inode
	inlineContent []byte
	// overlay has no resident bytes.
	overlay Buffer
}

// TakeSnapshot returns what Read would read now. It does not change an empty buffer.
func (buffer *Buffer) TakeSnapshot(base *pb.Inode, inlineContent []byte) *Snapshot {
	if buffer.open != nil {
		buffer.isOpenShared = true
	}
	return &Snapshot{base, inlineContent, Buffer{slices: slices.Clone(buffer.slices), size: buffer.size, mtimeNs: buffer.mtimeNs}}
}

// WithContent returns snapshot with the inline bytes of base, or nil if base has another version.
func (snapshot *Snapshot) WithContent(base *pb.Inode, inlineContent []byte) *Snapshot {
	if base.DataVersion != snapshot.base.DataVersion || base.Size != snapshot.base.Size {
		return nil
	}
	return &Snapshot{base, inlineContent, snapshot.overlay}
}

// ReadSnapshot is Read for an earlier snapshot of the file of buffer.
func (buffer *Buffer) ReadSnapshot(snapshot *Snapshot, output []byte, offset uint64) (length int, stored []*pb.Slice) {
	overlay := snapshot.overlay
	overlay.resident = buffer.resident
	return overlay.Read(snapshot.base, snapshot.inlineContent, output, offset)
}

// IsSameVersion reports whether the file is known to be unchanged between the two snapshots.
func (snapshot *Snapshot) IsSameVersion(other *Snapshot) bool {
	return snapshot.base.DataVersion == other.base.DataVersion && snapshot.base.Size == other.base.Size && !snapshot.overlay.IsDirty() && !other.overlay.IsDirty()
}

// HasSameBytes reports whether a read of span has the same length in both snapshots, and takes each byte from the same source.
func (snapshot *Snapshot) HasSameBytes(other *Snapshot, span Range) bool {
	getEnd := func(of *Snapshot) uint64 { return max(min(of.overlay.GetSize(of.base), span.End), span.Start) }
	getInline := func(of *Snapshot) []byte {
		length := uint64(len(of.inlineContent))
		return of.inlineContent[min(span.Start, length):min(span.End, length)]
	}
	return getEnd(snapshot) == getEnd(other) && bytes.Equal(getInline(snapshot), getInline(other)) &&
		slices.EqualFunc(snapshot.overlay.ListSlices(snapshot.base, span.Start, span.End), other.overlay.ListSlices(other.base, span.Start, span.End), isSameSlice)
}

func isSameSlice(first, second *pb.Slice) bool {
	return first.FileOffset == second.FileOffset && first.Length == second.Length && first.ExtentOffset == second.ExtentOffset &&
		fragment.GetExtentID(first.Extent) == fragment.GetExtentID(second.Extent)
}
