package shard

import (
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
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

// sealer creates drafts, and freezes the fragments of their sources.
type sealer struct {
	*termContext
	lister   *lister
	peers    *peerSet
	rpc      *rpcClient
	locator  *locator
	resolver *intentResolver
	registry *holderRegistry
	fencer   *fencer
	drafts   *draftWatcher
	writers  *writerQueue
}

func newSealer(
	term *termContext, lister *lister, peers *peerSet, rpc *rpcClient, locator *locator, resolver *intentResolver, registry *holderRegistry,
	fencer *fencer, drafts *draftWatcher, writers *writerQueue,
) *sealer {
	return &sealer{
		termContext: term, lister: lister, peers: peers, rpc: rpc, locator: locator, resolver: resolver, registry: registry, fencer: fencer,
		drafts: drafts, writers: writers,
	}
}

// serveCreateDraft puts a sealed root at the owner of its source. That site can then end the freezes of
// its fragments although the sealing mount is cut off. Any other draft is at its mount's site.
func (sealer *sealer) serveCreateDraft(request *pb.Message, template *pb.Inode) *pb.Reply {
	if template == nil {
		return makeErrno(syscall.EINVAL)
	}
	if request.From.Mount != 0 {
		sealer.registry.enrollHolder(getHolder(request.From)) // Only a registered mount can keep an orphan.
		template.Writer = &pb.Writer{Mount: request.From.Mount}
	}
	if template.Seal == nil || request.GetTreeRequest().IsLocal {
		return sealer.createDraft(request)
	}
	return sealer.locator.serveRouted(request, sealer.createDraft, sealer.locator.relayToOwner)
}

func (sealer *sealer) createDraft(request *pb.Message) *pb.Reply {
	if !sealer.env.HasFreeSpace() {
		return makeErrno(syscall.ENOSPC)
	}
	tree := request.GetTreeRequest()
	command := &pb.CreateDraft{
		Origin: &pb.Origin{Mount: tree.GetCreateDraft().Writer.GetMount(), Site: request.From.Site, Credentials: tree.Credentials},
		TimeNs: sealer.env.GetWallTime(), Template: tree.GetCreateDraft(),
	}
	if tree.IsSnapshot && command.Template.Seal != nil {
		command.SnapshotSource = request.Fragment
	}
	result := sealer.proposeCommand(&pb.Command{Kind: &pb.Command_CreateDraft{CreateDraft: command}})
	return &pb.Reply{Code: result.Code, Errno: uint32(result.Errno), Created: result.Created, Fragments: result.EarlierSnapshots}
}

// serveQueryDraft asks the holder of an undecided draft to release it. A mount ignores that while it works on the draft.
func (sealer *sealer) serveQueryDraft(request *pb.Message) *pb.Reply {
	inode := sealer.view.GetInode(request.Fragment)
	if inode == nil || !state.IsUndecided(inode, sealer.view.GetIntents(inode.Id)) {
		return &pb.Reply{Tree: &pb.TreeReply{IsSealed: inode.GetSeal() != nil}}
	}
	for _, intent := range sealer.view.GetIntents(inode.Id) {
		if failure := sealer.resolver.checkCoordinator(inode.Id, intent); failure != nil {
			return failure
		}
	}
	if writer := inode.Writer; writer != nil {
		sealer.fencer.startWatch(getReleaseKey(inode.Id, writer))
	}
	return makeCode(pb.Code_CODE_BUSY)
}

func (sealer *sealer) serveFreeze(request *pb.Message) *pb.Reply {
	caller, freeze := request.GetTreeRequest().Credentials, request.GetTreeRequest().GetFreeze()
	if !sealer.drafts.isValidDraft(freeze.GetDraft()) || len(freeze.Targets) > maxTreeBatchLength {
		return makeErrno(syscall.EINVAL)
	}
	if failure := sealer.resolver.waitUntilCreated(request.Fragment); failure != nil {
		return failure
	}
	ids := state.ListFreezeTargets(freeze.Targets)
	sealer.writers.waitForEarlierWriters(ids)
	for isProposed := false; ; isProposed = true {
		sealer.waitForLeaderLease()
		inodes := sealer.view.GetInodes(ids)
		var unfrozen []*pb.FreezeTarget
		for index, inode := range inodes {
			if target := freeze.Targets[index]; inode != nil && !state.HasFreeze(inode, freeze.Draft, target) {
				if errno := state.CheckFreeze(caller, inode, target); errno != 0 {
					return &pb.Reply{Tree: &pb.TreeReply{Refused: inode.Id, Errno: uint32(errno)}}
				}
				unfrozen = append(unfrozen, target)
			}
		}
		if len(unfrozen) == 0 && len(inodes) > 0 && inodes[0] != nil && !sealer.lister.isListable(inodes[0]) {
			defer sealer.lister.scanDirectory(inodes[0])()
			continue
		}
		if len(unfrozen) == 0 {
			return sealer.makeFreezeReply(ids, inodes)
		}
		if reply := sealer.proposeFreeze(caller, &pb.FreezeTree{Draft: freeze.Draft, Targets: unfrozen}, isProposed); reply != nil {
			return reply
		}
	}
}

// proposeFreeze returns nil, or the reply that ends the request. With isRepeated, a command has skipped the targets.
func (sealer *sealer) proposeFreeze(caller *pb.Credentials, freeze *pb.FreezeTree, isRepeated bool) (reply *pb.Reply) {
	if isRepeated {
		for _, target := range freeze.Targets {
			defer sealer.resolver.markDraining(target.Fragment)()
		}
		sealer.scheduler.RunAll(len(freeze.Targets), func(index int) {
			if refusal := sealer.waitForFreezeConflicts(freeze.Targets[index].Fragment, freeze.Draft); refusal != nil {
				reply = refusal
			}
		})
	}
	if reply == nil {
		sealer.proposeCommand(&pb.Command{Kind: &pb.Command_FreezeFragments{FreezeFragments: &pb.FreezeFragments{Request: freeze, Credentials: caller, RecordsDirectories: true}}})
		sealer.drafts.watchDraft(freeze.Draft)
	}
	return reply
}

// waitForFreezeConflicts does not wait for another draft, which may be waiting for this one.
func (sealer *sealer) waitForFreezeConflicts(id, draft uint64) (reply *pb.Reply) {
	for _, intent := range sealer.view.GetIntents(id) {
		if failure := sealer.resolver.waitForIntent(id, intent); failure != nil {
			return failure
		}
	}
	switch inode := sealer.view.GetInode(id); {
	case inode.GetWriter() != nil:
		reply = sealer.fencer.recallWriter(id, inode.Writer)
	case state.IsFrozen(inode) && inode.Freeze.Draft != draft:
		if reply = sealer.drafts.thawDraft(inode.Freeze.Draft); reply.GetCode() == pb.Code_CODE_BUSY {
			return &pb.Reply{Tree: &pb.TreeReply{Refused: id, Errno: uint32(syscall.EBUSY)}}
		}
	}
	return reply
}

// makeFreezeReply takes the inode of each of ids, which is frozen, or nil.
func (sealer *sealer) makeFreezeReply(ids []uint64, inodes []*pb.Inode) *pb.Reply {
	reply, byteCount := new(pb.Reply), 0
	var files []uint64
	for index, inode := range inodes {
		if inode == nil || byteCount >= maxFreezeReplyBytes || !sealer.lister.isListable(inode) {
			reply.Fragments = append(reply.Fragments, ids[index])
			continue
		}
		grant := &pb.Grant{Inode: inode, OwnerSite: sealer.config.Site}
		if fragment.IsDirectory(inode.Id) {
			grant.Entries = sealer.lister.listEntries(inode)
		}
		reply.Grants, files = append(reply.Grants, grant), append(files, inode.Id)
		byteCount += grant.SizeVT() + int(inode.InlineLength)
	}
	for index, content := range sealer.view.GetContents(files) {
		reply.Grants[index].InlineContent = content
	}
	return reply
}

// serveListWriters asks the mounts of all sites that answer. Each mount is registered at the shard of the root directory.
func (sealer *sealer) serveListWriters() *pb.Reply {
	reply := new(pb.Reply)
	sites := slices.DeleteFunc(sealer.peers.listAllSites(), sealer.peers.isCutOff)
	sealer.scheduler.RunAll(len(sites), func(index int) {
		query := &pb.Message{Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_FindReferences{FindReferences: &pb.FindReferences{ListsWriters: true}}}
		files := sealer.rpc.callShard(sealer.getPeerAddress(sites[index]), query).Fragments
		reply.Fragments = append(reply.Fragments, files...)
	})
	return reply
}
