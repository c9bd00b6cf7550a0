package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The log entry that removes a name, or truncates a file to 0 bytes, first copies the fragment into the trash of its shard.
// The fragment itself goes on as it would without a trash. See journal/trash.md.
//
// Invariants:
//   - An entry never changes or moves, and no read, lease or handoff of a fragment depends on it.
//   - Each of its extents at this site has a row in tableTrashExtent.
//   - If it has an extent at another site, Inode.foreign_trash of its file lists it, and that file is not deleted before it.

// maxTruncatedLinkCount bounds the entries of one truncation, which has one for each name of the file.
const maxTruncatedLinkCount = 16

// copyToTrash precedes operation on inode, and adds an entry for each name whose content that destroys.
func (edit *change) copyToTrash(inode *pb.Inode, operation *pb.Operation) {
	if edit.origin.GetTrashRetentionNs() == 0 {
		return
	}
	change := operation.GetChangeLink()
	switch {
	case change.GetIsReplaced():
		edit.addTrashEntry(inode, change.Removed, pb.TrashReason_TRASH_REASON_REPLACED)
	case change.GetRemoved() != nil && change.Added == nil && !change.DetachesTree:
		edit.addTrashEntry(inode, change.Removed, pb.TrashReason_TRASH_REASON_REMOVED)
	case truncatesToZero(operation) && inode.Size > 0:
		for _, link := range inode.Links[:min(len(inode.Links), maxTruncatedLinkCount)] {
			edit.addTrashEntry(inode, link, pb.TrashReason_TRASH_REASON_TRUNCATED)
		}
	}
}

// recordExposure follows operation on inode, which had the permissions before. An entry has no record of the directories above its own, so
// their present permissions and parents decide who may read it. That is valid only for the entries after their Inode.exposure_time_ns.
func (edit *change) recordExposure(inode *pb.Inode, before permission.Attributes, operation *pb.Operation) {
	if !fragment.IsDirectory(inode.Id) || inode.Id == edit.created {
		return
	}
	const readAndSearchBits = 0o555
	after, change := permission.GetAttributes(inode), operation.GetChangeLink()
	mayAdmitMoreUsers := after.Mode&^before.Mode&readAndSearchBits != 0 || after.UID != before.UID || after.GID != before.GID || after.ACL != before.ACL
	changesParent := change.GetRemoved() != nil && change.Added != nil && change.Added.Directory != change.Removed.Directory
	if changesParent || mayAdmitMoreUsers && !before.IsGrantedToEveryone(permission.Read|permission.Search) {
		inode.ExposureTimeNs = max(inode.ExposureTimeNs, edit.timeNs)
	}
}

func truncatesToZero(operation *pb.Operation) bool {
	attributes := operation.GetSetAttributes()
	setsZeroSize := attributes != nil && attributes.Size != nil && *attributes.Size == 0
	return setsZeroSize || operation.GetAcquireWrite().GetTruncate() || operation.GetCommitWrite().GetChange().GetIsReplacement()
}

// copyAttributes returns what a restore and a check of permissions need of inode, which may be nil.
func copyAttributes(inode *pb.Inode) *pb.Inode {
	if inode == nil {
		return nil
	}
	return (&pb.Inode{
		Id: inode.Id, DataVersion: inode.DataVersion, Mode: inode.Mode, Uid: inode.Uid, Gid: inode.Gid, Rdev: inode.Rdev, Size: inode.Size,
		AtimeNs: inode.AtimeNs, MtimeNs: inode.MtimeNs, Xattrs: inode.Xattrs, InlineLength: inode.InlineLength, ExposureTimeNs: inode.ExposureTimeNs,
	}).CloneVT()
}

