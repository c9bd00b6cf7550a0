package state

import "github.com/guhl-pictures/roamfs/internal/rpc/pb"

// ListExtentReferencesAfter is ListExtentReferences for up to limit holders above after.
func (view View) ListExtentReferencesAfter(extent *pb.Extent, after uint64, limit int) (references []*pb.Reference) {
	prefix := makeKey(tableExtentHolder, extent.GetMount(), extent.GetSequence())
	view.rows.Scan(prefix, append(makeHolderKey(&pb.Reference{Extent: extent, Holder: after}), 0), func(key, _ []byte) bool {
		references = append(references, &pb.Reference{Extent: extent, Holder: getKeyNumber(key, 2)})
		return len(references) < limit
	})
	for index, key := range references {
		references[index] = view.getReference(key)
	}
	return references
}
