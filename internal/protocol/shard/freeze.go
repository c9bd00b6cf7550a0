package shard

import (
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxTreeBatchLength bounds the fragments or references of one TreeRequest and of one command.
	maxTreeBatchLength = 1024
	// maxFreezeReplyBytes is the size at which the reply to a FreezeTree takes no further grant.
	maxFreezeReplyBytes = 1 << 20
	// draftQueryInterval is the pause between the queries about a draft that holds fragments back.
	draftQueryInterval = 200 * time.Millisecond
)

// sealing is the state of the tasks that wait for drafts and copy extents for sealed trees.
type sealing struct {
	// draftRefusals has the failure of the last query about each draft whose owner does not answer.
	draftRefusals map[uint64]*pb.Reply
	// copyFailures has the last failure of each holder that has pending references.
	copyFailures      map[uint64]*pb.Reply
	hasResumedSealing bool
}

func newSealing() sealing {
	return sealing{draftRefusals: map[uint64]*pb.Reply{}}
}

func (leader *Leader) serveTreeRequest(request *pb.Message, tree *pb.TreeRequest) *pb.Reply {
	switch kind := tree.GetKind().(type) {
	case *pb.TreeRequest_CreateDraft:
		return leader.serveCreateDraft(request, kind.CreateDraft)
	case *pb.TreeRequest_Freeze:
		return leader.serveRouted(request, leader.serveFreeze, leader.relayToOwner)
	case *pb.TreeRequest_Thaw:
		return leader.serveRouted(request, leader.serveThaw, leader.relayToOwner)
	case *pb.TreeRequest_QueryDraft:
		return leader.serveRouted(request, leader.serveQueryDraft, leader.relayToOwner)
	case *pb.TreeRequest_ListWriters:
		return leader.serveListWriters()
	case *pb.TreeRequest_Detach:
		return leader.serveRouted(request, leader.serveDetach, leader.relayToOwner)
	case *pb.TreeRequest_AddReferences:
		return leader.serveAddReferences(request, kind.AddReferences)
	case *pb.TreeRequest_DropReferences:
		return leader.serveDropReferences(kind.DropReferences)
	case *pb.TreeRequest_AdvanceCopies:
		return leader.serveRouted(request, func(*pb.Message) *pb.Reply { return leader.advanceCopies(request.Fragment) }, leader.relayToOwner)
	case *pb.TreeRequest_EnsureCopy:
		return leader.serveEnsureCopy(kind.EnsureCopy)
	case *pb.TreeRequest_CountPending:
		return leader.serveCountPending(kind.CountPending)
	}
	return makeErrno(syscall.ENOSYS)
}

// makeTreeMessage returns a request for the owner of id or, if that is 0, for the shard that it is sent to.
func makeTreeMessage(id uint64, request *pb.TreeRequest) *pb.Message {
	return &pb.Message{Class: pb.Class_CLASS_DEMAND, Fragment: id, Body: &pb.Message_TreeRequest{TreeRequest: request}}
}

// startSealingTasks looks for freezes and pending references only once. Those of this term start their own tasks.
func (leader *Leader) startSealingTasks() {
	if leader.startOnce(lockCompleteCopies, leader.completeCopies); leader.hasResumedSealing {
		return
	}
	leader.hasResumedSealing = true
	for _, draft := range leader.view.ListFreezingDrafts(0, math.MaxInt) {
		leader.watchDraft(draft)
	}
	leader.startOnce(lockCopyPending, leader.copyPendingExtents)
}

// serveCreateDraft puts a sealed root at the owner of its source. That site can then end the freezes of
// its fragments although the sealing mount is cut off. Any other draft is at its mount's site.
func (leader *Leader) serveCreateDraft(request *pb.Message, template *pb.Inode) *pb.Reply {
	if template == nil {
		return makeErrno(syscall.EINVAL)
	}
	if request.From.Mount != 0 {
		leader.enrollHolder(getHolder(request.From)) // Only a registered mount can keep an orphan.
		template.Writer = &pb.Writer{Mount: request.From.Mount}
	}
	if template.Seal == nil {
		return leader.createDraft(request)
	}
	return leader.serveRouted(request, leader.createDraft, leader.relayToOwner)
}

func (leader *Leader) createDraft(request *pb.Message) *pb.Reply {
	if !leader.env.HasFreeSpace() {
		return makeErrno(syscall.ENOSPC)
	}
	tree := request.GetTreeRequest()
	result := leader.proposeCommand(&pb.Command{Kind: &pb.Command_CreateDraft{CreateDraft: &pb.CreateDraft{
		Origin: &pb.Origin{Mount: tree.GetCreateDraft().Writer.GetMount(), Site: request.From.Site, Credentials: tree.Credentials},
		TimeNs: leader.env.GetWallTime(), Template: tree.GetCreateDraft(),
	}}})
	return &pb.Reply{Code: result.Code, Errno: uint32(result.Errno), Created: result.Created}
}

