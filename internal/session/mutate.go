package session

import (
	"context"
	"slices"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

// mutationTable numbers a session's mutations and lists the unresolved ones.
type mutationTable struct {
	mutex        sync.Mutex
	lastSequence uint64
	// byFragment lists the unresolved mutations that affect each fragment, by increasing sequence.
	byFragment map[uint64][]*unresolvedMutation
}

type unresolvedMutation struct {
	sequence uint64
	affected []uint64
	done     chan struct{}
}

// addMutation sets the sequence and the floor of mutation.
func (table *mutationTable) addMutation(mutation *pb.Mutation) *unresolvedMutation {
	added := &unresolvedMutation{affected: fragment.ListAffected(mutation), done: make(chan struct{})}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.lastSequence++
	added.sequence = table.lastSequence
	mutation.Sequence, mutation.Floor = added.sequence, added.sequence
	for _, id := range added.affected {
		table.byFragment[id] = append(table.byFragment[id], added)
		mutation.Floor = min(mutation.Floor, table.byFragment[id][0].sequence)
	}
	return added
}

func (table *mutationTable) removeMutation(resolved *unresolvedMutation) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, id := range resolved.affected {
		table.byFragment[id] = slices.DeleteFunc(table.byFragment[id], func(other *unresolvedMutation) bool { return other == resolved })
		if len(table.byFragment[id]) == 0 {
			delete(table.byFragment, id)
		}
	}
	close(resolved.done)
}

// waitForMutations waits for the mutations of id that are unresolved now, and not for later ones.
func (table *mutationTable) waitForMutations(ctx context.Context, id uint64) error {
	table.mutex.Lock()
	unresolved := slices.Clone(table.byFragment[id])
	table.mutex.Unlock()
	for _, mutation := range unresolved {
		if err := WaitForChannel(ctx, mutation.done); err != nil {
			return err
		}
	}
	return nil
}

// Mutate applies mutation, of which the caller sets the credentials and the kind, at most once. It
// calls prepare when the session has stopped serving what the mutation changes, and sends the
// mutation afterwards. The caller must not have two unresolved mutations of one name.
func (session *Session) Mutate(ctx context.Context, mutation *pb.Mutation, prepare func(affected []uint64)) (*pb.Reply, error) {
	if session.isClosed.Load() {
		return nil, ErrClosed
	}
	mutation.Mount, mutation.Site = session.address.Mount, session.address.Site
	unresolved := session.mutations.addMutation(mutation)
	defer session.mutations.removeMutation(unresolved)
	coordinator := unresolved.affected[0]
	shard := session.getShard(coordinator)
	shard.mutex.Lock()
	mutation.Kept = shard.cache.BeginMutation(mutation, clock.Now())
	shard.mutex.Unlock()
	prepare(unresolved.affected)
	reply, err := shard.exchangeMessages(ctx, &pb.Message{
		Fragment: coordinator, Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Mutation{Mutation: mutation},
	})
	return session.checkReply(coordinator, reply, err)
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
