package core

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/diskidentity"
)

// Recovery rebuilds the state of a node from its store and its log.
type Recovery struct {
	states   map[uint32]*pb.RaftReplicaState
	identity diskidentity.Recovery
	// replicas holds, per group, the replica of the last record of the current incarnation.
	replicas     map[uint32]*recoveredReplica
	firstSegment uint64
}

// recoveredReplica is the part of a replica's durable state that the log holds.
type recoveredReplica struct {
	id, term, vote, commitIndex uint64
	// log starts after truncatedIndex, or later while the records seen so far lack released segments.
	log                           *replicaLog
	truncatedIndex, truncatedTerm uint64
}

// NewRecovery starts a recovery from the replica states in the store.
func NewRecovery(states []*pb.RaftReplicaState) *Recovery {
	recovery := &Recovery{states: make(map[uint32]*pb.RaftReplicaState), replicas: make(map[uint32]*recoveredReplica)}
	for _, state := range states {
		recovery.states[state.Group] = state
	}
	return recovery
}

// AddBatch replays the next batch of the log. It copies the entry data that it keeps.
func (recovery *Recovery) AddBatch(batch Batch, placement Placement) {
	previous := recovery.identity.GetLatestRecord()
	if previous.GetGeneration() == 0 {
		recovery.firstSegment = placement.Segment
	}
	if batch.Node.Incarnation != previous.GetIncarnation() {
		clear(recovery.replicas)
	}
	recovery.identity.AddRecord(batch.Node)
	for index, record := range batch.Records {
		recovery.addRecord(record, placement.Records[index])
	}
}

func (recovery *Recovery) addRecord(record *pb.RaftLogRecord, location Location) {
	recovered, state := recovery.replicas[record.Group], recovery.states[record.Group]
	if recovered == nil || recovered.id != record.ReplicaId {
		recovered = &recoveredReplica{id: record.ReplicaId}
		recovery.replicas[record.Group] = recovered
	}
	recovered.term, recovered.vote, recovered.commitIndex = record.Term, record.Vote, record.CommitIndex
	recovered.truncatedIndex, recovered.truncatedTerm = record.TruncatedIndex, record.TruncatedTerm
	if state.GetReplicaId() != record.ReplicaId || state.GetMembership() == nil {
		return
	}
	if log := recovered.log; log == nil || record.FirstIndex <= log.truncatedIndex || record.FirstIndex > log.getLastIndex()+1 {
		recovered.log = &replicaLog{truncatedIndex: record.FirstIndex - 1, evictedIndex: state.AppliedIndex}
	}
	entries := decodeEntries(record.FirstIndex, record.Entries)
	for _, entry := range entries {
		if entry.GetIndex() > state.AppliedIndex {
			entry.Data = bytes.Clone(entry.Data)
		}
	}
	recovered.log.replaceEntries(record.FirstIndex, entries, location)
}

func (recovery *Recovery) restoreNode(node *Node) error {
	isInconsistent := recovery.isInconsistent()
	node.identity = diskidentity.NewMachine(node.buildIdentityConfig(), identityHost{node}, &recovery.identity, isInconsistent)
	node.identity.SetPeers(node.config.Peers)
	node.trimmer.roundSegment = recovery.firstSegment
	if isInconsistent {
		node.config.Logger.Warn("the Raft log and the state database are from different times; the node discards its replicas")
	}
	for _, number := range slices.Sorted(maps.Keys(recovery.states)) {
		group := node.openGroup(number)
		group.state = recovery.states[number]
		if recovered := recovery.replicas[number]; recovered != nil && recovered.log != nil && !isInconsistent {
			if err := recovered.alignLog(group.state); err != nil {
				return err
			}
			group.recovered = recovered
		}
	}
	return nil
}

// isInconsistent reports that the store lacks something that was durable when the log was written,
// or the reverse.
func (recovery *Recovery) isInconsistent() bool {
	for number, recovered := range recovery.replicas {
		state := recovery.states[number]
		if getSerial(state.GetReplicaId()) < getSerial(recovered.id) || recovered.log != nil && state.AppliedIndex < recovered.truncatedIndex {
			return true
		}
	}
	for _, state := range recovery.states {
		// A founder stores its initial states before its first batch.
		if state.Incarnation > recovery.identity.GetLatestRecord().GetIncarnation() && state.AppliedIndex != initialIndex {
			return true
		}
	}
	return false
}

// alignLog makes the log start at the recorded truncation point, and contain the applied entry.
func (recovered *recoveredReplica) alignLog(state *pb.RaftReplicaState) error {
	log := recovered.log
	if recovered.truncatedIndex < log.truncatedIndex || recovered.truncatedIndex > log.getLastIndex() {
		return fmt.Errorf("the log of group %d has entries %d to %d, expected a start at %d",
			state.Group, log.truncatedIndex+1, log.getLastIndex(), recovered.truncatedIndex+1)
	}
	log.truncateEntries(recovered.truncatedIndex)
	log.truncatedTerm = recovered.truncatedTerm
	if !log.hasEntry(state.AppliedIndex, state.AppliedTerm) {
		// The node stopped between the installation of a snapshot and the next record.
		recovered.log, recovered.commitIndex = newReplicaLog(state.AppliedIndex, state.AppliedTerm), state.AppliedIndex
	}
	return nil
}
