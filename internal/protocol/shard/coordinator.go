package shard

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxRecoveredDecisions is the number of decisions that one maintenance round resumes.
const maxRecoveredDecisions = 1024

// transactions is the state of two-phase commits, as coordinator and as participant.
//
// The coordinator prepares the other fragments, then applies its own operations and the decision in
// one log entry. A transaction that is neither active nor decided is aborted: no earlier term's
// entry can still be applied.
type transactions struct {
	lastTransaction uint64
	// active has the transactions that a task of this leader is deciding or completing.
	active map[transactionKey]bool
	// inDoubtTransactions has the intents that are waited for or old, by serial.
	inDoubtTransactions map[uint64]*inDoubtTransaction
	// draining has the directories with a listing that new intents would starve.
	draining counterMap
}

type transactionKey struct{ term, sequence uint64 }

func getTransactionKey(id *pb.TransactionID) transactionKey {
	return transactionKey{id.GetTerm(), id.GetSequence()}
}

func newTransactions() transactions {
	return transactions{active: map[transactionKey]bool{}, inDoubtTransactions: map[uint64]*inDoubtTransaction{}, draining: counterMap{}}
}

// participant is the part of a transaction that is on one fragment of another shard or site.
type participant struct {
	address    *pb.Address
	operations []*pb.Operation
	reply      *pb.Reply
}

