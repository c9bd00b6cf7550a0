// Package filebuffer holds the uncommitted writes of one file, and reads a file through them. It
// does no I/O and is not safe for concurrent use.
//
// Written bytes are appended to an open extent, whatever their file offset, so scattered writes
// share one extent. A full extent is sealed, and stays resident until its upload is confirmed.
//
// Invariants:
//   - The buffer is an overlay on the committed inode. Applying it twice equals applying it once.
//   - A pb.Slice is immutable, and so are a sealed extent and its resident bytes.
//
// journal/client-writes.md explains the design.
package filebuffer

import (
	"slices"
	"sort"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

const (
	// An extent is sealed at an eighth of its file offset, between minExtentLength and the maximum.
	// Uploads of a small file thus start early, and a large file needs few slices.
	minExtentLength = 2 << 20
	extentDivisor   = 8
	// streamLength is the length of a contiguous range from which the rest of an extent is allocated at once.
	streamLength = 256 << 10
)

// Upload is a sealed extent with its bytes.
type Upload struct {
	Extent *pb.Extent
	// Data may be passed to transport.PutBuffer after MarkStored.
	Data []byte
}

// Buffer is the overlay of one file. The zero Buffer is empty.
type Buffer struct {
	// slices is sorted and has no overlaps. With hasHoles, some may lack an extent: see fragment.IsHole.
	slices   []*pb.Slice
	hasHoles bool
	// resident has the bytes of the open extent and of the sealed ones that are not stored yet.
	resident      map[*pb.Extent][]byte
	residentBytes int
	// open is the extent that takes new bytes until it has openLimit of them, or nil.
	open      *pb.Extent
	openLimit int
	// isOpenShared states that a Snapshot refers to the bytes of open, which must then not be overwritten.
	isOpenShared bool
	// size is the least size of the file.
	size uint64
	// mtimeNs is the time of the latest change. It is 0 exactly if the buffer is empty.
	mtimeNs int64
	// isTruncated states that the buffer replaces all committed bytes.
	isTruncated bool
}

// Truncate empties the file. The other methods then need the result of ApplyTruncation as their base.
func (buffer *Buffer) Truncate(timeNs int64) {
	buffer.slices, buffer.size, buffer.mtimeNs, buffer.isTruncated = nil, 0, timeNs, true
}

// ApplyTruncation returns the committed state of the file, without its bytes after a Truncate.
func (buffer *Buffer) ApplyTruncation(base *pb.Inode, inlineContent []byte) (*pb.Inode, []byte) {
	if !buffer.isTruncated {
		return base, inlineContent
	}
	base = base.CloneVT()
	base.Size, base.InlineLength, base.Slices, base.OmittedSliceCount = 0, 0, nil, 0
	return base, nil
}

// IsTruncated reports whether the buffer replaces all committed bytes.
func (buffer *Buffer) IsTruncated() bool { return buffer.isTruncated }

// IsDirty reports whether the buffer changes the file.
func (buffer *Buffer) IsDirty() bool { return buffer.mtimeNs != 0 }

// GetSize returns the size of the file whose committed state is base.
func (buffer *Buffer) GetSize(base *pb.Inode) uint64 { return max(base.Size, buffer.size) }

// GetModificationTime returns the time of the latest change, or 0.
func (buffer *Buffer) GetModificationTime() int64 { return buffer.mtimeNs }

// GetResidentBytes returns the number of written bytes that are held in memory.
func (buffer *Buffer) GetResidentBytes() int { return buffer.residentBytes }

// GetSliceCount returns the number of separately stored ranges.
func (buffer *Buffer) GetSliceCount() int { return len(buffer.slices) }

// Extend makes the file at least size bytes long.
func (buffer *Buffer) Extend(size uint64, timeNs int64) {
	buffer.size, buffer.mtimeNs = max(buffer.size, size), timeNs
}

// Write copies data to offset and returns the extents that this fills. newExtent returns an extent
// with a new ID and its site.
func (buffer *Buffer) Write(data []byte, offset uint64, timeNs int64, newExtent func() *pb.Extent) (sealed []Upload) {
	buffer.Extend(offset+uint64(len(data)), timeNs)
	if !buffer.isOpenShared && buffer.overwriteOpenExtent(data, offset) {
		return nil
	}
	for len(data) > 0 {
		if buffer.open == nil {
			buffer.open, buffer.isOpenShared = newExtent(), false
			buffer.openLimit = int(min(max(offset/extentDivisor/minExtentLength, 1)*minExtentLength, fragment.MaxExtentLength))
		}
		length := min(len(data), buffer.openLimit-len(buffer.resident[buffer.open]))
		buffer.appendToOpenExtent(data[:length], offset)
		data, offset = data[length:], offset+uint64(length)
		if len(buffer.resident[buffer.open]) == buffer.openLimit {
			sealed = append(sealed, buffer.Seal()...)
		}
	}
	return sealed
}

// findSlice returns the index of the first slice that ends after offset.
func (buffer *Buffer) findSlice(offset uint64) int {
	return sort.Search(len(buffer.slices), func(index int) bool { return fragment.GetSliceEnd(buffer.slices[index]) > offset })
}

func (buffer *Buffer) overwriteOpenExtent(data []byte, offset uint64) bool {
	index := buffer.findSlice(offset)
	if index == len(buffer.slices) || buffer.open == nil {
		return false
	}
	slice := buffer.slices[index]
	if slice.Extent != buffer.open || slice.FileOffset > offset || fragment.GetSliceEnd(slice) < offset+uint64(len(data)) {
		return false
	}
	copy(buffer.resident[buffer.open][uint64(slice.ExtentOffset)+offset-slice.FileOffset:], data)
	return true
}

func (buffer *Buffer) appendToOpenExtent(data []byte, offset uint64) {
	stored := buffer.resident[buffer.open]
	added := &pb.Slice{FileOffset: offset, Length: uint32(len(data)), ExtentOffset: uint32(len(stored)), Extent: buffer.open}
	if index := buffer.findSlice(offset - 1); offset > 0 && index < len(buffer.slices) {
		previous := buffer.slices[index]
		if fragment.GetSliceEnd(previous) == offset && previous.Extent == buffer.open && previous.ExtentOffset+previous.Length == added.ExtentOffset {
			added.FileOffset, added.ExtentOffset, added.Length = previous.FileOffset, previous.ExtentOffset, previous.Length+added.Length
		}
	}
	if added.Length >= streamLength && len(stored)+len(data) > cap(stored) {
		stored = append(transport.GetBuffer(buffer.openLimit)[:0], stored...)
	}
	if buffer.resident == nil {
		buffer.resident = map[*pb.Extent][]byte{}
	}
	buffer.resident[buffer.open] = append(stored, data...)
	buffer.residentBytes += len(data)

	first := buffer.findSlice(added.FileOffset)
	last := min(buffer.findSlice(fragment.GetSliceEnd(added))+1, len(buffer.slices))
	buffer.slices = slices.Replace(buffer.slices, first, last, fragment.OverlaySlices(buffer.slices[first:last], []*pb.Slice{added})...)
}

// Seal ends the open extent and returns it, if there is one.
func (buffer *Buffer) Seal() []Upload {
	if buffer.open == nil {
		return nil
	}
	upload := Upload{buffer.open, buffer.resident[buffer.open]}
	buffer.open.Length, buffer.open = uint32(len(upload.Data)), nil
	return []Upload{upload}
}

// MarkStored frees the bytes of a sealed extent, which is now durable.
func (buffer *Buffer) MarkStored(extent *pb.Extent) {
	buffer.residentBytes -= len(buffer.resident[extent])
	delete(buffer.resident, extent)
}

// BuildChange returns the change that commits the buffer. No extent may be resident.
func (buffer *Buffer) BuildChange(base *pb.Inode) *pb.ContentChange {
	change := &pb.ContentChange{Size: buffer.GetSize(base), MtimeNs: buffer.mtimeNs}
	change.Slices, change.Holes = buffer.splitHoles()
	if buffer.isTruncated {
		change.TruncateSize, change.IsReplacement = new(uint64), true
	}
	return change
}
