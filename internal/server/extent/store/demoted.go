package store

import (
	"fmt"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

// Demoted replicas are in two eviction queues, least recently used first. isReused selects that of the
// replicas that have been read since their demotion.
func getEvictionPrefix(isReused bool) byte {
	if isReused {
		return prefixReused
	}
	return prefixEviction
}

// GetDemotedBytes returns the size of an eviction queue.
func (store *Store) GetDemotedBytes(isReused bool) int64 {
	state := store.GetState()
	if isReused {
		return state.ReusedBytes
	}
	return state.DemotedBytes - state.ReusedBytes
}

// RecordUse moves id to the end of the queue of reused replicas, if it is demoted.
func (store *Store) RecordUse(id block.ID) error {
	return store.updateIndex(func(update *indexUpdate) {
		if replica := update.getReplica(id); replica.GetIsDemoted() && !replica.IsDamaged {
			update.removeReplica(replica)
			replica.IsReused = true
			update.insertReplica(replica)
		}
	})
}

// GetOldestDemoted returns the time since the demotion or the last use of the first replica of a queue.
func (store *Store) GetOldestDemoted(isReused bool) (age time.Duration, isFound bool, err error) {
	err = store.updateIndex(func(update *indexUpdate) {
		if oldest := update.findOldestDemoted(isReused); oldest != nil {
			age, isFound = clock.GetWallTime().Sub(time.Unix(0, oldest.TimeNs)), true
		}
	})
	return age, isFound, err
}

// EvictOldestDemoted frees the first replica of a queue, if there is one. Its space returns with Reclaim.
func (store *Store) EvictOldestDemoted(isReused bool) error {
	return store.updateIndex(func(update *indexUpdate) {
		oldest := update.findOldestDemoted(isReused)
		if oldest == nil {
			return
		}
		if replica := update.getReplica(block.GetID(oldest.Claim.Extent)); replica != nil {
			update.freeReplica(replica)
		} else {
			update.RecordError(fmt.Errorf("the eviction queue has extent %v, but the index has not", block.GetID(oldest.Claim.Extent)))
		}
	})
}

func (update *indexUpdate) findOldestDemoted(isReused bool) (oldest *pb.ExtentLogEntry) {
	store, prefix := update.store, getEvictionPrefix(isReused)
	update.RecordError(rows.Visit(store.index, rows.MakeKey(prefix, store.evictionStarts[prefix]), rows.MakeKey(prefix+1), func(key []byte, entry *pb.ExtentLogEntry) bool {
		oldest, store.evictionStarts[prefix] = entry, rows.GetKeyValue(key, 0)
		return false
	}))
	return oldest
}
