package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (state *machine) applyExecute(command *pb.Execute) *Result {
	coordinator := command.Operations[0].Fragment
	if !state.IsOwned(coordinator) {
		return makeFailure(errNotOwner)
	}
	if earlier := state.FindOutcome(coordinator, command.Origin); earlier != nil {
		return earlier
	}
	edit := &change{state: state, origin: command.Origin, timeNs: command.TimeNs, created: command.Created, allowsPaging: command.AllowsPaging}
	if failure := command.Failure; failure != nil {
		return edit.recordFailure(coordinator, &Result{Code: failure.Code, Errno: syscall.Errno(failure.Errno)})
	}
	if err := edit.validateOperations(command.Operations); err != nil {
		return edit.recordFailure(coordinator, makeFailure(err))
	}
	result := edit.commitWrites()
	edit.recordHistories(coordinator, &pb.Outcome{Sequence: command.Origin.GetSequence(), Created: result.Created, Offset: result.WriteOffset})
	if command.Decision != nil {
		state.store.Set(makeDecisionKey(command.Decision.Transaction), Encode(command.Decision))
	}
	return result
}

func (edit *change) validateOperations(operations []*pb.Operation) error {
	if err := edit.applyOperations(operations); err != nil {
		return err
	}
	return cmp.Or(edit.checkEntryCounts(), edit.checkFloors())
}

// recordFailure stores a final failure, so that a duplicate of the mutation cannot succeed later.
func (edit *change) recordFailure(coordinator uint64, result *Result) *Result {
	if edit.origin != nil && result.Code != pb.Code_CODE_BUSY && result.Code != pb.Code_CODE_NOT_OWNER {
		outcome := &pb.Outcome{Sequence: edit.origin.Sequence, Code: result.Code, Errno: uint32(result.Errno)}
		edit.recordHistory(edit.state.GetHeader(coordinator), outcome)
	}
	return result
}

// IndexIntent returns the position of transaction in intents, or -1.
func IndexIntent(intents []*pb.Intent, transaction *pb.TransactionID) int {
	return slices.IndexFunc(intents, func(intent *pb.Intent) bool {
		other := intent.Prepare.Transaction
		return other.Site == transaction.Site && other.Shard == transaction.Shard &&
			other.Term == transaction.Term && other.Sequence == transaction.Sequence
	})
}

func (state *machine) applyPrepare(command *pb.Prepare) *Result {
	first := command.Operations[0]
	intents := state.GetIntents(first.Fragment)
	if index := IndexIntent(intents, command.Transaction); index >= 0 {
		return &Result{Serial: intents[index].Serial}
	}
	edit := &change{state: state, origin: command.Origin, timeNs: command.TimeNs}
	if err := edit.validateOperations(command.Operations); err != nil {
		return makeFailure(err)
	}
	if first.Fragment == 0 {
		first.Fragment = edit.created
	}
	state.storeIntents(first.Fragment, append(intents, &pb.Intent{Prepare: command, Serial: state.index}))
	return &Result{Serial: state.index, Created: edit.created}
}

func (state *machine) storeIntents(id uint64, intents []*pb.Intent) {
	if key := makeKey(tableIntent, id); len(intents) == 0 {
		state.store.Delete(key)
	} else {
		state.store.Set(key, Encode(&pb.IntentList{Intents: intents}))
	}
}

func (state *machine) applyResolve(command *pb.Resolve) *Result {
	intents := state.GetIntents(command.Fragment)
	index := IndexIntent(intents, command.Transaction)
	if index < 0 {
		return new(Result)
	}
	intent := intents[index]
	state.storeIntents(command.Fragment, slices.Delete(intents, index, index+1))
	if intent.Serial != command.Serial {
		return &Result{Fragments: []uint64{command.Fragment}}
	}
	state.updateDecisionCopies(command)
	prepared := intent.Prepare
	edit := &change{state: state, origin: prepared.Origin, timeNs: prepared.TimeNs, isPrepared: true}
	if err := edit.applyOperations(prepared.Operations); err != nil {
		panic(fmt.Errorf("prepared operations %v failed: %w", prepared, err))
	}
	result := edit.commitWrites()
	edit.recordHistories(0, nil)
	return result
}

// maxDeletedCopyCount bounds the work of one commit after a long cut, in which no decision of a coordinator has completed.
const maxDeletedCopyCount = 256

// updateDecisionCopies stores the decision that commit carries, and deletes those that no participant needs any more.
func (state *machine) updateDecisionCopies(commit *pb.Resolve) {
	if bound := commit.CompletedBefore; bound != nil {
		var completed [][]byte
		end := makeDecisionCopyKey(bound)
		state.store.Scan(makeKey(tableDecisionCopy, uint64(bound.Site), uint64(bound.Shard)), nil, func(key, _ []byte) bool {
			if bytes.Compare(key, end) >= 0 {
				return false
			}
			completed = append(completed, bytes.Clone(key))
			return len(completed) < maxDeletedCopyCount
		})
		for _, key := range completed {
			state.store.Delete(key)
		}
	}
	if len(commit.Participants) > 0 {
		state.store.Set(makeDecisionCopyKey(commit.Transaction), Encode(&pb.Decision{Transaction: commit.Transaction, Participants: commit.Participants}))
	}
}

// GetDecisionCopy returns the decision of another site that this shard has committed a part of, or nil.
func (view View) GetDecisionCopy(transaction *pb.TransactionID) *pb.Decision {
	return getMessage[pb.Decision](view, makeDecisionCopyKey(transaction))
}
