package shard

import (
	"cmp"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// refusalCheckDelay lets the requests end that only wait for the leases of the unreachable site.
const refusalCheckDelay = 200 * time.Millisecond

// startRefusalChecks refuses the pending mutations of mounts that need an unreachable site. Such a mutation
// may first be waiting for something else, above all for a new leader whose reset that site cannot confirm.
// Its task goes on, so the outcome is unknown, as after any refusal.
func (leader *Leader) startRefusalChecks() {
	if !slices.ContainsFunc(leader.peers, func(peer *peer) bool { return leader.isUnreachable(peer.site) }) {
		return
	}
	var keys []requestKey
	for key, request := range leader.requests {
		if key.mount != 0 && request.GetMutation() != nil {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(a, b requestKey) int { return cmp.Or(cmp.Compare(a.mount, b.mount), cmp.Compare(a.id, b.id)) })
	for _, key := range keys {
		leader.startExclusive(lockKey{lockRefusalCheck, key.mount, key.id}, func() {
			leader.scheduler.Sleep(refusalCheckDelay)
			if request := leader.requests[key]; request != nil {
				leader.checkNeededSites(request)
			}
		})
	}
}

// checkNeededSites asks the owners of the fragments of a mutation, and sends its refusal if one gives any.
func (leader *Leader) checkNeededSites(request *pb.Message) {
	operations, _ := planOperations(request.GetMutation(), &pb.Inode{Id: request.Fragment})
	leader.scheduler.RunAll(len(operations), func(index int) {
		operation := operations[index]
		if operation.GetCreateInode() != nil || fragment.GetShard(operation.Fragment) >= leader.config.ShardCount {
			return
		}
		if operation.GetCommitWrite() != nil { // Only the kind matters, and the content may be large.
			operation = &pb.Operation{Fragment: operation.Fragment, Kind: &pb.Operation_CommitWrite{CommitWrite: new(pb.CommitWrite)}}
		}
		reply := leader.callShard(leader.getLocalAddress(operation.Fragment), &pb.Message{
			Class: pb.Class_CLASS_DEMAND, Fragment: operation.Fragment, Body: &pb.Message_Inspect{Inspect: &pb.Inspect{TestedOperation: operation}},
		})
		if reply.Code == pb.Code_CODE_UNREACHABLE {
			leader.sendReply(request, &pb.Reply{Code: reply.Code, Detail: reply.Detail})
		}
	})
}

// checkConflictSites fails if operation on the owned fragment id needs the decision or the pin of an unreachable
// site, or creates a directory there.
func (leader *Leader) checkConflictSites(id uint64, operation *pb.Operation) (failure *pb.Reply) {
	for _, intent := range leader.view.GetIntents(id) {
		if state.FindConflictingIntent([]*pb.Intent{intent}, operation) == nil {
			continue
		}
		if failure := leader.checkCoordinator(id, intent); failure != nil {
			return failure
		}
	}
	if set := operation.GetSetEntry(); set.GetNamesCreated() && set.Entry.GetFileType() == syscall.S_IFDIR {
		if site := leader.view.GetHeader(id).GetHoldSite(); site != 0 && leader.isUnreachable(site) {
			return makeRefusal("%s is held at %s: %s", fragment.Format(id), leader.formatSites(site), leader.describeSilence(site))
		}
	}
	if state.RevokesPins(operation) {
		return leader.checkPinSites(id, leader.view.GetHeader(id).GetPinSites())
	}
	return nil
}
