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
func (placer *placer) serveLoan(site uint32, ids []uint64) *pb.Reply {
	reply, peer, idleStart := new(pb.Reply), placer.peers.getPeer(site), placer.env.Now().Add(-placement.MinIdleTime)
	var candidates []*pb.ReleaseCandidate
	for _, id := range ids {
		inode := placer.view.GetInode(id)
		switch lender := getLender(inode); {
		case inode == nil:
			reply.Fragments = append(reply.Fragments, id)
		case peer == nil || id == fragment.RootID || inode.HoldSite != 0 || len(inode.Links) == 0 || lender != 0 && lender != site:
		case placer.writes.IsWrittenByOthers(getUsageDirectory(inode), site, idleStart):
			return makeErrno(syscall.EBUSY)
		default:
			candidates = append(candidates, &pb.ReleaseCandidate{Fragment: id, StartsLoan: lender == 0, Reason: "on loan for a series of changes"})
		}
	}
	if peer != nil {
		placer.handoffs.startMoves(peer, candidates)
	}
	return reply
}

// returnIfDue ends the loan of inode when it has expired. A file that is open for writing or locked here
// stays for good, and an unlinked fragment until it is deleted.
func (placer *placer) returnIfDue(inode *pb.Inode) {
	lender := placer.peers.getPeer(getLender(inode))
	switch {
	case len(inode.Links) == 0:
	case lender == nil || inode.HoldSite == placer.config.Site:
		placer.gatherer.keepFragment(inode.Id)
	case placer.getTimeSinceMove(inode) < loanDuration || placer.peers.isSuspect(lender.site),
		placer.writes.IsWrittenByOthers(getUsageDirectory(inode), 0, placer.env.Now().Add(-placement.BaseDwell)):
	case !state.IsMovable(inode, nil, lender.site):
		placer.gatherer.keepFragment(inode.Id)
	default:
		placer.handoffs.startMoves(lender, []*pb.ReleaseCandidate{{Fragment: inode.Id}})
	}
}

// gatherExtents copies the extents that files left behind when they moved here, and returns expired loans.
func (placer *placer) gatherExtents() {
	scanBatches(placer.view.ListGatherRequests, func(files []uint64) {
		for _, file := range files {
			if placer.backoff.isBackingOff(file) {
				continue
			}
			if inode := placer.view.GetInode(file); getLender(inode) != 0 {
				placer.returnIfDue(inode)
			} else {
				placer.gatherer.keepFragment(file)
			}
		}
		placer.scheduler.Yield()
	})
}
