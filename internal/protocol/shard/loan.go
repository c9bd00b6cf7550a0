package shard

import (
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A loan is a handoff without extents, to a site that is changing the metadata of many fragments. The
// borrower hands them back, so a loan has no lasting effect on placement. See journal/remote-tools.md.
//
// loanDuration exceeds the time for which a mount borrows ahead. A loan lasts longer while its directory is being changed.
const loanDuration = 20 * time.Second

// getLender returns the site to which inode must return, or 0.
func getLender(inode *pb.Inode) uint32 {
	if !inode.GetLastMove().GetIsLoan() {
		return 0
	}
	return inode.LastMove.SourceSite
}

// serveLoan serves a Move with is_loan. The reply lists the fragments that this site does not own.
func (leader *Leader) serveLoan(site uint32, ids []uint64) *pb.Reply {
	reply, peer, idleStart := new(pb.Reply), leader.getPeer(site), leader.env.Now().Add(-placement.MinIdleTime)
	var candidates []*pb.ReleaseCandidate
	for _, id := range ids {
		inode := leader.view.GetInode(id)
		switch lender := getLender(inode); {
		case inode == nil:
			reply.Fragments = append(reply.Fragments, id)
		case peer == nil || id == fragment.RootID || inode.HoldSite != 0 || len(inode.Links) == 0 || lender != 0 && lender != site:
		case leader.usage.writes.IsWrittenByOthers(getUsageDirectory(inode), site, idleStart):
			return makeErrno(syscall.EBUSY)
		default:
			candidates = append(candidates, &pb.ReleaseCandidate{Fragment: id, StartsLoan: lender == 0, Reason: "on loan for a series of changes"})
		}
	}
	if peer != nil {
		leader.startMoves(peer, candidates)
	}
	return reply
}

// returnIfDue ends the loan of inode when it has expired. A file that is open for writing or locked here
// stays for good, and an unlinked fragment until it is deleted.
func (leader *Leader) returnIfDue(inode *pb.Inode) {
	lender := leader.getPeer(getLender(inode))
	switch {
	case len(inode.Links) == 0:
	case lender == nil || inode.HoldSite == leader.config.Site:
		leader.keepFragment(inode.Id)
	case leader.getTimeSinceMove(inode) < loanDuration || leader.isSuspect(lender.site),
		leader.usage.writes.IsWrittenByOthers(getUsageDirectory(inode), 0, leader.env.Now().Add(-placement.BaseDwell)):
	case !state.IsMovable(inode, nil, lender.site):
		leader.keepFragment(inode.Id)
	default:
		leader.startMoves(lender, []*pb.ReleaseCandidate{{Fragment: inode.Id}})
	}
}

// keepFragment copies the extents that the owned fragment id has left behind, and makes its loan permanent.
func (leader *Leader) keepFragment(id uint64) (failure *pb.Reply) {
	epoch := leader.view.GetInode(id).GetEpoch()
	if failure := leader.gatherFile(id); failure != nil {
		return failure
	}
	return leader.adoptExtents(id, &pb.AdoptExtents{Epoch: epoch})
}

// keepLoans is keepFragment for those of owned that are on loan.
func (leader *Leader) keepLoans(owned []*pb.ReleaseCandidate) (failure *pb.Reply) {
	for _, candidate := range owned {
		if failure == nil && getLender(leader.view.GetInode(candidate.Fragment)) != 0 {
			failure = leader.keepFragment(candidate.Fragment)
		}
	}
	return failure
}
