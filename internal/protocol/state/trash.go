package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The log entry that removes a name, or truncates a file to 0 bytes, first copies the fragment into the trash of its shard.
// The fragment itself goes on as it would without a trash. See journal/trash.md.
//
// Invariants:
//   - An entry never moves, its content never changes, and no read, lease or handoff of a fragment depends on it.
//   - A tombstone has no content, no extent and no row but those in tableTrash and tableTrashName.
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
	case change.GetDetachesTree() && change.Removed != nil && (!fragment.IsSealed(inode.Id) || operation.Draft != 0) && edit.state.IsFormatActive(format.Version5):
		edit.addTrashEntry(inode, change.Removed, pb.TrashReason_TRASH_REASON_SEALED).Successor = operation.Draft
	case TruncatesToZero(operation) && inode.Size > 0:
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
	change := operation.GetChangeLink()
	changesParent := change.GetRemoved() != nil && change.Added != nil && change.Added.Directory != change.Removed.Directory
	switch {
	case permission.MayAdmitMoreUsers(before, permission.GetAttributes(inode)):
		inode.OpeningTimeNs = nil
	case !changesParent:
		return
	case edit.state.IsFormatActive(format.Version5):
		inode.OpeningTimeNs = new(fragment.GetOpeningTime(inode))
	}
	if edit.state.IsFormatActive(format.Version5) {
		inode.ExposureTimeNs++ // TrashEntry.exposure_sum must change even if this clock is behind.
	}
	inode.ExposureTimeNs = max(inode.ExposureTimeNs, edit.timeNs)
}

// getRemover returns TrashEntry.remover.
func (edit *change) getRemover() uint64 {
	return cmp.Or(edit.origin.Credentials.GetProcess(), edit.origin.Mount)
}

// updateRemovalRun follows operation on directory. The count lets a restore see that entries are missing, wherever they were.
func (edit *change) updateRemovalRun(directory *pb.Inode, operation *pb.SetEntry) {
	switch run := directory.RemovalRun; {
	case !operation.IsRemoval || edit.origin.GetTrashRetentionNs() == 0 || !edit.state.IsFormatActive(format.Version5):
		directory.RemovalRun = nil
	case run != nil && run.Remover == edit.getRemover():
		run.Count, run.StartTimeNs = run.Count+1, min(run.StartTimeNs, edit.timeNs)
	default:
		directory.RemovalRun = &pb.RemovalRun{Remover: edit.getRemover(), Count: 1, StartTimeNs: edit.timeNs}
	}
}

// recordNameVersion follows the addition of entry to directory.
func (edit *change) recordNameVersion(directory *pb.Inode, entry *pb.Entry) {
	isNewFile := entry.Child != 0 && entry.Child == edit.created && !fragment.IsDirectory(entry.Child)
	if isNewFile && edit.origin.GetTrashRetentionNs() != 0 && edit.state.IsFormatActive(format.Version5) {
		edit.loadInode(entry.Child).NameVersion = directory.DataVersion
	}
}

// TruncatesToZero reports whether operation replaces the whole content of its file, which then goes to the trash.
func TruncatesToZero(operation *pb.Operation) bool {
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
		OpeningTimeNs: inode.OpeningTimeNs,
	}).CloneVT()
}

// addSealedEntry keeps the path of the entries in inode, if that is a directory. Its successor in the sealed tree has another ID.
// The top of the tree has lost its link by now, with an entry.
func (state *machine) addSealedEntry(inode *pb.Inode, command *pb.ThawFragments) {
	if command.TrashRetentionNs != 0 && fragment.IsDirectory(inode.Id) && !fragment.IsSealed(inode.Id) && len(inode.Links) > 0 {
		edit := &change{state: state, origin: &pb.Origin{TrashRetentionNs: command.TrashRetentionNs}, timeNs: command.TimeNs}
		edit.addTrashEntry(inode, inode.Links[0], pb.TrashReason_TRASH_REASON_SEALED)
		edit.commitWrites()
	}
}

