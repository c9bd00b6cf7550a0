package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

// The first byte of an index key. The rest of the key is big-endian uint64 values.
const (
	prefixIdentity    = 'i' // -> ExtentStoreIdentity
	prefixState       = 'm' // -> ExtentStoreState
	prefixDisks       = 'd' // -> ExtentDisks
	prefixReplica     = 'r' // extent ID -> ExtentReplica
	prefixLog         = 'l' // shard, sequence -> ExtentLogEntry
	prefixEviction    = 'e' // sequence -> ExtentLogEntry
	prefixReused      = 'u' // sequence -> ExtentLogEntry
	prefixRepair      = 'p' // extent ID -> ExtentClaim
	prefixCursor      = 'c' // extent group, node -> ExtentLogCursor
	prefixCatchUps    = 'a' // -> ExtentCatchUps
	prefixScan        = 'w' // Scan -> the next Extent to visit
	prefixLiveCount   = 's' // segment -> number of replicas in it, plus 1 while it has a row of prefixImport
	prefixOpenSegment = 'o' // segment -> indexed length
	prefixRecovered   = 'k' // segment that Open has sealed -> indexed length
	prefixSegmentKey  = 'y' // open or recovered segment -> ExtentRecordHeader.segment_key
	prefixImport      = 'n' // imported segment -> the length that has been parsed, if that is not all
	prefixComplete    = 'z' // segment 0 of an offline disk -> the last segment of it whose replay would add no needed replica
	prefixMountDepth  = 'f' // the bytes of an element of Config.Disks -> the mount depth of its last disk
	prefixGarbage     = 'g' // segment, offset -> length
)

func makeExtentKey(prefix byte, id block.ID) []byte {
	return rows.MakeKey(prefix, id.Mount, id.Sequence)
}

// indexUpdate is an atomic change of the index and its counters.
type indexUpdate struct {
	rows.Batch
	store *Store
	state *pb.ExtentStoreState
	// addsGarbage is true if the batch has a garbage row.
	addsGarbage bool
}

// updateIndex commits the changes that build makes, without syncing them.
func (store *Store) updateIndex(build func(*indexUpdate)) error {
	store.updateMutex.Lock()
	defer store.updateMutex.Unlock()
	update := &indexUpdate{store: store, Batch: rows.NewBatch(store.index), state: store.GetState().CloneVT()}
	defer update.Close()
	build(update)
	if update.IsEmpty() {
		return update.Err
	}
	update.SetRow([]byte{prefixState}, update.state)
	if err := update.Commit(); err != nil {
		return err
	}
	store.state.Store(update.state)
	store.hasUnsyncedUpdates.Store(true)
	if update.addsGarbage {
		store.hasGarbage.Store(true)
	}
	return nil
}

// SyncIndex makes all earlier index updates durable.
func (store *Store) SyncIndex() error { return store.index.LogData(nil, pebble.Sync) }

// Checkpoint syncs the index if it has changed. Periodic calls bound the replay in Open.
func (store *Store) Checkpoint() error {
	if !store.hasUnsyncedUpdates.Swap(false) {
		return nil
	}
	return store.SyncIndex()
}

// getReplica returns the row of id, or nil. A damaged one must not be stored again, because its disk may only be offline.
func (update *indexUpdate) getReplica(id block.ID) *pb.ExtentReplica {
	replica := &pb.ExtentReplica{}
	if !update.GetRow(makeExtentKey(prefixReplica, id), replica) {
		return nil
	}
	return update.store.applyDiskState(replica)
}

// insertReplica adds the row of an extent that has none, and its log or eviction entry.
func (update *indexUpdate) insertReplica(replica *pb.ExtentReplica) {
	update.state.LastSequence++
	replica.Sequence = update.state.LastSequence
	update.SetRow(makeExtentKey(prefixReplica, block.GetID(replica.Claim.Extent)), replica)
	update.SetRow(update.makeEntryKey(replica), &pb.ExtentLogEntry{Claim: replica.Claim, TimeNs: clock.GetWallTime().UnixNano()})
	countReplica(update.state, replica, +1)
}

// removeReplica reverses insertReplica. The record stays allocated.
func (update *indexUpdate) removeReplica(replica *pb.ExtentReplica) {
	update.DeleteRow(makeExtentKey(prefixReplica, block.GetID(replica.Claim.Extent)))
	update.DeleteRow(update.makeEntryKey(replica))
	countReplica(update.state, replica, -1)
}

// freeReplica removes the row and queues the record for Reclaim.
func (update *indexUpdate) freeReplica(replica *pb.ExtentReplica) {
	update.removeReplica(replica)
	update.addLiveCount(replica.Segment, -1)
	update.addGarbage(replica.Segment, ByteRange{replica.RecordOffset, getRecordLength(replica)})
}

func (update *indexUpdate) makeEntryKey(replica *pb.ExtentReplica) []byte {
	if replica.IsDemoted {
		return rows.MakeKey(getEvictionPrefix(replica.IsReused), replica.Sequence)
	}
	shard := block.GetID(replica.Claim.Extent).GetShard(update.store.config.ShardCount)
	return rows.MakeKey(prefixLog, uint64(shard), replica.Sequence)
}

// countReplica adds replica to the counters of state, or subtracts it.
func countReplica(state *pb.ExtentStoreState, replica *pb.ExtentReplica, sign int64) {
	state.SequenceSum = new(state.GetSequenceSum() + uint64(sign)*replica.Sequence)
	if replica.IsDemoted {
		state.DemotedBytes += sign * getRecordLength(replica)
		if replica.IsReused {
			state.ReusedBytes += sign * getRecordLength(replica)
		}
		return
	}
	state.ReplicaCount += sign
	state.ReplicaBytes += sign * getRecordLength(replica)
	if number := getDiskNumber(replica.Segment); number != 0 {
		if state.ReplicaBytesByDisk == nil {
			state.ReplicaBytesByDisk = map[uint32]int64{}
		}
		if state.ReplicaBytesByDisk[number] += sign * getRecordLength(replica); state.ReplicaBytesByDisk[number] == 0 {
			delete(state.ReplicaBytesByDisk, number)
		}
	}
}

func (update *indexUpdate) addLiveCount(segment uint64, delta int) {
	update.AddNumber(rows.MakeKey(prefixLiveCount, segment), delta)
}

func (update *indexUpdate) addGarbage(segment uint64, garbage ByteRange) {
	update.SetRow(rows.MakeKey(prefixGarbage, segment, uint64(garbage.Offset)), rows.Number(garbage.Length))
	update.addsGarbage = true
}
