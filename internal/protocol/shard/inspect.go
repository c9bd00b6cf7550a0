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
	resolver *intentResolver
	locks    *lockQueue
	executor *executor
	placer   *placer
}

func newInspector(term *termContext, resolver *intentResolver, locks *lockQueue, executor *executor, placer *placer) *inspector {
	return &inspector{termContext: term, resolver: resolver, locks: locks, executor: executor, placer: placer}
}

func (inspector *inspector) serveInspect(request *pb.Message) *pb.Reply {
	inspector.locks.waitForClosedLocks(request.Fragment, request.GetInspect().GetTestedLock())
	if failure := inspector.resolver.waitUntilCreated(request.Fragment); failure != nil {
		return failure
	}
	if awaited := request.GetInspect().GetAwaitedLock(); awaited != nil {
		if failure := inspector.locks.waitForLockTurn(request.Fragment, awaited, time.Duration(request.GetInspect().WaitedNs), request.From.Site); failure != nil {
			return failure
		}
	}
	if operation := request.GetInspect().GetTestedOperation(); operation != nil {
		return replyOrSuccess(inspector.executor.checkConflictSites(request.Fragment, operation))
	}
	reply := new(pb.Reply)
	if request.GetInspect().GetExplainPlacement() {
		if inode := inspector.view.GetInode(request.Fragment); inode != nil {
			reply.Placement = inspector.placer.explainPlacement(inode)
		}
	}
	byteCount, getInode := 0, inspector.view.GetInode
	if request.GetInspect().GetTestedLock() != nil || request.GetInspect().GetAwaitedLock() != nil {
		getInode = inspector.view.GetHeader
	}
	for _, id := range request.GetInspect().Fragments {
		if byteCount >= maxInspectBytes {
			break
		}
		if inode := getInode(id); inode != nil {
			byteCount += inode.SizeVT()
			grant := &pb.Grant{Inode: inode, OwnerSite: inspector.config.Site}
			if attempt := inspector.placer.moves[id]; attempt != nil {
				grant.DestinationSite = attempt.channel.site
			}
			reply.Grants = append(reply.Grants, grant)
		}
	}
	return reply
}
