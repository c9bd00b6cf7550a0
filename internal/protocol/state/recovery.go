package state

import (
	"math/bits"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A restored fragment must outrank every state that a removed site gave it, of which other sites may have
// pointers, pins and cached bytes. Its counters therefore restart at the number of removed sites, shifted by these.
const (
	restoredEpochShift   = 32
	restoredVersionShift = 48
)

// GetRemovedSites returns the bit set of the sites that this shard refuses for good.
func (view View) GetRemovedSites() uint32 { return uint32(view.getCounter(counterRemovedSites, 0)) }

// GetRepairedSites returns the part of GetRemovedSites whose fragments will get no other owner.
func (view View) GetRepairedSites() uint32 { return uint32(view.getCounter(counterRepairedSites, 0)) }

func (view View) isRemoved(site uint32) bool { return view.GetRemovedSites()&(1<<site) != 0 }

// ListStranded returns the destination and the epoch of each fragment that is in an outbox for a removed site, or lent to
// one. inodes has their IDs and links.
func (view View) ListStranded() (stranded []*pb.Pointer, inodes []*pb.Inode) {
	removedSites := view.GetRemovedSites()
	view.ScanOutboxes(func(destination uint32, _ uint64, inode *pb.Inode) {
		if removedSites&(1<<destination) != 0 {
			stranded = append(stranded, &pb.Pointer{Fragment: inode.Id, Site: destination, Epoch: inode.Epoch})
			inodes = append(inodes, &pb.Inode{Id: inode.Id, Links: inode.Links})
		}
	})
	for _, loan := range view.listLoansTo(removedSites) {
		backup := getMessage[pb.Inode](view, replaceTable(makeInodeKey(loan.Fragment), tableLoanBackup))
		stranded, inodes = append(stranded, loan), append(inodes, &pb.Inode{Id: loan.Fragment, Links: backup.GetLinks()})
	}
	return stranded, inodes
}

func (state *machine) applyRecover(command *pb.Recover) *Result {
	for _, site := range fragment.ListSites(command.RemovedSites &^ state.GetRemovedSites()) {
		if partial := state.getCounter(counterPartialFragment, site); partial != 0 {
			state.removeRows(partial)
		}
	}
	state.setCounter(counterRemovedSites, 0, uint64(state.GetRemovedSites()|command.RemovedSites))
	result := new(Result)
	switch step := command.Step.(type) {
	case *pb.Recover_Reclaim:
		epochs := map[uint64]uint64{}
		for _, listed := range step.Reclaim.Copies {
			epochs[listed.Fragment] = listed.Epoch
		}
		for _, site := range fragment.ListSites(command.RemovedSites) {
			result.Fragments = append(result.Fragments, state.reclaimOutbox(site, epochs, command)...)
			result.Fragments = append(result.Fragments, state.reclaimLoans(site, epochs, command)...)
		}
	case *pb.Recover_Rebuild:
		for _, directory := range step.Rebuild.Directories {
			if state.rebuildDirectory(directory, command) {
				result.Fragments = append(result.Fragments, directory.Inode.Id)
			}
		}
	case *pb.Recover_Reinstate:
		for _, inode := range state.GetHeaders(step.Reinstate.Fragments) {
			if HasRetiredLink(inode) {
				if inode.RetiredDirectories = nil; !IsFrozen(inode) {
					inode.Freeze = nil
				}
				state.store.Set(makeInodeKey(inode.Id), Encode(inode))
			}
		}
	case *pb.Recover_Finish:
		state.setCounter(counterRepairedSites, 0, uint64(state.GetRepairedSites()|command.RemovedSites))
		for _, site := range fragment.ListSites(command.RemovedSites) {
			state.removePrefix(makeKey(tableDecisionCopy, uint64(site)))
		}
	}
	return result
}

// reclaimOutbox empties the outbox for destination, and returns the fragments that it has installed from it.
func (state *machine) reclaimOutbox(destination uint32, epochs map[uint64]uint64, command *pb.Recover) (reclaimed []uint64) {
	trimmed, end := state.GetOutboxRange(destination)
	var rows []*pb.Row
	for sequence := trimmed + 1; sequence <= end; sequence++ {
		for _, row := range decodeRow[pb.Transfer](state.GetTransfer(destination, sequence)).Rows {
			if rows = append(rows, row); row.Key[rowKindIndex] != rowInode {
				continue
			}
			if state.reclaimFragment(rows, destination, epochs, command) {
				reclaimed = append(reclaimed, getKeyNumber(row.Key, 0))
			}
			rows = nil
		}
	}
	state.trimOutbox(&pb.TrimOutbox{DestinationSite: destination, ThroughSequence: end})
	return reclaimed
}

// reclaimFragment installs the rows that were released to destination, of which the inode is the last, if they
// are complete and epochs has the epoch of that release for their fragment.
func (state *machine) reclaimFragment(rows []*pb.Row, destination uint32, epochs map[uint64]uint64, command *pb.Recover) (isReclaimed bool) {
	inode, rows := decodeRow[pb.Inode](rows[len(rows)-1].Value), rows[:len(rows)-1]
	if epochs[inode.Id] != inode.Epoch || state.GetPointer(inode.Id).GetEpoch() != inode.Epoch || !state.hasAllRows(inode, rows) {
		return false
	}
	for _, row := range rows {
		state.installRow(row)
	}
	state.assignExtents(inode, destination)
	state.restoreFragment(inode, command)
	return true
}

// assignExtents moves the extents of a reclaimed inode from the remaining sites to the removed destination, which may
// have adopted or freed any of them. The detachment then adopts each that still has a replica, and marks the others as lost.
func (state *machine) assignExtents(inode *pb.Inode, destination uint32) {
	edit := &change{state: state}
	edit.loadAllSlices(inode)
	RelocateExtents(inode.Id, inode.Slices, ListExtentsAt(inode, ^state.GetRemovedSites()), destination)
	edit.storeSlices(inode)
}

// hasAllRows is false for a fragment that spans several transfers, of which the first ones were trimmed.
func (view View) hasAllRows(inode *pb.Inode, rows []*pb.Row) bool {
	countByKind := map[byte]uint64{}
	pagedCount := 0
	for _, row := range rows {
		if countByKind[row.Key[rowKindIndex]]++; row.Key[rowKindIndex] == rowSlicePage {
			pagedCount += len(decodePage(row.Value))
		}
	}
	return (countByKind[rowEntry] == inode.EntryCount || view.hasLeftEntries(inode)) && pagedCount == int(inode.OmittedSliceCount) &&
		(inode.InlineLength == 0 || countByKind[rowContent] == 1)
}

// rebuildDirectory returns false if the directory was deleted, or has been restored before.
func (state *machine) rebuildDirectory(directory *pb.RebuiltDirectory, command *pb.Recover) bool {
	inode := directory.Inode
	pointer := state.GetPointer(inode.Id)
	if state.IsOwned(inode.Id) || pointer.GetEpoch() >= getRestoredEpoch(command) || pointer != nil && pointer.Site == 0 ||
		pointer == nil && fragment.GetHome(inode.Id) == state.site {
		return false
	}
	state.discardEntryCopy(state.GetEntryCopy(inode.Id))
	inode.EntryCount, inode.SubdirectoryCount = 0, 0
	for _, entry := range directory.Entries {
		if state.GetEntry(inode.Id, entry.Name).Child == 0 {
			state.store.Set(makeEntryKey(inode.Id, entry.Name), encodeEntry(entry))
			countEntry(inode, entry, 1)
		}
	}
	state.restoreFragment(inode, command)
	return true
}

func countRemovals(command *pb.Recover) uint64 { return uint64(bits.OnesCount32(command.RemovedSites)) }

func getRestoredEpoch(command *pb.Recover) uint64 {
	return countRemovals(command) << restoredEpochShift
}

// restoreFragment makes this site the owner of inode, whose other rows are stored.
func (state *machine) restoreFragment(inode *pb.Inode, command *pb.Recover) {
	inode.Epoch = max(inode.Epoch+1, getRestoredEpoch(command))
	for _, counter := range []*uint64{&inode.Version, &inode.DataVersion, &inode.Fence, &inode.PinClock} {
		*counter = max(*counter+1, countRemovals(command)<<restoredVersionShift)
	}
	if inode.LastMove = nil; fragment.IsDirectory(inode.Id) {
		inode.PinSites = command.PinSites
	}
	state.store.Set(makeRowKey(inode.Id, rowInode), Encode(inode))
	state.installFragment(inode, state.site)
}

// recordPartialFragment stores which fragment, if any, lacks its last rows after transfer from source.
func (state *machine) recordPartialFragment(source uint32, transfer *pb.Transfer) {
	var partial uint64
	if last := transfer.Rows[len(transfer.Rows)-1]; last.Key[rowKindIndex] != rowInode {
		partial = getKeyNumber(last.Key, 0)
	}
	if partial != state.getCounter(counterPartialFragment, source) {
		state.setCounter(counterPartialFragment, source, partial)
	}
}

// ListExtentsAt returns the extents of inode whose site is in the bit set siteMask, lost ones included.
func ListExtentsAt(inode *pb.Inode, siteMask uint32) []*pb.Extent {
	return slices.DeleteFunc(fragment.ListExtents(inode.GetSlices()), func(extent *pb.Extent) bool { return siteMask&(1<<extent.Site) == 0 })
}

// LacksExtents reports whether seal, which may be nil, has extents of the sites in the bit set removedSites that
// no remaining site keeps for it.
func LacksExtents(seal *pb.Seal, removedSites uint32) bool {
	return seal.GetCompleteSites()&^removedSites == 0 && hasRemovedShare(seal, removedSites)
}

func hasRemovedShare(seal *pb.Seal, removedSites uint32) bool {
	return slices.ContainsFunc(seal.GetShares(), func(share *pb.SealShare) bool { return removedSites&^seal.SalvagedSites&(1<<share.Site) != 0 })
}

// NeedsSalvage reports whether the owner of root must take its extents of the sites in the bit set removedSites: because
// it LacksExtents, or because only one copy has them while root is still at its home.
func NeedsSalvage(root *pb.Inode, removedSites uint32) bool {
	copySites, home := root.Seal.GetCopySites()&^removedSites, uint32(1)<<fragment.GetHome(root.Id)
	return LacksExtents(root.Seal, removedSites) ||
		bits.OnesCount32(copySites) == 1 && home&(copySites|removedSites) == 0 && hasRemovedShare(root.Seal, removedSites)
}

// DependsOnSites reports whether DetachSites with siteMask would change inode.
func DependsOnSites(inode *pb.Inode, siteMask uint32) bool {
	usedSites := inode.PinSites | 1<<inode.HoldSite | 1<<inode.Writer.GetSite() | inode.Seal.GetCopySites()
	for _, lock := range inode.Locks {
		usedSites |= 1 << lock.Site
	}
	for _, slice := range inode.Slices {
		if !slice.Extent.IsLost {
			usedSites |= 1 << slice.Extent.Site
		}
	}
	return usedSites&siteMask != 0
}

func (edit *change) detachSites(inode *pb.Inode, siteMask uint32) {
	if seal := inode.Seal; seal != nil {
		seal.CopySites, seal.CompleteSites = seal.CopySites&^siteMask, seal.CompleteSites&^siteMask
		edit.indexIncompleteCopies(inode)
	}
	if siteMask&(1<<inode.Writer.GetSite()) != 0 {
		edit.endWriteLease(inode)
	}
	if siteMask&(1<<inode.HoldSite) != 0 {
		inode.HoldSite = 0
	}
	edit.revokeLocks(inode, func(lock *pb.Lock) bool { return siteMask&(1<<lock.Site) != 0 })
	edit.loadAllSlices(inode)
	for _, slice := range inode.Slices {
		slice.Extent.IsLost = slice.Extent.IsLost || siteMask&(1<<slice.Extent.Site) != 0
	}
}
