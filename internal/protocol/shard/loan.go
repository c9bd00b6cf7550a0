package shard

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A loan is a handoff without extents, which only the disks of format version 2 can contain. The borrower
// hands such a fragment back. See journal/bugs/603-loans-without-bytes.md.

// getLender returns the site to which inode must return, or 0.
func getLender(inode *pb.Inode) uint32 {
	if !inode.GetLastMove().GetIsLoan() {
		return 0
	}
	return inode.LastMove.SourceSite
}

// returnLoans ends the loans of the owned fragments. One that is held, open for writing or locked here stays for good.
func (placer *placer) returnLoans() {
	scanBatches(placer.view.ListGatherRequests, func(ids []uint64) {
		for _, id := range ids {
			inode := placer.view.GetHeader(id)
			switch lender := placer.peers.getPeer(getLender(inode)); {
			case getLender(inode) == 0 || state.IsOrphan(inode) || placer.backoff.isBackingOff(id):
			case lender == nil || inode.HoldSite == placer.config.Site || !placer.view.IsMovable(inode, nil, lender.site):
				placer.gatherer.keepFragment(id)
			case !placer.peers.isSuspect(lender.site):
				placer.handoffs.startMoves(lender, []*pb.ReleaseCandidate{{Fragment: id}})
			}
		}
		placer.scheduler.Yield()
	})
	placer.sleepUntilTick(loanCheckInterval)
}

// gatherExtents copies the extents that files left behind when they moved here.
func (placer *placer) gatherExtents() {
	scanBatches(placer.view.ListGatherRequests, func(files []uint64) {
		placer.runPipelined(len(files), maxGatheredFileCount, func(index int) *pb.Reply {
			if file := files[index]; !placer.backoff.isBackingOff(file) && getLender(placer.view.GetHeader(file)) == 0 {
				placer.gatherer.keepFragment(file) // It records a failure, and the other files go on.
			}
			return nil
		})
		placer.scheduler.Yield()
	})
}
