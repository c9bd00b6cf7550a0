package state

import (
	"cmp"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The entries of a large directory are copied to their final keys at the destination before its release, which
// then transfers only the latest changes. The source keeps its rows until it needs them for no recovery. At both
// sites a pb.EntryCopy describes these rows, which have no authority. See journal/large-directories.md.

// minRangeDeletionLength is the number of entries from which a range deletion costs less than deleting each.
const minRangeDeletionLength = 1024

// GetEntryCopy describes the entry rows of a directory that this site does not own, or returns nil.
func (view View) GetEntryCopy(directory uint64) *pb.EntryCopy {
	return getMessage[pb.EntryCopy](view, makeKey(tableEntryCopy, directory))
}

// ListEntryCopies returns up to limit directories above after that have an EntryCopy.
func (view View) ListEntryCopies(after uint64, limit int) []uint64 {
	return view.listIDs(tableEntryCopy, after, limit)
}

// IsLeftByRelease reports whether this site has released the directory of entryCopy, which may be nil, instead of receiving it.
func IsLeftByRelease(entryCopy *pb.EntryCopy) bool { return entryCopy != nil && entryCopy.Attempt == 0 }

// CompareEntryCopies orders the copies of one directory by their start. nil is the earliest.
func CompareEntryCopies(a, b *pb.EntryCopy) int {
	return cmp.Or(cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetAttempt(), b.GetAttempt()))
}

// storeEntries applies the batches of the latest copy once each, and in order. It fails with CODE_CONFLICT for any other.
func (state *machine) storeEntries(batch *pb.EntryBatch) *Result {
	next, directory := batch.Copy, batch.Copy.Directory
	stored := state.GetEntryCopy(directory)
	switch order := CompareEntryCopies(next, stored); {
	case order == 0 && next.Sequence <= stored.Sequence:
		return new(Result)
	case order == 0 && next.Sequence == stored.Sequence+1:
	case order > 0 && next.Sequence == 1 && !state.IsOwned(directory) && !state.isPartial(directory):
		state.discardEntryCopy(stored)
	default:
		return makeFailure(errConflict)
	}
	for _, entry := range batch.Entries {
		state.storeEntry(directory, entry)
	}
	state.store.Set(makeKey(tableEntryCopy, directory), Encode(next))
	return new(Result)
}

// storeEntry deletes the row if entry has no child.
func (state *machine) storeEntry(directory uint64, entry *pb.Entry) {
	if key := makeEntryKey(directory, entry.Name); entry.Child == 0 {
		state.store.Delete(key)
	} else {
		state.store.Set(key, encodeEntry(entry))
	}
}

// isPartial reports whether a transfer has brought some rows of id, but not its inode.
func (state *machine) isPartial(id uint64) bool {
	for site := range uint32(fragment.MaxSite + 1) {
		if state.getCounter(counterPartialFragment, site) == id && !state.isRemoved(site) {
			return true
		}
	}
	return false
}

// discardEntryCopy deletes entryCopy, which may be nil, unless a later one has replaced it.
func (state *machine) discardEntryCopy(entryCopy *pb.EntryCopy) {
	if entryCopy != nil && CompareEntryCopies(entryCopy, state.GetEntryCopy(entryCopy.Directory)) == 0 {
		state.store.DeletePrefix(makeRowKey(entryCopy.Directory, rowEntry))
		state.store.Delete(makeKey(tableEntryCopy, entryCopy.Directory))
	}
}

// removeRowsExceptEntries is removeRows that leaves the entries of directory, and returns a row for each of delta instead.
func (state *machine) removeRowsExceptEntries(directory uint64, delta []*pb.Entry) (rows []*pb.Row) {
	for _, entry := range delta {
		rows = append(rows, &pb.Row{Key: append(makeRowKey(directory, rowEntryChange), entry.Name...), Value: encodeEntry(entry)})
	}
	for kind := byte(rowContent); kind <= rowInode; kind++ {
		if kind != rowEntry {
			rows = append(rows, state.removePrefix(makeRowKey(directory, kind))...)
		}
	}
	return rows
}

// deleteRows is removeRows for an owned fragment whose rows are not needed.
func (state *machine) deleteRows(inode *pb.Inode) {
	switch prefix := makeKey(tableFragment, inode.Id); {
	case inode.EntryCount >= minRangeDeletionLength:
		state.store.DeletePrefix(prefix)
	case inode.InlineLength > 0 && state.findSharingEntry(inode.Id) != 0:
		state.removeRange(prefix, makeRowKey(inode.Id, rowContent+1))
	default:
		state.removePrefix(prefix)
	}
}

// recordLeftEntries follows the release of directory with a delta. The next outbox element must have its inode.
func (state *machine) recordLeftEntries(directory *pb.Inode, destination uint32) {
	_, end := state.GetOutboxRange(destination)
	left := &pb.EntryCopy{Directory: directory.Id, Site: destination, Epoch: directory.Epoch, Sequence: end + 1}
	state.store.Set(makeKey(tableEntryCopy, directory.Id), Encode(left))
}

// installRow stores a row of a transfer. A directory that arrives with entries of its own ends any copy of them.
func (state *machine) installRow(row *pb.Row) {
	id := getKeyNumber(row.Key, 0)
	switch row.Key[rowKindIndex] {
	case rowEntryChange:
		state.storeEntry(id, decodeEntry(row.Key[rowKindIndex+1:], row.Value))
		return
	case rowEntry:
		state.discardEntryCopy(state.GetEntryCopy(id))
	case rowContent, rowInode:
		state.unshareContent(id)
	}
	state.store.Set(row.Key, row.Value)
}

// adoptEntryCopy makes the rows of a copy the entries of the directory that is being installed, if that has any.
func (state *machine) adoptEntryCopy(directory *pb.Inode) {
	if entryCopy := state.GetEntryCopy(directory.Id); directory.EntryCount == 0 {
		state.discardEntryCopy(entryCopy)
	} else if entryCopy != nil {
		state.store.Delete(makeKey(tableEntryCopy, directory.Id))
	}
}

// hasLeftEntries reports whether this site still has the entries with which it released directory.
func (view View) hasLeftEntries(directory *pb.Inode) bool {
	entryCopy := view.GetEntryCopy(directory.Id)
	return IsLeftByRelease(entryCopy) && entryCopy.Epoch == directory.Epoch
}
