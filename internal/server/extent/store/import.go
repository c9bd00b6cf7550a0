package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

// importSegments indexes the segments of disk that the index lacks, once after each attachment. So the loss of the index, or its
// restore from a backup, costs no replica. The sweep collects the imported replicas that had been freed.
//
// A segment has a row of prefixImport until all its bytes have been parsed. Each attachment resumes at the offset in that row.
// The row counts as one replica in the segment's live count, so no program deletes the file, even one that ignores the row.
func (store *Store) importSegments(ctx context.Context, disk *disk) error {
	if disk.isImported.Load() || !store.IsVerified() {
		return nil
	}
	names, err := disk.fileSystem.List(store.getSegmentDirectory(disk.directory))
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		segment, parseErr := strconv.ParseUint(name, 10, 64)
		if parseErr != nil {
			continue
		}
		isIndexed, err := store.isSegmentIndexed(disk, segment)
		if err == nil && !isIndexed {
			segment, err = store.adoptSegment(disk, name)
		}
		if err == nil {
			err = store.resumeImport(ctx, disk, segment)
		}
		if err := errors.Join(err, ctx.Err(), disk.getFailure()); err != nil {
			return err
		}
	}
	disk.isImported.Store(true)
	return nil
}

// isSegmentIndexed reads the rows in the order in which a segment leaves them: it has its live count before it is sealed.
func (store *Store) isSegmentIndexed(disk *disk, segment uint64) (bool, error) {
	if getDiskNumber(segment) != disk.number {
		return false, nil
	}
	for _, prefix := range []byte{prefixOpenSegment, prefixLiveCount} {
		if isFound, err := rows.Get(store.index, rows.MakeKey(prefix, segment), new(rows.Number)); isFound || err != nil {
			return isFound, err
		}
	}
	return false, nil
}

// adoptSegment gives the file with this name a new ID, which no replica can name.
func (store *Store) adoptSegment(disk *disk, name string) (segment uint64, err error) {
	if segment, err = store.allocateSegment(disk, func(update *indexUpdate, segment uint64) {
		update.SetRow(rows.MakeKey(prefixImport, segment), rows.Number(0))
		update.addLiveCount(segment, 1)
	}); err != nil {
		return 0, err
	}
	err = disk.fileSystem.Rename(disk.fileSystem.PathJoin(store.getSegmentDirectory(disk.directory), name), store.getSegmentPath(segment))
	if errors.Is(err, fs.ErrNotExist) { // Reclaim has removed it.
		return segment, store.updateIndex(func(update *indexUpdate) {
			update.DeleteRow(rows.MakeKey(prefixImport, segment))
			update.DeleteRow(rows.MakeKey(prefixLiveCount, segment))
		})
	}
	return segment, err
}

// resumeImport indexes the records of segment that no earlier import has reached.
func (store *Store) resumeImport(ctx context.Context, disk *disk, segment uint64) error {
	var offset rows.Number
	importKey := rows.MakeKey(prefixImport, segment)
	if isFound, err := rows.Get(store.index, importKey, &offset); !isFound {
		return err
	}
	file, err := disk.fileSystem.OpenReadWrite(store.getSegmentPath(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err := errors.Join(err, file.SyncData(), syncDirectory(disk.fileSystem, store.getSegmentDirectory(disk.directory))); err != nil {
		return err
	}
	store.setScannedSegment(disk, segment)
	defer store.setScannedSegment(disk, 0)
	scanner := &segmentScanner{file: file, segment: segment, fileLength: info.Size()}
	err = scanner.visitRecords(int64(offset), func(replica *pb.ExtentReplica) error {
		record := ByteRange{replica.RecordOffset, getRecordLength(replica)}
		disk.fileSystem.DropCachedPages(file, record)
		return errors.Join(ctx.Err(), store.updateIndex(func(update *indexUpdate) {
			if scanner.hasUnparsedPages = !update.importRecord(disk, replica) || scanner.hasUnparsedPages; !scanner.hasUnparsedPages {
				update.SetRow(importKey, rows.Number(record.Offset+record.Length))
			}
		}))
	})
	if err != nil {
		return err
	}
	if scanner.hasUnparsedPages {
		store.config.Logger.Warn("an imported segment has damaged or unreadable bytes, which the node keeps", "segment", store.getSegmentPath(segment))
		return store.probeDisk(disk)
	}
	return store.updateIndex(func(update *indexUpdate) {
		update.DeleteRow(importKey)
		update.addLiveCount(segment, -1)
		update.addGarbage(segment, ByteRange{alignLength(info.Size()), 0}) // As in sealSegment.
	})
}

// setScannedSegment returns when Reclaim no longer works on segment. A record that is freed during its scan thus keeps its garbage row.
func (store *Store) setScannedSegment(disk *disk, segment uint64) {
	disk.reclaimMutex.Lock()
	defer disk.reclaimMutex.Unlock()
	disk.scannedSegment = segment
	store.hasGarbage.Store(true)
}

// importRecord indexes replica, or makes it garbage if the store has a durable one. It returns false if it has done neither.
func (update *indexUpdate) importRecord(disk *disk, replica *pb.ExtentReplica) (isSettled bool) {
	id := block.GetID(replica.Claim.Extent)
	previous := update.getReplica(id)
	switch {
	case previous.GetSegment() == replica.Segment && previous.GetRecordOffset() == replica.RecordOffset:
	case update.GetRow(rows.MakeKey(prefixGarbage, replica.Segment, uint64(replica.RecordOffset)), new(rows.Number)):
	case IsDurable(previous):
		update.addGarbage(replica.Segment, ByteRange{replica.RecordOffset, getRecordLength(replica)})
	case previous != nil && replica.IsDamaged: // The other replica may be intact, on an offline disk.
		return false
	default:
		if update.addRecords(disk, []*pb.ExtentReplica{replica}); replica.IsDamaged {
			update.SetRow(makeExtentKey(prefixRepair, id), replica.Claim)
		}
	}
	return true
}