// serveQueryDraft asks the holder of an undecided draft to release it. A mount ignores that while it works on the draft.
func (leader *Leader) serveQueryDraft(request *pb.Message) *pb.Reply {
	inode := leader.view.GetInode(request.Fragment)
	if inode == nil || !state.IsUndecided(inode, leader.view.GetIntents(inode.Id)) {
		return &pb.Reply{Tree: &pb.TreeReply{IsSealed: inode.GetSeal() != nil}}
	}
	for _, intent := range leader.view.GetIntents(inode.Id) {
		if failure := leader.checkCoordinator(inode.Id, intent); failure != nil {
			return failure
		}
	}
	if writer := inode.Writer; writer != nil {
		leader.startWatch(watchKey{inode.Id, lease.Holder{Site: writer.Site, Mount: writer.Mount}, writer.Fence, lease.Duration})
	}
	return makeCode(pb.Code_CODE_BUSY)
}

// serveThaw does not fail, because watchDraft repeats it.
func (leader *Leader) serveThaw(request *pb.Message) *pb.Reply {
	leader.thawDraft(request.GetTreeRequest().GetThaw())
	return new(pb.Reply)
}

// thawDraft ends or retires this shard's freezes of draft. It fails with CODE_BUSY while that is undecided.
func (leader *Leader) thawDraft(draft uint64) (failure *pb.Reply) {
	if len(leader.view.ListFrozen(draft, 1)) == 0 {
		return nil
	}
	reply := makeCode(pb.Code_CODE_GONE)
	if !leader.isRemoved(fragment.GetHome(draft)) { // A draft never leaves its home.
		reply = leader.callShard(leader.getLocalAddress(draft), makeTreeMessage(draft, &pb.TreeRequest{Kind: &pb.TreeRequest_QueryDraft{QueryDraft: true}}))
	}
	// A sealed root is deleted only when its tree has no name, so a write to the one that it replaced may be lost.
	if reply.Code != pb.Code_CODE_OK && reply.Code != pb.Code_CODE_GONE {
		return reply
	}
	defer leader.acquireLock(lockKey{lockThaw, draft, 0})()
	for ids := leader.view.ListFrozen(draft, maxTreeBatchLength); len(ids) > 0; ids = leader.view.ListFrozen(draft, maxTreeBatchLength) {
		thaw := &pb.ThawFragments{Draft: draft, IsSealed: reply.Tree.GetIsSealed(), Fragments: ids}
		leader.proposeCommand(&pb.Command{Kind: &pb.Command_ThawFragments{ThawFragments: thaw}})
	}
	return nil
}

// watchDraft makes sure that a task ends the freezes of draft, even if its mount never does.
func (leader *Leader) watchDraft(draft uint64) {
	leader.startExclusive(lockKey{lockWatchDraft, draft, 0}, func() {
		defer delete(leader.draftRefusals, draft)
		for failure := leader.thawDraft(draft); failure != nil; failure = leader.thawDraft(draft) {
			if leader.draftRefusals[draft] = nil; failure.Code == pb.Code_CODE_UNREACHABLE {
				leader.draftRefusals[draft] = failure
			}
			leader.scheduler.Sleep(draftQueryInterval)
		}
	})
}

// waitForThaw waits a little for the end of the freeze that holds operation back. Without mayWait it gives
// CODE_BUSY instead, because the sealing mount may be waiting for the caller's intents.
func (leader *Leader) waitForThaw(inode *pb.Inode, operation *pb.Operation, mayWait bool) (failure *pb.Reply) {
	draft := inode.Freeze.Draft
	if fragment.IsSealed(operation.Draft) { // The other draft may be waiting for the freezes of this one.
		if failure = leader.thawDraft(draft); failure.GetCode() == pb.Code_CODE_BUSY {
			return makeErrno(syscall.EBUSY)
		}
		return failure
	}
	leader.watchDraft(draft)
	switch refusal := leader.draftRefusals[draft]; {
	case refusal != nil:
		return makeRefusal("%s is being sealed: %s", fragment.Format(inode.Id), refusal.Detail)
	case !mayWait:
		return makeCode(pb.Code_CODE_BUSY)
	}
	leader.waitForChange(inode.Id, livenessPollInterval)
	return nil
}

