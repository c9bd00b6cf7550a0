package core

import (
	"fmt"
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A founded group starts after an imaginary entry, so a new replica always needs a snapshot.
const (
	initialIndex = 1
	initialTerm  = 1
)

// raftLogger drops the library's narration. Its assertion failures still panic with their message.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// replica is a running member of a group. A snapshot replaces it with a new value.
type replica struct {
	node  *Node
	group *Group
	id    uint64
	raft  *raft.RawNode
	log   *replicaLog

	// Copies of the library's state as of the last processOutput. They may be ahead of the disk.
	role                               raft.StateType
	leaderID                           uint64
	term, vote, commitIndex, lastIndex uint64

	leader    *leader // non-nil exactly in raft.StateLeader
	isChanged bool    // is in Node.changedReplicas

	voteTime     clock.Instant // the replica withholds its vote until then
	electionTime clock.Instant // never before voteTime
	// replicatedIndex is an index that all members have stored. It only guides log retention.
	replicatedIndex uint64

	// postedState is the state after the entries that are posted to the application.
	postedState *pb.RaftReplicaState
	// durableMembership is the membership that the replica would reach by itself after a crash.
	durableMembership *pb.RaftMembership
	// postTimes has the time of each posted batch of entries that is not applied, oldest first.
	postTimes []clock.Instant

	write replicaWrite
}

func newReplica(group *Group, recovered *recoveredReplica) *replica {
	state := group.state
	if recovered == nil {
		recovered = &recoveredReplica{log: newReplicaLog(state.AppliedIndex, state.AppliedTerm)}
	}
	local := &replica{
		node: group.node, group: group, id: state.ReplicaId, log: recovered.log,
		term: recovered.term, vote: recovered.vote, postedState: state, durableMembership: state.Membership,
		commitIndex: max(recovered.commitIndex, state.AppliedIndex), lastIndex: recovered.log.getLastIndex(),
	}
	if local.term < state.AppliedTerm {
		local.term, local.vote = state.AppliedTerm, raft.None
	}
	local.raft = local.newRawNode()
	local.withholdVote()
	if group.node.identity.HasStartedEmpty() && state.AppliedIndex == initialIndex {
		local.scheduleFirstElection()
	}
	local.queueEntries(nil)
	local.markChanged()
	return local
}

// raftStorage adds the initial state to a replicaLog.
type raftStorage struct {
	*replicaLog
	hardState *raftpb.HardState
	confState *raftpb.ConfState
}

func (storage raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return storage.hardState, storage.confState, nil
}

func (local *replica) newRawNode() *raft.RawNode {
	hardState := &raftpb.HardState{Term: new(local.term), Vote: new(local.vote), Commit: new(local.commitIndex)}
	storage := raftStorage{local.log, hardState, buildConfState(local.group.state.Membership)}
	rawNode, err := raft.NewRawNode(buildRaftConfig(local.id, storage, local.group.state.AppliedIndex))
	if err != nil {
		panic(fmt.Errorf("start replica of group %d: %w", local.group.number, err))
	}
	return rawNode
}

// buildRaftConfig returns the configuration under which contract_test.go pins this package's assumptions about the library.
func buildRaftConfig(replicaID uint64, storage raft.Storage, appliedIndex uint64) *raft.Config {
	return &raft.Config{
		ID:                        replicaID,
		ElectionTick:              math.MaxInt32, // unused, as the library is never ticked
		HeartbeatTick:             1,
		Storage:                   storage,
		Applied:                   appliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageSize,
		MaxCommittedSizePerReady:  maxApplySize,
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          maxInflightSize,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger,
		// The library cannot decode a membership, and would drop the entry that leaves a joint one.
		// reconcileMembers proposes one change at a time.
		DisableConfChangeValidation: true,
	}
}

func (local *replica) isRunning() bool { return local.group.replica == local }

// stopReplica is like a crash of this replica: its writes that are not durable are never acknowledged.
func (local *replica) stopReplica() {
	if local.leader != nil {
		local.leader.endLeadership()
	}
	local.group.replica = nil
	local.group.leaderNode.Store(0)
}

func (local *replica) markChanged() {
	if !local.isChanged {
		local.isChanged = true
		local.node.changedReplicas = append(local.node.changedReplicas, local)
	}
}

// stepMessage passes message to the library, which fails only for responses from non-members.
func (local *replica) stepMessage(message *raftpb.Message) {
	_ = local.raft.Step(message)
	local.markChanged()
}

func (local *replica) receiveMessage(encoded *pb.RaftMessage) {
	message := decodeMessage(encoded)
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if !local.admitVoteRequest(message) {
			return
		}
	case raftpb.MsgApp:
		if local.refusesEntries() {
			return // The leader retransmits.
		}
		local.deferCommit(message)
	default:
	}
	local.stepMessage(message)
	if message.GetType() != raftpb.MsgApp && message.GetType() != raftpb.MsgAppResp || message.GetTerm() != local.term {
		local.processOutput() // The next message of the envelope must see the new role and term.
	}
}

// processOutput passes the library's output to the network, the log and the application.
func (local *replica) processOutput() {
	for local.isRunning() {
		if local.leader != nil && local.raft.BasicStatus().RaftState == raft.StateLeader {
			local.leader.advanceState()
		}
		if !local.raft.HasReady() {
			return
		}
		ready := local.raft.Ready()
		local.copyState(&ready)
		for _, message := range ready.Messages {
			local.routeMessage(message)
		}
	}
}

func (local *replica) copyState(ready *raft.Ready) {
	if hardState := ready.HardState; !raft.IsEmptyHardState(hardState) {
		local.term, local.vote, local.commitIndex = hardState.GetTerm(), hardState.GetVote(), hardState.GetCommit()
	}
	if count := len(ready.Entries); count > 0 {
		local.lastIndex = ready.Entries[count-1].GetIndex()
	}
	if ready.SoftState != nil {
		local.changeRole(ready.RaftState, ready.Lead)
	}
	if ready.MustSync {
		local.queueEntries(ready.Entries)
	}
}

func (local *replica) changeRole(role raft.StateType, leaderID uint64) {
	oldRole := local.role
	local.role, local.leaderID = role, leaderID
	local.group.leaderNode.Store(getNode(leaderID))
	switch {
	case role == oldRole:
	case oldRole == raft.StateLeader:
		local.leader.endLeadership()
		local.electionTime = local.drawElectionTime(voteDelay)
	case role == raft.StateLeader:
		startLeader(local)
	case role == raft.StateCandidate:
		local.electionTime = local.drawVoteDeadline()
	}
}

func (local *replica) routeMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		local.queueResponses(message.GetResponses())
	case raftpb.MsgStorageApply:
		local.postEntries(message)
	case raftpb.MsgHeartbeatResp: // receiveHeartbeat replies.
	case raftpb.MsgApp:
		if local.leader != nil && local.leader.admitAppend(message) {
			local.node.sendMessage(local.group.number, message)
		}
	default:
		if message.GetTo() == local.id {
			local.stepMessage(message)
		} else {
			local.node.sendMessage(local.group.number, message)
		}
	}
}