// newTrashEntry returns an entry without content.
func (edit *change) newTrashEntry(inode *pb.Inode, link *pb.ParentLink, reason pb.TrashReason) *pb.TrashEntry {
	state, caller := edit.state, edit.origin.Credentials
	edit.trashEntryCount++
	entry := &pb.TrashEntry{
		Key: &pb.TrashKey{Site: state.site, Number: state.GetLastTrashNumber() + edit.trashEntryCount}, Link: link, Reason: reason,
		TimeNs: edit.timeNs, Uid: caller.GetUid(), Remover: edit.getRemover(),
		Inode: copyAttributes(inode), Directory: copyAttributes(state.getOwnedOrPinned(link.Directory)), LockedFile: caller.GetLockedFile(),
	}
	if state.IsFormatActive(format.Version5) {
		// The change that gave inode this state has made the previous entry of its name, perhaps by a clock that is ahead.
		entry.TimeNs, entry.Inode.RemovalRun = edit.getChangeTime(inode), inode.RemovalRun.CloneVT()
		entry.ExposureSum, entry.Inode.NameVersion = caller.GetExposureSum(), inode.NameVersion
		keepOnlyAccessACL(entry.Directory)
		if directory := state.GetHeader(link.Directory); directory != nil {
			entry.DirectoryVersion = directory.DataVersion + 1
		} else {
			entry.DirectoryVersion = edit.origin.DirectoryVersion
		}
	}
	entry.ExpiryTimeNs = entry.TimeNs + edit.origin.TrashRetentionNs
	return entry
}

// keepOnlyAccessACL removes the other extended attributes of inode, which may be nil.
func keepOnlyAccessACL(inode *pb.Inode) {
	if inode != nil {
		inode.Xattrs = slices.DeleteFunc(inode.Xattrs, func(xattr *pb.Xattr) bool { return string(xattr.Name) != permission.AccessACLXattr })
	}
}

// addTrashEntry returns the entry, which commitWrites stores.
func (edit *change) addTrashEntry(inode *pb.Inode, link *pb.ParentLink, reason pb.TrashReason) *pb.TrashEntry {
	state, entry := edit.state, edit.newTrashEntry(inode, link, reason)
	// Of the names of a file, the last that is removed or the first that is truncated accounts for its extents.
	isSharedByName := len(inode.Links) > 1 && (reason != pb.TrashReason_TRASH_REASON_TRUNCATED || link != inode.Links[0])
	if isSharedByName && edit.reuseLinkedContent(entry, inode) {
		entry.RowBytes = computeTrashRowBytes(entry)
		edit.addWrite(func() { state.storeTrashEntry(entry, nil) })
		return entry
	}
	stored := state.AddSlices(&pb.Inode{Id: inode.Id, Slices: inode.Slices, OmittedSliceCount: inode.OmittedSliceCount})
	content := &pb.TrashContent{Slices: fragment.ShareSlices(stored.Slices, inode.Id)}
	// Only an open descriptor can change a file that has lost its last name.
	sharesContent := edit.origin.SharesTrashContent && inode.InlineLength > 0 && len(inode.Links) == 1 && reason != pb.TrashReason_TRASH_REASON_TRUNCATED
	if inode.InlineLength > 0 && !sharesContent {
		content.InlineContent = state.GetContent(inode.Id)
	}
	extents := fragment.ListReplicatedExtents(content.Slices)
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
	if state.IsFormatActive(format.Version5) {
		if isSharedByName && entry.ForeignSites == 0 && len(encodedContent) > 0 {
			edit.addLinkedContent(entry, inode)
		}
		entry.ForeignBytes = sumForeignBytes(entry, extents, isSharedByName)
		entry.TracksReferences = !isSharedByName && entry.ExtentBytes > 0
		entry.RowBytes = computeTrashRowBytes(entry) + uint64(len(encodedContent)+trashKeyBytes*len(extents))
		if sharesContent {
			entry.RowBytes += uint64(inode.InlineLength)
		}
	}
	edit.addWrite(func() {
		if len(encodedContent) > 0 {
			state.store.Set(makeKey(tableTrashContent, entry.Key.Number), encodedContent)
		}
		if sharesContent {
			state.shareContent(inode.Id, entry.Key.Number)
		}
		state.storeTrashEntry(entry, extents)
	})
	return entry
}

