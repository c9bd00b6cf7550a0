package store

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

// maxReclaimCount limits the garbage rows that Reclaim holds in memory.
const maxReclaimCount = 4096

// maxPunchCount keeps one call of PunchHoles well below stalledCallAge.
const maxPunchCount = 128

// Audit is a compare-and-delete on replicas: begin it, ask for verdicts, then finish it.
type Audit struct {
	store *Store
	// Claims holds the stored claims of the replicas that existed when the audit began.
	Claims []*pb.ExtentClaim
	// unprotected holds the replicas that a verdict still applies to. It is guarded by updateMutex.
	unprotected map[block.ID]struct{}
}

// BeginAudit starts an audit of those extents of claims that the store has. The caller must call
// Finish, unless there is an error.
func (store *Store) BeginAudit(claims []*pb.ExtentClaim) (*Audit, error) {
	audit := &Audit{store: store, unprotected: map[block.ID]struct{}{}}
	err := store.updateIndex(func(update *indexUpdate) {
		for _, claim := range claims {
			id := block.GetID(claim.Extent)
			if replica := update.getReplica(id); replica != nil {
				audit.Claims = append(audit.Claims, replica.Claim)
				audit.unprotected[id] = struct{}{}
			}
		}
		if update.Err == nil {
			store.audits[audit] = struct{}{}
		}
	})
	return audit, err
}

// protectLocked exempts id from all audits in progress. It requires updateMutex.
func (store *Store) protectLocked(id block.ID) {
	for audit := range store.audits {
		delete(audit.unprotected, id)
	}
}

// AuditResult describes the effect of Audit.Finish.
type AuditResult struct {
	FreedCount, DemotedCount int
	// Kept lists the claims that had no FREE or CACHE verdict, or one that may be outdated.
	Kept []*pb.ExtentClaim
}

// Finish applies verdicts, which has one element per element of Claims.
func (audit *Audit) Finish(verdicts []pb.ExtentVerdict) (result AuditResult, err error) {
	err = audit.store.updateIndex(func(update *indexUpdate) {
		delete(audit.store.audits, audit)
		for index, verdict := range verdicts {
			id := block.GetID(audit.Claims[index].Extent)
			replica := update.getReplica(id)
			_, isUnprotected := audit.unprotected[id]
			switch {
			case replica == nil:
			case !isUnprotected || !IsRelease(verdict):
				result.Kept = append(result.Kept, replica.Claim)
			case verdict == pb.ExtentVerdict_EXTENT_VERDICT_FREE || replica.IsDamaged:
				update.freeReplica(replica)
				result.FreedCount++
			case !replica.IsDemoted:
				update.removeReplica(replica)
				replica.IsDemoted = true
				update.insertReplica(replica)
				result.DemotedCount++
			}
		}
	})
	return result, err
}

// IsRelease reports whether verdict ends the duty to keep a durable replica.
func IsRelease(verdict pb.ExtentVerdict) bool {
	return verdict == pb.ExtentVerdict_EXTENT_VERDICT_FREE || verdict == pb.ExtentVerdict_EXTENT_VERDICT_CACHE
}

// segmentGarbage is the part of a segment that no replica uses.
type segmentGarbage struct {
	segment uint64
	ranges  []ByteRange
	// isWhole is true if the segment is sealed, and has neither replicas nor bytes that an import has not parsed.
	isWhole bool
}

// Reclaim returns the disk space of freed replicas to the file system. It needs IsVerified: an index with lost rows
// could count a segment as empty. The disks work concurrently, and a slow one continues after the call.
func (store *Store) Reclaim() (err error) {
	store.reclaimMutex.Lock()
	defer store.reclaimMutex.Unlock()
	if !store.IsVerified() {
		return nil
	}
	hasGarbage, results := store.hasGarbage.Swap(false), map[*disk]<-chan error{}
	// The garbage of an offline disk waits for its return.
	for _, disk := range store.listOnlineDisks() {
		if hasGarbage {
			disk.hasGarbage.Store(true)
		}
		if disk.hasGarbage.Load() && !disk.isSlow() {
			results[disk] = store.startOnDisk(disk, func() error { return store.reclaimDisk(disk) })
		}
	}
	for disk, result := range results {
		err = errors.Join(err, disk.waitUnlessSlow(result))
	}
	return err
}

