package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

const (
	// maxPageLength limits the claims that one call returns.
	maxPageLength = 512
	// maxVisitedEntryCount limits the work of one call, whose extent group may have a small part of its shard's entries.
	maxVisitedEntryCount = 16 * maxPageLength
)

// ListLog returns the replicas of cursor.Group that were put or touched after cursor. It stops at
// the first entry that is younger than minAge. A cursor of an unknown incarnation lists from the start.
// The log of an extent group is a selection from that of its shard, so a split changes no row.
func (store *Store) ListLog(cursor *pb.ExtentLogCursor, minAge time.Duration) (*pb.ExtentLogPage, error) {
	group, lastSequence := block.DecodeGroup(cursor.Group, store.config.ShardCount), store.GetState().LastSequence
	next := &pb.ExtentLogCursor{Group: cursor.Group, Incarnation: store.identity.Incarnation, Sequence: lastSequence}
	page := &pb.ExtentLogPage{Cursor: next}
	start := min(store.resolveCursor(cursor), lastSequence)
	if start == lastSequence {
		return page, nil
	}
	shard, visitedCount := uint64(group.Index%store.config.ShardCount), 0
	err := rows.Visit(store.index, rows.MakeKey(prefixLog, shard, start+1), rows.MakeKey(prefixLog, shard, lastSequence+1), func(key []byte, entry *pb.ExtentLogEntry) bool {
		page.HasMore = len(page.Claims) == maxPageLength || visitedCount == maxVisitedEntryCount
		visitedCount++
		// The absolute value keeps a wall clock that was set back from blocking the log.
		if page.HasMore || clock.GetWallTime().Sub(time.Unix(0, entry.TimeNs)).Abs() < minAge {
			next.Sequence = rows.GetKeyValue(key, 1) - 1
			return false
		}
		if group.Contains(block.GetID(entry.Claim.Extent)) {
			page.Claims = append(page.Claims, entry.Claim)
		}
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

// GetCursor returns how far this store has copied the log of group at node.
func (store *Store) GetCursor(group, node uint32) (*pb.ExtentLogCursor, error) {
	cursor := &pb.ExtentLogCursor{Group: group}
	_, err := rows.Get(store.index, rows.MakeKey(prefixCursor, uint64(group), uint64(node)), cursor)
	return cursor, err
}

// SetCursor records the value for GetCursor. It never outlives an earlier update in a crash.
func (store *Store) SetCursor(node uint32, cursor *pb.ExtentLogCursor) error {
	return store.updateIndex(func(update *indexUpdate) {
		update.SetRow(rows.MakeKey(prefixCursor, uint64(cursor.Group), uint64(node)), cursor)
	})
}

// ResetCursors deletes the cursors that may have passed an extent of the group with this number, also those from before a split.
func (store *Store) ResetCursors(number uint32) error {
	group := block.DecodeGroup(number, store.config.ShardCount)
	return store.updateIndex(func(update *indexUpdate) {
		update.RecordError(rows.Visit(store.index, rows.MakeKey(prefixCursor), rows.MakeKey(prefixCursor+1), func(key []byte, cursor *pb.ExtentLogCursor) bool {
			if group.Overlaps(block.DecodeGroup(cursor.Group, store.config.ShardCount)) {
				update.DeleteRow(key)
			}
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

// VisitRepairs passes the claims of the extent group with this number in the repair queue to visit, in batches, until the first error.
func (store *Store) VisitRepairs(number uint32, batchLength int, visit func([]*pb.ExtentClaim) error) error {
	group := block.DecodeGroup(number, store.config.ShardCount)
	for start := rows.MakeKey(prefixRepair); start != nil; {
		var claims []*pb.ExtentClaim
		var next []byte
		err := rows.Visit(store.index, start, rows.MakeKey(prefixRepair+1), func(_ []byte, claim *pb.ExtentClaim) bool {
			if id := block.GetID(claim.Extent); len(claims) == batchLength {
				next = makeExtentKey(prefixRepair, id)
			} else if group.Contains(id) {
				claims = append(claims, claim)
			}
			return next == nil
		})
		if err == nil && len(claims) > 0 {
			err = visit(claims)
		}
		if err != nil {
			return err
		}
		start = next
	}
	return nil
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
