package state

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxTransferBytes is the size at which a release starts another outbox element.
const maxTransferBytes = 1 << 20

// IsMovable reports whether inode may be handed to destination now. silentMounts is that of a pb.ReleaseCandidate.
func (view View) IsMovable(inode *pb.Inode, intents []*pb.Intent, destination uint32, silentMounts ...uint64) bool {
	if IsFrozen(inode) || inode.IsDraft || inode.Seal != nil {
		return false
	}
	isBlocking := func(site uint32, mount uint64) bool {
		return site != destination && !slices.Contains(silentMounts, mount)
	}
	if writer := inode.Writer; writer != nil && (isBlocking(writer.Site, writer.Mount) || fragment.IsDirectory(inode.Id)) {
		return false // The IDs that a directory's writer reserved must be created at their home.
	}
	return len(intents) == 0 && !slices.ContainsFunc(view.ListMoveBlockingLocks(inode), func(lock *pb.Lock) bool { return isBlocking(lock.Site, lock.Mount) })
}

// applyRelease is the only decision point of a handoff.
func (state *machine) applyRelease(command *pb.Release) *Result {
	result, destination := new(Result), command.DestinationSite
	if state.isRemoved(destination) {
		return result
	}
	transfer, transferBytes := new(pb.Transfer), 0
	for _, candidate := range command.Candidates {
		inode := state.GetHeader(candidate.Fragment)
		if inode == nil || inode.Epoch != candidate.Epoch || !state.IsMovable(inode, state.GetIntents(inode.Id), destination, candidate.SilentMounts...) {
			continue
		}
		order := state.GetMoveOrder(inode.Id)
		if IsOrderedElsewhere(order, destination) {
			continue
		}
		if delta := candidate.EntryDelta; delta != nil && delta.DataVersion != inode.DataVersion {
			continue
		}
		edit := &change{state: state}
		edit.loadAllSlices(inode)
		unreferenced := RelocateExtents(inode.Id, inode.Slices, candidate.Staged, destination)
		if !candidate.StartsLoan && len(ListDetachedExtents(inode.Slices, destination)) > 0 {
			continue // The file was written after its extents were staged.
		}
		edit.storeSlices(inode)
		if order != nil {
			state.store.Delete(makeKey(tableMoveOrder, inode.Id))
		}
		inode.LastMove = state.buildMoveRecord(inode, candidate, command.TimeNs)
		rows := state.releaseFragment(inode, destination, candidate.EntryDelta)
		if candidate.StartsLoan {
			state.storeLoanBackup(&pb.Pointer{Fragment: inode.Id, Site: destination, Epoch: inode.Epoch}, rows)
		}
		for _, row := range rows {
			if transferBytes >= maxTransferBytes {
				state.appendTransfer(destination, transfer)
				transfer, transferBytes = new(pb.Transfer), 0
			}
			transfer.Rows = append(transfer.Rows, row)
			transferBytes += len(row.Key) + len(row.Value)
		}
		if candidate.EntryDelta != nil {
			state.recordLeftEntries(inode, destination)
		}
		result.Fragments = append(result.Fragments, inode.Id)
		result.Unreferenced = append(result.Unreferenced, unreferenced...)
	}
	if len(transfer.Rows) > 0 {
		state.appendTransfer(destination, transfer)
	}
	return result
}

// buildMoveRecord returns the successor of inode.LastMove. Both may be nil.
func (state *machine) buildMoveRecord(inode *pb.Inode, candidate *pb.ReleaseCandidate, timeNs int64) *pb.MoveRecord {
	if candidate.EndsLoan {
		if encoded := inode.LastMove.GetBeforeLoan(); len(encoded) > 0 {
			return decodeRow[pb.MoveRecord](encoded)
		}
		return nil
	}
	record := &pb.MoveRecord{SourceSite: state.site, TimeNs: timeNs, ReversalCount: candidate.ReversalCount, Reason: candidate.Reason, Speculation: candidate.Speculation}
	if candidate.StartsLoan {
		record.IsLoan, record.BeforeLoan, record.LoanId, record.LentVersion = true, Encode(inode.LastMove), candidate.LoanId, inode.Version
	}
	return record
}

// releaseFragment replaces inode by a pointer and returns the rows to transfer. With delta, those lack the entries.
func (state *machine) releaseFragment(inode *pb.Inode, destination uint32, delta *pb.EntryDelta) (rows []*pb.Row) {
	inode.Epoch++
	state.indexLinks(inode, inode.Links, false)
	state.indexProtection(inode, false)
	if IsOrphan(inode) {
		state.store.Delete(makeKey(tableOrphan, inode.Id))
	}
	state.clearGatherRequest(inode.Id)
	state.store.Set(makeKey(tablePointer, inode.Id), Encode(&pb.Pointer{
		Fragment: inode.Id, Site: destination, Epoch: inode.Epoch, SourceSite: state.site,
	}))
	if delta == nil {
		rows = state.removeRows(inode.Id)
	} else {
		rows = state.removeRowsExceptEntries(inode.Id, delta.Entries)
	}
	if fragment.IsDirectory(inode.Id) && !IsOrphan(inode) {
		// This site may own fragments below the directory. The pin is dropped later if it does not.
		inode.PinClock++
		inode.PinSites = inode.PinSites&^(1<<destination) | 1<<state.site
		state.storePin(inode)
	}
	rows[len(rows)-1].Value = Encode(inode)
	return rows
}

