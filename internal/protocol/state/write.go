package state

import (
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// reservedSequenceCount is the number of files that one write lease on a directory can create.
const reservedSequenceCount = 1 << 14

func (edit *change) grantWriteLease(inode *pb.Inode) {
	inode.Fence++
	inode.Writer = &pb.Writer{Mount: edit.origin.GetMount(), Site: edit.origin.GetSite(), Fence: inode.Fence, IsSquashed: edit.origin.GetCredentials().GetIsSquashed()}
}

func (edit *change) acquireWrite(inode *pb.Inode, operation *pb.AcquireWrite) error {
	edit.endWriteLease(inode)
	edit.grantWriteLease(inode)
	if fragment.IsDirectory(inode.Id) {
		state, writer := edit.state, inode.Writer
		writer.HomeSite, writer.SequenceCount = state.site, reservedSequenceCount
		writer.FirstSequence = state.advanceCounter(counterLastSequence, 0, reservedSequenceCount)
		edit.addWrite(func() { state.store.Set(makeReservationKey(writer), encodeNumber(writer.FirstSequence)) })
	}
	if operation.Truncate {
		clearPrivileges(edit.origin.GetCredentials(), inode, operation.Cleared)
		return edit.changeContent(inode, &pb.ContentChange{TruncateSize: new(uint64), MtimeNs: edit.getChangeTime(inode)})
	}
	return nil
}

func makeReservationKey(writer *pb.Writer) []byte {
	return makeKey(tableReservation, writer.FirstSequence+uint64(writer.SequenceCount)-1)
}

func (edit *change) holdsWriteLease(inode *pb.Inode, fence uint64) bool {
	return inode.Writer != nil && inode.Writer.Fence == fence && inode.Writer.Mount == edit.origin.GetMount() &&
		(inode.Writer.IsSquashed || !edit.origin.GetCredentials().GetIsSquashed())
}

// isReservedBy reports whether the origin's write lease on directory has fence and reserves file.
func (edit *change) isReservedBy(directory *pb.Inode, fence, file uint64) bool {
	writer, sequence := directory.Writer, fragment.GetSequence(file)
	return edit.holdsWriteLease(directory, fence) && sequence-writer.FirstSequence < uint64(writer.SequenceCount) &&
		file == fragment.NewID(writer.HomeSite, edit.state.shard, sequence, false)
}

func (edit *change) endWriteLease(inode *pb.Inode) {
	if writer := inode.Writer; writer.GetSequenceCount() > 0 {
		edit.addWrite(func() { edit.state.store.Delete(makeReservationKey(writer)) })
	}
	inode.Writer = nil
}

func (edit *change) commitWrite(inode *pb.Inode, operation *pb.CommitWrite) error {
	if operation.ConfirmSequence != 0 {
		return edit.confirmCommit(inode.Id, operation.ConfirmSequence)
	}
	if !edit.holdsWriteLease(inode, operation.Fence) {
		return errFenced
	}
	if operation.Release {
		edit.endWriteLease(inode)
	}
	if operation.Change == nil {
		return nil
	}
	// The leader stages these extents first, but the file may have been handed over since.
	if len(ListDetachedExtents(operation.Change.Slices, edit.state.site)) > 0 {
		return errBusy
	}
	return edit.changeContent(inode, operation.Change)
}

// ListDetachedExtents returns the extents in a file's attached prefix that site does not own.
func ListDetachedExtents(fileSlices []*pb.Slice, site uint32) []*pb.Extent {
	return ListForeignExtents(fragment.ClipSlices(fileSlices, 0, fragment.AttachedLength), site)
}

// ListForeignExtents returns the extents of fileSlices that site does not own and could copy.
func ListForeignExtents(fileSlices []*pb.Slice, site uint32) []*pb.Extent {
	isOwned := func(slice *pb.Slice) bool { return slice.Extent.Site == site || slice.Extent.IsLost }
	return fragment.ListExtents(slices.DeleteFunc(slices.Clone(fileSlices), isOwned))
}

// RelocateExtents makes site the owner of extents in fileSlices, which it changes in place.
// It returns claims for the replicas that the previous owners no longer need.
func RelocateExtents(file uint64, fileSlices []*pb.Slice, extents []*pb.Extent, site uint32) []*pb.ExtentClaim {
	isListed := make(map[fragment.ExtentID]bool, len(extents))
	for _, extent := range extents {
		isListed[fragment.GetExtentID(extent)] = true
	}
	var previous []*pb.Slice
	for index, slice := range fileSlices {
		if slice.Extent.Site != site && isListed[fragment.GetExtentID(slice.Extent)] {
			previous = append(previous, slice)
			fileSlices[index] = slice.CloneVT()
			fileSlices[index].Extent.Site, fileSlices[index].Extent.IsLost = site, false
			fileSlices[index].Extent.Epoch++
		}
	}
	return listClaims(file, previous)
}

func (edit *change) adoptExtents(inode *pb.Inode, operation *pb.AdoptExtents) error {
	if inode.Epoch != operation.Epoch {
		return errConflict
	}
	extents := operation.Extents
	edit.loadAllSlices(inode)
	edit.unreferenced = append(edit.unreferenced, RelocateExtents(inode.Id, inode.Slices, extents, edit.state.site)...)
	if len(extents) == 0 || len(ListForeignExtents(inode.Slices, edit.state.site)) == 0 {
		edit.addWrite(func() { edit.state.clearGatherRequest(inode.Id) })
		if move := inode.LastMove; move.GetIsLoan() {
			inode.LastMove = &pb.MoveRecord{SourceSite: move.SourceSite, TimeNs: move.TimeNs, Reason: "kept after a loan"}
		}
	}
	return nil
}

func (edit *change) setContent(inode *pb.Inode, content []byte) {
	hadContent := inode.InlineLength > 0
	inode.InlineLength = uint32(len(content))
	edit.addWrite(func() {
		if hadContent {
			edit.state.unshareContent(inode.Id)
		}
		if key := makeRowKey(inode.Id, rowContent); len(content) == 0 {
			edit.state.store.Delete(key)
		} else {
			edit.state.store.Set(key, content)
		}
	})
}

func (edit *change) changeContent(inode *pb.Inode, content *pb.ContentChange) error {
	switch {
	case fragment.IsDirectory(inode.Id):
		return syscall.EISDIR
	case inode.Mode&syscall.S_IFMT != syscall.S_IFREG:
		return syscall.EINVAL
	case content.Size > fragment.MaxFileSize:
		return syscall.EFBIG
	}
	edit.recordRegainableSize(inode, content)
	retainedSize := content.Size
	if content.TruncateSize != nil {
		retainedSize = min(retainedSize, content.GetTruncateSize())
	}
	if content.InlineContent != nil {
		edit.setContent(inode, content.InlineContent)
	} else if retainedSize < uint64(inode.InlineLength) {
		edit.setContent(inode, edit.state.GetContent(inode.Id)[:retainedSize])
	}
	if err := edit.patchSlices(inode, &pb.SlicePatch{RetainedSize: retainedSize, Slices: fragment.MergeHoles(content.Slices, content.Holes)}); err != nil {
		return err
	}
	// The writer has already shown this ctime, and git, which records it before close(2), relies on it.
	inode.Size, inode.MtimeNs, inode.CtimeNs = content.Size, content.MtimeNs, max(inode.CtimeNs+1, content.MtimeNs)
	inode.DataVersion++
	return nil
}

// subtractExtents returns the elements of previous whose extent is not in current.
func subtractExtents(previous, current []*pb.Slice) []*pb.Slice {
	isReferenced := make(map[fragment.ExtentID]bool, len(current))
	for _, slice := range current {
		isReferenced[fragment.GetExtentID(slice.Extent)] = true
	}
	return slices.DeleteFunc(slices.Clone(previous), func(slice *pb.Slice) bool {
		return isReferenced[fragment.GetExtentID(slice.Extent)]
	})
}

func (edit *change) fenceMount(inode *pb.Inode, mount uint64) {
	if inode.Writer.GetMount() == mount {
		edit.endWriteLease(inode)
	}
	edit.revokeLocks(inode, func(lock *pb.Lock) bool { return lock.Mount == mount })
}
