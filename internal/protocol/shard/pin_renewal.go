package shard

import (
	"math"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// getPinSites returns the bit set of the sites whose pins operations on owned fragments revoke.
func (leader *Leader) getPinSites(operations []*pb.Operation) (siteMask uint32) {
	for _, operation := range operations {
		if state.RevokesPins(operation) {
			siteMask |= leader.view.GetHeader(operation.Fragment).GetPinSites()
		}
	}
	return siteMask
}

// getChangedPathSites returns the bit set of the sites whose paths the prepared part of a transaction interrupts.
func (leader *Leader) getChangedPathSites(part *participant) (siteMask uint32) {
	// Another site that owns a renamed directory needs the decision, and may need a pin on the new parent.
	if site := part.reply.Pointer.GetSite(); site != 0 && site != leader.config.Site && slices.ContainsFunc(part.operations, state.RevokesPins) {
		siteMask = 1 << site
	}
	return siteMask | part.reply.RevokedPinSites
}

// waitForPinRenewals returns when the sites whose paths run interrupted have pinned them again, or are
// unreachable. A cut that begins after the mutation has returned therefore takes no path from its owner.
func (leader *Leader) waitForPinRenewals(run *execution, result *state.Result) {
	var directories []uint64
	for _, operation := range run.operations {
		isRemoved := operation.GetChangeLink() != nil && operation.GetChangeLink().Added == nil && result.Code == pb.Code_CODE_OK
		if state.RevokesPins(operation) && !isRemoved {
			directories = append(directories, operation.Fragment)
		}
	}
	if len(directories) == 0 {
		return
	}
	siteMask := run.changedPathSites
	if result.IsDuplicate {
		siteMask = math.MaxUint32 // An earlier leader revoked the pins.
	} else if len(directories) > 1 {
		siteMask |= 1 << leader.config.Site // An exchange can move a directory of this site below a remote one.
	}
	sites := slices.DeleteFunc(fragment.ListSites(siteMask), leader.isUnreachable)
	leader.scheduler.RunAll(len(sites)*len(directories), func(index int) {
		directory := directories[index/len(sites)]
		address := leader.getLocalAddress(directory)
		address.Site = sites[index%len(sites)]
		leader.callShard(address, &pb.Message{Body: &pb.Message_EnsurePathPinned{EnsurePathPinned: &pb.EnsurePathPinned{Directory: directory, IsRenewal: true}}})
	})
}

// renewPin is ensurePathPinned for a changed directory, unless this site needs no pin on it.
func (leader *Leader) renewPin(directory uint64) (failure *pb.Reply) {
	if intent := state.FindReadConflict(leader.view.GetIntents(directory), new(pb.Read)); intent != nil {
		if failure := leader.waitForIntent(directory, intent); failure != nil {
			return failure
		}
	}
	leader.dropUnusedRevocations([]uint64{directory})
	if !leader.view.IsOwned(directory) && leader.view.GetPin(directory) == nil {
		return nil
	}
	return leader.ensurePathPinned(directory)
}

func (leader *Leader) serveEnsurePathPinned(request *pb.EnsurePathPinned) *pb.Reply {
	if request.IsRenewal {
		return replyOrSuccess(leader.renewPin(request.Directory))
	}
	return replyOrSuccess(leader.ensurePathPinned(request.Directory))
}