func (store *Store) reclaimDisk(disk *disk) error {
	disk.reclaimMutex.Lock()
	defer disk.reclaimMutex.Unlock()
	for disk.getFailure() == nil && disk.hasGarbage.Swap(false) {
		if err := store.checkDiskError(disk, store.reclaimBatch(disk)); err != nil {
			disk.hasGarbage.Store(true)
			return err
		}
	}
	return nil
}

func (store *Store) reclaimBatch(disk *disk) error {
	segments, err := store.listGarbage(disk)
	if err != nil || len(segments) == 0 {
		return err
	}
	if err := store.SyncIndex(); err != nil {
		return err
	}
	for _, garbage := range segments {
		if err := store.probeDisk(disk); err != nil {
			return err
		}
		if err := store.deallocateGarbage(disk, garbage); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return store.updateIndex(func(update *indexUpdate) {
		for _, garbage := range segments {
			for _, hole := range garbage.ranges {
				update.DeleteRow(rows.MakeKey(prefixGarbage, garbage.segment, uint64(hole.Offset)))
			}
			if garbage.isWhole {
				update.DeleteRow(rows.MakeKey(prefixLiveCount, garbage.segment))
			}
		}
	})
}

func (store *Store) listGarbage(disk *disk) ([]*segmentGarbage, error) {
	snapshot := store.index.NewSnapshot()
	defer snapshot.Close()
	var segments []*segmentGarbage
	rowCount := 0
	start, end := makeDiskRange(prefixGarbage, disk.number)
	err := rows.Visit(snapshot, start, end, func(key []byte, length *rows.Number) bool {
		segment := rows.GetKeyValue(key, 0)
		if segment == disk.scannedSegment {
			return true
		}
		if len(segments) == 0 || segments[len(segments)-1].segment != segment {
			segments = append(segments, &segmentGarbage{segment: segment})
		}
		last := segments[len(segments)-1]
		last.ranges = append(last.ranges, ByteRange{int64(rows.GetKeyValue(key, 1)), int64(*length)})
		rowCount++
		return rowCount < maxReclaimCount
	})
	if rowCount == maxReclaimCount {
		disk.hasGarbage.Store(true)
	}
	for _, garbage := range segments {
		var liveCount rows.Number
		_, liveErr := rows.Get(snapshot, rows.MakeKey(prefixLiveCount, garbage.segment), &liveCount)
		isOpen, openErr := rows.Get(snapshot, rows.MakeKey(prefixOpenSegment, garbage.segment), new(rows.Number))
		garbage.isWhole = liveCount == 0 && !isOpen
		err = errors.Join(err, liveErr, openErr)
	}
	return segments, err
}

func (store *Store) deallocateGarbage(disk *disk, garbage *segmentGarbage) error {
	fileSystem, path := disk.fileSystem, store.getSegmentPath(garbage.segment)
	if garbage.isWhole {
		defer disk.calls.beginCall()()
		if err := fileSystem.Remove(path); err != nil {
			return err
		}
		return syncDirectory(fileSystem, store.getSegmentDirectory(disk.directory))
	}
	var holes []ByteRange
	for _, hole := range garbage.ranges {
		if last := len(holes) - 1; last >= 0 && holes[last].Offset+holes[last].Length == hole.Offset {
			holes[last].Length += hole.Length
		} else if hole.Length > 0 {
			holes = append(holes, hole)
		}
	}
	for chunk := range slices.Chunk(holes, maxPunchCount) {
		if err := disk.runCall(func() error { return fileSystem.PunchHoles(path, chunk) }); err != nil {
			return err
		}
	}
	return nil
}