func (leader *Leader) serveFreeze(request *pb.Message) *pb.Reply {
	caller, freeze := request.GetTreeRequest().Credentials, request.GetTreeRequest().GetFreeze()
	if !fragment.IsSealedRoot(freeze.GetDraft()) || fragment.GetShard(freeze.Draft) >= leader.config.ShardCount ||
		leader.getPeer(fragment.GetHome(freeze.Draft)) == nil && fragment.GetHome(freeze.Draft) != leader.config.Site || len(freeze.Targets) > maxTreeBatchLength {
		return makeErrno(syscall.EINVAL)
	}
	if failure := leader.waitUntilCreated(request.Fragment); failure != nil {
		return failure
	}
	ids := state.ListFreezeTargets(freeze.Targets)
	for isProposed := false; ; isProposed = true {
		leader.waitForLeaderLease()
		inodes := leader.view.GetInodes(ids)
		var unfrozen []*pb.FreezeTarget
		for index, inode := range inodes {
			if target := freeze.Targets[index]; inode != nil && !state.HasFreeze(inode, freeze.Draft, target) {
				if errno := state.CheckFreeze(caller, inode, target); errno != 0 {
					return &pb.Reply{Tree: &pb.TreeReply{Refused: inode.Id, Errno: uint32(errno)}}
				}
				unfrozen = append(unfrozen, target)
			}
		}
		if len(unfrozen) == 0 {
			return leader.makeFreezeReply(ids, inodes)
		}
		if reply := leader.proposeFreeze(caller, &pb.FreezeTree{Draft: freeze.Draft, Targets: unfrozen}, isProposed); reply != nil {
			return reply
		}
	}
}

// proposeFreeze returns nil, or the reply that ends the request. With isRepeated, a command has skipped the targets.
func (leader *Leader) proposeFreeze(caller *pb.Credentials, freeze *pb.FreezeTree, isRepeated bool) (reply *pb.Reply) {
	if isRepeated {
		for _, target := range freeze.Targets {
			defer leader.draining.markFragment(target.Fragment)()
		}
		leader.scheduler.RunAll(len(freeze.Targets), func(index int) {
			if refusal := leader.waitForFreezeConflicts(freeze.Targets[index].Fragment, freeze.Draft); refusal != nil {
				reply = refusal
			}
		})
	}
	if reply == nil {
		leader.proposeCommand(&pb.Command{Kind: &pb.Command_FreezeFragments{FreezeFragments: &pb.FreezeFragments{Request: freeze, Credentials: caller}}})
		leader.watchDraft(freeze.Draft)
	}
	return reply
}

// waitForFreezeConflicts does not wait for another draft, which may be waiting for this one.
func (leader *Leader) waitForFreezeConflicts(id, draft uint64) (reply *pb.Reply) {
	for _, intent := range leader.view.GetIntents(id) {
		if failure := leader.waitForIntent(id, intent); failure != nil {
			return failure
		}
	}
	switch inode := leader.view.GetInode(id); {
	case inode.GetWriter() != nil:
		leader.recallWriter(id, inode.Writer)
	case state.IsFrozen(inode) && inode.Freeze.Draft != draft:
		if reply = leader.thawDraft(inode.Freeze.Draft); reply.GetCode() == pb.Code_CODE_BUSY {
			return &pb.Reply{Tree: &pb.TreeReply{Refused: id, Errno: uint32(syscall.EBUSY)}}
		}
	}
	return reply
}

// makeFreezeReply takes the inode of each of ids, which is frozen, or nil.
func (leader *Leader) makeFreezeReply(ids []uint64, inodes []*pb.Inode) *pb.Reply {
	reply, byteCount := new(pb.Reply), 0
	var files []uint64
	for index, inode := range inodes {
		if inode == nil || byteCount >= maxFreezeReplyBytes {
			reply.Fragments = append(reply.Fragments, ids[index])
			continue
		}
		grant := &pb.Grant{Inode: inode, OwnerSite: leader.config.Site}
		if fragment.IsDirectory(inode.Id) {
			grant.Entries = leader.view.ListEntries(inode.Id)
		}
		reply.Grants, files = append(reply.Grants, grant), append(files, inode.Id)
		byteCount += grant.SizeVT() + int(inode.InlineLength)
	}
	for index, content := range leader.view.GetContents(files) {
		reply.Grants[index].InlineContent = content
	}
	return reply
}

// maxWriterQueryCount bounds the wait for a silent mount, whose writes a freeze stops anyway.
const maxWriterQueryCount = 6

// serveListWriters asks the mounts of all sites that answer. Each mount is registered at the shard of the root directory.
func (leader *Leader) serveListWriters() *pb.Reply {
	reply := new(pb.Reply)
	sites := slices.DeleteFunc(leader.listAllSites(), leader.isCutOff)
	leader.scheduler.RunAll(len(sites), func(index int) {
		query := &pb.Message{Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_FindReferences{FindReferences: &pb.FindReferences{ListsWriters: true}}}
		files := leader.callShard(leader.getPeerAddress(sites[index]), query).Fragments
		reply.Fragments = append(reply.Fragments, files...)
	})
	return reply
}

// listLocalWriters returns the files that the mounts of this site have open for writing.
func (leader *Leader) listLocalWriters() *pb.Reply {
	reply, mounts := new(pb.Reply), leader.view.ListMounts()
	leader.scheduler.RunAll(len(mounts), func(index int) {
		query := &pb.Message{Body: &pb.Message_FindReferences{FindReferences: &pb.FindReferences{Mount: mounts[index], ListsWriters: true}}}
		files := leader.callMount(lease.Holder{Site: leader.config.Site, Mount: mounts[index]}, query, maxWriterQueryCount).GetFragments()
		reply.Fragments = append(reply.Fragments, files...)
	})
	return reply
}
