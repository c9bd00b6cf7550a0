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
// borrower hands them back, so a loan has no lasting effect on placement. See journal/remote-tools.md and loan-backups.md.
//
// loanDuration ends the loans whose run does not. It exceeds the time for which a mount borrows ahead. A loan lasts longer while its directory is being changed.
const loanDuration = 20 * time.Second

// getLender returns the site to which inode must return, or 0.
func getLender(inode *pb.Inode) uint32 {
	if !inode.GetLastMove().GetIsLoan() {
		return 0
	}
	return inode.LastMove.SourceSite
}

// serveLoan serves a Move with is_loan. The reply lists the fragments that this site does not own.
func (placer *placer) serveLoan(command *pb.Move) *pb.Reply {
	site := command.DestinationSite
	reply, peer, idleStart := new(pb.Reply), placer.peers.getPeer(site), placer.env.Now().Add(-placement.MinIdleTime)
	var candidates []*pb.ReleaseCandidate
	for _, id := range command.Fragments {
		inode := placer.view.GetInode(id)
		switch lender := getLender(inode); {
		case inode == nil:
			reply.Fragments = append(reply.Fragments, id)
		case peer == nil || id == fragment.RootID || inode.HoldSite != 0 || len(inode.Links) == 0 || lender != 0 && lender != site:
		case placer.writes.IsWrittenByOthers(getUsageDirectory(inode), site, idleStart):
			return makeErrno(syscall.EBUSY)
		default:
			candidates = append(candidates, &pb.ReleaseCandidate{Fragment: id, StartsLoan: lender == 0, LoanId: command.LoanId, Reason: "on loan for a series of changes"})
		}
	}
	if peer != nil {
		placer.handoffs.startMoves(peer, candidates)
	}
	return reply
}

// serveEndLoans also applies to the loans of that run which are still on their way here.
func (placer *placer) serveEndLoans(command *pb.Move) *pb.Reply {
	placer.endedLoans.Add(command.LoanId, struct{}{})
	return new(pb.Reply)
}

// isLoanFinished reports whether the run that has borrowed inode has ended, or has changed it while its extents are elsewhere.
func (placer *placer) isLoanFinished(inode *pb.Inode) bool {
	return placer.endedLoans.Contains(inode.LastMove.LoanId) ||
		inode.Version > inode.LastMove.LentVersion && len(state.ListForeignExtents(inode.Slices, placer.config.Site)) > 0
}

// returnIfDue ends the loan of inode when it is finished or has expired. A file that is open for writing or
// locked here at its expiry stays for good, and an unlinked fragment until it is deleted.
func (placer *placer) returnIfDue(inode *pb.Inode) {
	lender := placer.peers.getPeer(getLender(inode))
	isIdleFor := func(duration time.Duration) bool {
		return !placer.writes.IsWrittenByOthers(getUsageDirectory(inode), 0, placer.env.Now().Add(-duration))
	}
	isExpired := placer.getTimeSinceMove(inode) >= loanDuration && isIdleFor(placement.BaseDwell)
	switch {
	case len(inode.Links) == 0:
	case lender == nil || inode.HoldSite == placer.config.Site:
		placer.gatherer.keepFragment(inode.Id)
	case placer.peers.isSuspect(lender.site):
	case !state.IsMovable(inode, nil, lender.site):
		if isExpired {
			placer.gatherer.keepFragment(inode.Id)
		}
	case isExpired || placer.isLoanFinished(inode) && isIdleFor(placement.MinIdleTime):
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
