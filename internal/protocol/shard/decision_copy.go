package shard

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Invariant: a mutation that changes a fragment at another site returns only when such a site has committed it, or is unreachable.
// The recovery from the loss of the coordinator's site then commits it everywhere. See journal/bugs/843-site-loss-undoes-removal.md.

// replicateDecision calls wait and, meanwhile, commits one remote participant of run. If the origin's site has one,
// it returns that commit instead, which needs no round trip as a part of the reply.
func (coordinator *coordinator) replicateDecision(run *execution, result *state.Result, wait func()) (originCommit *pb.Resolve) {
	var decisions []*pb.Decision
	if run.decision != nil {
		decisions = append(decisions, run.decision)
	} else if result.IsDuplicate && result.Code == pb.Code_CODE_OK && len(run.operations) > 1 {
		decisions = coordinator.view.ListDecisions(maxRecoveredDecisions) // None names its mutation, so all on its fragments count.
	}
	waits := []func(){wait}
	for _, decision := range decisions {
		changed := coordinator.listRemoteChanges(decision, run.operations, result.Created)
		atOrigin := slices.IndexFunc(changed, func(part *pb.Participant) bool { return part.Site == run.origin.Site })
		if atOrigin >= 0 && originCommit == nil && coordinator.IsFormatActive(format.Version5) { // An older program ignores Reply.resolve.
			originCommit = coordinator.makeCommit(decision, changed[atOrigin])
		} else if len(changed) > 0 {
			waits = append(waits, func() { coordinator.rpc.sendResolve(changed[0].Site, coordinator.makeCommit(decision, changed[0])) })
		}
	}
	if len(waits) == 1 {
		wait()
	} else {
		coordinator.scheduler.RunAll(len(waits), func(index int) { waits[index]() })
	}
	return originCommit
}

// listRemoteChanges returns the participants of decision at other sites that operations change, or that are the fragment created.
func (coordinator *coordinator) listRemoteChanges(decision *pb.Decision, operations []*pb.Operation, created uint64) []*pb.Participant {
	return slices.DeleteFunc(slices.Clone(decision.Participants), func(part *pb.Participant) bool {
		isChanged := func(operation *pb.Operation) bool {
			return operation.Fragment == part.Fragment && !isParentCheck(operation)
		}
		return part.Site == coordinator.config.Site || part.Fragment != created && !slices.ContainsFunc(operations, isChanged)
	})
}

func (rpc *rpcClient) sendResolve(site uint32, resolve *pb.Resolve) *pb.Reply {
	return rpc.callShard(&pb.Address{Site: site, Shard: fragment.GetShard(resolve.Fragment)}, &pb.Message{Body: &pb.Message_Resolve{Resolve: resolve}})
}