// clearGatherRequest deletes only a row that exists, because each periodic scan of the table passes all its tombstones.
func (state *machine) clearGatherRequest(id uint64) {
	key := makeKey(tableGatherRequest, id)
	if _, isRequested := state.store.Get(key); isRequested {
		state.store.Delete(key)
	}
}

func (state *machine) appendTransfer(destination uint32, transfer *pb.Transfer) {
	sequence := state.advanceCounter(counterOutboxEnd, destination, 1)
	state.store.Set(makeKey(tableOutbox, uint64(destination), sequence), Encode(transfer))
}

// applyInstall consumes the elements of a peer's outbox that follow the receive cursor. It cannot fail,
// but installs nothing from a removed site: another site may have restored those fragments.
func (state *machine) applyInstall(command *pb.Install) *Result {
	result := new(Result)
	if state.isRemoved(command.SourceSite) {
		return result
	}
	received := state.GetReceived(command.SourceSite)
	for index, encoded := range command.Deliver.Transfers {
		if command.Deliver.FirstSequence+uint64(index) != received+1 {
			continue
		}
		received++
		transfer := decodeRow[pb.Transfer](encoded)
		if command.RecordsPartial {
			state.recordPartialFragment(command.SourceSite, transfer)
		}
		for _, row := range transfer.Rows {
			state.installRow(row)
			if row.Key[rowKindIndex] == rowInode {
				inode := decodeRow[pb.Inode](row.Value)
				state.installFragment(inode, command.SourceSite)
				result.Fragments = append(result.Fragments, inode.Id)
				for _, link := range inode.Links {
					result.Parents = append(result.Parents, link.Directory)
				}
			}
		}
	}
	state.setCounter(counterReceived, command.SourceSite, received)
	return result
}

func (state *machine) installFragment(inode *pb.Inode, source uint32) {
	state.store.Delete(makeKey(tablePointer, inode.Id))
	state.removeLoanBackup(inode.Id)
	if fragment.IsDirectory(inode.Id) {
		state.dropPin(inode.Id)
		state.adoptEntryCopy(inode)
	}
	state.indexLinks(inode, inode.Links, true)
	state.indexProtection(inode, true)
	state.requestPins(inode.Links)
	if IsOrphan(inode) {
		state.setFlag(makeKey(tableOrphan, inode.Id), true)
	} else if inode.LastMove.GetIsLoan() || len(ListForeignExtents(state.AddSlices(inode).Slices, state.site)) > 0 {
		state.setFlag(makeKey(tableGatherRequest, inode.Id), true)
	}
	state.appendMove(&pb.Pointer{Fragment: inode.Id, Site: state.site, Epoch: inode.Epoch, SourceSite: source})
}

func (state *machine) trimOutbox(command *pb.TrimOutbox) {
	trimmed, end := state.GetOutboxRange(command.DestinationSite)
	for trimmed < min(command.ThroughSequence, end) {
		trimmed++
		state.store.Delete(makeKey(tableOutbox, uint64(command.DestinationSite), trimmed))
	}
	state.setCounter(counterOutboxTrimmed, command.DestinationSite, trimmed)
}

// GetOutboxRange returns the sequence numbers (trimmed, end] of the outbox for destination.
func (view View) GetOutboxRange(destination uint32) (trimmed, end uint64) {
	return view.getCounter(counterOutboxTrimmed, destination), view.getCounter(counterOutboxEnd, destination)
}

// GetTransfer returns an encoded element of the outbox for destination, or nil.
func (view View) GetTransfer(destination uint32, sequence uint64) []byte {
	encoded, _ := view.rows.Get(makeKey(tableOutbox, uint64(destination), sequence))
	return encoded
}

// GetReceived returns the last installed element of the outbox that source has for this site.
func (view View) GetReceived(source uint32) uint64 { return view.getCounter(counterReceived, source) }

// ScanOutboxes calls visit with the header of each fragment in an outbox. The destination has installed it if its
// GetReceived is at least sequence.
func (view View) ScanOutboxes(visit func(destination uint32, sequence uint64, inode *pb.Inode)) {
	view.rows.Scan(makeKey(tableOutbox), nil, func(key, value []byte) bool {
		for _, row := range decodeRow[pb.Transfer](value).Rows {
			if row.Key[rowKindIndex] == rowInode {
				visit(uint32(getKeyNumber(key, 0)), getKeyNumber(key, 1), decodeRow[pb.Inode](row.Value))
			}
		}
		return true
	})
}
