package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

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
	local.postTimes = append(local.postTimes, local.node.now)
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
	previous, last := local.postedState, entries[len(entries)-1]
	state := &pb.RaftReplicaState{
		Group: previous.Group, ReplicaId: previous.ReplicaId, Incarnation: previous.Incarnation,
		AppliedIndex: last.GetIndex(), AppliedTerm: last.GetTerm(), Membership: previous.Membership, LastChange: previous.LastChange,
	}
	for _, entry := range entries {
		if isMembershipChange(entry) {
			state.Membership = decodeMembership(entry)
			state.LastChange = &pb.RaftCommittedEntry{Index: entry.GetIndex(), Term: entry.GetTerm(), CommitTerm: local.term}
		}
	}
	local.postedState = state
	return state
}

func (local *replica) finishApply(message *raftpb.Message, state *pb.RaftReplicaState) {
	if !local.isRunning() {
		return
	}
	local.postTimes = slices.Delete(local.postTimes, 0, 1)
	oldMembership := local.group.state.Membership
	local.group.state = state
	if hasRemovedReplica(state.Membership, local.id) {
		local.group.destroyReplica(state.LastChange)
		return
	}
	for _, entry := range message.GetEntries() {
		if isMembershipChange(entry) {
			oldMembership = local.applyMembership(oldMembership, decodeMembership(entry))
		} else if local.leader != nil && local.leader.isOwnCommand(entry) {
			local.leader.proposals.windowSize -= len(entry.GetData())
		}
	}
	if slices.ContainsFunc(message.GetEntries(), isMembershipChange) {
		// The library syncs no commit index by itself, and a replica that restarts without it counts the former voters.
		local.queueEntries(nil)
		if local.leader != nil {
			local.leader.updateFollowers()
		}
	}
	for _, response := range message.GetResponses() {
		local.stepMessage(response)
	}
	local.log.evictEntries(state.AppliedIndex)
}
