package shard

import (
	"cmp"
	"maps"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxRecoveredDecisions is the number of decisions that one maintenance round resumes.
const maxRecoveredDecisions = 1024

type transactionKey struct{ term, sequence uint64 }

func getTransactionKey(id *pb.TransactionID) transactionKey {
	return transactionKey{id.GetTerm(), id.GetSequence()}
}

// participant is the part of a transaction that is on one fragment of another shard or site.
type participant struct {
	address    *pb.Address
	operations []*pb.Operation
	reply      *pb.Reply
}

// coordinator runs two-phase commits. It prepares the other fragments, then applies its own operations and the
// decision in one log entry. A transaction that is neither active nor decided is aborted: no earlier term's
// entry can still be applied.
type coordinator struct {
	*termContext
	peers    *peerSet
	rpc      *rpcClient
	resolver *intentResolver

	lastTransaction uint64
	// active has the transactions that a task of this leader is deciding or completing.
	active map[transactionKey]bool
	// completedBefore is nil, or not above any transaction that a participant may still wait for.
	completedBefore *pb.TransactionID
}

func newCoordinator(term *termContext, peers *peerSet, rpc *rpcClient, resolver *intentResolver) *coordinator {
	return &coordinator{termContext: term, peers: peers, rpc: rpc, resolver: resolver, active: map[transactionKey]bool{}}
}

func (coordinator *coordinator) partitionOperations(run *execution) (local []*pb.Operation, participants []*participant) {
	var created uint64
	for _, operation := range run.operations {
		if slices.Contains(run.unlockedChecks, operation) {
			continue
		}
		id, create := operation.Fragment, operation.GetCreateInode()
		address := coordinator.getLocalAddress(id)
		isLocal := address.Shard == coordinator.config.Shard && (id == created || coordinator.view.IsOwned(id)) && !run.needsIntent(id)
		if create != nil {
			created, address = id, coordinator.chooseHome(create.Inode, run.origin)
			isLocal = address.Site == coordinator.config.Site && address.Shard == coordinator.config.Shard
		}
		index := slices.IndexFunc(participants, func(other *participant) bool { return other.operations[0].Fragment == id })
		switch {
		case isLocal:
			local = append(local, operation)
		case run.origin == nil && !run.isAtomic:
			// The shard's own operations are independent, and the fragment has left.
		case index >= 0:
			participants[index].operations = append(participants[index].operations, operation)
		default:
			participants = append(participants, &participant{address: address, operations: []*pb.Operation{operation}})
		}
	}
	return local, participants
}

// chooseHome places a file in its directory's shard, and a directory in a pseudo-random shard of
// the site that creates it or, below a held directory, of that directory's owner.
func (coordinator *coordinator) chooseHome(template *pb.Inode, origin *pb.Origin) *pb.Address {
	if template.Mode&syscall.S_IFMT != syscall.S_IFDIR || origin == nil {
		return coordinator.getOwnAddress()
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	hash := (origin.Mount + origin.Sequence) * goldenRatio >> 32
	site := origin.Site
	if template.HoldSite != 0 {
		site = coordinator.config.Site // A move command may have taken the parent from the site of its hold.
	}
	return &pb.Address{Site: site, Shard: uint32(hash * uint64(coordinator.config.ShardCount) >> 32)}
}

// coordinateTransaction makes one attempt at a transaction. command holds the local operations.
func (coordinator *coordinator) coordinateTransaction(run *execution, command *pb.Execute, participants []*participant, frozen *freeze) (*state.Result, *pb.Reply) {
	coordinator.lastTransaction++
	id := &pb.TransactionID{Site: coordinator.config.Site, Shard: coordinator.config.Shard, Term: coordinator.config.Term, Sequence: coordinator.lastTransaction}
	coordinator.active[getTransactionKey(id)] = true
	coordinator.scheduler.RunAll(len(participants), func(index int) {
		part := participants[index]
		part.reply = coordinator.rpc.callShard(part.address, &pb.Message{
			Class: pb.Class_CLASS_DEMAND, Fragment: part.operations[0].Fragment,
			Body: &pb.Message_Prepare{Prepare: &pb.Prepare{Transaction: id, Origin: run.origin, TimeNs: run.timeNs, Operations: part.operations, Kept: run.keptElsewhere}},
		})
	})
	decision := &pb.Decision{Transaction: id}
	var failure *pb.Reply
	for _, part := range participants {
		run.changedPathSites |= coordinator.getChangedPathSites(part, run.origin)
		if coordinator.peers.hasPeer(coordinator.peers.isSuspect) { // Otherwise a local shard may be down, whose timeout must not repeat.
			run.deferUnreachableCheck(part)
		}
		if reply := part.reply; reply.Code == pb.Code_CODE_OK {
			command.Created = cmp.Or(command.Created, reply.Created)
			decision.Participants = append(decision.Participants,
				&pb.Participant{Fragment: reply.Pointer.Fragment, Site: reply.Pointer.Site, Serial: reply.Sequence})
		} else if failure == nil || failure.Code == pb.Code_CODE_BUSY {
			failure = reply
		}
	}
	if failure == nil {
		failure = coordinator.runUnlockedChecks(run)
	}
	if failure != nil {
		return coordinator.abortTransaction(run, decision, failure)
	}
	frozen.waitForAllHolders()
	command.Decision = decision
	result := coordinator.proposeCommand(&pb.Command{Kind: &pb.Command_Execute{Execute: command}})
	if result.Code == pb.Code_CODE_OK && !result.IsDuplicate {
		run.decision = decision
		coordinator.scheduler.Go(func() { coordinator.completeTransaction(decision) })
	} else {
		coordinator.startAbort(decision)
	}
	return result, nil
}

// abortTransaction returns the outcome of an attempt in which a participant answered failure.
func (coordinator *coordinator) abortTransaction(run *execution, prepared *pb.Decision, failure *pb.Reply) (*state.Result, *pb.Reply) {
	coordinator.startAbort(prepared)
	switch failure.Code {
	case pb.Code_CODE_BUSY:
		return &state.Result{Code: failure.Code}, nil
	case pb.Code_CODE_UNREACHABLE:
		return nil, failure
	case pb.Code_CODE_GONE:
		failure = makeCode(pb.Code_CODE_CONFLICT)
		if len(run.operations) == 2 && run.operations[1].GetChangeLink().GetRemoved() == nil {
			failure = makeErrno(syscall.ENOENT) // The source of a hard link.
		}
	default:
	}
	return coordinator.recordFailure(run, failure)
}

func (coordinator *coordinator) startAbort(prepared *pb.Decision) {
	delete(coordinator.active, getTransactionKey(prepared.Transaction))
	coordinator.scheduler.Go(func() { coordinator.resolveParticipants(prepared, false) })
}

// resolveParticipants reports whether all participants have confirmed. The others ask later.
func (coordinator *coordinator) resolveParticipants(decision *pb.Decision, isCommitted bool) bool {
	isConfirmed := true
	coordinator.scheduler.RunAll(len(decision.Participants), func(index int) {
		part := decision.Participants[index]
		resolve := &pb.Resolve{Transaction: decision.Transaction, Fragment: part.Fragment}
		if isCommitted {
			resolve = coordinator.makeCommit(decision, part)
		}
		if coordinator.rpc.sendResolve(part.Site, resolve).Code != pb.Code_CODE_OK && !coordinator.peers.isRemoved(part.Site) {
			isConfirmed = false
		}
	})
	return isConfirmed
}

// makeCommit returns the Resolve for part of decision. If the loss of this site could leave one participant
// committed and another in doubt, each of them stores a copy of decision.
func (coordinator *coordinator) makeCommit(decision *pb.Decision, part *pb.Participant) *pb.Resolve {
	commit := &pb.Resolve{Transaction: decision.Transaction, Fragment: part.Fragment, Serial: part.Serial}
	remote := slices.DeleteFunc(slices.Clone(decision.Participants), func(other *pb.Participant) bool { return other.Site == coordinator.config.Site })
	if part.Site != coordinator.config.Site && len(remote) > 1 {
		commit.Participants, commit.CompletedBefore = remote, coordinator.completedBefore
	}
	return commit
}

// updateCompletedBefore takes the first stored decisions, in their order.
func (coordinator *coordinator) updateCompletedBefore(decisions []*pb.Decision) {
	keys := append(slices.Collect(maps.Keys(coordinator.active)), transactionKey{coordinator.config.Term, coordinator.lastTransaction + 1})
	if len(decisions) > 0 {
		keys = append(keys, getTransactionKey(decisions[0].Transaction))
	}
	lowest := slices.MinFunc(keys, func(a, b transactionKey) int {
		return cmp.Or(cmp.Compare(a.term, b.term), cmp.Compare(a.sequence, b.sequence))
	})
	coordinator.completedBefore = &pb.TransactionID{Site: coordinator.config.Site, Shard: coordinator.config.Shard, Term: lowest.term, Sequence: lowest.sequence}
}

// completeTransaction commits the participants of an active, decided transaction.
func (coordinator *coordinator) completeTransaction(decision *pb.Decision) {
	if coordinator.resolveParticipants(decision, true) {
		coordinator.proposeCommand(&pb.Command{Kind: &pb.Command_ForgetDecision{ForgetDecision: decision.Transaction}})
	}
	delete(coordinator.active, getTransactionKey(decision.Transaction))
}

// recoverTransactions resumes the decisions and the intents that no task is working on.
func (coordinator *coordinator) recoverTransactions() {
	decisions := coordinator.view.ListDecisions(maxRecoveredDecisions)
	coordinator.updateCompletedBefore(decisions)
	for _, decision := range decisions {
		isReachable := !slices.ContainsFunc(decision.Participants, func(part *pb.Participant) bool {
			return coordinator.peers.isUnreachable(part.Site) && !coordinator.peers.isRemoved(part.Site)
		})
		if key := getTransactionKey(decision.Transaction); isReachable && !coordinator.active[key] {
			coordinator.active[key] = true
			coordinator.scheduler.Go(func() { coordinator.completeTransaction(decision) })
		}
	}
	scanBatches(coordinator.view.ListIntentFragments, func(ids []uint64) {
		for _, id := range ids {
			for _, intent := range coordinator.view.GetIntents(id) {
				coordinator.resolver.getInDoubtTransaction(id, intent)
			}
		}
	})
}

func (coordinator *coordinator) serveQueryDecision(site uint32, query *pb.QueryDecision) *pb.Reply {
	decision := coordinator.view.GetDecision(query.Transaction)
	if decision == nil && coordinator.active[getTransactionKey(query.Transaction)] {
		return makeCode(pb.Code_CODE_BUSY)
	}
	for _, part := range decision.GetParticipants() {
		if part.Fragment == query.Fragment && part.Site == site { // Serials of different sites can be equal.
			return &pb.Reply{Resolve: coordinator.makeCommit(decision, part)}
		}
	}
	return &pb.Reply{Resolve: &pb.Resolve{Transaction: query.Transaction, Fragment: query.Fragment}}
}

// getChangedPathSites returns the bit set of the sites whose paths the prepared part of a transaction interrupts.
func (coordinator *coordinator) getChangedPathSites(part *participant, origin *pb.Origin) (siteMask uint32) {
	site := part.reply.Pointer.GetSite()
	// Another site that owns a fragment with a new name needs the decision, and may need a pin on the new parent. A file
	// that keeps its parent needs no new pin, and the origin's site gets the decision together with the reply.
	needsRoundTrip := func(operation *pb.Operation) bool {
		return changesPath(operation) && (site != origin.GetSite() || !isRenameInDirectory(operation))
	}
	if site != 0 && site != coordinator.config.Site && slices.ContainsFunc(part.operations, needsRoundTrip) {
		siteMask = 1 << site
	}
	return siteMask | part.reply.RevokedPinSites
}

// isRenameInDirectory reports whether operation gives a file another name in the same directory.
func isRenameInDirectory(operation *pb.Operation) bool {
	change := operation.GetChangeLink()
	return !fragment.IsDirectory(operation.Fragment) && change.GetRemoved() != nil && change.Removed.Directory == change.GetAdded().GetDirectory()
}
