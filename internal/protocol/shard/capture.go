package shard

import (
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// watchQueryInterval is the pause between the queries whether the draft of a watch is still undecided.
const watchQueryInterval = time.Second

// capturer reads fragments for snapshots, at their last saved state. It recalls no write lease, and writes no log entry.
// journal/live-snapshots.md explains the design.
type capturer struct {
	*termContext
	lister   *lister
	peers    *peerSet
	rpc      *rpcClient
	locator  *locator
	resolver *intentResolver
	drafts   *draftWatcher
}

func (capturer *capturer) serveCapture(request *pb.Message, capture *pb.CaptureTree) *pb.Reply {
	hasForeignTarget := slices.ContainsFunc(capture.GetTargets(), func(target *pb.CaptureTarget) bool { return !capturer.isValidID(target.GetFragment()) })
	switch {
	case !capturer.drafts.isValidDraft(capture.GetDraft()) || len(capture.Targets) > maxTreeBatchLength || hasForeignTarget:
		return makeErrno(syscall.EINVAL)
	case len(capture.Targets) > 0:
		return capturer.locator.serveRouted(request, capturer.serveTargets, capturer.locator.relayToOwner)
	case capturer.peers.getPeer(capture.Site) != nil:
		return capturer.rpc.callShard(capturer.getPeerAddress(capture.Site), makeTreeMessage(0, request.GetTreeRequest()))
	case capture.Site != capturer.config.Site:
		return new(pb.Reply) // It has been removed.
	}
	return capturer.serveCheck(request.GetTreeRequest().Credentials, capture)
}

func (capturer *capturer) serveTargets(request *pb.Message) *pb.Reply {
	capture := request.GetTreeRequest().GetCapture()
	if failure := capturer.resolver.waitUntilCreated(request.Fragment); failure != nil {
		return failure
	}
	if failure := capturer.waitForIntents(capture.Targets); failure != nil {
		return failure
	}
	if first := capturer.view.GetHeader(request.Fragment); first != nil && !capturer.lister.isListable(first) {
		defer capturer.lister.scanDirectory(first)()
	}
	capturer.waitForLeaderLease()
	if capturer.captureWatches.countFragments() > fragment.MaxSealedNodeCount {
		return makeErrno(syscall.EBUSY)
	}
	watch := capturer.openWatch(capture.Draft)
	capturer.applyPause(watch, capture)
	return capturer.readTargets(watch, request.GetTreeRequest().Credentials, capture.Targets, capturer.lister.isListable)
}

// serveCheck changes the watch only as a read does, so a repeated or delayed copy of the request hides no change.
func (capturer *capturer) serveCheck(caller *pb.Credentials, check *pb.CaptureTree) *pb.Reply {
	capturer.waitForLeaderLease()
	watch := capturer.captureWatches.findWatch(func(watch *captureWatch) bool { return watch.number == check.Watch.GetNumber() })
	if watch == nil || check.Watch.Term != capturer.config.Term || watch.draft != check.Draft || check.LogPosition > uint64(len(watch.changeLog)) {
		return new(pb.Reply)
	}
	capturer.applyPause(watch, check)
	changed := watch.changeLog[check.LogPosition:]
	targets := make([]*pb.CaptureTarget, min(len(changed), maxTreeBatchLength))
	for index := range targets {
		targets[index] = &pb.CaptureTarget{Fragment: changed[index]}
	}
	// Only a routed request gets the pages of a long listing.
	reply := capturer.readTargets(watch, caller, targets, func(inode *pb.Inode) bool {
		return capturer.lister.isListable(inode) && inode.EntryCount <= uint64(capturer.config.Paging.MaxWholeLength)
	})
	reply.Fragments = append(reply.Fragments, changed[len(targets):]...)
	reply.Tree.Capture.LogPosition = uint64(len(watch.changeLog))
	return reply
}

// waitForIntents waits for the intents that targets have now. Their transactions may have returned.
func (capturer *capturer) waitForIntents(targets []*pb.CaptureTarget) (failure *pb.Reply) {
	ids := listCaptureTargets(targets)
	var undecided []uint64
	for index, hasIntent := range capturer.view.HaveIntents(ids) {
		if hasIntent {
			undecided = append(undecided, ids[index])
			defer capturer.resolver.markDraining(ids[index])()
		}
	}
	capturer.scheduler.RunAll(len(undecided), func(index int) {
		for _, intent := range capturer.view.GetIntents(undecided[index]) {
			if refusal := capturer.resolver.waitForIntent(undecided[index], intent); refusal != nil {
				failure = refusal
			}
		}
	})
	return failure
}

func listCaptureTargets(targets []*pb.CaptureTarget) []uint64 {
	ids := make([]uint64, len(targets))
	for index, target := range targets {
		ids[index] = target.Fragment
	}
	return ids
}

// openWatch returns the watch of draft. It lasts while the draft is undecided, and its owner reachable.
func (capturer *capturer) openWatch(draft uint64) *captureWatch {
	set := &capturer.captureWatches
	if watch := set.findWatch(func(watch *captureWatch) bool { return watch.draft == draft }); watch != nil {
		return watch
	}
	set.lastNumber++
	watch := &captureWatch{draft: draft, number: set.lastNumber, versions: map[uint64]uint64{}}
	set.watches = append(set.watches, watch)
	capturer.scheduler.Go(func() {
		for isUndecided := true; isUndecided; isUndecided = capturer.drafts.queryDraft(draft).Code == pb.Code_CODE_BUSY {
			capturer.scheduler.Sleep(watchQueryInterval)
		}
		set.watches = slices.DeleteFunc(set.watches, func(other *captureWatch) bool { return other == watch })
		watch.resumed.Notify()
		capturer.suggestAudits(watch.keptClaims)
	})
	return watch
}

func (capturer *capturer) applyPause(watch *captureWatch, request *pb.CaptureTree) {
	if request.PauseNumber > watch.pauseNumber {
		watch.pauseNumber = request.PauseNumber
		watch.pauseEnd = capturer.env.Now().Add(min(max(time.Duration(request.PauseNs), 0), fragment.MaxSnapshotPause))
		watch.resumed.Notify()
	}
}

// readTargets does not wait, so each fragment enters watch with the state that the reply has.
func (capturer *capturer) readTargets(watch *captureWatch, caller *pb.Credentials, targets []*pb.CaptureTarget, isListable func(*pb.Inode) bool) *pb.Reply {
	capture := &pb.CaptureReply{
		Site: capturer.config.Site, Watch: &pb.CaptureWatch{Term: capturer.config.Term, Number: watch.number}, IsPaused: capturer.env.Now() < watch.pauseEnd,
	}
	reply, ids, byteCount := &pb.Reply{Tree: &pb.TreeReply{Capture: capture}}, listCaptureTargets(targets), 0
	haveIntents := capturer.view.HaveIntents(ids)
	var files []uint64
	var fileGrants []*pb.Grant
	for index, inode := range capturer.view.GetInodes(ids) {
		id := ids[index]
		if inode == nil && !haveIntents[index] && capturer.locator.locateFragment(id).Site == 0 {
			capture.Refusals = append(capture.Refusals, &pb.CaptureRefusal{Fragment: id, Errno: uint32(syscall.ESTALE)})
			continue
		}
		if inode == nil || haveIntents[index] || byteCount >= maxFreezeReplyBytes || !isListable(inode) {
			reply.Fragments = append(reply.Fragments, id)
			continue
		}
		watch.versions[id] = inode.Version
		if errno := state.CheckFreeze(caller, inode, new(pb.FreezeTarget)); errno != 0 {
			capture.Refusals = append(capture.Refusals, &pb.CaptureRefusal{Fragment: id, Errno: uint32(errno)})
			continue
		}
		grant := &pb.Grant{Inode: inode, OwnerSite: capturer.config.Site}
		isKnown := inode.DataVersion == targets[index].KnownDataVersion && inode.MtimeNs == targets[index].KnownMtimeNs
		if fragment.IsDirectory(id) {
			grant.Entries = capturer.lister.listEntries(inode)
		} else if !isKnown && inode.InlineLength > 0 {
			files, fileGrants, byteCount = append(files, id), append(fileGrants, grant), byteCount+int(inode.InlineLength)
		}
		reply.Grants, byteCount = append(reply.Grants, grant), byteCount+grant.SizeVT()
	}
	for index, content := range capturer.view.GetContents(files) {
		fileGrants[index].InlineContent = content
	}
	return reply
}
