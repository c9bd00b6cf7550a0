package holder

import (
	"context"
	"slices"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// mutationTable numbers a session's mutations and lists the unresolved ones.
type mutationTable struct {
	mutex        sync.Mutex
	lastSequence uint64
	// lastAbandoned is the highest sequence that ended with an unknown outcome.
	lastAbandoned uint64
	// byFragment lists the unresolved mutations that affect each fragment, by increasing sequence.
	byFragment map[uint64][]*unresolvedMutation
	// unconfirmed lists, by coordinator, the sequences of the commits that ended with an unknown
	// outcome. A file has at most one, and a directory one for each buffered create.
	unconfirmed map[uint64][]uint64
}

type unresolvedMutation struct {
	sequence uint64
	affected []uint64
	// isCommit states that the mutation saves buffered bytes or a buffered create.
	isCommit bool
	done     Event
}

// addMutation sets the sequence, the floor and the abandoned field of mutation.
func (table *mutationTable) addMutation(mutation *pb.Mutation) *unresolvedMutation {
	added := &unresolvedMutation{affected: fragment.ListAffected(mutation), done: make(Event)}
	added.isCommit = mutation.GetCreate().GetFile() != 0 || mutation.GetUpdate().GetCommitWrite().GetChange() != nil
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.lastSequence++
	added.sequence = table.lastSequence
	mutation.Sequence, mutation.Floor = added.sequence, added.sequence
	var unconfirmed []uint64
	for _, id := range added.affected {
		unconfirmed = append(unconfirmed, table.unconfirmed[id]...)
		table.byFragment[id] = append(table.byFragment[id], added)
		mutation.Floor = min(mutation.Floor, table.byFragment[id][0].sequence)
	}
	if table.lastAbandoned > mutation.Floor || len(unconfirmed) > 0 {
		mutation.Abandoned = &pb.Abandoned{ThroughSequence: table.lastAbandoned, Unconfirmed: unconfirmed}
		for _, id := range added.affected {
			for _, other := range table.byFragment[id] {
				if other.sequence < table.lastAbandoned {
					mutation.Abandoned.Unresolved = append(mutation.Abandoned.Unresolved, other.sequence)
				}
			}
		}
	}
	return added
}

func (table *mutationTable) removeMutation(resolved *unresolvedMutation, isAbandoned bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if isAbandoned {
		table.lastAbandoned = max(table.lastAbandoned, resolved.sequence)
		if coordinator := resolved.affected[0]; resolved.isCommit {
			table.unconfirmed[coordinator] = append(table.unconfirmed[coordinator], resolved.sequence)
		}
	}
	for _, id := range resolved.affected {
		table.byFragment[id] = slices.DeleteFunc(table.byFragment[id], func(other *unresolvedMutation) bool { return other == resolved })
		if len(table.byFragment[id]) == 0 {
			delete(table.byFragment, id)
		}
	}
}

func (table *mutationTable) removeUnconfirmed(coordinator, sequence uint64) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.unconfirmed[coordinator] = slices.DeleteFunc(table.unconfirmed[coordinator], func(other uint64) bool { return other == sequence })
	if len(table.unconfirmed[coordinator]) == 0 {
		delete(table.unconfirmed, coordinator)
	}
}

// waitForMutations waits for the mutations of id that are unresolved now, and not for later ones.
func (session *Session) waitForMutations(ctx context.Context, id uint64) error {
	table := &session.mutations
	table.mutex.Lock()
	unresolved := slices.Clone(table.byFragment[id])
	table.mutex.Unlock()
	for _, mutation := range unresolved {
		if err := session.env.Wait(ctx, mutation.done); err != nil {
			return err
		}
	}
	return nil
}

// Mutate applies mutation, of which the caller sets the credentials and the kind, at most once. It
// calls prepare when the session has stopped serving what the mutation changes, and sends the
// mutation afterwards. The caller must not have two unresolved mutations of one name.
func (session *Session) Mutate(ctx context.Context, mutation *pb.Mutation, prepare func(affected []uint64)) (*pb.Reply, error) {
	return session.sendMutation(ctx, mutation, func(affected []uint64) {
		session.keepLeases(mutation, affected)
		prepare(affected)
	})
}

// MutateWithRecall is Mutate for a change that the caches below the session do not make themselves.
// The owners recall this session's leases like any others.
func (session *Session) MutateWithRecall(ctx context.Context, mutation *pb.Mutation) (*pb.Reply, error) {
	return session.sendMutation(ctx, mutation, func([]uint64) {})
}

