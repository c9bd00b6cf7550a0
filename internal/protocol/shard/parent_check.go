package shard

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A rename of a directory locks the parent links of its ancestors at their owners. If one of those is cut off, the
// rename first prepares the moved directory, and then reads that link from this site's path pin, without a lock.
// That rules out cycles too: each rename into or out of the moved subtree needs the link of its root, so no directory
// enters or leaves the subtree while that is prepared. The links that are read meanwhile connect the target with the
// source, which is outside it.

func isParentCheck(operation *pb.Operation) bool { return operation.GetCheckParent() != nil }

// needsIntent reports whether the fragment id must be prepared even if the coordinator owns it.
func (run *execution) needsIntent(id uint64) bool {
	return len(run.unlockedChecks) > 0 && slices.ContainsFunc(run.operations, func(operation *pb.Operation) bool {
		return operation.Fragment == id && operation.GetChangeLink() != nil
	})
}

// deferUnreachableCheck turns the refusal of a participant that only checks its parent into another attempt without it.
func (run *execution) deferUnreachableCheck(part *participant) {
	if part.reply.Code == pb.Code_CODE_UNREACHABLE && len(part.operations) == 1 && isParentCheck(part.operations[0]) {
		run.unlockedChecks, part.reply = append(run.unlockedChecks, part.operations[0]), makeCode(pb.Code_CODE_BUSY)
	}
}

// runUnlockedChecks must follow the prepares of run.
func (coordinator *coordinator) runUnlockedChecks(run *execution) (failure *pb.Reply) {
	for _, check := range run.unlockedChecks {
		if failure := getFailure(coordinator.rpc.testOperation(check)); failure != nil {
			return failure
		}
	}
	if len(run.unlockedChecks) == 0 {
		return nil
	}
	return coordinator.pinNewParents(run)
}

// pinNewParents fails unless each site with fragments below a moved directory has pinned its new path. No site gets
// a new pin from the owner of an unlocked check, so it would have no path to those fragments until the heal.
func (coordinator *coordinator) pinNewParents(run *execution) (failure *pb.Reply) {
	var parents []uint64
	for _, operation := range run.operations {
		if added := operation.GetChangeLink().GetAdded(); added != nil {
			parents = append(parents, added.Directory)
		}
	}
	return coordinator.rpc.requestPathPins(fragment.ListSites(run.changedPathSites&^coordinator.peers.removedSites), parents, false)
}

// testOperation sends operation as Inspect.tested_operation.
func (rpc *rpcClient) testOperation(operation *pb.Operation) *pb.Reply {
	return rpc.callShard(rpc.getLocalAddress(operation.Fragment), &pb.Message{
		Class: pb.Class_CLASS_DEMAND, Fragment: operation.Fragment, Body: &pb.Message_Inspect{Inspect: &pb.Inspect{TestedOperation: operation}},
	})
}

// testParentCheck returns the outcome of check on a directory that is owned or pinned.
func testParentCheck(directory *pb.Inode, intents []*pb.Intent, check *pb.Operation) *pb.Reply {
	switch {
	case state.FindConflictingIntent(intents, check) != nil:
		return makeCode(pb.Code_CODE_BUSY)
	case !state.HasParent(directory, check.GetCheckParent().Parent):
		return makeCode(pb.Code_CODE_CONFLICT)
	}
	return new(pb.Reply)
}

// serveOwnedInspect is serveInspect, with the outcome of a tested CheckParent.
func (inspector *inspector) serveOwnedInspect(request *pb.Message) *pb.Reply {
	reply := inspector.serveInspect(request)
	if check := request.GetInspect().GetTestedOperation(); reply.Code == pb.Code_CODE_OK && isParentCheck(check) {
		return testParentCheck(inspector.view.GetHeader(request.Fragment), inspector.view.GetIntents(request.Fragment), check)
	}
	return reply
}

// serveRemoteInspect answers a tested CheckParent from a path pin, which the owner revokes before it prepares another link.
func (pins *pinHolder) serveRemoteInspect(request *pb.Message) *pb.Reply {
	if check := request.GetInspect().GetTestedOperation(); isParentCheck(check) {
		if pinned := pins.view.GetPin(request.Fragment).GetInode(); pinned != nil {
			return testParentCheck(pinned, nil, check)
		}
	}
	return pins.locator.relayToOwner(request)
}
