package shard

import (
	"cmp"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// salvageReferences stores those of references whose extents a remaining site stores or caches, and reports which
// these are. It searches first, because a stored reference states that this site has the extent.
func (copies *copyManager) salvageReferences(references []*pb.Reference) (areFound []bool, failure *pb.Reply) {
	if !copies.areValidReferences(references) {
		return nil, makeErrno(syscall.EINVAL)
	}
	areFound, claims := make([]bool, len(references)), makeReferenceClaims(references)
	var found []*pb.Reference
	copies.scheduler.RunAll(len(claims), func(index int) {
		if reply := copies.stager.stageClaims(claims[index:index+1], pb.Class_CLASS_DEMAND); reply == nil {
			areFound[index], found = true, append(found, references[index])
		} else if reply.Errno == uint32(syscall.ENOSPC) {
			failure = reply
		}
	})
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
