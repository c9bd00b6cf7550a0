package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// logWriter is the group commit: one batch is in flight, and the next takes all that has queued.
type logWriter struct {
	queue      []*replica // have something to write, oldest first
	needsBatch bool       // the node record must be written even if queue is empty
	isWriting  bool
	startTime  clock.Instant // of the batch in flight
	// recentDurations has those of the last two batches.
	recentDurations [2]time.Duration
}

// replicaWrite is what a replica has yet to write.
type replicaWrite struct {
	isQueued, isInFlight bool
	entries              []*raftpb.Entry
	// queuedResponses wait for the next record, and inFlightResponses for the record in flight.
	queuedResponses, inFlightResponses []*raftpb.Message
	// durableGeneration is the generation of the last durable record of this replica; 0 if none.
	durableGeneration uint64
	// needsRewrite makes the next record repeat the entries of the log, to free their segments.
	needsRewrite bool
}

// recordWrite is one replica's part of the batch in flight.
type recordWrite struct {
	replica *replica
	record  *pb.RaftLogRecord
	entries []*raftpb.Entry
	// membership is applied, so the commit index of record covers it.
	membership *pb.RaftMembership
}

// queueEntries queues a record with entries and the current hard state.
func (local *replica) queueEntries(entries []*raftpb.Entry) {
	local.write.entries = mergeEntries(local.write.entries, entries)
	if !local.write.isQueued {
		local.write.isQueued = true
		local.node.writer.queue = append(local.node.writer.queue, local)
	}
}

// mergeEntries appends newer to older, whose entries from the first index of newer on it replaces.
func mergeEntries(older, newer []*raftpb.Entry) []*raftpb.Entry {
	for len(newer) > 0 && len(older) > 0 && older[len(older)-1].GetIndex() >= newer[0].GetIndex() {
		older = older[:len(older)-1]
	}
	return append(older, newer...)
}

// queueResponses delivers responses once all that the replica has queued so far is durable.
func (local *replica) queueResponses(responses []*raftpb.Message) {
	switch write := &local.write; {
	case write.isQueued:
		write.queuedResponses = append(write.queuedResponses, responses...)
	case write.isInFlight:
		write.inFlightResponses = append(write.inFlightResponses, responses...)
	default:
		for _, response := range responses {
			local.routeMessage(response)
		}
	}
}

func (node *Node) isLogStalled() bool {
	return node.writer.isWriting && node.now.Sub(node.writer.startTime) >= logStallTimeout
}

func (node *Node) startWrite() {
	writer := &node.writer
	isNeeded := node.identity.HasUnsavedIncarnation() || node.identity.HasStartedReplicas() && (writer.needsBatch || len(writer.queue) > 0)
	if writer.isWriting || !isNeeded || node.isClosed {
		return
	}
	record, position := node.identity.TakeRecord()
	batch := Batch{Node: record}
	var writes []recordWrite
	for size := 0; len(writer.queue) > 0 && size < maxBatchSize; {
		if local := takeFirst(&writer.queue); local.isRunning() {
			write := local.takeRecord()
			writes, batch.Records = append(writes, write), append(batch.Records, write.record)
			size += getDataSize(write.entries)
		}
	}
	writer.needsBatch, writer.isWriting, writer.startTime = false, true, node.now
	node.environment.Log.Append(batch, func(placement Placement) {
		node.config.OnDurable(position)
		node.runStep(func() { node.finishWrite(batch.Node, writes, placement) })
	})
}

// takeRecord moves the queued write in flight. No other write of the replica is in flight.
func (local *replica) takeRecord() recordWrite {
	write, log := &local.write, local.log
	entries := write.entries
	if write.needsRewrite && log.evictedIndex == log.truncatedIndex {
		var stored []*raftpb.Entry
		for _, slot := range log.slots {
			stored = append(stored, slot.entry)
		}
		entries = mergeEntries(stored, entries)
	}
	*write = replicaWrite{isInFlight: true, inFlightResponses: write.queuedResponses, durableGeneration: write.durableGeneration}
	record := &pb.RaftLogRecord{
		Group: local.group.number, ReplicaId: local.id, Term: local.term, Vote: local.vote, CommitIndex: local.commitIndex,
		TruncatedIndex: log.truncatedIndex, TruncatedTerm: log.truncatedTerm,
		FirstIndex: log.getLastIndex() + 1, Entries: encodeEntries(entries),
	}
	if len(entries) > 0 {
		record.FirstIndex = entries[0].GetIndex()
	}
	return recordWrite{local, record, entries, local.group.state.Membership}
}

func (node *Node) finishWrite(record *pb.RaftNodeRecord, writes []recordWrite, placement Placement) {
	node.writer.recentDurations = [2]time.Duration{node.writer.recentDurations[1], node.now.Sub(node.writer.startTime)}
	node.writer.isWriting = false
	node.recordWriteDelay()
	node.identity.FinishRecord(record)
	for index, write := range writes {
		if write.replica.isRunning() {
			write.replica.finishRecord(write, placement.Records[index])
		}
	}
	node.advanceTrim(placement.Segment)
}

func (local *replica) finishRecord(write recordWrite, location Location) {
	// A rewritten entry may have been applied and truncated while the record was in flight.
	firstIndex := max(write.record.FirstIndex, local.log.truncatedIndex+1)
	local.log.replaceEntries(firstIndex, write.entries[firstIndex-write.record.FirstIndex:], location)
	responses := local.write.inFlightResponses
	local.write.isInFlight, local.write.inFlightResponses = false, nil
	local.write.durableGeneration, local.durableMembership = local.node.identity.GetGeneration(), write.membership
	for _, response := range responses {
		local.routeMessage(response)
	}
}
