package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/extent/block"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

// The first byte of an index key. The rest of the key is big-endian uint64 values.
const (
	prefixIdentity    = 'i' // -> ExtentStoreIdentity
	prefixState       = 'm' // -> ExtentStoreState
	prefixReplica     = 'r' // extent ID -> ExtentReplica
	prefixLog         = 'l' // shard, sequence -> ExtentLogEntry
	prefixEviction    = 'e' // sequence -> ExtentLogEntry
	prefixRepair      = 'p' // extent ID -> ExtentClaim
	prefixCursor      = 'c' // shard, node -> ExtentLogCursor
	prefixScan        = 'w' // Scan -> the next Extent to visit
	prefixLiveCount   = 's' // segment -> number of replicas in it
	prefixOpenSegment = 'o' // segment -> indexed length
	prefixGarbage     = 'g' // segment, offset -> length
)

func makeKey(prefix byte, values ...uint64) []byte {
	key := append(make([]byte, 0, 17), prefix)
	for _, value := range values {
		key = binary.BigEndian.AppendUint64(key, value)
	}
	return key
}

func makeExtentKey(prefix byte, id block.ID) []byte { return makeKey(prefix, id.Mount, id.Sequence) }

// getKeyValue returns the value at position in a key that makeKey made.
func getKeyValue(key []byte, position int) uint64 { return binary.BigEndian.Uint64(key[1+8*position:]) }

type row interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// numberRow is a row that holds one integer.
type numberRow int64

func (number numberRow) MarshalVT() ([]byte, error) {
	return binary.BigEndian.AppendUint64(nil, uint64(number)), nil
}

func (number *numberRow) UnmarshalVT(value []byte) error {
	_, err := binary.Decode(value, binary.BigEndian, (*int64)(number))
	return err
}

// getRow decodes the row at key into destination and reports whether it exists.
func getRow(reader pebble.Reader, key []byte, destination row) (bool, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err == nil {
		err = errors.Join(destination.UnmarshalVT(value), closer.Close())
	}
	if err != nil {
		return false, fmt.Errorf("read index row %x: %w", key, err)
	}
	return true, nil
}

// visitRows decodes the rows in [start, end) in order and passes them to visit until it returns
// false. The key is valid only during the call.
func visitRows[Row any, Pointer interface {
	*Row
	row
}](reader pebble.Reader, start, end []byte, visit func(key []byte, value Pointer) bool) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value := Pointer(new(Row))
		if err = value.UnmarshalVT(iterator.Value()); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return errors.Join(err, iterator.Close())
}

// indexUpdate is an atomic change of the index that reads its own writes. After the first error,
// its result is discarded.
type indexUpdate struct {
	store *Store
	batch *pebble.Batch
	state *pb.ExtentStoreState
	err   error
	// addsGarbage is true if the batch has a garbage row.
	addsGarbage bool
}

// updateIndex commits the changes that build makes, without syncing them.
func (store *Store) updateIndex(build func(*indexUpdate)) error {
	store.updateMutex.Lock()
	defer store.updateMutex.Unlock()
	update := &indexUpdate{store: store, batch: store.index.NewIndexedBatch(), state: store.GetState().CloneVT()}
	defer update.batch.Close()
	build(update)
	if update.batch.Empty() {
		return update.err
	}
	update.setRow([]byte{prefixState}, update.state)
	if update.err != nil {
		return update.err
	}
	if err := update.batch.Commit(pebble.NoSync); err != nil {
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

func (update *indexUpdate) recordError(err error) {
	if update.err == nil {
		update.err = err
	}
}

func (update *indexUpdate) getRow(key []byte, destination row) bool {
	isFound, err := getRow(update.batch, key, destination)
	update.recordError(err)
	return isFound
}

func (update *indexUpdate) setRow(key []byte, source interface{ MarshalVT() ([]byte, error) }) {
	value, err := source.MarshalVT()
	update.recordError(err)
	update.recordError(update.batch.Set(key, value, nil))
}

func (update *indexUpdate) deleteRow(key []byte) { update.recordError(update.batch.Delete(key, nil)) }

// getReplica returns the row of id, or nil.
func (update *indexUpdate) getReplica(id block.ID) *pb.ExtentReplica {
	replica := &pb.ExtentReplica{}
	if !update.getRow(makeExtentKey(prefixReplica, id), replica) {
		return nil
	}
	return replica
}

// insertReplica adds the row of an extent that has none, and its log or eviction entry.
func (update *indexUpdate) insertReplica(replica *pb.ExtentReplica) {
	update.state.LastSequence++
	replica.Sequence = update.state.LastSequence
	update.setRow(makeExtentKey(prefixReplica, block.GetID(replica.Claim.Extent)), replica)
	update.setRow(update.makeEntryKey(replica), &pb.ExtentLogEntry{Claim: replica.Claim, TimeNs: clock.GetWallTime().UnixNano()})
	update.countReplica(replica, +1)
}

// removeReplica reverses insertReplica. The record stays allocated.
func (update *indexUpdate) removeReplica(replica *pb.ExtentReplica) {
	update.deleteRow(makeExtentKey(prefixReplica, block.GetID(replica.Claim.Extent)))
	update.deleteRow(update.makeEntryKey(replica))
	update.countReplica(replica, -1)
}

// freeReplica removes the row and queues the record for Reclaim.
func (update *indexUpdate) freeReplica(replica *pb.ExtentReplica) {
	update.removeReplica(replica)
	update.addLiveCount(replica.Segment, -1)
	update.addGarbage(replica.Segment, ByteRange{replica.RecordOffset, getRecordLength(replica)})
}

func (update *indexUpdate) makeEntryKey(replica *pb.ExtentReplica) []byte {
	if replica.IsDemoted {
		return makeKey(prefixEviction, replica.Sequence)
	}
	shard := block.GetID(replica.Claim.Extent).GetShard(update.store.config.ShardCount)
	return makeKey(prefixLog, uint64(shard), replica.Sequence)
}

func (update *indexUpdate) countReplica(replica *pb.ExtentReplica, sign int64) {
	if replica.IsDemoted {
		update.state.DemotedBytes += sign * getRecordLength(replica)
		return
	}
	update.state.ReplicaCount += sign
	update.state.ReplicaBytes += sign * getRecordLength(replica)
}

func (update *indexUpdate) addLiveCount(segment uint64, delta int) {
	var liveCount numberRow
	update.getRow(makeKey(prefixLiveCount, segment), &liveCount)
	update.setRow(makeKey(prefixLiveCount, segment), liveCount+numberRow(delta))
}

func (update *indexUpdate) addGarbage(segment uint64, garbage ByteRange) {
	update.setRow(makeKey(prefixGarbage, segment, uint64(garbage.Offset)), numberRow(garbage.Length))
	update.addsGarbage = true
}
