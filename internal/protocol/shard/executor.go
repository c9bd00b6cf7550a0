package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	baseConflictBackoff = 2 * time.Millisecond
	maxConflictBackoff  = 250 * time.Millisecond
)

// execution is a list of operations to apply atomically. This shard owns the fragment of the first.
type execution struct {
	origin     *pb.Origin
	operations []*pb.Operation
	timeNs     int64
	getExempt  func(id uint64) *lease.Session
	receivedAt clock.Instant
	// keptElsewhere is Mutation.kept_elsewhere.
	keptElsewhere []*pb.LeaseSerial
	// changedPathSites is the bit set of the sites that must pin their paths again after the operations.
	changedPathSites uint32
	// unlockedChecks are the CheckParent operations whose owners an earlier attempt has not reached.
	unlockedChecks []*pb.Operation
	// decision is set when the operations have been committed as a transaction.
	decision *pb.Decision
	// isAtomic makes operations without an origin one transaction.
	isAtomic bool
	// checkOrigin, if not nil, can fail local operations after all their waits.
	checkOrigin func() (failure *pb.Reply)
	// replan, if not nil, precedes each attempt, and replaces operations if they are outdated.
	replan func() (failure *pb.Reply)
}

// executeFunc is executor.executeOwn, for the components that the executor depends on.
type executeFunc func(operations ...*pb.Operation) (*state.Result, *pb.Reply)

// executor applies lists of operations, once nothing conflicts with them and their leases and pins have ended.
type executor struct {
	*termContext
	peers       *peerSet
	resolver    *intentResolver
	coordinator *coordinator
	grantor     *grantor
	recaller    *speculativeRecaller
	fencer      *fencer
	pinGrantor  *pinGrantor
	drafts      *draftWatcher
}

func newExecutor(
	term *termContext, peers *peerSet, resolver *intentResolver, coordinator *coordinator, grantor *grantor,
	recaller *speculativeRecaller, fencer *fencer, pinGrantor *pinGrantor, drafts *draftWatcher,
) *executor {
	return &executor{
		termContext: term, peers: peers, resolver: resolver, coordinator: coordinator, grantor: grantor, recaller: recaller,
		fencer: fencer, pinGrantor: pinGrantor, drafts: drafts,
	}
}

// executeOperations applies run, as one log entry or as a transaction, and repeats it after transient
// conflicts. The result is final. The failure is CODE_NOT_OWNER or CODE_UNREACHABLE.
func (executor *executor) executeOperations(run *execution) (*state.Result, *pb.Reply) {
	for attempt := 0; ; attempt++ {
		if run.origin != nil {
			executor.waitForCaptures(listLeasedFragments(run.operations))
		}
		if !executor.view.IsOwned(run.operations[0].Fragment) {
			return nil, makeCode(pb.Code_CODE_NOT_OWNER)
		}
		if run.replan != nil {
			if failure := run.replan(); failure != nil {
				return executor.recordFailure(run, failure)
			}
		}
		result, failure := executor.attemptExecution(run)
		if failure != nil {
			return nil, failure
		}
		if result.Code != pb.Code_CODE_BUSY && result.Code != pb.Code_CODE_NOT_OWNER {
			return result, nil
		}
		executor.scheduler.Sleep(executor.drawDuration(min(baseConflictBackoff<<min(attempt, 10), maxConflictBackoff)))
	}
}

// executeOwn applies operations of the shard itself.
func (executor *executor) executeOwn(operations ...*pb.Operation) (*state.Result, *pb.Reply) {
	return executor.executeOperations(&execution{operations: operations, timeNs: executor.env.GetWallTime(), getExempt: exemptNobody})
}

func (executor *executor) attemptExecution(run *execution) (*state.Result, *pb.Reply) {
	local, participants := executor.coordinator.partitionOperations(run)
	if failure := executor.waitForConflicts(local, run.origin, true); failure.GetCode() == pb.Code_CODE_ERRNO {
		return executor.recordFailure(run, failure)
	} else if failure != nil {
		return nil, failure
	}
	leased := listLeasedFragments(local)
	executor.recaller.recallSpeculativeLeases(leased, run.origin)
	frozen := executor.grantor.freezeOperations(local, run.getExempt)
	defer frozen.thawFragments()
	unmark, failure := executor.pinGrantor.revokePins(local, run.origin)
	defer unmark()
	if failure != nil {
		return nil, failure
	}
	run.changedPathSites |= executor.pinGrantor.getPinSites(local)
	command := &pb.Execute{Origin: run.origin, TimeNs: run.timeNs, Operations: local, AllowsPaging: true}
	if len(participants) > 0 {
		return executor.coordinator.coordinateTransaction(run, command, participants, frozen)
	}
	if frozen.waitForAllHolders(); run.checkOrigin != nil {
		if failure := run.checkOrigin(); failure != nil {
			return nil, failure
		}
	}
	return executor.proposeCommand(&pb.Command{Kind: &pb.Command_Execute{Execute: command}}), nil
}

