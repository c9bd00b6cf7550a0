package state

import (
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func makeReferenceKey(table byte, reference *pb.Reference) []byte {
	return makeKey(table, reference.GetHolder(), reference.GetExtent().GetMount(), reference.GetExtent().GetSequence())
}

func makeHolderKey(reference *pb.Reference) []byte {
	return makeKey(tableExtentHolder, reference.Extent.Mount, reference.Extent.Sequence, reference.Holder)
}

func (view View) getReference(key *pb.Reference) *pb.Reference {
	return getMessage[pb.Reference](view, makeReferenceKey(tableReference, key))
}

func (state *machine) changeReferences(command *pb.ChangeReferences) *Result {
	result := new(Result)
	for _, added := range command.Added {
		stored := state.getReference(added)
		added.Serial, added.Fence = state.index, max(added.Fence, stored.GetFence())
		encoded := Encode(added)
		if command.IsPending && stored == nil {
			state.store.Set(makeReferenceKey(tablePendingReference, added), encoded)
		}
		state.store.Set(makeReferenceKey(tableReference, added), encoded)
		state.setHolder(added, true)
	}
	for _, settled := range command.Settled {
		state.store.Delete(makeReferenceKey(tablePendingReference, settled))
	}
	for _, removed := range command.Removed {
		if stored := state.getReference(removed); stored != nil && stored.Serial == removed.Serial {
			state.store.Delete(makeReferenceKey(tableReference, stored))
			state.store.Delete(makeReferenceKey(tablePendingReference, stored))
			state.setHolder(stored, false)
			stored.Extent.Site = state.site
			result.Unreferenced = append(result.Unreferenced, &pb.ExtentClaim{Extent: stored.Extent, File: stored.Extent.ClaimFile})
		}
	}
	return result
}

// ListExtentReferences returns this site's references to extent, whose claim file is in this shard.
func (view View) ListExtentReferences(extent *pb.Extent) (references []*pb.Reference) {
	view.rows.Scan(makeKey(tableExtentHolder, extent.GetMount(), extent.GetSequence()), nil, func(key, _ []byte) bool {
		references = append(references, &pb.Reference{Extent: extent, Holder: getKeyNumber(key, 2)})
		return true
	})
	for index, key := range references {
		references[index] = view.getReference(key)
	}
	return references
}

// HasSettledReference reports whether any holder has a reference to extent that is not pending.
func (view View) HasSettledReference(extent *pb.Extent) (isFound bool) {
	view.rows.Scan(makeKey(tableExtentHolder, extent.GetMount(), extent.GetSequence()), nil, func(key, _ []byte) bool {
		_, isPending := view.rows.Get(makeReferenceKey(tablePendingReference, &pb.Reference{Extent: extent, Holder: getKeyNumber(key, 2)}))
		isFound = !isPending
		return isPending
	})
	return isFound
}

// ListHeldReferences returns up to limit references of holder after the one in after, which may be nil.
func (view View) ListHeldReferences(holder uint64, after *pb.Reference, limit int) []*pb.Reference {
	return view.listReferencesOf(tableReference, holder, after, limit)
}

// ListPendingReferences is ListHeldReferences for the extents that this site has yet to copy.
func (view View) ListPendingReferences(holder uint64, after *pb.Reference, limit int) []*pb.Reference {
	return view.listReferencesOf(tablePendingReference, holder, after, limit)
}

func (view View) listReferencesOf(table byte, holder uint64, after *pb.Reference, limit int) []*pb.Reference {
	var start []byte
	if after != nil {
		start = append(makeReferenceKey(table, after), 0)
	}
	return listMessages[pb.Reference](view, makeKey(table, holder), start, limit)
}

// ListPendingHolders returns up to limit holders above after that have a pending reference.
func (view View) ListPendingHolders(after uint64, limit int) []uint64 {
	return view.listDistinctIDs(tablePendingReference, after, limit)
}

// ListReferences returns up to limit references that follow after by holder and extent, and whether each is pending.
func (view View) ListReferences(after *pb.Reference, limit int) (references []*pb.Reference, arePending []bool) {
	references = listMessages[pb.Reference](view, makeKey(tableReference), append(makeReferenceKey(tableReference, after), 0), limit)
	for _, reference := range references {
		_, isPending := view.rows.Get(makeReferenceKey(tablePendingReference, reference))
		arePending = append(arePending, isPending)
	}
	return references, arePending
}
