package shard

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/treeusage"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// startQuotaPolls asks each other site for its totals of the directories that have a quota. No mutation waits for that.
func (keeper *totalsKeeper) startQuotaPolls() {
	directories := keeper.rollup.ListQuotas()
	if len(directories) == 0 {
		return
	}
	keeper.rollup.RetainSites(func(site uint32) bool { return !keeper.peers.isRemoved(site) }, keeper.env.Now())
	for _, peer := range keeper.peers.all {
		keeper.pollLocks.TryGo(keeper.scheduler, peer.site, func() { keeper.pollQuotas(peer.site, directories) })
	}
}

// pollQuotas keeps the previous answer of a site that is still counting.
func (keeper *totalsKeeper) pollQuotas(site uint32, directories []uint64) {
	list := &pb.DirectoryList{Directories: directories}
	reply := keeper.callTotals(keeper.getPeerAddress(site), &pb.TotalsRequest{Kind: &pb.TotalsRequest_ListDirectories{ListDirectories: list}})
	answers := reply.GetTotals().GetSites()
	for index, directory := range directories {
		if len(answers) == len(directories) {
			keeper.rollup.SetPeerTotals(directory, site, state.DecodeTotals(answers[index].GetTotals()), keeper.env.Now())
			keeper.rollup.AddReachedLimits(directory, treeusage.LimitSet(answers[index].GetReachedLimits()), keeper.env.Now())
		} else if reply.Code == pb.Code_CODE_UNREACHABLE {
			keeper.rollup.ReserveShare(directory, site, 1+len(keeper.peers.all), keeper.env.Now())
		}
	}
	keeper.startProcessing()
}

// exceedsQuota reports whether a reached limit forbids mutation, whose first fragment is id. Whatever frees space, or
// takes none, is permitted, except a truncation to 0 bytes: it would discard saved bytes for new ones that are then refused.
func (keeper *totalsKeeper) exceedsQuota(id uint64, mutation *pb.Mutation) bool {
	update := mutation.GetUpdate()
	change, write, attributes := update.GetCommitWrite().GetChange(), update.GetWriteThrough(), update.GetSetAttributes()
	isRewrite := update.GetAcquireWrite().GetTruncate() || attributes != nil && attributes.Size != nil && *attributes.Size == 0
	mayGrow := isRewrite || mutation.GetCreate() != nil || change != nil || write != nil || attributes.GetSize() > 0
	if !mayGrow {
		return false
	}
	inode := keeper.view.GetHeader(id)
	if inode == nil { // It has been released or purged while the mutation waited, which the execution reports.
		return false
	}
	exceeded := keeper.rollup.GetExceededLimits(inode)
	if mutation.GetCreate() != nil {
		return exceeded != 0
	}
	newSize := max(change.GetSize(), attributes.GetSize())
	if write != nil {
		newSize = state.GetWriteOffset(inode, write) + uint64(len(write.Data))
	}
	return exceeded&treeusage.ByteLimit != 0 && (isRewrite && inode.GetSize() > 0 || newSize > inode.GetSize())
}
