package volume

import (
	"cmp"
	"context"
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A copy is a read of the source's slices, and later a write of them into the target's buffer, each at one instant. Extents are
// immutable, so the bytes are those of the read. In between, the target's site gets a reference to each extent that lasts
// for the target's write lease. That fails if the extent has been freed since the read. See journal/clones.md.

const (
	// maxCopiedSlices bounds one copy, and so the work of its commit.
	maxCopiedSlices = 4096
	// maxCopiedForeignBytes bounds the bytes that one copy fetches from other sites, and so its duration.
	maxCopiedForeignBytes = 256 << 20
	// maxCopyAttempts bounds the races with the writers of either file.
	maxCopyAttempts = 3
)

// ErrCannotShare states that a copy has had no effect, and that the caller should read and write the bytes instead.
var ErrCannotShare = fmt.Errorf("the extents of the range cannot be shared now: %w", syscall.EOPNOTSUPP)

// CopiedRange is a range of a file at one instant. Its offsets start at 0.
type CopiedRange struct {
	Length uint64
	// MustReachEnd makes WriteCopy fail with ErrSizeChanged if the target has bytes after the copy.
	MustReachEnd bool
	// MaxTargetSize, if not 0, makes WriteCopy fail with ErrCannotShare if the target is larger.
	MaxTargetSize uint64

	// data is overlaid by slices, whose extents have a claim_file.
	data   []byte
	slices []*pb.Slice
	// fence is the target's write lease for which slices has references.
	fence uint64
}

// Shorten reduces Length to at most length.
func (copied *CopiedRange) Shorten(length uint64) {
	copied.Length = min(copied.Length, length)
	copied.data, copied.slices = copied.data[:min(uint64(len(copied.data)), length)], fragment.ClipSlices(copied.slices, 0, length)
}

// ReadForCopy returns up to length bytes from offset on. The result is empty only at the end of the file, or for a length of 0.
func (handle *Handle) ReadForCopy(ctx context.Context, offset, length uint64) (*CopiedRange, error) {
	if getMandatoryAccess(ctx, handle.state.id) != nil {
		return nil, ErrCannotShare
	}
	for range maxCopyAttempts {
		copied, inode, err := handle.readCommittedRange(ctx, offset, length)
		switch {
		case err != nil:
			return nil, err
		case copied.Length <= fragment.MaxInlineLength && (inode == nil || len(copied.slices) > 0): // A reference would cost more than the bytes.
			data := make([]byte, min(length, fragment.MaxInlineLength))
			readLength, _, err := handle.Read(ctx, data, offset)
			return &CopiedRange{Length: uint64(readLength), data: data[:readLength]}, err
		case inode != nil:
			return copied, cmp.Or(handle.checkLocks(inode), handle.verifyMappingLocks(inode), handle.volume.checkOpen())
		}
		if writer := handle.state.fileWriter.Load(); writer != nil {
			if err := writer.commitForCopy(); err != nil {
				return nil, err
			}
		}
	}
	return nil, ErrCannotShare
}

// commitForCopy saves the buffer, whose extents no other file can use before that. It does not save a part of a call.
func (writer *fileWriter) commitForCopy() error {
	writer.operation.Lock()
	defer writer.operation.Unlock()
	if writer.split.isInProgress() {
		return ErrCannotShare
	}
	return writer.commitOrDiscard(commitAndKeep)
}

// readCommittedRange returns only the length of the range, and no inode, if this mount has unsaved or partial writes.
func (handle *Handle) readCommittedRange(ctx context.Context, offset, length uint64) (copied *CopiedRange, inode *pb.Inode, err error) {
	copied = new(CopiedRange)
	var content []byte
	err = handle.volume.viewInode(ctx, handle.state.id, session.Query{Content: true}, func(view session.View, buffer *filebuffer.Buffer) {
		copied.Length = min(length, max(buffer.GetSize(view.Inode), offset)-offset)
		if buffer == &emptyBuffer || !buffer.IsDirty() && handle.state.fileWriter.Load().getPartialWriteLocked().call == nil {
			inode, content = view.Inode, view.Content
		}
	})
	if inode == nil || err != nil {
		return copied, nil, err
	}
	selected := fragment.ClipSlices(inode.Slices, offset, offset+copied.Length)
	if len(selected) > maxCopiedSlices {
		selected, copied.Length = selected[:maxCopiedSlices], selected[maxCopiedSlices].FileOffset-offset
	}
	copied.data, copied.slices = content[min(offset, uint64(len(content))):], fragment.ShareSlices(selected, inode.Id)
	for _, slice := range copied.slices {
		slice.FileOffset -= offset
	}
	copied.Shorten(copied.Length)
	return copied, inode, nil
}

// PrepareCopy takes the write lease, and gives the file's site the extents of copied. It may shorten that, but not to 0.
func (handle *Handle) PrepareCopy(ctx context.Context, copied *CopiedRange) error {
	if len(copied.slices) == 0 {
		return nil
	}
	volume := handle.volume
	var authority uint64
	err := handle.changeFile(ctx, nil, func(writer *fileWriter, _ *pb.Inode) error {
		authority, _ = writer.getAuthority()
		copied.fence = writer.Fence
		return nil
	})
	if err != nil {
		return err
	}
	_, site := volume.session.GetRetained(authority)
	site = cmp.Or(site, volume.GetSite()) // It is only a hint: the commit fetches what its owner lacks.
	var foreignBytes uint64
	for _, slice := range copied.slices {
		if slice.Extent.Site == site {
			continue
		}
		if foreignBytes >= maxCopiedForeignBytes {
			copied.Shorten(slice.FileOffset)
			break
		}
		foreignBytes += uint64(slice.Length)
	}
	if err := sealedtree.ShareExtents(&treeCluster{volume: volume, ctx: ctx}, copied.slices, handle.state.id, copied.fence, site); err != nil {
		volume.logger.Debug("cannot share extents", "path", volume.session.FormatPath(handle.state.id), "error", err)
		return ErrCannotShare // The source may have been overwritten. A read finds its new bytes, or reports the lasting cause.
	}
	state.RelocateExtents(handle.state.id, copied.slices, fragment.ListExtents(copied.slices), site)
	return nil
}

// WriteCopy writes all of copied at offset, or nothing. It follows PrepareCopy.
func (handle *Handle) WriteCopy(ctx context.Context, copied *CopiedRange, offset uint64) error {
	return handle.changeRange(ctx, offset, copied.Length, func(writer *fileWriter, base *pb.Inode) (uint64, error) {
		switch {
		case len(copied.slices) > 0 && writer.Fence != copied.fence:
			return 0, ErrCannotShare // The references may have ended with the previous lease.
		case copied.MaxTargetSize != 0 && writer.buffer.GetSize(base) > copied.MaxTargetSize:
			return 0, ErrCannotShare
		case copied.MustReachEnd && writer.buffer.GetSize(base) > offset+copied.Length:
			return 0, ErrSizeChanged
		}
		writer.replaceRangeLocked(base, copied, offset)
		return copied.Length, nil
	})
}

// ZeroRange makes length bytes at offset a hole, atomically. Unless keepsSize is set, it extends the file to their end.
func (handle *Handle) ZeroRange(ctx context.Context, offset, length uint64, keepsSize bool) error {
	if keepsSize { // No file has bytes beyond that size.
		offset = min(offset, fragment.MaxFileSize)
		length = min(length, fragment.MaxFileSize-offset)
	}
	return handle.changeRange(ctx, offset, length, func(writer *fileWriter, base *pb.Inode) (uint64, error) {
		hole := &CopiedRange{Length: length}
		if keepsSize {
			hole.Shorten(max(writer.buffer.GetSize(base), offset) - offset)
		}
		if hole.Length > 0 {
			writer.replaceRangeLocked(base, hole, offset)
			handle.state.allocatedEnd.Store(0) // st_blocks must show the hole.
		}
		return hole.Length, nil
	})
}

// changeRange is changeFile for a change of up to length bytes at offset, under the caller's mandatory locks. change returns how many it has replaced.
func (handle *Handle) changeRange(ctx context.Context, offset, length uint64, change func(*fileWriter, *pb.Inode) (uint64, error)) error {
	if err := checkFileRange(offset, length); err != nil || length == 0 {
		return err
	}
	access := getMandatoryAccess(ctx, handle.state.id)
	if access != nil {
		if err := handle.volume.commitCreates(handle.state.id); err != nil { // fetchLocks needs the file at its owner.
			return err
		}
	}
	defer access.delayLocalLocks(handle.state)()
	return handle.changeFile(ctx, nil, func(writer *fileWriter, base *pb.Inode) error {
		if err := access.checkRange(handle.volume, pb.LockType_LOCK_TYPE_EXCLUSIVE, offset, int(length)); err != nil {
			return err
		}
		changedLength, err := change(writer, base)
		if changedLength > 0 {
			NotifyWriteObserver(ctx, offset, int(changedLength))
		}
		return err
	})
}

func (writer *fileWriter) replaceRangeLocked(base *pb.Inode, copied *CopiedRange, offset uint64) {
	timeNs, shared := clock.GetWallTime().UnixNano(), make([]*pb.Slice, len(copied.slices))
	for index, slice := range copied.slices {
		shared[index] = &pb.Slice{FileOffset: offset + slice.FileOffset, Length: slice.Length, ExtentOffset: slice.ExtentOffset, Extent: slice.Extent}
	}
	inline := writer.buffer.ReplaceRange(base, filebuffer.Range{Start: offset, End: offset + copied.Length}, shared, timeNs)
	data := copied.data
	if inlineLength := inline.End - inline.Start; inlineLength > uint64(len(data)) {
		data = append(make([]byte, 0, inlineLength), data...)[:inlineLength]
	}
	for _, gap := range filebuffer.ListGaps(filebuffer.Range{End: uint64(len(data))}, copied.slices) {
		writer.writeLocked(data[gap.Start:gap.End], offset+gap.Start, timeNs)
	}
}
