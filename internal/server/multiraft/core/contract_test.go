package core

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// These tests pin what this package assumes of the Raft library beyond its documentation. No test ticks the library.

// evictingStorage is a log that can lack its entries in memory, as a replicaLog does.
type evictingStorage struct {
	*raft.MemoryStorage
	isEvicted bool
}

func (storage *evictingStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{}, &raftpb.ConfState{Voters: []uint64{1, 2, 3}, AutoLeave: new(false)}, nil
}

func (storage *evictingStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if storage.isEvicted {
		return nil, raft.ErrCompacted
	}
	return storage.MemoryStorage.Entries(low, high, maxSize)
}

func (*evictingStorage) Snapshot() (*raftpb.Snapshot, error) { return new(replicaLog).Snapshot() }

// libraryGroup has three voters of the bare library, of which the first leads.
type libraryGroup struct {
	t        *testing.T
	nodes    map[uint64]*raft.RawNode
	storages map[uint64]*evictingStorage
}

func newLibraryGroup(t *testing.T) *libraryGroup {
	group := &libraryGroup{t, map[uint64]*raft.RawNode{}, map[uint64]*evictingStorage{}}
	for id := uint64(1); id <= 3; id++ {
		group.storages[id] = &evictingStorage{MemoryStorage: raft.NewMemoryStorage()}
		node, err := raft.NewRawNode(buildRaftConfig(id, group.storages[id], 0))
		group.requireNoError(err)
		group.nodes[id] = node
	}
	group.requireNoError(group.nodes[1].Campaign())
	group.deliverMessages(func(*raftpb.Message) bool { return true })
	if status := group.nodes[1].BasicStatus(); status.RaftState != raft.StateLeader || status.GetCommit() != 1 {
		t.Fatalf("without ticks, the candidate has the status %v, expected a leader with the commit index 1", status)
	}
	return group
}

func (group *libraryGroup) requireNoError(err error) {
	group.t.Helper()
	if err != nil {
		group.t.Fatal(err)
	}
}

// deliverMessages runs the group until it is idle. It returns the messages between voters that isDelivered has rejected.
func (group *libraryGroup) deliverMessages(isDelivered func(*raftpb.Message) bool) (dropped []*raftpb.Message) {
	for isIdle := false; !isIdle; {
		isIdle = true
		for id := uint64(1); id <= 3; id++ {
			if !group.nodes[id].HasReady() {
				continue
			}
			isIdle = false
			for queue := group.nodes[id].Ready().Messages; len(queue) > 0; {
				switch message := takeFirst(&queue); {
				case message.GetTo() == raft.LocalAppendThread:
					group.requireNoError(group.storages[id].Append(message.Entries))
					queue = append(queue, message.Responses...)
				case message.GetTo() == raft.LocalApplyThread:
					queue = append(queue, message.Responses...)
				case message.GetTo() == id || isDelivered(message):
					group.requireNoError(group.nodes[message.GetTo()].Step(message))
				default:
					dropped = append(dropped, message)
				}
			}
		}
	}
	return dropped
}

func rejectMessage(*raftpb.Message) bool { return false }

func TestLibraryStepsDownAfterTwoQuorumChecks(t *testing.T) {
	group := newLibraryGroup(t)
	term := group.nodes[1].BasicStatus().GetTerm()
	for range 2 {
		group.requireNoError(group.nodes[1].Step(newQuorumCheck()))
	}
	if status := group.nodes[1].BasicStatus(); status.RaftState != raft.StateFollower || status.GetTerm() != term {
		t.Errorf("the former leader has the status %v, expected a follower in term %d", status, term)
	}
}

func TestLibraryMarksOnlyTheVotesOfATransfer(t *testing.T) {
	for _, isTransfer := range []bool{true, false} {
		group := newLibraryGroup(t)
		expectedType := raftpb.MsgPreVote
		if isTransfer {
			expectedType = raftpb.MsgVote
			term := group.nodes[1].BasicStatus().GetTerm()
			group.requireNoError(group.nodes[2].Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: &term}))
		} else {
			group.requireNoError(group.nodes[2].Campaign())
		}
		requests := group.deliverMessages(rejectMessage)
		isUnexpected := func(request *raftpb.Message) bool {
			return request.GetType() != expectedType || (string(request.GetContext()) == transferContext) != isTransfer
		}
		if len(requests) != 2 || slices.ContainsFunc(requests, isUnexpected) {
			t.Errorf("with isTransfer %t, the candidate has sent %v, expected two of type %v", isTransfer, requests, expectedType)
		}
	}
}

func TestLibraryWaitsForAnEvictedEntry(t *testing.T) {
	group := newLibraryGroup(t)
	group.requireNoError(group.nodes[1].Propose([]byte("command")))
	group.deliverMessages(func(message *raftpb.Message) bool { return message.GetTo() != 3 })

	// Probing starts at the entry that the follower lacks.
	group.nodes[1].ReportUnreachable(3)
	term := group.nodes[1].BasicStatus().GetTerm()
	prompt := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(3)), To: new(uint64(1)), Term: &term}
	group.storages[1].isEvicted = true
	group.requireNoError(group.nodes[1].Step(prompt))
	if sent := group.deliverMessages(rejectMessage); len(sent) > 0 {
		t.Fatalf("for an evicted entry, the leader has sent %v, expected nothing", sent)
	}

	group.storages[1].isEvicted = false
	group.requireNoError(group.nodes[1].Step(prompt))
	group.deliverMessages(func(*raftpb.Message) bool { return true })
	if commitIndex := group.nodes[3].BasicStatus().GetCommit(); commitIndex != 2 {
		t.Errorf("after the entry was loaded, the follower has the commit index %d, expected 2", commitIndex)
	}
}

// replica.learnCommit depends on this.
func TestLibraryCommitsOnAHeartbeatWithoutSender(t *testing.T) {
	group := newLibraryGroup(t)
	group.requireNoError(group.nodes[1].Propose([]byte("command")))
	group.deliverMessages(func(message *raftpb.Message) bool { return message.GetTo() != 1 })
	before := group.nodes[2].BasicStatus()
	heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(before.GetTerm() + 1), Commit: new(uint64(2))}
	group.requireNoError(group.nodes[2].Step(heartbeat))
	after := group.nodes[2].BasicStatus()
	if before.GetCommit() != 1 || after.GetCommit() != 2 || after.GetTerm() != heartbeat.GetTerm() || after.Lead != raft.None {
		t.Errorf("the follower's status has changed from %v to %v, expected the commit index to rise from 1 to 2 in the next term, without a leader", before, after)
	}
}
