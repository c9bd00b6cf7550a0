package shard

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxInspectBytes ends a reply, whose sender asks again for the fragments that it lacks.
const maxInspectBytes = 1 << 20

// inspector answers the queries about owned fragments that involve no lease.
type inspector struct {
	*termContext
	rpc      *rpcClient
	resolver *intentResolver
	locks    *lockQueue
	executor *executor
	placer   *placer
	scanner  *sliceScanner
}

func newInspector(term *termContext, rpc *rpcClient, resolver *intentResolver, locks *lockQueue, executor *executor, placer *placer) *inspector {
	return &inspector{termContext: term, rpc: rpc, resolver: resolver, locks: locks, executor: executor, placer: placer, scanner: newSliceScanner(term)}
}

func (inspector *inspector) serveInspect(request *pb.Message) *pb.Reply {
	if failure := inspector.resolver.waitUntilCreated(request.Fragment); failure != nil {
		return failure
	}
	return inspector.locks.delegator.serveInspect(request, inspector.answerInspect)
}

func (inspector *inspector) answerInspect(request *pb.Message) *pb.Reply {
	if tested := request.GetInspect().GetTestedLock(); tested != nil {
		inspector.locks.waitForClosedLocks(request.Fragment, tested)
		if failure := inspector.resolver.waitUntilCreated(request.Fragment); failure != nil { // The file may have left meanwhile.
			return failure
		}
	}
	if awaited := request.GetInspect().GetAwaitedLock(); awaited != nil {
		if failure := inspector.locks.waitForLockTurn(request.Fragment, awaited, time.Duration(request.GetInspect().WaitedNs), request.From.Site); failure != nil {
			return failure
		}
	}
	if operation := request.GetInspect().GetTestedOperation(); operation != nil {
		return replyOrSuccess(inspector.executor.checkConflictSites(request.Fragment, operation))
	}
	var scan *sliceScan
	if request.GetInspect().GetSumsSlices() && inspector.view.GetHeader(request.Fragment).GetOmittedSliceCount() > maxUnrequestedSliceCount {
		scan = inspector.scanner.scanFile(request.Fragment)
		if inspector.waitForLeaderLease(); !inspector.view.IsOwned(request.Fragment) {
			return makeCode(pb.Code_CODE_NOT_OWNER)
		}
	}
	reply := new(pb.Reply)
	if request.GetInspect().GetExplainPlacement() {
		if inode := inspector.view.GetHeader(request.Fragment); inode != nil {
			reply.Placement = inspector.placer.explainPlacement(inode)
		}
	}
	reply.Grants = inspector.inspectFragments(request, scan)
	if request.GetInspect().GetDescent() != pb.Descent_DESCENT_NONE {
		reply.Descendants = inspector.findDescendants(request.GetInspect(), reply.Grants)
	}
	return reply
}

// inspectFragments returns the grants for the owned fragments of request. scan is that of request.Fragment, or nil.
func (inspector *inspector) inspectFragments(request *pb.Message, scan *sliceScan) (grants []*pb.Grant) {
	byteCount, needsSlices := 0, request.GetInspect().GetTestedLock() == nil && request.GetInspect().GetAwaitedLock() == nil
	for _, id := range request.GetInspect().Fragments {
		if byteCount >= maxInspectBytes {
			break
		}
		if inode := inspector.view.GetHeader(id); inode != nil {
			grant := &pb.Grant{Inode: inode, OwnerSite: inspector.config.Site, MoveOrder: inspector.view.GetMoveOrder(id)}
			switch {
			case id == request.Fragment && scan.isCurrent(inode) && inode.OmittedSliceCount > 0:
				grant.OmittedBytesBySite = scan.bytesBySite
			case id != request.Fragment && request.GetInspect().SumsSlices && inode.OmittedSliceCount > maxUnrequestedSliceCount:
				continue // The sender asks for it again.
			case needsSlices:
				inspector.addReplySlices(inode)
			}
			if request.GetInspect().Descent != pb.Descent_DESCENT_NONE && inspector.isListable(inode) {
				grant.Entries, grant.HasAllEntries = inspector.view.ListEntries(id), true
			}
			byteCount += grant.SizeVT()
			if attempt := inspector.placer.moves[id]; attempt != nil {
				grant.DestinationSite = attempt.channel.site
			}
			grants = append(grants, grant)
		}
	}
	return grants
}
