package shard

import (
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// mutationServer plans and answers the mounts' mutations of owned fragments.
type mutationServer struct {
	*termContext
	totals        *totalsKeeper
	stagingCounts extentCounts
	peers         *peerSet
	rpc           *rpcClient
	resolver      *intentResolver
	registry      *holderRegistry
	writers       *writerQueue
	sharing       *mutatorTracker
	grantor       *grantor
	locks         *lockQueue
	pinGrantor    *pinGrantor
	executor      *executor
	orphans       *orphanTracker
	stager        *extentStager
	compactor     *compactor
	placer        *placer

	lastSpaceFailure spaceFailure

	mutationLocks   task.MutexMap[mutationKey]
	targetNameLocks task.MutexMap[linkKey]
}

func newMutationServer(
	term *termContext, stagingCounts extentCounts, peers *peerSet, rpc *rpcClient, resolver *intentResolver,
	registry *holderRegistry, writers *writerQueue, sharing *mutatorTracker, grantor *grantor, locks *lockQueue,
	pinGrantor *pinGrantor, executor *executor, orphans *orphanTracker, stager *extentStager, compactor *compactor,
	placer *placer,
) *mutationServer {
	return &mutationServer{
		termContext: term, stagingCounts: stagingCounts, peers: peers, rpc: rpc, resolver: resolver, registry: registry, writers: writers,
		sharing: sharing, grantor: grantor, locks: locks, pinGrantor: pinGrantor, executor: executor, orphans: orphans, stager: stager,
		compactor: compactor, placer: placer,
	}
}

func (server *mutationServer) serveOwnedMutation(request *pb.Message) *pb.Reply {
	mutation, receivedAt := request.GetMutation(), clock.Instant(request.ReceivedAtNs)
	defer server.mutationLocks.Lock(server.scheduler, mutationKey{mutation.Mount, mutation.Sequence})()
	server.grantor.dropReleasedLeases(request)
	server.sharing.recordMutator(request.Fragment, mutation.Mount)
	defer server.sharing.recordMutator(request.Fragment, mutation.Mount)
	// Writers take turns, and so does a change of attributes, which a stream of writers would starve. The
	// current writer, which may be repeating its request, must not queue behind a request that waits for its release.
	update := mutation.GetUpdate()
	if (update.GetAcquireWrite() != nil || state.ChangesAttributes(update) && !fragment.IsDirectory(request.Fragment)) &&
		server.view.GetHeader(request.Fragment).GetWriter().GetMount() != mutation.Mount && !server.writers.declinesWriteLease(mutation) {
		defer server.writers.waitForTurn(request.Fragment)()
	}
	// So do renames to one name. A remote one would otherwise lose to each local one during its prepare.
	if rename := mutation.GetRename(); rename != nil {
		defer server.targetNameLocks.Lock(server.scheduler, linkKey{request.Fragment, string(rename.Target.GetName())})()
	}
	server.writers.pauses.waitForPause(request.Fragment, mutation)
	server.grantor.startWritersTurn(request.Fragment, mutation)
	defer server.placer.waitForPull(request.Fragment, mutation)()
	if failure := server.resolver.waitUntilCreated(request.Fragment); failure != nil {
		return failure
	}
	operations, errno := server.planCurrentOperations(request.Fragment, mutation)
	if errno != 0 {
		return makeErrno(errno)
	}
	run := &execution{
		origin: &pb.Origin{
			Mount: mutation.Mount, Site: mutation.Site, Sequence: mutation.Sequence, Floor: mutation.Floor,
			Abandoned: mutation.Abandoned, Credentials: mutation.Credentials, TrashRetentionNs: server.getTrashRetentionNs(),
		},
		operations: operations, timeNs: server.env.GetWallTime(), keptElsewhere: mutation.KeptElsewhere, receivedAt: receivedAt,
		getExempt: func(id uint64) *lease.Session { return server.grantor.getKeptSession(request, id) },
	}
	run.origin.SharesTrashContent = run.origin.TrashRetentionNs != 0
	server.addTrashFields(run, request.Fragment, mutation)
	if create := mutation.GetCreate(); create.GetFile() != 0 {
		run.timeNs = create.TimeNs
	} else if create != nil { // The write lease of a buffered create keeps other mounts from changing its directory.
		run.replan = func() *pb.Reply { return server.replanCreate(run, mutation) }
	}
	thaw := func() {}
	if !mutation.IsTreeChange {
		thaw = server.placer.recallBeforePull(request.Fragment, mutation)
	}
	result, failure := server.executeMutation(run, mutation)
	thaw()
	if failure != nil {
		return failure
	}
	if result.Code == pb.Code_CODE_OK {
		server.sharing.recordChange(request.Fragment, mutation.Mount)
	}
	if record := server.config.RecordMutation; record != nil && result.Code == pb.Code_CODE_OK && fragment.IsAudited(mutation) {
		record(mutation)
	}
	if lock := getRequestedLock(run); lock != nil && result.Errno == syscall.EAGAIN {
		server.locks.watchLockHolders(request.Fragment, lock, mutation.Mount)
	} else if lock.GetType() != pb.LockType_LOCK_TYPE_UNLOCK {
		server.locks.removeLockTickets(request.Fragment, lock)
	}
	server.compactor.recordContentChange(run.operations, result)
	if !mutation.IsTreeChange {
		server.placer.followWrite(request.Fragment, mutation, result)
	}
	commit := server.executor.coordinator.replicateDecision(run, result, func() { server.pinGrantor.waitForPinRenewals(run, result) })
	server.waitForLeaderLease()
	reply := server.makeMutationReply(request, run, result)
	reply.Resolve = commit
	return reply
}

// planCurrentOperations is planOperations on the owned fragment id. It plans a rename for the file
// that has the target name now, if Rename.replaces_any_file allows that.
func (server *mutationServer) planCurrentOperations(id uint64, mutation *pb.Mutation) ([]*pb.Operation, syscall.Errno) {
	if (hasVersion5Snapshot(mutation) || startsOverwrite(mutation)) && !server.IsFormatActive(format.Version5) {
		return nil, syscall.EOPNOTSUPP
	}
	inode, rename := server.view.GetHeader(id), mutation.GetRename()
	if !rename.GetReplacesAnyFile() || inode.Mode&syscall.S_ISVTX != 0 {
		return planOperations(mutation, inode)
	}
	current := server.view.GetEntry(id, rename.Target.GetName())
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

// replanCreate plans a create for what its directory passes on now, and makes it fail with CODE_BUSY if that changes before its commit.
func (server *mutationServer) replanCreate(run *execution, mutation *pb.Mutation) (failure *pb.Reply) {
	directory := server.view.GetHeader(run.operations[0].Fragment)
	operations, errno := planOperations(mutation, directory)
	if errno != 0 {
		return makeErrno(errno)
	}
	if run.operations = operations; server.IsFormatActive(format.Version5) {
		operations[0].RequiredInheritanceVersion = new(directory.InheritanceVersion)
	}
	return nil
}

// executeMutation adds to executeOperations the steps that only a mount's mutation needs.
func (server *mutationServer) executeMutation(run *execution, mutation *pb.Mutation) (*state.Result, *pb.Reply) {
	if earlier := server.view.FindOutcome(run.operations[0].Fragment, run.origin); earlier != nil {
		return earlier, nil
	}
	if consumesSpace(mutation) && !server.waitForFreeSpace() {
		return server.recordFailure(run, makeErrno(syscall.ENOSPC))
	}
	if server.totals.exceedsQuota(run.operations[0].Fragment, mutation) {
		return server.recordFailure(run, makeErrno(syscall.EDQUOT))
	}
	finishLockRequest, failure := server.locks.delegator.prepareMutation(run)
	defer finishLockRequest()
	if failure != nil {
		return nil, failure
	}
	if server.locks.isLockRequestEarly(run) {
		return server.recordFailure(run, makeErrno(syscall.EAGAIN))
	}
	if server.writers.declinesWriteLease(mutation) {
		return server.recordFailure(run, makeErrno(syscall.EBUSY))
	}
	if failure := server.checkReplacedTree(mutation); failure.GetCode() == pb.Code_CODE_ERRNO {
		return server.recordFailure(run, failure)
	} else if failure != nil {
		return nil, failure
	}
	if mutation.GetUpdate().GetWriteThrough() != nil {
		return server.executeWriteThrough(run)
	}
	if mutation.GetUpdate().GetAcquireWrite() != nil {
		finishCrossing := server.writers.waitForTimeSlice(run)
		failure := server.waitForWriteLease(run)
		if finishCrossing(); failure != nil {
			return nil, failure
		}
	}
	defer server.recallBeforeNextTurn(run)()
	unmark, failure := server.attachExtents(run)
	defer unmark()
	if failure.GetCode() == pb.Code_CODE_ERRNO {
		return server.recordFailure(run, failure)
	} else if failure != nil {
		return nil, failure
	}
	return server.executor.executeOperations(run)
}

func consumesSpace(mutation *pb.Mutation) bool {
	update := mutation.GetUpdate()
	return mutation.GetCreate() != nil || update.GetWriteThrough() != nil ||
		len(update.GetCommitWrite().GetChange().GetInlineContent()) > 0 || len(update.GetSetXattr().GetValue()) > 0
}

func (server *mutationServer) makeMutationReply(request *pb.Message, run *execution, result *state.Result) *pb.Reply {
	mutation := request.GetMutation()
	session := server.registry.getSession(getHolder(request.From))
	reply := &pb.Reply{Code: result.Code, Errno: uint32(result.Errno), Created: result.Created, WriteOffset: result.WriteOffset}
	reply.IsContended = mutation.GetUpdate().GetWriteThrough() != nil && server.writers.recordWriter(request.Fragment, mutation.Mount)
	ids := fragment.ListAffected(mutation)
	if result.Created != 0 {
		ids = append(ids, result.Created)
		if !result.IsDuplicate && request.From.Mount != 0 && !fragment.IsDirectory(result.Created) {
			server.orphans.recordCreation(result.Created, mutation.Mount)
		}
	}
	for _, id := range ids {
		grant := &pb.Grant{Inode: server.view.GetHeader(id), OwnerSite: server.config.Site}
		switch kept := server.grantor.getKeptSession(request, id); {
		case grant.Inode == nil && id == result.Created:
			grant.Inode = state.NewInode(id, run.operations[1].GetCreateInode().Inode, run.timeNs)
			grant.OwnerSite = fragment.GetHome(id)
		case grant.Inode == nil || hasIntentOf(server.view.GetIntents(id), mutation):
			continue
		case kept != nil:
			grant.Serial, grant.IsPatch = kept.GetSerial(id), true
			for _, name := range fragment.ListChangedNames(mutation, id) {
				grant.Entries = append(grant.Entries, server.view.GetEntry(id, []byte(name)))
			}
		case reply.IsContended: // The next write would have to recall a lease.
		case (!fragment.IsDirectory(id) || mutation.GetUpdate() != nil) && len(server.view.GetIntents(id)) == 0:
			server.orphans.recordRead(grant.Inode, mutation.Mount)
			server.grantor.leaseGrant(grant, session, mutation.Mount)
		}
		server.addSlices(grant, mutation, result)
		reply.Grants = append(reply.Grants, grant)
	}
	server.locks.delegator.observeGrants(reply.Grants)
	return server.grantor.attachSession(reply, session, request)
}

// hasIntentOf reports whether the fragment with intents still lacks the effect of mutation. That happens
// if it has moved here after the mutation made it a participant.
func hasIntentOf(intents []*pb.Intent, mutation *pb.Mutation) bool {
	return slices.ContainsFunc(intents, func(intent *pb.Intent) bool {
		origin := intent.Prepare.Origin
		return origin.GetMount() == mutation.Mount && origin.GetSequence() == mutation.Sequence
	})
}

// mutationKey identifies a mutation and its repetitions.
type mutationKey struct{ mount, sequence uint64 }

// listUnattachedExtents returns the extents that site must stage before one of its files gets fileSlices:
// those of other sites, and those that were stored for other files.
func listUnattachedExtents(fileSlices []*pb.Slice, site uint32) []*pb.Extent {
	return fragment.ListExtents(slices.DeleteFunc(slices.Clone(fileSlices), func(slice *pb.Slice) bool {
		return slice.Extent.ClaimFile == 0 && slice.Extent.Site == site
	}))
}

// attachExtents brings a file and the extents that a remote writer commits to one site: it moves an
// idle file without extents to the writer, and otherwise copies the extents here and rewrites the
// commit. Call unmark after the commit.
func (server *mutationServer) attachExtents(run *execution) (unmark func(), failure *pb.Reply) {
	index := slices.IndexFunc(run.operations, func(operation *pb.Operation) bool {
		return len(operation.GetCommitWrite().GetChange().GetSlices()) > 0
	})
	if index < 0 {
		return func() {}, nil
	}
	operation := run.operations[index]
	file, commit := operation.Fragment, operation.GetCommitWrite()
	detached := listUnattachedExtents(commit.Change.Slices, server.config.Site)
	staged := detached
	if run.origin.Credentials.GetIsSquashed() { // Staging fails for an extent that is missing, or was stored for another file.
		staged = fragment.ListExtents(commit.Change.Slices)
	}
	unmark = server.stagingCounts.markExtents(staged...)
	if inode := server.view.GetHeader(file); inode != nil && inode.Writer.GetFence() != commit.Fence {
		return unmark, nil // The commit fails, and its extents may be gone.
	}
	if len(staged) == 0 {
		return unmark, nil
	}
	// Shared extents that are here already need no transfer, wherever their writer is.
	needsTransfer := len(state.ListForeignExtents(commit.Change.Slices, server.config.Site)) > 0
	if needsTransfer && server.placer.moveToWriter(file, run.origin.Site) {
		return unmark, makeCode(pb.Code_CODE_NOT_OWNER)
	}
	if failure := server.stager.stageExtents(makeClaims(file, commit.Fence, staged), pb.Class_CLASS_DEMAND); failure != nil {
		return unmark, failure
	}
	commit = commit.CloneVT()
	state.RelocateExtents(file, commit.Change.Slices, detached, server.config.Site)
	operation.Kind = &pb.Operation_CommitWrite{CommitWrite: commit}
	server.suggestAudits(makeClaims(file, commit.Fence, detached))
	return unmark, nil
}

// waitForWriteLease ends the current write lease for the AcquireWrite of run.
func (server *mutationServer) waitForWriteLease(run *execution) (failure *pb.Reply) {
	run.checkOrigin = server.startWriterCheck(run)
	if failure := server.executor.waitForConflicts(run.operations, run.origin, true); failure != nil {
		return failure
	}
	server.writers.yieldToLeaseDemands(run.operations[0].Fragment)
	return nil
}