func (edit *change) addTrashEntry(inode *pb.Inode, link *pb.ParentLink, reason pb.TrashReason) {
	state, caller := edit.state, edit.origin.Credentials
	edit.trashEntryCount++
	entry := &pb.TrashEntry{
		Key: &pb.TrashKey{Site: state.site, Number: state.GetLastTrashNumber() + edit.trashEntryCount}, Link: link, Reason: reason,
		TimeNs: edit.timeNs, ExpiryTimeNs: edit.timeNs + edit.origin.TrashRetentionNs, Uid: caller.GetUid(), Remover: cmp.Or(caller.GetProcess(), edit.origin.Mount),
		Inode: copyAttributes(inode), Directory: copyAttributes(state.getOwnedOrPinned(link.Directory)), LockedFile: caller.GetLockedFile(),
	}
	stored := state.AddSlices(&pb.Inode{Id: inode.Id, Slices: inode.Slices, OmittedSliceCount: inode.OmittedSliceCount})
	content := &pb.TrashContent{Slices: fragment.ShareSlices(stored.Slices, inode.Id)}
	// Only an open descriptor can change a file that has lost its last name.
	sharesContent := edit.origin.SharesTrashContent && inode.InlineLength > 0 && len(inode.Links) == 1 && reason != pb.TrashReason_TRASH_REASON_TRUNCATED
	if inode.InlineLength > 0 && !sharesContent {
		content.InlineContent = state.GetContent(inode.Id)
	}
	extents := fragment.ListReplicatedExtents(content.Slices)
	// Of the names of a file, the last that is removed or the first that is truncated accounts for its extents.
	isSharedByName := len(inode.Links) > 1 && (reason != pb.TrashReason_TRASH_REASON_TRUNCATED || link != inode.Links[0])
	for _, extent := range extents {
		if extent.Site == state.site {
			entry.ExtentBytes += uint64(extent.Length)
			if isSharedByName || state.isSharedExtent(extent, inode.Id) {
				entry.SharedBytes += uint64(extent.Length)
			}
		} else if !extent.IsLost {
			entry.ForeignSites |= 1 << extent.Site
		}
	}
	if entry.ForeignSites != 0 {
		inode.ForeignTrash = append(slices.DeleteFunc(inode.ForeignTrash, state.isKnownDiscarded), entry.Key)
	}
	encodedContent := Encode(content) // Earlier writes of the change may replace the inline content.
	edit.addWrite(func() {
		number := state.advanceCounter(counterLastTrashEntry, 0, 1)
		state.store.Set(makeKey(tableTrash, number), Encode(entry))
		if len(encodedContent) > 0 {
			state.store.Set(makeKey(tableTrashContent, number), encodedContent)
		}
		if sharesContent {
			state.shareContent(inode.Id, number)
		}
		state.indexTrashEntry(entry, extents, true)
	})
}

// isSharedExtent reports whether extent, which has a claim_file, was stored for another fragment than file or has a reference of one.
func (view View) isSharedExtent(extent *pb.Extent, file uint64) bool {
	return extent.ClaimFile != file || slices.ContainsFunc(view.ListExtentReferences(extent), func(reference *pb.Reference) bool { return reference.Holder != file })
}

func (view View) getOwnedOrPinned(directory uint64) *pb.Inode {
	if owned := view.GetHeader(directory); owned != nil {
		return owned
	}
	return view.GetPin(directory).GetInode()
}

func (state *machine) isKnownDiscarded(key *pb.TrashKey) bool {
	return key.Site == state.site && state.GetTrashEntry(key.Number) == nil
}

// makeTrashNamePrefix matches the entries of link.Name or, if that is empty, all entries of link.Directory.
func makeTrashNamePrefix(link *pb.ParentLink) []byte {
	prefix := makeLinkPrefix(link)
	prefix[0] = tableTrashName
	return prefix
}

// indexTrashEntry adds or removes the rows that refer to entry, which has extents.
func (state *machine) indexTrashEntry(entry *pb.TrashEntry, extents []*pb.Extent, isPresent bool) {
	number := entry.Key.Number
	state.setFlag(binary.BigEndian.AppendUint64(makeTrashNamePrefix(entry.Link), number), isPresent)
	for _, extent := range extents {
		if extent.Site == state.site {
			state.setFlag(makeKey(tableTrashExtent, extent.Mount, extent.Sequence, number), isPresent)
		}
	}
	if entry.ForeignSites != 0 {
		state.setFlag(makeKey(tableForeignTrash, number), isPresent)
	}
	switch byteCount := entry.ExtentBytes - entry.SharedBytes; {
	case byteCount == 0:
	case isPresent:
		state.setCounter(counterTrashBytes, 0, state.GetTrashBytes()+byteCount)
	default:
		state.setCounter(counterTrashBytes, 0, state.GetTrashBytes()-byteCount)
	}
}

