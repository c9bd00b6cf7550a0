package shard

import (
	"math"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// One step of detaching reads at most maxDetachScanCount fragments, and changes at most scanBatchSize.
const maxDetachScanCount = 4096

// removals has bit sets of sites. A removed site is no peer, so it counts as unreachable.
type removals struct {
	// removedSites mirrors state.View.GetRemovedSites.
	removedSites uint32
	// repairedSites is state.View.GetRepairedSites, or 0 while any removed site is not in that: a pointer to an
	// earlier one may be all that is known of a fragment which the next repair restores.
	repairedSites uint32
}

func (leader *Leader) isRemoved(site uint32) bool  { return leader.removedSites&(1<<site) != 0 }
func (leader *Leader) isRepaired(site uint32) bool { return leader.repairedSites&(1<<site) != 0 }

// loadRemovals follows each applied pb.Recover.
func (leader *Leader) loadRemovals() {
	if removedSites := leader.view.GetRemovedSites(); removedSites != leader.removedSites {
		leader.removedSites = removedSites
		leader.peers = slices.DeleteFunc(slices.Clone(leader.peers), func(peer *peer) bool { return leader.isRemoved(peer.site) })
		leader.hints.Purge() // A deletion at a removed site may be undone.
	}
	if leader.repairedSites = leader.view.GetRepairedSites(); (leader.removedSites|leader.config.RemovedSites)&^leader.repairedSites != 0 {
		leader.repairedSites = 0
	}
}

// adoptRepairedSites lets a site that was added later learn from its peers of a finished recovery.
func (leader *Leader) adoptRepairedSites(siteMask uint32) {
	if siteMask&^leader.repairedSites != 0 && siteMask&^leader.view.GetRepairedSites() != 0 {
		leader.startOnce(lockAdoptRepairs, func() {
			leader.proposeRecovery(&pb.Recover{RemovedSites: siteMask, Step: &pb.Recover_Finish{Finish: true}})
		})
	}
}

// proposeRecovery returns the fragments that command has made this shard the owner of.
func (leader *Leader) proposeRecovery(command *pb.Recover) []uint64 {
	// A removed site may have granted pins to any site. Its own bit makes detachFragment revoke them.
	command.PinSites = command.RemovedSites
	for _, peer := range leader.peers {
		command.PinSites |= 1 << peer.site
	}
	restored := leader.proposeCommand(&pb.Command{Kind: &pb.Command_Recover{Recover: command}}).Fragments
	leader.loadRemovals()
	for _, id := range restored {
		leader.cache.Forget(id)
		leader.hints.Remove(id)
	}
	return restored
}

func (leader *Leader) serveRecover(request *pb.Recover) *pb.Reply {
	if !leader.isValidRecovery(request) {
		return makeErrno(syscall.EINVAL)
	}
	if request.RemovedSites&^leader.removedSites != 0 {
		leader.proposeRecovery(&pb.Recover{RemovedSites: request.RemovedSites})
	}
	reply := new(pb.RecoveryReply)
	var failure *pb.Reply
	switch step := request.Step.(type) {
	case *pb.Recover_Fence:
		leader.finishFence()
		reply.Stranded, reply.SealedCopies = leader.view.ListStranded(), leader.listSealedCopies()
	case *pb.Recover_Reclaim, *pb.Recover_Reinstate, *pb.Recover_Finish:
		reply.Fragments = leader.proposeRecovery(request)
	case *pb.Recover_Rebuild:
		for _, directory := range step.Rebuild.Directories {
			if inode, timeNs := directory.Inode, leader.env.GetWallTime(); inode.Seal == nil {
				inode.AtimeNs, inode.MtimeNs, inode.CtimeNs = timeNs, timeNs, timeNs
			}
		}
		reply.Fragments = leader.proposeRecovery(request)
		failure = leader.detachFragments(reply.Fragments)
	case *pb.Recover_DetachAfter:
		reply.NextAfter, failure = leader.detachPage(step.DetachAfter)
	case *pb.Recover_CreateDirectory:
		failure = leader.createRecoveryDirectory(step.CreateDirectory)
	case *pb.Recover_RepairNames:
		reply.IsRepaired = leader.repairNames(step.RepairNames.Repairs)
	}
	if failure != nil {
		return failure
	}
	return &pb.Reply{Recovery: reply}
}

func (leader *Leader) isValidRecovery(request *pb.Recover) bool {
	return request.RemovedSites != 0 && request.RemovedSites&(1<<leader.config.Site|1) == 0 &&
		!slices.ContainsFunc(request.GetRebuild().GetDirectories(), func(directory *pb.RebuiltDirectory) bool { return !leader.isValidRebuild(directory) })
}

func (leader *Leader) isValidRebuild(directory *pb.RebuiltDirectory) bool {
	inode := directory.Inode
	if !leader.isValidID(inode.GetId()) || !fragment.IsDirectory(inode.Id) || inode.Mode&syscall.S_IFMT != syscall.S_IFDIR || len(inode.Slices) > 0 || inode.Writer != nil ||
		fragment.IsSealed(inode.Id) != (inode.Seal != nil) {
		return false
	}
	hasValidLink := len(inode.Links) == 1 && fragment.CheckName(inode.Links[0].Directory, string(inode.Links[0].Name)) == 0
	return (hasValidLink && inode.Id != fragment.RootID || len(inode.Links) == 0 && inode.Id == fragment.RootID) &&
		!slices.ContainsFunc(directory.Entries, func(entry *pb.Entry) bool { return checkEntry(inode.Id, entry) != 0 })
}

// finishFence aborts the intents of the removed sites, and returns when no mount of this site has a lease from them.
// Such a transaction may have been committed at other participants. A repair of the names then reconciles them.
func (leader *Leader) finishFence() {
	scanBatches(leader.view.ListIntentFragments, func(ids []uint64) {
		for _, id := range ids {
			for _, intent := range leader.view.GetIntents(id) {
				if transaction := intent.Prepare.Transaction; leader.isRemoved(transaction.Site) {
					leader.serveResolve(&pb.Resolve{Transaction: transaction, Fragment: id})
				}
			}
		}
	})
	leader.waitForMountRecovery()
	for _, site := range fragment.ListSites(leader.removedSites) {
		if remaining := leader.cache.GetExpiry(site, site).Sub(leader.env.Now()); remaining > 0 {
			leader.scheduler.Sleep(remaining + lease.DriftMargin)
		}
	}
	leader.waitForLeaderLease()
}

// listSealedCopies returns the pinned sealed roots that the removed sites owned. A sealed root never leaves its home.
func (leader *Leader) listSealedCopies() []uint64 {
	return slices.DeleteFunc(leader.view.ListPins(0, math.MaxInt), func(id uint64) bool {
		return !fragment.IsSealed(id) || !leader.isRemoved(fragment.GetHome(id)) || leader.view.GetPin(id).Inode == nil
	})
}

// detachPage returns the last fragment that it has read, or 0 at the end of the shard.
func (leader *Leader) detachPage(after uint64) (last uint64, failure *pb.Reply) {
	var ids []uint64
	scanCount := 0
	leader.view.ScanFragments(after, func(inode *pb.Inode, _ []*pb.Entry) bool {
		if state.DependsOnSites(inode, leader.removedSites) || len(state.ListExtentsAt(inode, leader.removedSites)) > 0 {
			ids = append(ids, inode.Id)
		}
		if scanCount++; scanCount == maxDetachScanCount || len(ids) == scanBatchSize {
			last = inode.Id
		}
		return last == 0
	})
	return last, leader.detachFragments(ids)
}

func (leader *Leader) detachFragments(ids []uint64) (failure *pb.Reply) {
	leader.scheduler.RunAll(len(ids), func(index int) {
		if reply := leader.detachFragment(ids[index]); reply != nil && reply.Code != pb.Code_CODE_NOT_OWNER {
			failure = reply
		}
	})
	return failure
}

// detachFragment ends the write lease, locks, pins and hold of the removed sites on id, and marks as lost
// those of their extents that no remaining site has a copy of.
func (leader *Leader) detachFragment(id uint64) (failure *pb.Reply) {
	if failure := leader.salvageExtents(id); failure != nil {
		return failure
	}
	if inode := leader.view.GetInode(id); inode == nil || !state.DependsOnSites(inode, leader.removedSites) {
		return nil
	}
	_, failure = leader.executeRepair(&pb.Operation{Fragment: id, Kind: &pb.Operation_DetachSites{DetachSites: leader.removedSites}})
	if failure == nil && leader.view.GetInode(id).GetSeal() != nil {
		return getFailure(leader.advanceCopies(id)) // A pin may be older than the completion of a copy.
	}
	return failure
}

// salvageExtents adopts each extent of file at a removed site that a remaining site still stores or caches.
func (leader *Leader) salvageExtents(file uint64) (failure *pb.Reply) {
	defer leader.acquireLock(lockKey{lockGatherFile, file, 0})()
	inode := leader.view.GetInode(file)
	missing := state.ListExtentsAt(inode, leader.removedSites)
	defer leader.stagingCounts.markExtents(missing...)()
	for extents := range slices.Chunk(missing, maxGatherExtents) {
		adopt := &pb.AdoptExtents{Epoch: inode.Epoch}
		leader.scheduler.RunAll(len(extents), func(index int) {
			if leader.stageExtents(makeClaims(file, 0, extents[index:index+1]), pb.Class_CLASS_DEMAND) == nil {
				adopt.Extents = append(adopt.Extents, extents[index])
			}
		})
		if len(adopt.Extents) == 0 {
			continue
		}
		if failure := leader.adoptExtents(file, adopt); failure != nil {
			return failure
		}
	}
	return nil
}

// isLost reports whether the fragment id belonged to one of the sites in the bit set repairedSites, as all
// peers have confirmed. A remaining site that ever had it later would have named a newer pointer.
func (leader *Leader) isLost(id uint64, repairedSites uint32, progress *search) bool {
	if slices.ContainsFunc(leader.peers, func(peer *peer) bool { return progress.declined&(1<<peer.site) == 0 }) {
		return false
	}
	leader.waitForLeaderLease()
	leader.learnPointer(progress.newest) // Its hint may have been evicted.
	return repairedSites == leader.repairedSites && !leader.view.IsOwned(id) && repairedSites&(1<<leader.locateFragment(id).Site) != 0
}

func (leader *Leader) hasPeer(matches func(site uint32) bool) bool {
	return slices.ContainsFunc(leader.peers, func(peer *peer) bool { return matches(peer.site) })
}
