package shard

import (
	"math"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// One step of detaching reads at most maxDetachScanCount fragments, and changes at most scanBatchSize.
const maxDetachScanCount = 4096

// siteRecovery runs this shard's steps of the recovery from the loss of a site.
type siteRecovery struct {
	*termContext
	cache    *lease.Cache
	peers    *peerSet
	locator  *locator
	resolver *intentResolver
	registry *holderRegistry
	executor *executor
	gatherer *extentGatherer
	copies   *copyManager

	adoptionLock task.Mutex
}

func newSiteRecovery(
	term *termContext, cache *lease.Cache, peers *peerSet, locator *locator, resolver *intentResolver,
	registry *holderRegistry, executor *executor, gatherer *extentGatherer, copies *copyManager,
) *siteRecovery {
	return &siteRecovery{
		termContext: term, cache: cache, peers: peers, locator: locator, resolver: resolver, registry: registry, executor: executor,
		gatherer: gatherer, copies: copies,
	}
}

// adoptRepairedSites lets a site that was added later learn from its peers of a finished recovery.
func (recovery *siteRecovery) adoptRepairedSites(siteMask uint32) {
	if siteMask&^recovery.peers.repairedSites != 0 && siteMask&^recovery.view.GetRepairedSites() != 0 {
		recovery.adoptionLock.TryGo(recovery.scheduler, func() {
			recovery.proposeRecovery(&pb.Recover{RemovedSites: siteMask, Step: &pb.Recover_Finish{Finish: true}})
		})
	}
}

// proposeRecovery returns the fragments that command has made this shard the owner of.
func (recovery *siteRecovery) proposeRecovery(command *pb.Recover) []uint64 {
	// A removed site may have granted pins to any site. Its own bit makes detachFragment revoke them.
	command.PinSites = command.RemovedSites
	for _, peer := range recovery.peers.all {
		command.PinSites |= 1 << peer.site
	}
	restored := recovery.proposeCommand(&pb.Command{Kind: &pb.Command_Recover{Recover: command}}).Fragments
	if recovery.peers.loadRemovals() {
		recovery.locator.forgetAllHints() // A deletion at a removed site may be undone.
	}
	for _, id := range restored {
		recovery.cache.Forget(id)
		recovery.locator.forgetHint(id)
	}
	return restored
}

func (recovery *siteRecovery) serveRecover(request *pb.Recover) *pb.Reply {
	if !recovery.isValidRecovery(request) {
		return makeErrno(syscall.EINVAL)
	}
	if request.RemovedSites&^recovery.peers.removedSites != 0 {
		recovery.proposeRecovery(&pb.Recover{RemovedSites: request.RemovedSites})
	}
	reply := new(pb.RecoveryReply)
	var failure *pb.Reply
	switch step := request.Step.(type) {
	case *pb.Recover_Fence:
		recovery.finishFence()
		reply.Stranded, reply.StrandedInodes = recovery.view.ListStranded()
		reply.PinnedDirectories = slices.DeleteFunc(recovery.view.ListPins(0, math.MaxInt), fragment.IsSealed)
		reply.SealedCopies, reply.InDoubtIntents = recovery.listSealedCopies(), recovery.listInDoubtIntents()
	case *pb.Recover_FindDecisions:
		reply.Decisions = recovery.findDecisions(step.FindDecisions.GetTransactions())
	case *pb.Recover_Resolve:
		recovery.resolveInDoubtIntents(step.Resolve.GetResolves())
	case *pb.Recover_Salvage:
		reply.IsRepaired, failure = recovery.copies.salvageReferences(step.Salvage)
	case *pb.Recover_SalvagedRoot:
		failure = recovery.copies.recordSalvage(step.SalvagedRoot, request.RemovedSites)
	case *pb.Recover_Reclaim, *pb.Recover_Reinstate, *pb.Recover_Finish:
		reply.Fragments = recovery.proposeRecovery(request)
	case *pb.Recover_Rebuild:
		for _, directory := range step.Rebuild.Directories {
			if inode, timeNs := directory.Inode, recovery.env.GetWallTime(); inode.Seal == nil {
				inode.AtimeNs, inode.MtimeNs, inode.CtimeNs = timeNs, timeNs, timeNs
			}
		}
		reply.Fragments = recovery.proposeRecovery(request)
		failure = recovery.detachFragments(reply.Fragments)
	case *pb.Recover_DetachAfter:
		failure = recovery.detachPage(step.DetachAfter, reply)
	case *pb.Recover_CreateDirectory:
		failure = recovery.createRecoveryDirectory(step.CreateDirectory)
	case *pb.Recover_RepairNames:
		reply.IsRepaired = recovery.repairNames(step.RepairNames.Repairs)
	}
	if failure != nil {
		return failure
	}
	return &pb.Reply{Recovery: reply}
}

func (recovery *siteRecovery) isValidRecovery(request *pb.Recover) bool {
	return request.RemovedSites != 0 && request.RemovedSites&(1<<recovery.config.Site|1) == 0 &&
		!slices.ContainsFunc(request.GetRebuild().GetDirectories(), func(directory *pb.RebuiltDirectory) bool { return !recovery.isValidRebuild(directory) })
}

func (recovery *siteRecovery) isValidRebuild(directory *pb.RebuiltDirectory) bool {
	inode := directory.Inode
	if !recovery.isValidID(inode.GetId()) || !fragment.IsDirectory(inode.Id) || inode.Mode&syscall.S_IFMT != syscall.S_IFDIR || len(inode.Slices) > 0 || inode.Writer != nil ||
		fragment.IsSealed(inode.Id) != (inode.Seal != nil) {
		return false
	}
	hasValidLink := len(inode.Links) == 1 && fragment.CheckName(inode.Links[0].Directory, string(inode.Links[0].Name)) == 0
	return (hasValidLink && inode.Id != fragment.RootID || len(inode.Links) == 0 && inode.Id == fragment.RootID) &&
		!slices.ContainsFunc(directory.Entries, func(entry *pb.Entry) bool { return checkEntry(inode.Id, entry) != 0 })
}

// finishFence returns when no Prepare or Resolve of the removed sites can still be applied, and no mount of this site has a lease from them.
func (recovery *siteRecovery) finishFence() {
	recovery.proposeRecovery(&pb.Recover{RemovedSites: recovery.peers.removedSites}) // It follows all that was proposed before the removal was applied.
	recovery.registry.waitForMountRecovery()
	for _, site := range fragment.ListSites(recovery.peers.removedSites) {
		if remaining := recovery.cache.GetExpiry(site, site).Sub(recovery.env.Now()); remaining > 0 {
			recovery.scheduler.Sleep(remaining + lease.DriftMargin)
		}
	}
	recovery.waitForLeaderLease()
}

// listSealedCopies returns the pinned sealed roots that the removed sites owned. A sealed root never leaves its home.
func (recovery *siteRecovery) listSealedCopies() []uint64 {
	return slices.DeleteFunc(recovery.view.ListPins(0, math.MaxInt), func(id uint64) bool {
		pin := recovery.view.GetPin(id)
		return !fragment.IsSealed(id) || !recovery.peers.isRemoved(fragment.GetHome(id)) || pin.Inode == nil && pin.RevokedInode == nil
	})
}

// detachPage sets the fields of reply that answer Recover.detach_after.
func (recovery *siteRecovery) detachPage(after uint64, reply *pb.RecoveryReply) (failure *pb.Reply) {
	var ids []uint64
	var owned []uint64
	owned, reply.NextAfter = recovery.view.ListOwned(after, maxDetachScanCount)
	removedSites := recovery.peers.removedSites
	for _, inode := range recovery.view.GetInodes(owned) {
		if state.DependsOnSites(inode, removedSites) || len(state.ListExtentsAt(inode, removedSites)) > 0 {
			ids = append(ids, inode.Id)
		}
		if state.NeedsSalvage(inode, removedSites) {
			reply.Fragments = append(reply.Fragments, inode.Id)
		}
		if len(ids) == scanBatchSize {
			reply.NextAfter = inode.Id
			break
		}
	}
	return recovery.detachFragments(ids)
}

func (recovery *siteRecovery) detachFragments(ids []uint64) (failure *pb.Reply) {
	recovery.scheduler.RunAll(len(ids), func(index int) {
		if reply := recovery.detachFragment(ids[index]); reply != nil && reply.Code != pb.Code_CODE_NOT_OWNER {
			failure = reply
		}
	})
	return failure
}

// detachFragment ends the write lease, locks, pins and hold of the removed sites on id, and marks as lost
// those of their extents that no remaining site has a copy of.
func (recovery *siteRecovery) detachFragment(id uint64) (failure *pb.Reply) {
	if failure := recovery.gatherer.salvageExtents(id); failure != nil {
		return failure
	}
	if inode := recovery.view.GetInode(id); inode == nil || !state.DependsOnSites(inode, recovery.peers.removedSites) {
		return nil
	}
	_, failure = recovery.executor.executeRepair(&pb.Operation{Fragment: id, Kind: &pb.Operation_DetachSites{DetachSites: recovery.peers.removedSites}})
	if failure == nil && recovery.view.GetInode(id).GetSeal() != nil {
		// A pin may be older than the completion of a copy. One that lacks space stays incomplete.
		if reply := recovery.copies.advanceCopies(id); !isNoSpace(reply) {
			return getFailure(reply)
		}
	}
	return failure
}
