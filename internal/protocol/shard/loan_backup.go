package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// loanCheckInterval is how often a borrower returns its loans, and a lender asks about those that have not returned.
const loanCheckInterval = 5 * time.Second

// loanAuditor drops the backup of a loan that ends without a return: the borrower keeps the fragment, unlinks
// it, or hands it to a third site. A return drops the backup when it is installed.
type loanAuditor struct {
	*termContext
	peers *peerSet
	rpc   *rpcClient
}

// listInTransfer returns the set of the fragments in this shard's outboxes.
func (auditor *loanAuditor) listInTransfer() map[uint64]bool {
	isInTransfer := map[uint64]bool{}
	auditor.view.ScanOutboxes(func(_ uint32, _ uint64, inode *pb.Inode) { isInTransfer[inode.Id] = true })
	return isInTransfer
}

func (auditor *loanAuditor) auditLoans() {
	scanBatches(auditor.view.ListLoans, func(ids []uint64) {
		// The borrower cannot tell a fragment that has not arrived from one that has left.
		isInTransfer, loansBySite := auditor.listInTransfer(), map[uint32][]*pb.Pointer{}
		var sites []uint32
		for _, id := range ids {
			if loan := auditor.view.GetLoan(id); !isInTransfer[id] && !auditor.peers.isSuspect(loan.Site) {
				sites, loansBySite[loan.Site] = append(sites, loan.Site), append(loansBySite[loan.Site], loan)
			}
		}
		for _, site := range slices.Compact(slices.Sorted(slices.Values(sites))) {
			auditor.dropEndedLoans(site, loansBySite[site])
		}
		auditor.scheduler.Yield()
	})
	auditor.sleepUntilTick(loanCheckInterval)
}

func (auditor *loanAuditor) dropEndedLoans(borrower uint32, loans []*pb.Pointer) {
	check := new(pb.CheckLoans)
	for _, loan := range loans {
		check.Fragments = append(check.Fragments, loan.Fragment)
	}
	reply := auditor.rpc.callShard(auditor.getPeerAddress(borrower), &pb.Message{Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_CheckLoans{CheckLoans: check}})
	if loans = slices.DeleteFunc(loans, func(loan *pb.Pointer) bool { return !slices.Contains(reply.Fragments, loan.Fragment) }); len(loans) > 0 {
		auditor.proposeCommand(&pb.Command{Kind: &pb.Command_DropLoanBackups{DropLoanBackups: &pb.DropLoanBackups{Loans: loans}}})
	}
}

// serveCheckLoans counts a fragment in an outbox as lent, because no other site may have it yet.
func (auditor *loanAuditor) serveCheckLoans(lender uint32, check *pb.CheckLoans) *pb.Reply {
	isInTransfer := auditor.listInTransfer()
	return &pb.Reply{Fragments: slices.DeleteFunc(check.Fragments, func(id uint64) bool {
		inode := auditor.view.GetHeader(id)
		return isInTransfer[id] || getLender(inode) == lender && !state.IsOrphan(inode)
	})}
}