// storeTrashEntry stores the next entry, whose own content has extents.
func (state *machine) storeTrashEntry(entry *pb.TrashEntry, extents []*pb.Extent) {
	if entry.Reason == pb.TrashReason_TRASH_REASON_SEALED {
		state.addToCounter(counterTrailingSealedEntries, 1)
	} else {
		state.startsTrash = state.startsTrash || state.IsTrashEmpty()
		state.addToCounter(counterTrailingSealedEntries, -int64(state.getCounter(counterTrailingSealedEntries, 0)))
	}
	state.store.Set(makeKey(tableTrash, state.advanceCounter(counterLastTrashEntry, 0, 1)), Encode(entry))
	state.indexTrashEntry(entry, true)
	state.indexTrashExtents(entry.Key.Number, extents, true)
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

// indexTrashEntry adds or removes the rows that refer to entry.
func (state *machine) indexTrashEntry(entry *pb.TrashEntry, isPresent bool) {
	number, link := entry.Key.Number, entry.Link
	if entry.Successor != 0 {
		link = &pb.ParentLink{Directory: fragment.ReplacedTopsID}
	}
	state.setFlag(binary.BigEndian.AppendUint64(makeTrashNamePrefix(link), number), isPresent)
	if entry.ForeignSites != 0 {
		state.setFlag(makeKey(tableForeignTrash, number), isPresent)
	}
	state.countTrashEntry(entry, isPresent)
}

// indexTrashExtents adds or removes the rows of extents, which are those of the content with number.
func (state *machine) indexTrashExtents(number uint64, extents []*pb.Extent, isPresent bool) {
	for _, extent := range extents {
		if extent.Site == state.site {
			state.setFlag(makeKey(tableTrashExtent, extent.Mount, extent.Sequence, number), isPresent)
		}
	}
}

// GetTrashRow returns the entry or the tombstone with number, or nil.
func (view View) GetTrashRow(number uint64) *pb.TrashEntry {
	return getMessage[pb.TrashEntry](view, makeKey(tableTrash, number))
}

// GetTrashEntry returns nil if the entry has been discarded.
func (view View) GetTrashEntry(number uint64) *pb.TrashEntry {
	if entry := view.GetTrashRow(number); !entry.GetIsDiscarded() {
		return entry
	}
	return nil
}

// GetTrashContent returns the content of an existing entry. It is never nil.
func (view View) GetTrashContent(number uint64) *pb.TrashContent {
	entry := view.GetTrashEntry(number)
	content := view.getTrashContentRow(cmp.Or(view.getLinkedContent(entry).GetNumber(), number))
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

// ListTrashEntries returns up to limit entries and tombstones whose numbers are above after, oldest first.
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

// ScanTrashNames calls visit, until it returns false, for the entries and tombstones that list selects. A cursor continues after its entry.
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
			isStopped = !visit(view.GetTrashRow(binary.BigEndian.Uint64(key[len(key)-numberLength:])), append(bytes.Clone(key), 0))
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

// encodePeerTrash returns a value that increases with each change of the announcing shard's trash.
func encodePeerTrash(announcement *pb.PeerTrash) uint64 {
	if announcement.IsEmpty {
		return 2*announcement.LastNumber + 1
	}
	return 2 * announcement.LastNumber
}

func (state *machine) recordPeerTrash(announcement *pb.PeerTrash) {
	state.setCounter(counterPeerTrash, announcement.Site, max(state.getCounter(counterPeerTrash, announcement.Site), encodePeerTrash(announcement)))
}

// HasPeerTrash reports whether the latest announcement of site was that it has entries in this shard.
func (view View) HasPeerTrash(site uint32) bool {
	value := view.getCounter(counterPeerTrash, site)
	return value != 0 && value%2 == 0
}

// GetLastRestorableNumber is GetLastTrashNumber without the entries of sealed directories.
func (view View) GetLastRestorableNumber() uint64 {
	return view.GetLastTrashNumber() - view.getCounter(counterTrailingSealedEntries, 0)
}

// IsTrashEmpty reports whether the shard has no row up to GetLastRestorableNumber. It reads none.
func (view View) IsTrashEmpty() bool {
	return view.getCounter(counterTrashStart, 0) >= view.GetLastRestorableNumber()
}
