package shard

import (
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A reference lets a fragment other than the file that an extent was stored for keep this site's replicas.
// It is stored before the extent is staged, and staging voids the audits in progress, so each audit that
// can still free a replica sees it. See journal/sealed-trees.md.

func makeReferenceClaims(references []*pb.Reference) []*pb.ExtentClaim {
	claims := make([]*pb.ExtentClaim, len(references))
	for index, reference := range references {
		claims[index] = &pb.ExtentClaim{Extent: reference.Extent, File: reference.Extent.ClaimFile}
	}
	return claims
}

func (copies *copyManager) isValidReference(reference *pb.Reference) bool {
	extent := reference.GetExtent()
	return copies.isValidID(extent.GetClaimFile()) && extent.Length > 0 && extent.Length <= fragment.MaxExtentLength &&
		fragment.GetHome(reference.Holder) != 0 && fragment.GetShard(reference.Holder) < copies.config.ShardCount
}

func (copies *copyManager) areValidReferences(references []*pb.Reference) bool {
	return len(references) <= maxTreeBatchLength && !slices.ContainsFunc(references, func(added *pb.Reference) bool { return !copies.isValidReference(added) })
}

func (copies *copyManager) serveAddReferences(request *pb.Message, add *pb.AddReferences) *pb.Reply {
	references := add.GetReferences()
	switch {
	case !copies.areValidReferences(references):
		return makeErrno(syscall.EINVAL)
	case copies.peers.getPeer(add.GetSite()) != nil:
		return copies.rpc.callShard(copies.getPeerAddress(add.Site), makeTreeMessage(0, request.GetTreeRequest()))
	case add.GetSite() != copies.config.Site:
		return makeErrno(syscall.EINVAL)
	case add.RequiredBytes > 0:
		return replyOrSuccess(copies.peers.checkSpace(add.Site, add.RequiredBytes))
	case add.IsQuery:
		return &pb.Reply{Tree: &pb.TreeReply{PendingBytes: copies.countMissingBytes(references)}}
	}
	if copies.stager.changeReferences(&pb.ChangeReferences{Added: references, IsPending: add.IsDeferred}); add.IsDeferred {
		for _, reference := range references { // A repeated command does not wait for the delay after a failure.
			delete(copies.copyFailures, reference.Holder)
			copies.backoff.clearMoveFailure(reference.Holder)
		}
		copies.startPendingCopies()
		return new(pb.Reply)
	}
	claims, class := makeReferenceClaims(references), pb.Class_CLASS_MIGRATION
	if len(references) > 0 && references[0].Fence != 0 && countReferencedBytes(references) <= fragment.MaxExtentLength {
		class = pb.Class_CLASS_DEMAND // A writer waits for these. A longer copy must not delay the reads of others.
	}
	failure := copies.stager.stageClaims(claims, class)
	// A remote mount's site needs the packs that it wrote only until this one has them.
	copies.suggestAudits(slices.DeleteFunc(slices.Clone(claims), func(claim *pb.ExtentClaim) bool {
		return claim.Extent.Site == copies.config.Site || !fragment.IsSealed(claim.File)
	}))
	return replyOrSuccess(failure)
}

// announceDeletion lets all sites free the extents of a deleted holder now. The audits would find them within a day.
func (copies *copyManager) announceDeletion(holder uint64) {
	message := makeTreeMessage(0, &pb.TreeRequest{Kind: &pb.TreeRequest_DropReferences{DropReferences: holder}})
	for _, site := range copies.peers.listAllSites() {
		for shard := range copies.config.ShardCount {
			copies.scheduler.Go(func() { copies.rpc.callShard(&pb.Address{Site: site, Shard: shard}, message) })
		}
	}
}

func (copies *copyManager) serveDropReferences(holder uint64) *pb.Reply {
	for {
		references := copies.view.ListHeldReferences(holder, nil, maxTreeBatchLength)
		if len(references) == 0 {
			return new(pb.Reply)
		}
		copies.stager.changeReferences(&pb.ChangeReferences{Removed: references})
	}
}
