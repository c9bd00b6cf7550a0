package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

// maxPageLength limits the claims that one call returns.
const maxPageLength = 512

// ListLog returns the replicas of cursor.Shard that were put or touched after cursor. It stops at
// the first entry that is younger than minAge. A cursor of an unknown incarnation lists from the start.
func (store *Store) ListLog(cursor *pb.ExtentLogCursor, minAge time.Duration) (*pb.ExtentLogPage, error) {
	shard, lastSequence := uint64(cursor.Shard), store.GetState().LastSequence
	next := &pb.ExtentLogCursor{Shard: cursor.Shard, Incarnation: store.identity.Incarnation, Sequence: lastSequence}
	page := &pb.ExtentLogPage{Cursor: next}
	start := min(store.resolveCursor(cursor), lastSequence)
	if start == lastSequence {
		return page, nil
	}
	err := rows.Visit(store.index, rows.MakeKey(prefixLog, shard, start+1), rows.MakeKey(prefixLog, shard, lastSequence+1), func(key []byte, entry *pb.ExtentLogEntry) bool {
		page.HasMore = len(page.Claims) == maxPageLength
		// The absolute value keeps a wall clock that was set back from blocking the log.
		if page.HasMore || clock.GetWallTime().Sub(time.Unix(0, entry.TimeNs)).Abs() < minAge {
			next.Sequence = rows.GetKeyValue(key, 1) - 1
			return false
		}
		page.Claims = append(page.Claims, entry.Claim)
		return true
	})
	if pebble.IsCorruptionError(err) {
		return page, store.listRebuiltLog(page, start)
	}
	return page, err
}

// resolveCursor returns the sequence number up to which the holder of cursor has seen the current log.
func (store *Store) resolveCursor(cursor *pb.ExtentLogCursor) uint64 {
	if cursor.Incarnation == store.identity.Incarnation {
		return cursor.Sequence
	}
	for _, ancestor := range store.identity.Ancestors {
		if ancestor.Incarnation == cursor.Incarnation {
			return min(cursor.Sequence, ancestor.Sequence)
		}
	}
	return 0
}

// GetCursor returns how far this store has copied the log of shard at node.
func (store *Store) GetCursor(shard, node uint32) (*pb.ExtentLogCursor, error) {
	cursor := &pb.ExtentLogCursor{Shard: shard}
	_, err := rows.Get(store.index, rows.MakeKey(prefixCursor, uint64(shard), uint64(node)), cursor)
	return cursor, err
}

// SetCursor records the value for GetCursor. It never outlives an earlier update in a crash.
func (store *Store) SetCursor(node uint32, cursor *pb.ExtentLogCursor) error {
	return store.updateIndex(func(update *indexUpdate) {
		update.SetRow(rows.MakeKey(prefixCursor, uint64(cursor.Shard), uint64(node)), cursor)
	})
}

// ResetCursors deletes the cursors of shard.
func (store *Store) ResetCursors(shard uint32) error {
	return store.updateIndex(func(update *indexUpdate) {
		start, end := rows.MakeKey(prefixCursor, uint64(shard)), rows.MakeKey(prefixCursor, uint64(shard)+1)
		update.RecordError(rows.Visit(store.index, start, end, func(key []byte, _ *pb.ExtentLogCursor) bool {
			update.DeleteRow(key)
			return true
		}))
	})
}

// GetCatchUps returns the last value of SetCatchUps, or nil.
func (store *Store) GetCatchUps() (*pb.ExtentCatchUps, error) {
	catchUps := &pb.ExtentCatchUps{}
	if isFound, err := rows.Get(store.index, []byte{prefixCatchUps}, catchUps); !isFound {
		return nil, err
	}
	return catchUps, nil
}

// SetCatchUps makes catchUps and all earlier updates durable.
func (store *Store) SetCatchUps(catchUps *pb.ExtentCatchUps) error {
	if err := store.updateIndex(func(update *indexUpdate) { update.SetRow([]byte{prefixCatchUps}, catchUps) }); err != nil {
		return err
	}
	return store.SyncIndex()
}

// QueueRepair records that the store lacks a good replica of claim.
func (store *Store) QueueRepair(claim *pb.ExtentClaim) error {
	return store.updateIndex(func(update *indexUpdate) {
		update.SetRow(makeExtentKey(prefixRepair, block.GetID(claim.Extent)), claim)
	})
}

// ListRepairs returns the first maxCount extents of the repair queue.
func (store *Store) ListRepairs(maxCount int) (ids []block.ID, err error) {
	err = rows.Visit(store.index, rows.MakeKey(prefixRepair), rows.MakeKey(prefixRepair+1), func(_ []byte, claim *pb.ExtentClaim) bool {
		ids = append(ids, block.GetID(claim.Extent))
		return len(ids) < maxCount
	})
	return ids, err
}

// FinishRepair removes id from the repair queue, unless its replica is damaged.
func (store *Store) FinishRepair(id block.ID) error {
	return store.updateIndex(func(update *indexUpdate) {
		if !update.getReplica(id).GetIsDamaged() {
			update.DeleteRow(makeExtentKey(prefixRepair, id))
		}
	})
}

// Scan names a cyclic iteration whose position survives restarts. Each has one user at a time.
type Scan uint64

// The values of Scan are stored on disk.
const (
	// ScanSweep and ScanScrub visit every replica.
	ScanSweep Scan = 1
	ScanScrub Scan = 2
	// ScanRepair visits the repair queue.
	ScanRepair Scan = 3
	// ScanSpace visits every replica.
	ScanSpace Scan = 4
)

// ScanClaims returns the next maxCount claims of scan. It returns fewer at the end of a cycle.
func (store *Store) ScanClaims(scan Scan, maxCount int) (claims []*pb.ExtentClaim, err error) {
	positionKey, position := rows.MakeKey(prefixScan, uint64(scan)), &pb.Extent{}
	hasPosition, err := rows.Get(store.index, positionKey, position)
	if err != nil {
		return nil, err
	}
	var next *pb.Extent
	addClaim := func(_ []byte, claim *pb.ExtentClaim) bool {
		if len(claims) == maxCount {
			next = claim.Extent
			return false
		}
		claims = append(claims, claim)
		return true
	}
	if start := block.GetID(position); scan == ScanRepair {
		err = rows.Visit(store.index, makeExtentKey(prefixRepair, start), rows.MakeKey(prefixRepair+1), addClaim)
	} else {
		err = rows.Visit(store.index, makeExtentKey(prefixReplica, start), rows.MakeKey(prefixReplica+1), func(key []byte, replica *pb.ExtentReplica) bool {
			return addClaim(key, replica.Claim)
		})
	}
	if err != nil {
		return nil, err
	}
	return claims, store.updateIndex(func(update *indexUpdate) {
		if next != nil {
			update.SetRow(positionKey, next)
		} else if hasPosition {
			update.DeleteRow(positionKey)
		}
	})
}
