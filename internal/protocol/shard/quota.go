package shard

import (
	"bytes"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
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

// exceedsQuota reports whether a reached limit forbids mutation, whose first fragment is id. Whatever frees space, or takes none, is permitted.
func (keeper *totalsKeeper) exceedsQuota(id uint64, mutation *pb.Mutation) bool {
	update, isRegainRecorded := mutation.GetUpdate(), keeper.IsFormatActive(format.Version5)
	change, write, attributes := update.GetCommitWrite().GetChange(), update.GetWriteThrough(), update.GetSetAttributes()
	// In an older format, a truncation to 0 bytes would discard saved bytes for new ones that are then refused.
	isUnsafeRewrite := !isRegainRecorded && (update.GetAcquireWrite().GetTruncate() || attributes != nil && attributes.Size != nil && *attributes.Size == 0)
	isUnsafeRewrite = isUnsafeRewrite || startsOverwrite(mutation) // The mount then commits the truncation with the new bytes.
	isAddition := keeper.addsToTree(mutation)
	if !isAddition && !isUnsafeRewrite && change == nil && write == nil && attributes.GetSize() == 0 {
		return false
	}
	inode := keeper.view.GetHeader(id)
	if inode == nil { // It has been released or purged while the mutation waited, which the execution reports.
		return false
	}
	exceeded := keeper.rollup.GetExceededLimits(inode)
	if isAddition {
		return exceeded != 0
	}
	if exceeded&treeusage.ByteLimit == 0 {
		return false
	}
	if write != nil {
		slice := &pb.Slice{FileOffset: state.GetWriteOffset(inode, write), Length: uint32(len(write.Data))}
		change = &pb.ContentChange{Size: fragment.GetSliceEnd(slice), Slices: []*pb.Slice{slice}}
	} else if change == nil {
		change = &pb.ContentChange{Size: attributes.GetSize()}
	}
	return isUnsafeRewrite && inode.Size > 0 || !state.IsExemptFromQuota(inode, change)
}

func startsOverwrite(mutation *pb.Mutation) bool {
	update := mutation.GetUpdate()
	return update.GetSetAttributes().GetStartsOverwrite() || update.GetAcquireWrite().GetStartsOverwrite()
}

// addsToTree reports whether mutation may bring a name into the tree of a quota above its first fragment. A seal or an unseal in
// place does not, and no quota ends the scheduled snapshots of a tree. Such a snapshot enters the tree when it is unsealed or loses its name.
func (keeper *totalsKeeper) addsToTree(mutation *pb.Mutation) bool {
	switch kind := mutation.Kind.(type) {
	case *pb.Mutation_Create, *pb.Mutation_Link:
		return true
	case *pb.Mutation_Publish:
		publish := kind.Publish
		return publish.Seal.GetScheduled() == nil && (publish.Replaced == 0 || publish.Draft != 0 && fragment.MayBeScheduled(publish.Name, publish.Replaced))
	case *pb.Mutation_Rename: // An older mount cannot state that a rename stays in its tree.
		rename := kind.Rename
		return renamesScheduledSnapshot(rename) || rename.SourceDirectory != rename.TargetDirectory && !rename.EntersNoFullQuota && keeper.IsFormatActive(format.Version5)
	}
	return false
}

// renamesScheduledSnapshot decides by the names, because another shard may have the seal.
func renamesScheduledSnapshot(rename *pb.Rename) bool {
	source, target := rename.GetSource(), rename.GetTarget()
	return !bytes.Equal(source.GetName(), target.GetName()) &&
		(fragment.MayBeScheduled(source.GetName(), source.GetChild()) || rename.Exchange && fragment.MayBeScheduled(target.GetName(), target.GetChild()))
}
