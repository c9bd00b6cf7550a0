package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// replicaLog indexes the durable entries of one replica in the shared log. It implements
// raft.Storage, except InitialState, without I/O.
type replicaLog struct {
	truncatedIndex, truncatedTerm uint64
	slots                         []logSlot // slots[0] has index truncatedIndex + 1
	// evictedIndex is the applied index. Exactly the slots above it have their entry in memory.
	evictedIndex uint64
	cachedSize   int // data bytes of those entries

	missedIndex     uint64          // an evicted entry that the library asked for; 0 if none
	loaded          []*raftpb.Entry // consecutive evicted entries that were read back
	unreadableIndex uint64          // entries up to it are not read back, after a failed read
}

type logSlot struct {
	term     uint64
	location Location
	entry    *raftpb.Entry
}

func newReplicaLog(appliedIndex, appliedTerm uint64) *replicaLog {
	return &replicaLog{truncatedIndex: appliedIndex, truncatedTerm: appliedTerm, evictedIndex: appliedIndex}
}

func (log *replicaLog) getLastIndex() uint64 { return log.truncatedIndex + uint64(len(log.slots)) }

// getUnavailableIndex returns the last index that can reach a follower only in a snapshot.
func (log *replicaLog) getUnavailableIndex() uint64 {
	return max(log.truncatedIndex, log.unreadableIndex)
}

func (log *replicaLog) getSlot(index uint64) *logSlot { return &log.slots[index-log.truncatedIndex-1] }

func (log *replicaLog) hasEntry(index, term uint64) bool {
	storedTerm, err := log.Term(index)
	return err == nil && storedTerm == term
}

// replaceEntries replaces the entries from firstIndex on, which must be in or directly after the log.
func (log *replicaLog) replaceEntries(firstIndex uint64, entries []*raftpb.Entry, location Location) {
	keptCount := firstIndex - log.truncatedIndex - 1
	log.releaseSlots(log.slots[keptCount:])
	log.slots = log.slots[:keptCount]
	for _, entry := range entries {
		slot := logSlot{term: entry.GetTerm(), location: location}
		if entry.GetIndex() > log.evictedIndex {
			slot.entry = entry
			log.cachedSize += len(entry.GetData())
		}
		log.slots = append(log.slots, slot)
	}
}

func (log *replicaLog) releaseSlots(slots []logSlot) {
	for index := range slots {
		log.cachedSize -= len(slots[index].entry.GetData())
		slots[index].entry = nil
	}
}

func (log *replicaLog) evictEntries(appliedIndex uint64) {
	log.releaseSlots(log.slots[log.evictedIndex-log.truncatedIndex : appliedIndex-log.truncatedIndex])
	log.evictedIndex = appliedIndex
}

// truncateEntries discards the entries up to index, which must be evicted.
func (log *replicaLog) truncateEntries(index uint64) {
	if index > log.truncatedIndex {
		term, remaining := log.getSlot(index).term, slices.Clone(log.slots[index-log.truncatedIndex:])
		log.truncatedIndex, log.truncatedTerm, log.slots = index, term, remaining
	}
}

// takeMissedLocations returns the records to read for the entries from missedIndex on.
func (log *replicaLog) takeMissedLocations() (firstIndex uint64, locations []Location) {
	firstIndex, log.missedIndex = log.missedIndex, 0
	if firstIndex <= log.getUnavailableIndex() {
		return 0, nil
	}
	size := 0
	for index := firstIndex; index <= log.evictedIndex && size < maxMessageSize; index++ {
		if location := log.getSlot(index).location; len(locations) == 0 || locations[len(locations)-1] != location {
			locations = append(locations, location)
			size += int(location.Length)
		}
	}
	return firstIndex, locations
}

// loadEntries keeps the evicted entries from firstIndex on that records holds. A record may also
// hold entries that a later one replaced.
func (log *replicaLog) loadEntries(firstIndex uint64, locations []Location, records []*pb.RaftLogRecord) {
	log.loaded = nil
	index := firstIndex
	for position, record := range records {
		entries := decodeEntries(record.FirstIndex, record.Entries)
		for ; index <= log.evictedIndex && log.getSlot(index).location == locations[position]; index++ {
			log.loaded = append(log.loaded, entries[index-record.FirstIndex])
		}
	}
}

func (log *replicaLog) isLoaded(index uint64) bool {
	return len(log.loaded) > 0 && index-log.loaded[0].GetIndex() < uint64(len(log.loaded))
}

// findEntry returns nil if the entry is not in memory.
func (log *replicaLog) findEntry(index uint64) *raftpb.Entry {
	if log.isLoaded(index) {
		return log.loaded[index-log.loaded[0].GetIndex()]
	}
	return log.getSlot(index).entry
}

// Entries implements raft.Storage. For an evicted entry it records the miss and returns
// raft.ErrCompacted, upon which the library sends nothing, as Snapshot is never available.
func (log *replicaLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	const entryOverhead = 32
	if low <= log.truncatedIndex {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	var size uint64
	for index := low; index < high; index++ {
		entry := log.findEntry(index)
		size += uint64(len(entry.GetData())) + entryOverhead
		if entry == nil || size > maxSize && index > low {
			break
		}
		entries = append(entries, entry)
	}
	if len(entries) == 0 {
		log.missedIndex = low
		return nil, raft.ErrCompacted
	}
	return entries, nil
}

// Term implements raft.Storage.
func (log *replicaLog) Term(index uint64) (uint64, error) {
	switch {
	case index < log.truncatedIndex:
		return 0, raft.ErrCompacted
	case index == log.truncatedIndex:
		return log.truncatedTerm, nil
	case index > log.getLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return log.getSlot(index).term, nil
	}
}

// FirstIndex implements raft.Storage.
func (log *replicaLog) FirstIndex() (uint64, error) { return log.truncatedIndex + 1, nil }

// LastIndex implements raft.Storage.
func (log *replicaLog) LastIndex() (uint64, error) { return log.getLastIndex(), nil }

// Snapshot implements raft.Storage. leader.sendSnapshot sends snapshots without the library.
func (log *replicaLog) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
