package shard

import (
	"math"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// draftWatcher ends this shard's freezes once their draft is decided.
type draftWatcher struct {
	*termContext
	peers *peerSet
	rpc   *rpcClient

	// draftRefusals has the failure of the last query about each draft whose owner does not answer.
	draftRefusals         map[uint64]*pb.Reply
	thawLocks, watchLocks task.MutexMap[uint64]
}

func newDraftWatcher(term *termContext, peers *peerSet, rpc *rpcClient) *draftWatcher {
	return &draftWatcher{termContext: term, peers: peers, rpc: rpc, draftRefusals: map[uint64]*pb.Reply{}}
}

// serveThaw does not fail, because watchDraft repeats it.
func (watcher *draftWatcher) serveThaw(request *pb.Message) *pb.Reply {
	watcher.thawDraft(request.GetTreeRequest().GetThaw())
	return new(pb.Reply)
}

// isValidDraft reports whether draft can be a future sealed root of this cluster.
func (watcher *draftWatcher) isValidDraft(draft uint64) bool {
	home := fragment.GetHome(draft)
	return fragment.IsSealedRoot(draft) && fragment.GetShard(draft) < watcher.config.ShardCount &&
		(home == watcher.config.Site || watcher.peers.getPeer(home) != nil)
}

// queryDraft gives CODE_BUSY while draft can still be published.
func (watcher *draftWatcher) queryDraft(draft uint64) *pb.Reply {
	if watcher.peers.isRemoved(fragment.GetHome(draft)) { // A draft never leaves its home.
		return makeCode(pb.Code_CODE_GONE)
	}
	return watcher.rpc.callShard(watcher.getLocalAddress(draft), makeTreeMessage(draft, &pb.TreeRequest{Kind: &pb.TreeRequest_QueryDraft{QueryDraft: true}}))
}

// thawDraft ends or retires this shard's freezes of draft. It fails with CODE_BUSY while that is undecided.
func (watcher *draftWatcher) thawDraft(draft uint64) (failure *pb.Reply) {
	if len(watcher.view.ListFrozen(draft, 1)) == 0 {
		return nil
	}
	reply := watcher.queryDraft(draft)
	// A sealed root is deleted only when its tree has no name, so a write to the one that it replaced may be lost.
	if reply.Code != pb.Code_CODE_OK && reply.Code != pb.Code_CODE_GONE {
		return reply
	}
	defer watcher.thawLocks.Lock(watcher.scheduler, draft)()
	for ids := watcher.view.ListFrozen(draft, maxTreeBatchLength); len(ids) > 0; ids = watcher.view.ListFrozen(draft, maxTreeBatchLength) {
		thaw := &pb.ThawFragments{Draft: draft, IsSealed: reply.Tree.GetIsSealed(), Fragments: ids}
		if thaw.IsSealed && watcher.IsFormatActive(format.Version5) {
			thaw.TrashRetentionNs, thaw.TimeNs = watcher.getTrashRetentionNs(), watcher.env.GetWallTime()
		}
		watcher.proposeCommand(&pb.Command{Kind: &pb.Command_ThawFragments{ThawFragments: thaw}})
	}
	return nil
}

// watchDraft makes sure that a task ends the freezes of draft, even if its mount never does.
func (watcher *draftWatcher) watchDraft(draft uint64) {
	watcher.watchLocks.TryGo(watcher.scheduler, draft, func() {
		defer delete(watcher.draftRefusals, draft)
		for failure := watcher.thawDraft(draft); failure != nil; failure = watcher.thawDraft(draft) {
			if watcher.draftRefusals[draft] = nil; failure.Code == pb.Code_CODE_UNREACHABLE {
				watcher.draftRefusals[draft] = failure
			}
			watcher.scheduler.Sleep(draftQueryInterval)
		}
	})
}

// waitForThaw waits a little for the end of the freeze that holds operation back. Without mayWait it gives
// CODE_BUSY instead, because the sealing mount may be waiting for the caller's intents.
func (watcher *draftWatcher) waitForThaw(inode *pb.Inode, operation *pb.Operation, mayWait bool) (failure *pb.Reply) {
	draft := inode.Freeze.Draft
	if fragment.IsSealed(operation.Draft) { // The other draft may be waiting for the freezes of this one.
		if failure = watcher.thawDraft(draft); failure.GetCode() == pb.Code_CODE_BUSY {
			return makeErrno(syscall.EBUSY)
		}
		return failure
	}
	watcher.watchDraft(draft)
	switch refusal := watcher.draftRefusals[draft]; {
	case refusal != nil:
		return makeRefusal("%s is being sealed: %s", fragment.Format(inode.Id), refusal.Detail)
	case !mayWait:
		return makeCode(pb.Code_CODE_BUSY)
	}
	watcher.waitForChange(inode.Id, livenessPollInterval)
	return nil
}

// resumeWatches watches the drafts that have freezes from earlier terms.
func (watcher *draftWatcher) resumeWatches() {
	for _, draft := range watcher.view.ListFreezingDrafts(0, math.MaxInt) {
		watcher.watchDraft(draft)
	}
}
