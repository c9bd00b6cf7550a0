package shard

import (
	"cmp"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// salvageReferences stores those of add.References whose extents a remaining site stores or caches, and reports which
// these are. It searches first, because a stored reference states that this site has the extent. With add.IsDeferred
// it stores all as pending instead, and reports none.
func (copies *copyManager) salvageReferences(add *pb.AddReferences) (areFound []bool, failure *pb.Reply) {
	references := add.GetReferences()
	if !copies.areValidReferences(references) {
		return make([]bool, len(references)), nil // Any mount can have written the manifest, and must not stop the recovery.
	}
	if add.GetIsDeferred() {
		copies.stager.changeReferences(&pb.ChangeReferences{Added: references, IsPending: true})
		copies.startPendingCopies()
		return make([]bool, len(references)), nil
	}
	found, areFound, failure := copies.stageSeparately(references, pb.Class_CLASS_DEMAND)
	if len(found) == 0 {
		return areFound, failure
	}
	copies.stager.changeReferences(&pb.ChangeReferences{Added: found})
	return areFound, cmp.Or(copies.stager.stageClaims(makeReferenceClaims(found), pb.Class_CLASS_DEMAND), failure)
}

// recordSalvage states that this site keeps the extents that the owned root had at the sites in the bit set siteMask.
func (copies *copyManager) recordSalvage(root uint64, siteMask uint32) (failure *pb.Reply) {
	_, failure = copies.executor.executeOwn(&pb.Operation{Fragment: root, Kind: &pb.Operation_SetCopies{SetCopies: &pb.SetCopies{SalvagedSites: siteMask}}})
	if failure.GetCode() == pb.Code_CODE_NOT_OWNER {
		return nil // The tree has been deleted.
	}
	return failure
}
