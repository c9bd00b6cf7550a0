package state

import (
	"cmp"
	"math/bits"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The space that the trash of a shard takes, and its discard. See journal/trash-space.md.
//
// Invariant: counterTrashBytes and counterTrashRowBytes are sums over the rows of tableTrash.

// trashKeyBytes is about what the state database needs for a row of the trash, without its value.
const trashKeyBytes = 32

// maxCountedContents bounds the rows that CountTrashContents reads.
const maxCountedContents = 64

// computeTrashRowBytes returns the size of the rows of entry in tableTrash and tableTrashName.
func computeTrashRowBytes(entry *pb.TrashEntry) uint64 {
	return uint64(entry.SizeVT() + len(entry.Link.Name) + 2*trashKeyBytes)
}

// countTrashEntry adds entry to the counters, or subtracts it.
func (state *machine) countTrashEntry(entry *pb.TrashEntry, isPresent bool) {
	sign := int64(-1)
	if isPresent {
		sign = 1
	}
	state.addToCounter(counterTrashBytes, sign*int64(entry.ExtentBytes-entry.SharedBytes))
	state.addToCounter(counterTrashRowBytes, sign*int64(entry.RowBytes))
	for site, byteCount := range entry.ForeignBytes {
		if byteCount != 0 {
			state.setCounter(counterForeignTrashBytes, uint32(site), state.GetForeignTrashBytes(uint32(site))+uint64(sign)*byteCount)
		}
	}
}

// sumForeignBytes returns TrashEntry.foreign_bytes for entry, which has extents.
func sumForeignBytes(entry *pb.TrashEntry, extents []*pb.Extent, isSharedByName bool) []uint64 {
	byteCounts := make([]uint64, bits.Len32(entry.ForeignSites))
	for _, extent := range extents {
		if entry.ForeignSites&(1<<extent.Site) != 0 && extent.ClaimFile == entry.Inode.Id && !isSharedByName {
			byteCounts[extent.Site] += uint64(extent.Length)
		}
	}
	for _, site := range fragment.ListSites(entry.ForeignSites) {
		byteCounts[site] = max(byteCounts[site], 1)
	}
	return byteCounts
}

func (state *machine) addToCounter(counter uint64, difference int64) {
	if difference != 0 {
		state.setCounter(counter, 0, state.getCounter(counter, 0)+uint64(difference))
	}
}

// isSharedExtent reports whether extent, which has a claim_file, was stored for another fragment than file or has a reference of one.
func (view View) isSharedExtent(extent *pb.Extent, file uint64) bool {
	return extent.ClaimFile != file || view.hasOtherHolder(extent, file)
}

func (view View) hasOtherHolder(extent *pb.Extent, file uint64) (isFound bool) {
	view.rows.Scan(makeKey(tableExtentHolder, extent.Mount, extent.Sequence), nil, func(key, _ []byte) bool {
		isFound = getKeyNumber(key, 2) != file
		return !isFound
	})
	return isFound
}

// setHolder adds or removes the row of reference in tableExtentHolder, and updates TrashEntry.shared_bytes.
func (state *machine) setHolder(reference *pb.Reference, isPresent bool) {
	extent := reference.Extent
	if state.GetTrashRowBytes() == 0 || !state.IsInTrash(extent) { // Each entry that tracks references has row_bytes.
		state.setFlag(makeHolderKey(reference), isPresent)
		return
	}
	wasShared := state.hasOtherHolder(extent, extent.ClaimFile)
	state.setFlag(makeHolderKey(reference), isPresent)
	if wasShared == state.hasOtherHolder(extent, extent.ClaimFile) {
		return
	}
	var numbers []uint64
	state.rows.Scan(makeKey(tableTrashExtent, extent.Mount, extent.Sequence), nil, func(key, _ []byte) bool {
		numbers = append(numbers, getKeyNumber(key, 2))
		return true
	})
	for _, number := range numbers {
		entry := state.GetTrashEntry(number)
		if !entry.GetTracksReferences() || entry.Inode.Id != extent.ClaimFile {
			continue
		}
		previousBytes := entry.SharedBytes
		if wasShared {
			entry.SharedBytes -= min(previousBytes, uint64(extent.Length))
		} else {
			entry.SharedBytes = min(entry.ExtentBytes, previousBytes+uint64(extent.Length))
		}
		state.addToCounter(counterTrashBytes, int64(previousBytes)-int64(entry.SharedBytes))
		state.store.Set(makeKey(tableTrash, number), Encode(entry))
	}
}

func (state *machine) discardTrash(command *pb.DiscardTrash) *Result {
	result, previousRowBytes := new(Result), state.GetTrashRowBytes()
	for _, number := range command.Numbers {
		if entry := state.GetTrashRow(number); entry != nil {
			state.deleteTrashEntry(entry, result)
		}
	}
	for _, number := range command.Forgotten {
		if entry := state.GetTrashRow(number); entry != nil {
			state.deleteTrashEntry(entry, result)
			if entry.Reason == pb.TrashReason_TRASH_REASON_REMOVED && entry.TimeNs > state.GetForgottenTrashTime() {
				state.setCounter(counterForgottenTrashTime, 0, uint64(entry.TimeNs))
			}
		}
	}
	for _, number := range command.Emptied {
		if entry := state.GetTrashEntry(number); entry != nil {
			state.deleteTrashEntry(entry, result)
			tombstone := MakeTombstone(entry)
			state.store.Set(makeKey(tableTrash, number), Encode(tombstone))
			state.indexTrashEntry(tombstone, true)
		}
	}
	state.addToCounter(counterDiscardedRowBytes, max(0, int64(previousRowBytes-state.GetTrashRowBytes())))
	start := state.GetLastTrashNumber()
	if oldest := state.ListTrashEntries(0, 1); len(oldest) > 0 {
		start = oldest[0].Key.Number - 1
	}
	state.setCounter(counterTrashStart, 0, start)
	return result
}

// deleteTrashEntry adds entry and its extents to result.
func (state *machine) deleteTrashEntry(entry *pb.TrashEntry, result *Result) {
	result.DiscardedTrash = append(result.DiscardedTrash, entry)
	if number := state.releaseLinkedContent(entry); number != 0 && !entry.IsDiscarded {
		extents := state.listContentExtents(entry, number)
		for _, extent := range extents {
			result.Unreferenced = append(result.Unreferenced, &pb.ExtentClaim{Extent: extent, File: extent.ClaimFile})
		}
		state.indexTrashExtents(number, extents, false)
		state.store.Delete(makeKey(tableTrashContent, number))
	}
	state.indexTrashEntry(entry, false)
	if state.HasSharedContent(entry) {
		state.endContentSharing(entry.Inode.Id)
	}
	state.store.Delete(makeKey(tableTrash, entry.Key.Number))
}

// MakeTombstone returns what remains of entry once its content is discarded: its name, and what decides who may see that.
func MakeTombstone(entry *pb.TrashEntry) *pb.TrashEntry {
	tombstone := entry.CloneVT()
	tombstone.IsDiscarded, tombstone.TracksReferences, tombstone.LinkedContent, tombstone.ForeignBytes = true, false, nil, nil
	tombstone.ExtentBytes, tombstone.SharedBytes, tombstone.ForeignSites, tombstone.Inode.InlineLength = 0, 0, 0, 0
	keepOnlyAccessACL(tombstone.Inode)
	keepOnlyAccessACL(tombstone.Directory)
	tombstone.RowBytes = computeTrashRowBytes(tombstone)
	return tombstone
}

// ListTrashExtents returns the extents of entry at all sites.
func (view View) ListTrashExtents(entry *pb.TrashEntry) []*pb.Extent {
	return view.listContentExtents(entry, cmp.Or(view.getLinkedContent(entry).GetNumber(), entry.Key.Number))
}

// listContentExtents is ListTrashExtents for an entry whose content has number.
func (view View) listContentExtents(entry *pb.TrashEntry, number uint64) []*pb.Extent {
	if entry.ExtentBytes == 0 && entry.ForeignSites == 0 {
		return nil
	}
	return fragment.ListReplicatedExtents(view.getTrashContentRow(number).Slices)
}

// CountTrashContents returns the number of entries that have extent at this site. Those with one LinkedContent count once.
func (view View) CountTrashContents(extent *pb.Extent) (count uint32) {
	view.rows.Scan(makeKey(tableTrashExtent, extent.GetMount(), extent.GetSequence()), nil, func(_, _ []byte) bool {
		count++
		return count < maxCountedContents
	})
	return count
}

// GetTrashBytes sums TrashEntry.extent_bytes without TrashEntry.shared_bytes, which a discard may not free.
func (view View) GetTrashBytes() uint64 { return view.getCounter(counterTrashBytes, 0) }

// GetForeignTrashBytes sums TrashEntry.foreign_bytes for site.
func (view View) GetForeignTrashBytes(site uint32) uint64 {
	return view.getCounter(counterForeignTrashBytes, site)
}

// GetTrashRowBytes sums TrashEntry.row_bytes.
func (view View) GetTrashRowBytes() uint64 { return view.getCounter(counterTrashRowBytes, 0) }

// GetDiscardedRowBytes sums all decreases of GetTrashRowBytes.
func (view View) GetDiscardedRowBytes() uint64 { return view.getCounter(counterDiscardedRowBytes, 0) }

// GetForgottenTrashTime returns TrashReply.forgotten_time_ns.
func (view View) GetForgottenTrashTime() int64 {
	return int64(view.getCounter(counterForgottenTrashTime, 0))
}
