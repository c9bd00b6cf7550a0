package shard

import (
	"slices"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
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
	// isAtomic makes operations without an origin one transaction.
	isAtomic bool
}

func (leader *Leader) serveMutation(request *pb.Message, mutation *pb.Mutation) *pb.Reply {
	affected := fragment.ListAffected(mutation)
	if len(affected) == 0 || affected[0] != request.Fragment || mutation.Mount == 0 || mutation.Floor > mutation.Sequence ||
		mutation.Site != request.From.Site || request.From.Mount != 0 && request.From.Mount != mutation.Mount {
		return makeErrno(syscall.EINVAL)
	}
	leader.enrollHolder(getHolder(request.From))
	return leader.serveRouted(request, leader.serveOwnedMutation, leader.serveProxyMutation)
}

func (leader *Leader) serveOwnedMutation(request *pb.Message) *pb.Reply {
	mutation, receivedAt := request.GetMutation(), leader.env.Now()
	defer leader.acquireLock(lockKey{lockMutation, mutation.Mount, mutation.Sequence})()
	leader.dropReleasedLeases(request)
	leader.recordMutator(request.Fragment, mutation.Mount)
	defer leader.recordMutator(request.Fragment, mutation.Mount)
	// Writers take turns, and so does a change of attributes, which a stream of writers would starve. The
	// current writer, which may be repeating its request, must not queue behind a request that waits for its release.
	update := mutation.GetUpdate()
	if (update.GetAcquireWrite() != nil || update.GetSetAttributes() != nil && !fragment.IsDirectory(request.Fragment)) &&
		leader.view.GetHeader(request.Fragment).GetWriter().GetMount() != mutation.Mount {
		defer leader.acquireLock(lockKey{lockAcquire, request.Fragment, 0})()
	}
	// So do renames to one name. A remote one would otherwise lose to each local one during its prepare.
	if rename := mutation.GetRename(); rename != nil {
		defer leader.acquireLock(lockKey{lockTargetName, request.Fragment, xxh3.Hash(rename.Target.GetName())})()
	}
	if !mutation.GetUpdate().GetIsBlocking() {
		leader.waitForClosedLocks(request.Fragment, mutation.GetUpdate().GetSetLock(), mutation.Mount)
	}
	if failure := leader.waitUntilCreated(request.Fragment); failure != nil {
		return failure
	}
	operations, errno := leader.planCurrentOperations(request.Fragment, mutation)
	if errno != 0 {
		return makeErrno(errno)
	}
	run := &execution{
		origin: &pb.Origin{
			Mount: mutation.Mount, Site: mutation.Site, Sequence: mutation.Sequence, Floor: mutation.Floor,
			Abandoned: mutation.Abandoned, Credentials: mutation.Credentials,
		},
		operations: operations, timeNs: leader.env.GetWallTime(), keptElsewhere: mutation.KeptElsewhere, receivedAt: receivedAt,
		getExempt: func(id uint64) *lease.Session { return leader.getKeptSession(request, id) },
	}
	if create := mutation.GetCreate(); create.GetFile() != 0 {
		run.timeNs = create.TimeNs
	}
	result, failure := leader.executeMutation(run, mutation)
	if failure != nil {
		return failure
	}
	if lock := getRequestedLock(run); lock != nil && result.Errno == syscall.EAGAIN {
		leader.watchLockHolders(request.Fragment, lock, mutation.Mount)
	} else if lock.GetType() != pb.LockType_LOCK_TYPE_UNLOCK {
		leader.removeLockTickets(request.Fragment, lock)
	}
	leader.recordContentChange(run.operations, result)
	leader.followWrite(request.Fragment, mutation, result)
	leader.waitForPinRenewals(run, result)
	leader.waitForLeaderLease()
	return leader.makeMutationReply(request, run, result)
}