func (leader *Leader) partitionOperations(run *execution) (local []*pb.Operation, participants []*participant) {
	var created uint64
	for _, operation := range run.operations {
		id, create := operation.Fragment, operation.GetCreateInode()
		address := leader.getLocalAddress(id)
		isLocal := address.Shard == leader.config.Shard && (id == created || leader.view.IsOwned(id))
		if create != nil {
			created, address = id, leader.chooseHome(create.Inode, run.origin)
			isLocal = address.Site == leader.config.Site && address.Shard == leader.config.Shard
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
// the site that creates it.
func (leader *Leader) chooseHome(template *pb.Inode, origin *pb.Origin) *pb.Address {
	if template.Mode&syscall.S_IFMT != syscall.S_IFDIR || origin == nil {
		return leader.getOwnAddress()
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	hash := (origin.Mount + origin.Sequence) * goldenRatio >> 32
	site := template.HoldSite
	if site == 0 || leader.isRemoved(site) {
		site = origin.Site
	}
	return &pb.Address{Site: site, Shard: uint32(hash * uint64(leader.config.ShardCount) >> 32)}
}

// coordinateTransaction makes one attempt at a transaction. command holds the local operations.
func (leader *Leader) coordinateTransaction(run *execution, command *pb.Execute, participants []*participant, frozen *freeze) (*state.Result, *pb.Reply) {
	leader.lastTransaction++
	id := &pb.TransactionID{Site: leader.config.Site, Shard: leader.config.Shard, Term: leader.config.Term, Sequence: leader.lastTransaction}
	leader.active[getTransactionKey(id)] = true
	leader.scheduler.RunAll(len(participants), func(index int) {
		part := participants[index]
		part.reply = leader.callShard(part.address, &pb.Message{
			Class: pb.Class_CLASS_DEMAND, Fragment: part.operations[0].Fragment,
			Body: &pb.Message_Prepare{Prepare: &pb.Prepare{Transaction: id, Origin: run.origin, TimeNs: run.timeNs, Operations: part.operations, Kept: run.keptElsewhere}},
		})
	})
	decision := &pb.Decision{Transaction: id}
	var failure *pb.Reply
	for _, part := range participants {
		run.changedPathSites |= leader.getChangedPathSites(part)
		if reply := part.reply; reply.Code == pb.Code_CODE_OK {
			command.Created = cmp.Or(command.Created, reply.Created)
			decision.Participants = append(decision.Participants,
				&pb.Participant{Fragment: reply.Pointer.Fragment, Site: reply.Pointer.Site, Serial: reply.Sequence})
		} else if failure == nil || failure.Code == pb.Code_CODE_BUSY {
			failure = reply
		}
	}
	if failure != nil {
		return leader.abortTransaction(run, decision, failure)
	}
	frozen.waitForAllHolders()
	command.Decision = decision
	result := leader.proposeCommand(&pb.Command{Kind: &pb.Command_Execute{Execute: command}})
	if result.Code == pb.Code_CODE_OK && !result.IsDuplicate {
		leader.scheduler.Go(func() { leader.completeTransaction(decision) })
	} else {
		leader.startAbort(decision)
	}
	return result, nil
}

// abortTransaction returns the outcome of an attempt in which a participant answered failure.
func (leader *Leader) abortTransaction(run *execution, prepared *pb.Decision, failure *pb.Reply) (*state.Result, *pb.Reply) {
	leader.startAbort(prepared)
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
	return leader.recordFailure(run, failure)
}

func (leader *Leader) startAbort(prepared *pb.Decision) {
	delete(leader.active, getTransactionKey(prepared.Transaction))
	leader.scheduler.Go(func() { leader.resolveParticipants(prepared, false) })
}

// resolveParticipants reports whether all participants have confirmed. The others ask later.
func (leader *Leader) resolveParticipants(decision *pb.Decision, isCommitted bool) bool {
	isConfirmed := true
	leader.scheduler.RunAll(len(decision.Participants), func(index int) {
		part := decision.Participants[index]
		resolve := &pb.Resolve{Transaction: decision.Transaction, Fragment: part.Fragment}
		if isCommitted {
			resolve.Serial = part.Serial
		}
		address := &pb.Address{Site: part.Site, Shard: fragment.GetShard(part.Fragment)}
		if leader.callShard(address, &pb.Message{Body: &pb.Message_Resolve{Resolve: resolve}}).Code != pb.Code_CODE_OK && !leader.isRemoved(part.Site) {
			isConfirmed = false
		}
	})
	return isConfirmed
}

// completeTransaction commits the participants of an active, decided transaction.
func (leader *Leader) completeTransaction(decision *pb.Decision) {
	if leader.resolveParticipants(decision, true) {
		leader.proposeCommand(&pb.Command{Kind: &pb.Command_ForgetDecision{ForgetDecision: decision.Transaction}})
	}
	delete(leader.active, getTransactionKey(decision.Transaction))
}

// recoverTransactions resumes the decisions and the intents that no task is working on.
func (leader *Leader) recoverTransactions() {
	for _, decision := range leader.view.ListDecisions(maxRecoveredDecisions) {
		isReachable := !slices.ContainsFunc(decision.Participants, func(part *pb.Participant) bool {
			return leader.isUnreachable(part.Site) && !leader.isRemoved(part.Site)
		})
		if key := getTransactionKey(decision.Transaction); isReachable && !leader.active[key] {
			leader.active[key] = true
			leader.scheduler.Go(func() { leader.completeTransaction(decision) })
		}
	}
	scanBatches(leader.view.ListIntentFragments, func(ids []uint64) {
		for _, id := range ids {
			for _, intent := range leader.view.GetIntents(id) {
				leader.getInDoubtTransaction(id, intent)
			}
		}
	})
}

// scanBatchSize is the number of rows that background work reads at a time.
const scanBatchSize = 256

// scanBatches calls visit, which may wait, for consecutive batches of the IDs that list returns.
func scanBatches(list func(after uint64, limit int) []uint64, visit func(ids []uint64)) {
	for ids := list(0, scanBatchSize); len(ids) > 0; {
		last := ids[len(ids)-1]
		visit(ids)
		ids = list(last, scanBatchSize)
	}
}

func (leader *Leader) serveQueryDecision(site uint32, query *pb.QueryDecision) *pb.Reply {
	decision := leader.view.GetDecision(query.Transaction)
	if decision == nil && leader.active[getTransactionKey(query.Transaction)] {
		return makeCode(pb.Code_CODE_BUSY)
	}
	for _, part := range decision.GetParticipants() {
		if part.Fragment == query.Fragment && part.Site == site { // Serials of different sites can be equal.
			return &pb.Reply{Sequence: part.Serial}
		}
	}
	return new(pb.Reply)
}
