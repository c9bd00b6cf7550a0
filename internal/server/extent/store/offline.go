package store

import (
	"context"
	"errors"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

// queueBatchLength limits the time for which QueueOfflineReplicas delays puts.
const queueBatchLength = 256

// getReplicaBytes returns the part of state.ReplicaBytes that is on the disk with this number.
func getReplicaBytes(state *pb.ExtentStoreState, number uint32) int64 {
	if number != 0 {
		return state.ReplicaBytesByDisk[number]
	}
	byteCount := state.ReplicaBytes
	for _, otherBytes := range state.ReplicaBytesByDisk {
		byteCount -= otherBytes
	}
	return byteCount
}

// GetOnlineBytes returns the part of ExtentStoreState.ReplicaBytes that is on online disks.
func (store *Store) GetOnlineBytes() int64 { return store.sumOnlineBytes(store.GetState()) }

func (store *Store) sumOnlineBytes(state *pb.ExtentStoreState) (byteCount int64) {
	for number, disk := range *store.disks.Load() {
		if disk.isOnline.Load() {
			byteCount += getReplicaBytes(state, number)
		}
	}
	return byteCount
}

// GetOfflineBytes returns the rest of ExtentStoreState.ReplicaBytes, which the node has yet to copy again or to free.
func (store *Store) GetOfflineBytes() int64 {
	state := store.GetState()
	return state.ReplicaBytes - store.sumOnlineBytes(state)
}

// HasUnqueuedRepairs reports whether the repair queue may lack replicas of offline disks.
func (store *Store) HasUnqueuedRepairs() bool {
	return store.queuedOfflineCount.Load() != store.offlineCount.Load() && store.GetOfflineBytes() > 0
}

// QueueOfflineReplicas queues the durable replicas of the offline disks for repair, and frees their demoted ones. It reads
// all rows once after each failure of a disk. It must not be called concurrently.
func (store *Store) QueueOfflineReplicas(ctx context.Context) error {
	offlineCount := store.offlineCount.Load()
	if offlineCount != store.queuedOfflineCount.Load() && (store.GetOfflineBytes() > 0 || len(store.listOfflineDisks()) > 0) {
		if err := errors.Join(store.recordCompleteDisks(), store.queueAllOfflineReplicas(ctx)); err != nil {
			return err
		}
	}
	store.queuedOfflineCount.Store(offlineCount)
	return store.forgetEmptyDisks()
}

func (store *Store) queueAllOfflineReplicas(ctx context.Context) error {
	var ids []block.ID
	var queueErr error
	err := rows.Visit(store.index, rows.MakeKey(prefixReplica), rows.MakeKey(prefixReplica+1), func(_ []byte, replica *pb.ExtentReplica) bool {
		if !store.isDiskOnline(getDiskNumber(replica.Segment)) {
			ids = append(ids, block.GetID(replica.Claim.Extent))
		}
		if len(ids) == queueBatchLength {
			ids, queueErr = ids[:0], store.queueDamagedReplicas(ids)
		}
		return queueErr == nil && ctx.Err() == nil
	})
	return errors.Join(err, queueErr, ctx.Err(), store.queueDamagedReplicas(ids))
}

func (store *Store) queueDamagedReplicas(ids []block.ID) error {
	return store.updateIndex(func(update *indexUpdate) {
		for _, id := range ids {
			switch replica := update.getReplica(id); {
			case !replica.GetIsDamaged():
			case replica.IsDemoted:
				update.freeReplica(replica)
			default:
				update.SetRow(makeExtentKey(prefixRepair, id), replica.Claim)
			}
		}
	})
}

func (store *Store) listOfflineDisks() (numbers []uint32) {
	for number := range store.getDiskRows() {
		if !store.isDiskOnline(number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// HasUnreadDisks reports whether an element of Config.Disks has no disk online, or one whose import has not ended. Since disks may
// change their paths, each offline disk may then return. Otherwise it has been replaced or removed.
func (store *Store) HasUnreadDisks() bool {
	return slices.ContainsFunc(store.slots, func(slot *diskSlot) bool {
		current := slot.disk.Load()
		return current == nil || !current.isOnline.Load() || !current.isImported.Load()
	})
}

// HasUnreplayedDisks reports whether a disk that may return has open segments that this process has not replayed. After a power
// loss, the index lacks their last acknowledged replicas.
func (store *Store) HasUnreplayedDisks() bool {
	for range store.unreplayedDisks.Range {
		return store.HasUnreadDisks()
	}
	return false
}

// SkipReplays ends HasUnreplayedDisks, also for later starts. The caller has copied each replica that a replay could add.
func (store *Store) SkipReplays() error {
	store.unreplayedDisks.Clear()
	return store.recordCompleteDisks()
}

func makeCompleteKey(number uint32) []byte {
	return rows.MakeKey(prefixComplete, uint64(number)<<diskNumberShift)
}

// recordCompleteDisks exempts the present segments of the offline disks from findUnreplayedDisks, unless they await a replay.
// A disk that is not online acknowledges no put, and a crash keeps the row only with all earlier updates. Its next
// attachment, by any program, writes to later segments.
func (store *Store) recordCompleteDisks() error {
	return store.updateIndex(func(update *indexUpdate) {
		for _, number := range store.listOfflineDisks() {
			if _, isUnreplayed := store.unreplayedDisks.Load(number); !isUnreplayed {
				update.SetRow(makeCompleteKey(number), rows.Number(uint64(number)<<diskNumberShift|update.state.LastSegment))
			}
		}
	})
}

// findUnreplayedDisks initialises unreplayedDisks.
func (store *Store) findUnreplayedDisks() error {
	var getErr error
	err := rows.Visit(store.index, rows.MakeKey(prefixOpenSegment), rows.MakeKey(prefixOpenSegment+1), func(key []byte, _ *rows.Number) bool {
		var lastCompleteSegment rows.Number
		segment := rows.GetKeyValue(key, 0)
		if _, getErr = rows.Get(store.index, makeCompleteKey(getDiskNumber(segment)), &lastCompleteSegment); segment > uint64(lastCompleteSegment) {
			store.unreplayedDisks.Store(getDiskNumber(segment), true)
		}
		return getErr == nil
	})
	return errors.Join(err, getErr)
}

// IsOnReplacedDisk reports whether the replica of id is on an offline disk that has been replaced or removed.
func (store *Store) IsOnReplacedDisk(id block.ID) bool {
	return !store.HasUnreadDisks() && store.IsOffline(id)
}

// forgetEmptyDisks deletes the rows of each offline disk that no replica names any more. If it returns, it is imported.
// A disk is remembered while it may return.
func (store *Store) forgetEmptyDisks() error {
	if len(store.listOfflineDisks()) == 0 || !store.IsVerified() || !store.attachMutex.TryLock() {
		return nil
	}
	defer store.attachMutex.Unlock()
	for _, number := range store.listOfflineDisks() {
		// The demoted replicas are not counted by disk, so they must have been freed.
		if store.HasUnreadDisks() || getReplicaBytes(store.GetState(), number) > 0 || store.queuedOfflineCount.Load() != store.offlineCount.Load() {
			continue
		}
		err := store.updateDiskRows(func(update *indexUpdate, disks map[uint32]*pb.ExtentDisk) {
			delete(disks, number)
			store.unreplayedDisks.Delete(number)
			for _, prefix := range []byte{prefixLiveCount, prefixOpenSegment, prefixRecovered, prefixSegmentKey, prefixImport, prefixComplete, prefixGarbage} {
				update.DeleteRows(makeDiskRange(prefix, number))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// makeDiskRange returns the range of the keys that have prefix and a segment of the disk with this number.
func makeDiskRange(prefix byte, number uint32) (start, end []byte) {
	return rows.MakeKey(prefix, uint64(number)<<diskNumberShift), rows.MakeKey(prefix, uint64(number+1)<<diskNumberShift)
}
