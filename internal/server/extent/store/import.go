package store

import (
	"context"
	"errors"
	"io"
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
func (store *Store) importSegments(ctx context.Context, slot *diskSlot, disk *disk) error {
	if !slot.needsImport || !store.IsVerified() {
		return nil
	}
	fileSystem, directory := store.config.DiskFileSystem, store.getSegmentDirectory(disk.directory)
	names, err := fileSystem.List(directory)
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
			err = store.importSegment(disk, fileSystem.PathJoin(directory, name))
		}
		if err := errors.Join(err, ctx.Err(), disk.getFailure()); err != nil {
			return err
		}
	}
	slot.needsImport = false
	return nil
}

// isSegmentIndexed reads the rows in the order in which a lane leaves them: a segment has its live count before it is sealed.
func (store *Store) isSegmentIndexed(disk *disk, segment uint64) (bool, error) {
	isOpen, openErr := rows.Get(store.index, rows.MakeKey(prefixOpenSegment, segment), new(rows.Number))
	hasLiveCount, liveErr := rows.Get(store.index, rows.MakeKey(prefixLiveCount, segment), new(rows.Number))
	return getDiskNumber(segment) == disk.number && (isOpen || hasLiveCount), errors.Join(openErr, liveErr)
}

// importSegment gives the file at path a new ID, which no row can name. After a crash, Open replays it only up to its next hole.
func (store *Store) importSegment(disk *disk, path string) error {
	if err := store.probeDisk(disk); err != nil {
		return err
	}
	segment, err := store.allocateSegment(disk)
	if err != nil {
		return err
	}
	fileSystem := store.config.DiskFileSystem
	if err := fileSystem.Rename(path, store.getSegmentPath(segment)); errors.Is(err, fs.ErrNotExist) { // Reclaim has removed it.
		return store.sealSegment(segment, 0)
	} else if err != nil {
		return err
	}
	file, err := fileSystem.OpenReadWrite(store.getSegmentPath(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := errors.Join(file.SyncData(), syncDirectory(fileSystem, store.getSegmentDirectory(disk.directory))); err != nil {
		return err
	}
	length, err := store.importRecords(disk, file, segment)
	if err != nil {
		return err
	}
	return store.sealSegment(segment, length)
}

// importRecords returns the end of the valid records. It skips holes, and stops at anything else that is no record, because user data may follow.
func (store *Store) importRecords(disk *disk, file vfs.File, segment uint64) (offset int64, err error) {
	for {
		if offset, err = skipHole(file, offset); err != nil {
			return 0, err
		}
		replica, err := readRecord(file, segment, offset)
		if errors.Is(err, errInvalidRecord) {
			return offset, nil
		}
		if err == nil {
			err = store.importRecord(disk, replica)
		}
		if err != nil {
			return 0, err
		}
		store.config.DiskFileSystem.DropCachedPages(file, ByteRange{offset, getRecordLength(replica)})
		offset += getRecordLength(replica)
	}
}

// importRecord makes replica garbage if the store has another good one.
func (store *Store) importRecord(disk *disk, replica *pb.ExtentReplica) error {
	return store.updateIndex(func(update *indexUpdate) {
		if previous := update.getReplica(block.GetID(replica.Claim.Extent)); previous == nil || previous.IsDamaged {
			update.addRecords(disk, []*pb.ExtentReplica{replica})
			return
		}
		update.addGarbage(replica.Segment, ByteRange{replica.RecordOffset, getRecordLength(replica)})
		update.SetRow(rows.MakeKey(prefixOpenSegment, replica.Segment), rows.Number(replica.RecordOffset+getRecordLength(replica)))
	})
}

// skipHole returns the offset of the first page from offset on that is not all zeros, or the end of file.
func skipHole(file io.ReaderAt, offset int64) (int64, error) {
	for page := make([]byte, recordAlignment); ; offset += recordAlignment {
		length, err := file.ReadAt(page, offset)
		if errors.Is(err, io.EOF) {
			return offset, nil
		}
		if err != nil || slices.ContainsFunc(page[:length], func(value byte) bool { return value != 0 }) {
			return offset, err
		}
	}
}
