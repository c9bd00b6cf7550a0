package shard

import (
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// requestKey identifies a request and its copies.
type requestKey struct {
	site, shard, node uint32
	mount, id         uint64
}

// Receive processes one message and takes ownership of it. Call RunTimers afterwards, at the latest
// when no further message is waiting.
func (leader *Leader) Receive(message *pb.Message) {
	if leader.isStopped || message.From == nil || message.From.Site != leader.config.Site && leader.peers.getPeer(message.From.Site) == nil {
		return
	}
	if !leader.acceptFormat(message) {
		return
	}
	leader.peers.detectPause()
	if message.GetHeartbeat().GetHasExited() {
		leader.startRequest(message)
		leader.scheduler.Run()
		return
	}
	leader.rpc.activity.recordMessage(message.From.Mount)
	message.ReceivedAtNs = int64(leader.env.Now())
	switch body := message.Body.(type) {
	case nil:
	case *pb.Message_Reply:
		leader.receiveReply(message)
	case *pb.Message_Heartbeat:
		leader.heartbeats.serveHeartbeat(message, body.Heartbeat)
	case *pb.Message_FencedMount:
		leader.receiveFenceNotice(message.From.Site, body.FencedMount)
	case *pb.Message_Push:
		leader.servePush(body.Push)
	case *pb.Message_RecallAck:
		leader.grantor.receiveRecallAck(getHolder(message.From), body.RecallAck)
	case *pb.Message_Recalls:
		leader.siteCache.receiveRecalls(message.From.Site, body.Recalls)
	default:
		leader.startRequest(message)
	}
	leader.scheduler.Run()
}

func (leader *Leader) startRequest(request *pb.Message) {
	from := request.From
	key := requestKey{from.Site, from.Shard, from.Node, from.Mount, request.RequestId}
	if earlier := leader.requests[key]; earlier != nil {
		earlier.SentAtNs, earlier.ReceivedAtNs = max(earlier.SentAtNs, request.SentAtNs), request.ReceivedAtNs
		if from.Mount == 0 && from.Node == 0 {
			leader.sendReply(request, &pb.Reply{Code: pb.Code_CODE_PENDING})
		}
		return
	}
	// Above the bound, mounts are dropped first, because their requests may wait for those of shards.
	if len(leader.requests) >= 2*maxRequestCount || len(leader.requests) >= maxRequestCount && from.Mount != 0 && !isRelease(request) {
		return
	}
	leader.requests[key] = request
	leader.table.RecordRequest(getHolder(from), leader.env.Now())
	isMountLoad := from.Mount != 0 && request.GetLoad() != nil
	isFollowing := isMountLoad && leader.siteCache.followRunningLoads(request.GetLoad(), func() { leader.startTask(key, request) })
	if !isFollowing {
		leader.startTask(key, request)
	} else if !request.GetLoad().IsForSite {
		leader.registry.startEnrollment(getHolder(from))
	}
}

func (leader *Leader) startTask(key requestKey, request *pb.Message) {
	leader.scheduler.Go(func() {
		leader.waitForLeaderLease()
		reply := leader.serveRequest(request)
		if request.GetRead() != nil || request.GetTreeRequest() != nil { // A Load brings at most lease.MaxPeerListing entries.
			leader.lister.pageListings(reply)
		}
		delete(leader.requests, key)
		if reply != nil {
			leader.sendReply(request, reply)
		}
	})
}

// isRelease reports whether request ends a write lease, which other requests may be waiting for.
func isRelease(request *pb.Message) bool {
	return request.GetMutation().GetUpdate().GetCommitWrite().GetRelease()
}

// serveRequest returns nil if the request was forwarded or has no answer.
func (leader *Leader) serveRequest(request *pb.Message) *pb.Reply {
	switch body := request.Body.(type) {
	case *pb.Message_Read:
		if !fragment.IsDirectory(request.Fragment) && (body.Read.GetList() || len(body.Read.GetName()) > 0) {
			return makeErrno(syscall.ENOTDIR) // No grant would satisfy it.
		}
		return leader.addRelayHint(request, leader.serveAccess(request, leader.reads.serveOwnedRead, leader.siteCache.serveProxyRead))
	case *pb.Message_Heartbeat:
		return leader.registry.serveExitReport(getHolder(request.From))
	case *pb.Message_ReadPage:
		return leader.lister.serveReadPage(body.ReadPage)
	case *pb.Message_Mutation:
		return leader.serveMutation(request, body.Mutation)
	case *pb.Message_Load:
		return leader.addRelayHint(request, leader.reads.serveLoad(request, body.Load))
	case *pb.Message_WorkingSet:
		return leader.serveWorkingSet(request, body.WorkingSet)
	case *pb.Message_Inspect:
		if body.Inspect.GetListsLinks() {
			return leader.peers.listLinkEstimates()
		}
		if request.Fragment == 0 && body.Inspect.GetDescent() != pb.Descent_DESCENT_NONE {
			return &pb.Reply{Grants: leader.inspector.inspectFragments(request, nil)}
		}
		return leader.locator.serveRouted(request, leader.inspector.serveOwnedInspect, leader.pins.serveRemoteInspect)
	case *pb.Message_Totals:
		return leader.totals.serveTotalsRequest(request.From, body.Totals)
	case *pb.Message_CheckLoans:
		return leader.loans.serveCheckLoans(request.From.Site, body.CheckLoans)
	case *pb.Message_Move:
		if body.Move.GetTakeover() != nil {
			return leader.locator.serveRouted(request, leader.placer.serveTakeover, leader.placer.relayTakeover)
		}
		return leader.locator.serveRouted(request, leader.placer.serveMove, leader.locator.relayToOwner)
	case *pb.Message_AuditExtents:
		return leader.auditor.serveAuditRequest(request)
	case *pb.Message_Trash:
		return leader.trash.serveTrashRequest(request, body.Trash)
	case *pb.Message_TreeRequest:
		return leader.serveTreeRequest(request, body.TreeRequest)
	case *pb.Message_SetPin:
		return leader.locator.serveRouted(request, leader.pinGrantor.serveSetPin, leader.locator.relayToOwner)
	case *pb.Message_Prepare:
		if request.Fragment == 0 {
			return leader.executor.servePrepare(request)
		}
		return leader.locator.serveRouted(request, leader.executor.servePrepare, leader.locator.relayToOwner)
	case *pb.Message_Resolve:
		return leader.resolver.serveResolve(body.Resolve)
	case *pb.Message_QueryDecision:
		return leader.coordinator.serveQueryDecision(request.From.Site, body.QueryDecision)
	case *pb.Message_Stage:
		return leader.stager.serveStage(body.Stage)
	case *pb.Message_CopyEntries:
		return leader.copier.serveCopyEntries(request.From.Site, body.CopyEntries)
	case *pb.Message_QueryEntryCopy:
		return leader.copier.serveQueryEntryCopy(request.From.Site, body.QueryEntryCopy)
	case *pb.Message_Deliver:
		return leader.handoffs.serveDeliver(request.From.Site, body.Deliver)
	case *pb.Message_PullMoves:
		return leader.pointerRepair.servePullMoves(body.PullMoves)
	case *pb.Message_RevokePin:
		return leader.pins.serveRevokePin(body.RevokePin)
	case *pb.Message_EnsurePathPinned:
		return leader.pins.serveEnsurePathPinned(body.EnsurePathPinned)
	case *pb.Message_FindChildren:
		if body.FindChildren.GetPinnedLink() != nil {
			return leader.siteCache.peerPins.serveQuery(body.FindChildren)
		}
		return leader.children.serveFindChildren(body.FindChildren)
	case *pb.Message_FindReferences:
		return leader.registry.serveFindReferences(body.FindReferences)
	case *pb.Message_HoldOrphan:
		return leader.registry.serveHoldOrphan(body.HoldOrphan)
	case *pb.Message_Recover:
		return leader.recovery.serveRecover(body.Recover)
	case *pb.Message_Probe:
		return leader.siteCache.relayProbe(request, body.Probe)
	}
	return makeErrno(syscall.ENOSYS)
}

// serveAccess is serveRouted for a read or a mutation.
func (leader *Leader) serveAccess(request *pb.Message, serveOwned, serveRemote handler) *pb.Reply {
	return leader.locator.serveRouted(request, func(request *pb.Message) *pb.Reply {
		reply := serveOwned(request)
		leader.placer.moveOnAccess(request)
		return reply
	}, serveRemote)
}

func (leader *Leader) receiveReply(message *pb.Message) {
	switch {
	case !leader.rpc.isAuthorizedReply(message):
	case message.RequestId == getHeartbeatID(leader.config.Term):
		leader.heartbeats.receiveHeartbeatReply(message)
	case message.RequestId == getPushID(leader.config.Term):
		leader.siteCache.acceptPushedSet(message.GetReply().WorkingSet)
		leader.siteCache.acceptReply(message.From.Site, message.GetReply())
	default:
		leader.rpc.deliverReply(message)
	}
}

func (leader *Leader) servePush(push *pb.Push) {
	if push.Site == leader.config.Site {
		leader.scheduler.Go(func() { leader.siteCache.revalidateTree(push.Directory, int(min(push.ByteBudget, revalidationBudget))) })
	} else if peer := leader.peers.getPeer(push.Site); peer != nil {
		leader.prefetch.pushTree(push.Directory, peer, int(push.ByteBudget))
	}
}

// requestSet has the requests that a task is serving. Only Leader changes it.
type requestSet map[requestKey]*pb.Message

func (leader *Leader) serveTreeRequest(request *pb.Message, tree *pb.TreeRequest) *pb.Reply {
	switch kind := tree.GetKind().(type) {
	case *pb.TreeRequest_CreateDraft:
		return leader.sealer.serveCreateDraft(request, kind.CreateDraft)
	case *pb.TreeRequest_Freeze:
		return leader.locator.serveRouted(request, leader.sealer.serveFreeze, leader.locator.relayToOwner)
	case *pb.TreeRequest_Capture:
		return leader.capturer.serveCapture(request, kind.Capture)
	case *pb.TreeRequest_ChangeBatch:
		return leader.locator.serveRouted(request, leader.executor.serveChangeBatch, leader.locator.relayToOwner)
	case *pb.TreeRequest_Thaw:
		return leader.locator.serveRouted(request, leader.drafts.serveThaw, leader.locator.relayToOwner)
	case *pb.TreeRequest_QueryDraft:
		return leader.locator.serveRouted(request, leader.sealer.serveQueryDraft, leader.locator.relayToOwner)
	case *pb.TreeRequest_ListWriters:
		return leader.sealer.serveListWriters()
	case *pb.TreeRequest_Detach:
		return leader.locator.serveRouted(request, leader.collector.serveDetach, leader.locator.relayToOwner)
	case *pb.TreeRequest_AddReferences:
		return leader.copies.serveAddReferences(request, kind.AddReferences)
	case *pb.TreeRequest_DropReferences:
		return leader.copies.serveDropReferences(kind.DropReferences)
	case *pb.TreeRequest_AdvanceCopies:
		return leader.locator.serveRouted(request, func(*pb.Message) *pb.Reply { return leader.copies.serveAdvanceCopies(request.Fragment) }, leader.locator.relayToOwner)
	case *pb.TreeRequest_EnsureCopy:
		return leader.copies.serveEnsureCopy(kind.EnsureCopy, tree.CountsReplicas)
	case *pb.TreeRequest_CountPending:
		if tree.CountsReplicas {
			return leader.copies.serveCountUnderReplicated(kind.CountPending)
		}
		return leader.copies.serveCountPending(kind.CountPending)
	}
	return makeErrno(syscall.ENOSYS)
}

func (leader *Leader) serveMutation(request *pb.Message, mutation *pb.Mutation) *pb.Reply {
	affected := fragment.ListAffected(mutation)
	if len(affected) == 0 || affected[0] != request.Fragment || mutation.Mount == 0 || mutation.Floor > mutation.Sequence ||
		mutation.Site != request.From.Site || request.From.Mount != 0 && request.From.Mount != mutation.Mount {
		return makeErrno(syscall.EINVAL)
	}
	leader.registry.enrollHolder(getHolder(request.From))
	return leader.registry.serveWithHold(request, func() *pb.Reply {
		return leader.serveAccess(request, leader.mutations.serveOwnedMutation, leader.siteCache.serveProxyMutation)
	})
}

func (leader *Leader) serveWorkingSet(request *pb.Message, set *pb.StoredWorkingSet) *pb.Reply {
	if !fragment.IsDirectory(request.Fragment) || len(set.GetName()) > fragment.MaxNameLength || len(set.GetContent()) > fragment.MaxWorkingSetLength {
		return makeErrno(syscall.EINVAL)
	}
	return leader.locator.serveRouted(request, leader.reads.serveOwnedWorkingSet, leader.siteCache.serveRemoteWorkingSet)
}