func listLeasedFragments(operations []*pb.Operation) []uint64 {
	var ids []uint64
	for _, operation := range operations {
		if id := operation.Fragment; id != 0 && state.IsLeased(operation) && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// waitForConflicts waits until no intent and no other mount's write lease blocks operations. Without
// mayWaitForIntents an intent gives CODE_BUSY, which keeps transactions free of deadlocks.
func (executor *executor) waitForConflicts(operations []*pb.Operation, origin *pb.Origin, mayWaitForIntents bool) (failure *pb.Reply) {
	for index := 0; index < len(operations); index++ {
		operation := operations[index]
		inode, intents := executor.view.GetHeader(operation.Fragment), executor.view.GetIntents(operation.Fragment)
		switch intent := state.FindConflictingIntent(intents, operation); {
		case intent != nil && mayWaitForIntents:
			failure = executor.resolver.waitForIntent(operation.Fragment, intent)
		case intent != nil:
			if failure = executor.resolver.checkCoordinator(operation.Fragment, intent); failure == nil {
				failure = makeCode(pb.Code_CODE_BUSY)
			}
		case inode != nil && state.FindConflict(inode, nil, operation, origin) == state.FreezeConflict:
			failure = executor.drafts.waitForThaw(inode, operation, mayWaitForIntents)
		case inode != nil && state.FindConflict(inode, nil, operation, origin) == state.WriterConflict:
			failure = executor.fencer.recallWriter(inode.Id, inode.Writer)
		default:
			continue
		}
		if failure != nil {
			return failure
		}
		index = -1
	}
	return nil
}

// executeRepair applies operations of the shard itself atomically, wherever their fragments are.
func (executor *executor) executeRepair(operations ...*pb.Operation) (*state.Result, *pb.Reply) {
	run := &execution{operations: operations, timeNs: executor.env.GetWallTime(), getExempt: exemptNobody, isAtomic: true}
	result, failure := executor.executeOperations(run)
	if failure == nil {
		executor.pinGrantor.waitForPinRenewals(run, result)
	}
	return result, failure
}

func (executor *executor) servePrepare(request *pb.Message) *pb.Reply {
	prepare, id := request.GetPrepare().CloneVT(), request.Fragment
	kept, mount := prepare.Kept, lease.Holder{Site: prepare.Origin.GetSite(), Mount: prepare.Origin.GetMount()}
	prepare.Kept = nil
	if index := state.IndexIntent(executor.view.GetIntents(id), prepare.Transaction); index >= 0 {
		return executor.makePrepareReply(request, &state.Result{Serial: executor.view.GetIntents(id)[index].Serial})
	}
	isPaused := executor.findPausingWatch(listLeasedFragments(prepare.Operations)) != nil
	if executor.peers.isSuspect(prepare.Transaction.Site) || executor.resolver.isDraining(id) || isPaused {
		return makeCode(pb.Code_CODE_BUSY)
	}
	if failure := executor.waitForConflicts(prepare.Operations, prepare.Origin, false); failure != nil {
		return failure
	}
	frozen := executor.grantor.freezeOperations(prepare.Operations, func(id uint64) *lease.Session { return executor.grantor.findKeepingSession(mount, id, kept) })
	defer frozen.thawFragments()
	unmark, failure := executor.pinGrantor.revokePins(prepare.Operations, prepare.Origin)
	defer unmark()
	if failure != nil {
		return failure
	}
	if frozen.waitForAllHolders(); executor.peers.isRemoved(prepare.Transaction.Site) {
		return makeCode(pb.Code_CODE_BUSY) // The recovery may have listed the intents of that site already.
	}
	return executor.makePrepareReply(request, executor.proposeCommand(&pb.Command{Kind: &pb.Command_Prepare{Prepare: prepare}}))
}

func (executor *executor) makePrepareReply(request *pb.Message, result *state.Result) *pb.Reply {
	executor.recordCapturedChanges([]uint64{request.Fragment}) // The decision can follow this reply, and precedes the Resolve.
	return &pb.Reply{
		Code: result.Code, Errno: uint32(result.Errno), Created: result.Created, Sequence: result.Serial,
		Pointer:         &pb.Pointer{Fragment: cmp.Or(request.Fragment, result.Created), Site: executor.config.Site},
		RevokedPinSites: executor.pinGrantor.getPinSites(request.GetPrepare().Operations),
	}
}

// checkConflictSites fails if operation on the owned fragment id needs the decision or the pin of an unreachable site.
func (executor *executor) checkConflictSites(id uint64, operation *pb.Operation) (failure *pb.Reply) {
	for _, intent := range executor.view.GetIntents(id) {
		if state.FindConflictingIntent([]*pb.Intent{intent}, operation) == nil {
			continue
		}
		if failure := executor.resolver.checkCoordinator(id, intent); failure != nil {
			return failure
		}
	}
	if state.RevokesPins(operation) {
		return executor.pinGrantor.checkPinSites(id, executor.view.GetHeader(id).GetPinSites())
	}
	return nil
}
