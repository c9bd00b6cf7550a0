package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/guhl-pictures/roamfs/internal/pb"
)

type proposalCallback = func(result any, err error)

type proposal struct {
	command []byte
	done    proposalCallback
}

// proposalQueue holds the proposals of one term, oldest first.
type proposalQueue struct {
	waiting     []proposal // not yet in the log
	waitingSize int
	// appended has one callback for each command of the term that is in the log and not yet posted.
	appended []proposalCallback
	// windowSize is the size of the commands of the term that are in the log and not yet applied.
	windowSize int
}

func (queue *proposalQueue) takeAllCallbacks() []proposalCallback {
	callbacks := queue.appended
	for _, waiting := range queue.waiting {
		callbacks = append(callbacks, waiting.done)
	}
	*queue = proposalQueue{}
	return callbacks
}

// takeFirst removes the first element of a queue without keeping it reachable.
func takeFirst[Element any](queue *[]Element) Element {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}

func (current *leader) enqueueProposal(next proposal) {
	current.proposals.waiting = append(current.proposals.waiting, next)
	current.proposals.waitingSize += len(next.command)
	current.replica.markChanged()
}

// appendProposals moves waiting proposals to the log while the window has room.
func (current *leader) appendProposals() {
	queue := &current.proposals
	var entries []*raftpb.Entry
	for len(queue.waiting) > 0 && queue.windowSize < proposalWindowSize {
		next := takeFirst(&queue.waiting)
		queue.waitingSize -= len(next.command)
		queue.windowSize += len(next.command)
		queue.appended = append(queue.appended, next.done)
		entries = append(entries, &raftpb.Entry{Data: next.command})
	}
	current.replica.group.isCongested.Store(queue.waitingSize > 0)
	if len(entries) > 0 {
		current.appendEntries(entries)
	}
}

func (current *leader) appendEntries(entries []*raftpb.Entry) {
	local := current.replica
	// Callbacks are matched with entries by order, so a dropped entry would misdirect later results.
	if err := local.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(local.id), Entries: entries}); err != nil {
		panic(fmt.Errorf("leader of group %d in term %d refused a proposal: %w", local.group.number, current.term, err))
	}
	local.markChanged()
}

func (current *leader) isOwnCommand(entry *raftpb.Entry) bool {
	return entry.GetTerm() == current.term && isCommand(entry)
}

// postEntries hands the committed entries of a MsgStorageApply to the application.
func (local *replica) postEntries(message *raftpb.Message) {
	group, current, entries := local.group, local.leader, message.GetEntries()
	callbacks := make([]proposalCallback, len(entries))
	for index, entry := range entries {
		if current != nil && current.isOwnCommand(entry) {
			callbacks[index] = takeFirst(&current.proposals.appended)
		}
	}
	state := local.advanceState(entries)
	group.application.Post(func() {
		for index, entry := range entries {
			if !isCommand(entry) {
				continue
			}
			result := group.application.Apply(group.store, entry.GetIndex(), entry.GetData())
			if done := callbacks[index]; done != nil {
				done(result, nil)
			}
		}
		group.store.Commit(state)
		local.node.runStep(func() { local.finishApply(message, state) })
	})
	if current != nil && !current.isAnnounced && state.AppliedTerm == current.term {
		current.isAnnounced = true
		group.application.Post(func() {
			group.announcedTerm.Store(current.term)
			group.application.SetLeadership(current.term, true)
		})
	}
}

// advanceState returns the state after entries, which follow the entries that are already posted.
func (local *replica) advanceState(entries []*raftpb.Entry) *pb.RaftReplicaState {
	for _, entry := range entries {
		if isMembershipChange(entry) {
			local.postedMembership = decodeMembership(entry)
		}
	}
	last := entries[len(entries)-1]
	return &pb.RaftReplicaState{
		Group: local.group.number, ReplicaId: local.id, Incarnation: local.group.state.Incarnation,
		AppliedIndex: last.GetIndex(), AppliedTerm: last.GetTerm(), Membership: local.postedMembership,
	}
}

func (local *replica) finishApply(message *raftpb.Message, state *pb.RaftReplicaState) {
	if !local.isRunning() {
		return
	}
	oldMembership := local.group.state.Membership
	local.group.state = state
	if hasRemovedReplica(state.Membership, local.id) {
		local.group.destroyReplica()
		return
	}
	for _, entry := range message.GetEntries() {
		if isMembershipChange(entry) {
			oldMembership = local.applyMembership(oldMembership, decodeMembership(entry))
		} else if local.leader != nil && local.leader.isOwnCommand(entry) {
			local.leader.proposals.windowSize -= len(entry.GetData())
		}
	}
	if local.leader != nil && slices.ContainsFunc(message.GetEntries(), isMembershipChange) {
		local.leader.updateFollowers()
	}
	for _, response := range message.GetResponses() {
		local.stepMessage(response)
	}
	local.log.evictEntries(state.AppliedIndex)
}