// planCurrentOperations is planOperations on the owned fragment id. It plans a rename for the file
// that has the target name now, if Rename.replaces_any_file allows that.
func (leader *Leader) planCurrentOperations(id uint64, mutation *pb.Mutation) ([]*pb.Operation, syscall.Errno) {
	inode, rename := leader.view.GetHeader(id), mutation.GetRename()
	if !rename.GetReplacesAnyFile() || inode.Mode&syscall.S_ISVTX != 0 {
		return planOperations(mutation, inode)
	}
	current := leader.view.GetEntry(id, rename.Target.GetName())
	if current.Child == rename.Target.GetChild() || current.Child == rename.Source.GetChild() || fragment.IsDirectory(current.Child) {
		return planOperations(mutation, inode)
	}
	rename = rename.CloneVT()
	rename.Target = current
	operations, errno := planRename(rename)
	for _, operation := range operations {
		operation.IsImplicit = operation.Fragment == current.Child
	}
	return operations, errno
}

// executeMutation adds to executeOperations the steps that only a mount's mutation needs.
func (leader *Leader) executeMutation(run *execution, mutation *pb.Mutation) (*state.Result, *pb.Reply) {
	if earlier := leader.view.FindOutcome(run.operations[0].Fragment, run.origin); earlier != nil {
		return earlier, nil
	}
	if consumesSpace(mutation) && !leader.env.HasFreeSpace() {
		return leader.recordFailure(run, makeErrno(syscall.ENOSPC))
	}
	if leader.isLockRequestEarly(run) {
		return leader.recordFailure(run, makeErrno(syscall.EAGAIN))
	}
	if mutation.GetUpdate().GetAcquireWrite() != nil {
		finishCrossing := leader.waitForTimeSlice(run)
		failure := leader.waitForWriteLease(run)
		if finishCrossing(); failure != nil {
			return nil, failure
		}
	}
	unmark, failure := leader.attachExtents(run)
	defer unmark()
	if failure.GetCode() == pb.Code_CODE_ERRNO {
		return leader.recordFailure(run, failure)
	} else if failure != nil {
		return nil, failure
	}
	return leader.executeOperations(run)
}

func consumesSpace(mutation *pb.Mutation) bool {
	update := mutation.GetUpdate()
	return mutation.GetCreate() != nil || len(update.GetCommitWrite().GetChange().GetInlineContent()) > 0 || len(update.GetSetXattr().GetValue()) > 0
}

// executeOperations applies run, as one log entry or as a transaction, and repeats it after transient
// conflicts. The result is final. The failure is CODE_NOT_OWNER or CODE_UNREACHABLE.
func (leader *Leader) executeOperations(run *execution) (*state.Result, *pb.Reply) {
	for attempt := 0; ; attempt++ {
		if !leader.view.IsOwned(run.operations[0].Fragment) {
			return nil, makeCode(pb.Code_CODE_NOT_OWNER)
		}
		result, failure := leader.attemptExecution(run)
		if failure != nil {
			return nil, failure
		}
		if result.Code != pb.Code_CODE_BUSY && result.Code != pb.Code_CODE_NOT_OWNER {
			return result, nil
		}
		leader.scheduler.Sleep(leader.drawDuration(min(baseConflictBackoff<<min(attempt, 10), maxConflictBackoff)))
	}
}

// executeOwn applies operations of the shard itself.
func (leader *Leader) executeOwn(operations ...*pb.Operation) (*state.Result, *pb.Reply) {
	return leader.executeOperations(&execution{operations: operations, timeNs: leader.env.GetWallTime(), getExempt: exemptNobody})
}