func (session *Session) sendMutation(ctx context.Context, mutation *pb.Mutation, prepare func(affected []uint64)) (*pb.Reply, error) {
	reply, err := session.exchangeMutation(ctx, mutation, prepare)
	return session.checkReply(fragment.ListAffected(mutation)[0], reply, err)
}

// exchangeMutation returns the reply, which may be a failure.
func (session *Session) exchangeMutation(ctx context.Context, mutation *pb.Mutation, prepare func(affected []uint64)) (*pb.Reply, error) {
	if err := session.checkUsable(ctx); err != nil {
		return nil, err
	}
	mutation.Mount, mutation.Site = session.address.Mount, session.address.Site
	unresolved := session.mutations.addMutation(mutation)
	coordinator := unresolved.affected[0]
	shard := session.getShard(coordinator)
	prepare(unresolved.affected)
	reply, err := shard.exchangeMessages(ctx, &pb.Message{
		Fragment: coordinator, Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Mutation{Mutation: mutation},
	})
	session.dropLeasesKeptElsewhere(mutation)
	isAbandoned := err != nil || IsOutcomeUnknown(convertReplyCode(reply))
	session.mutations.removeMutation(unresolved, isAbandoned)
	if isAbandoned && mayUndoLaterCalls(mutation) {
		session.unsettled.addMutation(mutation, unresolved.affected)
	}
	session.env.Notify(unresolved.done)
	return reply, err
}

// mayUndoLaterCalls reports whether mutation must be settled after it was abandoned. The holder of a write lease
// settles its commits and buffered creates itself, and a lock's holder its lock.
func mayUndoLaterCalls(mutation *pb.Mutation) bool {
	update := mutation.GetUpdate()
	return update.GetSettle() == nil && update.GetCommitWrite() == nil && update.GetSetLock() == nil && update.GetCommitLocks() == nil &&
		mutation.GetCreate().GetFile() == 0
}

// ConfirmCommit must follow a Mutate of buffered bytes or of a buffered create whose outcome is unknown,
// until its own outcome is known. It returns nil if commit took effect, and ErrFenced if it never will.
// prepare is that of Mutate.
func (session *Session) ConfirmCommit(ctx context.Context, commit *pb.Mutation, prepare func(affected []uint64)) error {
	coordinator := fragment.ListAffected(commit)[0]
	_, err := session.Mutate(ctx, &pb.Mutation{Kind: &pb.Mutation_Update{Update: &pb.Operation{
		Fragment: coordinator, Kind: &pb.Operation_CommitWrite{CommitWrite: &pb.CommitWrite{ConfirmSequence: commit.Sequence}},
	}}}, prepare)
	if !IsOutcomeUnknown(err) {
		session.mutations.removeUnconfirmed(coordinator, commit.Sequence)
	}
	return err
}

// keepLeases sets the kept and kept_elsewhere fields of mutation. A recall of those leases would have
// to wait for the directory locks that the kernel holds during the mutation.
func (session *Session) keepLeases(mutation *pb.Mutation, affected []uint64) {
	mutation.Kept, mutation.KeptElsewhere = nil, nil
	for index, id := range affected {
		shard := session.getShard(id)
		if slices.ContainsFunc(affected[:index], func(earlier uint64) bool { return session.getShard(earlier) == shard }) {
			continue
		}
		shard.mutex.Lock()
		kept := shard.cache.BeginMutation(mutation, session.env.Now())
		shard.mutex.Unlock()
		if index == 0 {
			mutation.Kept = kept
		} else {
			mutation.KeptElsewhere = append(mutation.KeptElsewhere, kept...)
		}
	}
}

func (session *Session) dropLeasesKeptElsewhere(mutation *pb.Mutation) {
	for _, kept := range mutation.KeptElsewhere {
		shard := session.getShard(kept.Fragment)
		shard.mutex.Lock()
		shard.cache.DropKeptLease(mutation, kept)
		shard.mutex.Unlock()
	}
}

// FindGrant returns the grant of reply for id, or nil.
func FindGrant(reply *pb.Reply, id uint64) *pb.Grant {
	for _, grant := range reply.GetGrants() {
		if grant.Inode.Id == id {
			return grant
		}
	}
	return nil
}
