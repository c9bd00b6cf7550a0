package shard

import (
	"fmt"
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
	if leader.isStopped || message.From == nil || message.From.Site != leader.config.Site && leader.getPeer(message.From.Site) == nil {
		return
	}
	leader.detectPause()
	switch body := message.Body.(type) {
	case nil:
	case *pb.Message_Reply:
		leader.receiveReply(message)
	case *pb.Message_Heartbeat:
		leader.serveHeartbeat(message, body.Heartbeat)
	case *pb.Message_Push:
		leader.servePush(body.Push)
	case *pb.Message_RecallAck:
		leader.receiveRecallAck(getHolder(message.From), body.RecallAck)
	case *pb.Message_Recalls:
		leader.receiveRecalls(message.From.Site, body.Recalls)
	default:
		leader.startRequest(message)
	}
	leader.scheduler.Run()
}

func (leader *Leader) startRequest(request *pb.Message) {
	from := request.From
	key := requestKey{from.Site, from.Shard, from.Node, from.Mount, request.RequestId}
	if earlier := leader.requests[key]; earlier != nil {
		earlier.SentAtNs = max(earlier.SentAtNs, request.SentAtNs)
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
	leader.scheduler.Go(func() {
		leader.waitForLeaderLease()
		reply := leader.serveRequest(request)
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
		return leader.serveRouted(request, leader.serveOwnedRead, leader.serveProxyRead)
	case *pb.Message_Mutation:
		return leader.serveMutation(request, body.Mutation)
	case *pb.Message_Load:
		return leader.serveLoad(request, body.Load)
	case *pb.Message_WorkingSet:
		return leader.serveWorkingSet(request, body.WorkingSet)
	case *pb.Message_Inspect:
		return leader.serveRouted(request, leader.serveInspect, leader.relayToOwner)
	case *pb.Message_Move:
		return leader.serveRouted(request, leader.serveMove, leader.relayToOwner)
	case *pb.Message_AuditExtents:
		return leader.serveAuditRequest(request)
	case *pb.Message_TreeRequest:
		return leader.serveTreeRequest(request, body.TreeRequest)
	case *pb.Message_SetPin:
		return leader.serveRouted(request, leader.serveSetPin, leader.relayToOwner)
	case *pb.Message_Prepare:
		if request.Fragment == 0 {
			return leader.servePrepare(request)
		}
		return leader.serveRouted(request, leader.servePrepare, leader.relayToOwner)
	case *pb.Message_Resolve:
		return leader.serveResolve(body.Resolve)
	case *pb.Message_QueryDecision:
		return leader.serveQueryDecision(request.From.Site, body.QueryDecision)
	case *pb.Message_Stage:
		return leader.serveStage(body.Stage)
	case *pb.Message_Deliver:
		return leader.serveDeliver(request.From.Site, body.Deliver)
	case *pb.Message_PullMoves:
		return leader.servePullMoves(body.PullMoves)
	case *pb.Message_RevokePin:
		return leader.serveRevokePin(body.RevokePin)
	case *pb.Message_EnsurePathPinned:
		return leader.serveEnsurePathPinned(body.EnsurePathPinned)
	case *pb.Message_FindChildren:
		return leader.serveFindChildren(body.FindChildren)
	case *pb.Message_FindReferences:
		return leader.serveFindReferences(body.FindReferences)
	case *pb.Message_Recover:
		return leader.serveRecover(body.Recover)
	case *pb.Message_Probe:
		return leader.relayProbe(body.Probe)
	}
	return makeErrno(syscall.ENOSYS)
}

// isValidID reports whether id can be a fragment of this shard.
func (leader *Leader) isValidID(id uint64) bool {
	return fragment.GetShard(id) == leader.config.Shard && fragment.GetHome(id) != 0
}

func (leader *Leader) getOwnAddress() *pb.Address { return leader.getPeerAddress(leader.config.Site) }

func (leader *Leader) getPeerAddress(site uint32) *pb.Address {
	return &pb.Address{Site: site, Shard: leader.config.Shard}
}

// getLocalAddress returns the shard of id at this site.
func (leader *Leader) getLocalAddress(id uint64) *pb.Address {
	return &pb.Address{Site: leader.config.Site, Shard: fragment.GetShard(id)}
}

func (leader *Leader) sendOneWay(to *pb.Address, message *pb.Message) {
	message.From, message.To = leader.getOwnAddress(), to
	if message.GetStage() != nil || message.GetDeliver() != nil {
		leader.status.HandoffBytes += uint64(message.SizeVT())
	}
	leader.env.Send(message)
}

func (leader *Leader) sendReply(request *pb.Message, reply *pb.Reply) {
	if reply.Code == pb.Code_CODE_UNREACHABLE && request.From.Mount != 0 {
		leader.status.RefusalCount++
	}
	class := request.Class
	if len(reply.Grants) == 0 && len(reply.Moves) == 0 && reply.WorkingSet == nil {
		class = pb.Class_CLASS_CONTROL
	}
	leader.sendOneWay(request.From, &pb.Message{
		RequestId: request.RequestId, SentAtNs: request.SentAtNs, Class: class, IsPeriodic: request.IsPeriodic, Body: &pb.Message_Reply{Reply: reply},
	})
}

func makeCode(code pb.Code) *pb.Reply { return &pb.Reply{Code: code} }

func makeErrno(errno syscall.Errno) *pb.Reply {
	return &pb.Reply{Code: pb.Code_CODE_ERRNO, Errno: uint32(errno)}
}

func makeRefusal(format string, arguments ...any) *pb.Reply {
	return &pb.Reply{Code: pb.Code_CODE_UNREACHABLE, Detail: fmt.Sprintf(format, arguments...)}
}

func replyOrSuccess(failure *pb.Reply) *pb.Reply {
	if failure == nil {
		return new(pb.Reply)
	}
	return failure
}

// getFailure returns reply unless it is a success.
func getFailure(reply *pb.Reply) *pb.Reply {
	if reply.Code == pb.Code_CODE_OK {
		return nil
	}
	return reply
}