func (leader *Leader) attemptExecution(run *execution) (*state.Result, *pb.Reply) {
	local, participants := leader.partitionOperations(run)
	if failure := leader.waitForConflicts(local, run.origin, true); failure.GetCode() == pb.Code_CODE_ERRNO {
		return leader.recordFailure(run, failure)
	} else if failure != nil {
		return nil, failure
	}
	leased := listLeasedFragments(local)
	leader.recallSpeculativeLeases(leased, run.origin)
	frozen := leader.freezeOperations(local, run.getExempt)
	defer frozen.thawFragments()
	unmark, failure := leader.revokePins(local)
	defer unmark()
	if failure != nil {
		return nil, failure
	}
	run.changedPathSites |= leader.getPinSites(local)
	command := &pb.Execute{Origin: run.origin, TimeNs: run.timeNs, Operations: local, AllowsPaging: true}
	if len(participants) > 0 {
		return leader.coordinateTransaction(run, command, participants, frozen)
	}
	frozen.waitForAllHolders()
	return leader.proposeCommand(&pb.Command{Kind: &pb.Command_Execute{Execute: command}}), nil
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
func (leader *Leader) waitForConflicts(operations []*pb.Operation, origin *pb.Origin, mayWaitForIntents bool) (failure *pb.Reply) {
	for index := 0; index < len(operations); index++ {
		operation := operations[index]
		inode, intents := leader.view.GetHeader(operation.Fragment), leader.view.GetIntents(operation.Fragment)
		switch intent := state.FindConflictingIntent(intents, operation); {
		case intent != nil && mayWaitForIntents:
			failure = leader.waitForIntent(operation.Fragment, intent)
		case intent != nil:
			if failure = leader.checkCoordinator(operation.Fragment, intent); failure == nil {
				failure = makeCode(pb.Code_CODE_BUSY)
			}
		case inode != nil && state.FindConflict(inode, nil, operation, origin) == state.FreezeConflict:
			failure = leader.waitForThaw(inode, operation, mayWaitForIntents)
		case inode != nil && state.FindConflict(inode, nil, operation, origin) == state.WriterConflict:
			leader.recallWriter(inode.Id, inode.Writer)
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

// recordFailure stores failure as the outcome of run.
func (leader *Leader) recordFailure(run *execution, failure *pb.Reply) (*state.Result, *pb.Reply) {
	result := leader.proposeCommand(&pb.Command{Kind: &pb.Command_Execute{Execute: &pb.Execute{
		Origin: run.origin, TimeNs: run.timeNs, Operations: []*pb.Operation{{Fragment: run.operations[0].Fragment}},
		Failure: &pb.Outcome{Code: failure.Code, Errno: failure.Errno},
	}}})
	if result.Code == pb.Code_CODE_NOT_OWNER {
		return nil, makeCode(result.Code)
	}
	return result, nil
}

func (leader *Leader) makeMutationReply(request *pb.Message, run *execution, result *state.Result) *pb.Reply {
	mutation := request.GetMutation()
	session := leader.getSession(getHolder(request.From))
	reply := &pb.Reply{Code: result.Code, Errno: uint32(result.Errno), Created: result.Created}
	ids := fragment.ListAffected(mutation)
	if result.Created != 0 {
		ids = append(ids, result.Created)
		if !result.IsDuplicate && request.From.Mount != 0 && !fragment.IsDirectory(result.Created) {
			leader.orphans.private.Add(result.Created, mutation.Mount)
		}
	}
	for _, id := range ids {
		grant := &pb.Grant{Inode: leader.view.GetHeader(id), OwnerSite: leader.config.Site}
		switch kept := leader.getKeptSession(request, id); {
		case grant.Inode == nil && id == result.Created:
			grant.Inode = state.NewInode(id, run.operations[1].GetCreateInode().Inode, run.timeNs)
			grant.OwnerSite = fragment.GetHome(id)
		case grant.Inode == nil:
			continue
		case kept != nil:
			grant.Serial, grant.IsPatch = kept.GetSerial(id), true
			for _, name := range fragment.ListChangedNames(mutation, id) {
				grant.Entries = append(grant.Entries, leader.view.GetEntry(id, []byte(name)))
			}
		case (!fragment.IsDirectory(id) || mutation.GetUpdate() != nil) && len(leader.view.GetIntents(id)) == 0:
			leader.recordRead(grant.Inode, mutation.Mount)
			leader.leaseGrant(grant, session, mutation.Mount)
		}
		leader.addSlices(grant, result)
		reply.Grants = append(reply.Grants, grant)
	}
	return leader.attachSession(reply, session, request)
}