func (state *machine) discardTrash(command *pb.DiscardTrash) *Result {
	result := new(Result)
	for _, number := range command.Numbers {
		entry := state.GetTrashEntry(number)
		if entry == nil {
			continue
		}
		var extents []*pb.Extent
		if entry.ExtentBytes > 0 || entry.ForeignSites != 0 {
			extents = fragment.ListReplicatedExtents(state.getTrashContentRow(number).Slices)
		}
		for _, extent := range extents {
			result.Unreferenced = append(result.Unreferenced, &pb.ExtentClaim{Extent: extent, File: extent.ClaimFile})
		}
		state.indexTrashEntry(entry, extents, false)
		if state.HasSharedContent(entry) {
			state.endContentSharing(entry.Inode.Id)
		}
		state.store.Delete(makeKey(tableTrash, number))
		state.store.Delete(makeKey(tableTrashContent, number))
	}
	start := state.GetLastTrashNumber()
	if oldest := state.ListTrashEntries(0, 1); len(oldest) > 0 {
		start = oldest[0].Key.Number - 1
	}
	state.setCounter(counterTrashStart, 0, start)
	return result
}

// GetTrashEntry returns nil if the entry has been discarded.
func (view View) GetTrashEntry(number uint64) *pb.TrashEntry {
	return getMessage[pb.TrashEntry](view, makeKey(tableTrash, number))
}

// GetTrashContent returns the content of an existing entry. It is never nil.
func (view View) GetTrashContent(number uint64) *pb.TrashContent {
	content, entry := view.getTrashContentRow(number), view.GetTrashEntry(number)
	if view.HasSharedContent(entry) {
		content.InlineContent = view.GetContent(entry.Inode.Id)
	}
	return content
}

func (view View) getTrashContentRow(number uint64) *pb.TrashContent {
	return cmp.Or(getMessage[pb.TrashContent](view, makeKey(tableTrashContent, number)), new(pb.TrashContent))
}

// GetLastTrashNumber returns the number of the latest entry that was added, or 0.
func (view View) GetLastTrashNumber() uint64 { return view.getCounter(counterLastTrashEntry, 0) }

// GetTrashBytes sums TrashEntry.extent_bytes without TrashEntry.shared_bytes, which a discard may not free.
func (view View) GetTrashBytes() uint64 { return view.getCounter(counterTrashBytes, 0) }

// ListTrashEntries returns up to limit entries whose numbers are above after, oldest first.
func (view View) ListTrashEntries(after uint64, limit int) []*pb.TrashEntry {
	after = max(after, view.getCounter(counterTrashStart, 0))
	if after >= view.GetLastTrashNumber() {
		return nil
	}
	return listMessages[pb.TrashEntry](view, makeKey(tableTrash), makeKey(tableTrash, after+1), limit)
}

// ListForeignTrash returns up to limit numbers above after of the entries that have an extent at another site.
func (view View) ListForeignTrash(after uint64, limit int) []uint64 {
	return view.listIDs(tableForeignTrash, after, limit)
}

// ListTrashDirectories returns up to limit directories above after that have an entry in this shard.
func (view View) ListTrashDirectories(after uint64, limit int) []uint64 {
	return view.listDistinctIDs(tableTrashName, after, limit)
}

// ScanTrashNames calls visit, until it returns false, for the entries that list selects. A cursor continues after its entry.
func (view View) ScanTrashNames(list *pb.ListTrash, visit func(entry *pb.TrashEntry, cursor []byte) bool) {
	for _, link := range list.GetLinks() {
		prefix, isStopped := makeTrashNamePrefix(link), false
		var start []byte
		if bytes.HasPrefix(list.Cursor, prefix) {
			start = list.Cursor
		} else if bytes.Compare(list.Cursor, prefix) > 0 {
			continue
		}
		view.rows.Scan(prefix, start, func(key, _ []byte) bool {
			isStopped = !visit(view.GetTrashEntry(binary.BigEndian.Uint64(key[len(key)-numberLength:])), append(bytes.Clone(key), 0))
			return !isStopped
		})
		if isStopped {
			return
		}
	}
}

// IsInTrash reports whether an entry of this shard has extent at this site.
func (view View) IsInTrash(extent *pb.Extent) (isFound bool) {
	view.rows.Scan(makeKey(tableTrashExtent, extent.GetMount(), extent.GetSequence()), nil, func(_, _ []byte) bool {
		isFound = true
		return false
	})
	return isFound
}
