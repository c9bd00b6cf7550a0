package state

import (
	"encoding/binary"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The trash entry for the last name of a file uses the rowContent of that file, because a copy would write the inline content of
// each save once more. See journal/trash.md.
//
// Invariants, while tableTrashSharing has a row for a file:
//   - The entry exists, and the rowContent of the file has its inline content. Whatever replaces or removes that row calls
//     unshareContent first.
//   - The purge of the file leaves that row, which is then the only one of the file in tableFragment.

// findSharingEntry returns the number of the entry that uses the inline content of file, or 0.
func (view View) findSharingEntry(file uint64) uint64 {
	if value, isFound := view.rows.Get(makeKey(tableTrashSharing, file)); isFound {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// HasSharedContent reports whether entry, which may be nil, uses the inline content of its file.
func (view View) HasSharedContent(entry *pb.TrashEntry) bool {
	return entry.GetInode().GetInlineLength() > 0 && view.findSharingEntry(entry.Inode.Id) == entry.Key.Number
}

// shareContent makes the entry with number use the inline content of file.
func (state *machine) shareContent(file, number uint64) {
	state.unshareContent(file) // A site's removal can give an orphan a name again.
	state.store.Set(makeKey(tableTrashSharing, file), encodeNumber(number))
}

// unshareContent gives the entry that uses the inline content of file, if there is one, a copy.
func (state *machine) unshareContent(file uint64) {
	if number := state.findSharingEntry(file); number != 0 {
		state.store.Set(makeKey(tableTrashContent, number), Encode(state.GetTrashContent(number)))
		state.endContentSharing(file)
	}
}

// endContentSharing also deletes the inline content of file if only the entry has kept that.
func (state *machine) endContentSharing(file uint64) {
	state.store.Delete(makeKey(tableTrashSharing, file))
	if !state.IsOwned(file) {
		state.store.Delete(makeRowKey(file, rowContent))
	}
}
