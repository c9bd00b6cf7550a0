package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// refusalCheckDelay lets the requests end that only wait for the leases of the unreachable site.
const refusalCheckDelay = 200 * time.Millisecond

// refusalChecker refuses early the pending mutations that need an unreachable site.
type refusalChecker struct {
	*termContext
	requests requestSet
	peers    *peerSet
	rpc      *rpcClient

	checkLocks task.MutexMap[requestKey]
}

func newRefusalChecker(term *termContext, requests requestSet, peers *peerSet, rpc *rpcClient) *refusalChecker {
	return &refusalChecker{termContext: term, requests: requests, peers: peers, rpc: rpc}
}

// startRefusalChecks refuses the pending mutations of mounts that need an unreachable site. Such a mutation
// may first be waiting for something else, above all for a new leader whose reset that site cannot confirm.
// Its task goes on, so the outcome is unknown, as after any refusal. A read with needs_lease waits for such mutations, so it is checked too.
func (checker *refusalChecker) startRefusalChecks() {
	if !slices.ContainsFunc(checker.peers.all, func(peer *peer) bool { return checker.peers.isUnreachable(peer.site) }) {
		return
	}
	var keys []requestKey
	for key, request := range checker.requests {
		if key.mount != 0 && (request.GetMutation() != nil || request.GetRead().GetNeedsLease()) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(a, b requestKey) int { return cmp.Or(cmp.Compare(a.mount, b.mount), cmp.Compare(a.id, b.id)) })
	for _, key := range keys {
		checker.checkLocks.TryGo(checker.scheduler, key, func() {
			checker.scheduler.Sleep(refusalCheckDelay)
			if request := checker.requests[key]; request != nil {
				checker.checkNeededSites(request)
			}
		})
	}
}

// checkNeededSites asks the owners of the fragments of request, and sends its refusal if one gives any.
func (checker *refusalChecker) checkNeededSites(request *pb.Message) {
	operations := []*pb.Operation{{Fragment: request.Fragment, Kind: &pb.Operation_AcquireWrite{AcquireWrite: new(pb.AcquireWrite)}}}
	if mutation := request.GetMutation(); mutation != nil {
		operations, _ = planOperations(mutation, &pb.Inode{Id: request.Fragment})
	}
	checker.scheduler.RunAll(len(operations), func(index int) {
		operation := operations[index]
		if operation.GetCreateInode() != nil || fragment.GetShard(operation.Fragment) >= checker.config.ShardCount {
			return
		}
		if operation.GetCommitWrite() != nil { // Only the kind matters, and the content may be large.
			operation = &pb.Operation{Fragment: operation.Fragment, Kind: &pb.Operation_CommitWrite{CommitWrite: new(pb.CommitWrite)}}
		}
		reply := checker.rpc.testOperation(operation)
		if reply.Code == pb.Code_CODE_UNREACHABLE {
			checker.sendReply(request, &pb.Reply{Code: reply.Code, Detail: reply.Detail})
		}
	})
}
