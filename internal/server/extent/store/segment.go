package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

// A record is a little-endian uint32 length and CRC-32 of an ExtentRecordHeader, that header, and the
// bytes of the extent. Records are aligned, so appending or punching one never rewrites a page of another.
const (
	recordAlignment    = 4096
	headerPrefixLength = 8
)

// errInvalidRecord means that no complete record starts at an offset.
var errInvalidRecord = errors.New("invalid record")

func alignLength(length int64) int64 { return (length + recordAlignment - 1) &^ (recordAlignment - 1) }

func getRecordLength(replica *pb.ExtentReplica) int64 {
	return alignLength(int64(replica.HeaderLength) + int64(replica.Claim.Extent.Length))
}

// getDataEnd returns the offset in its segment that follows the last byte of replica.
func getDataEnd(replica *pb.ExtentReplica) int64 {
	return replica.RecordOffset + int64(replica.HeaderLength) + int64(replica.Claim.Extent.Length)
}

func (store *Store) getSegmentDirectory(diskDirectory string) string {
	return store.config.FileSystem.PathJoin(diskDirectory, "segments")
}

// getSegmentPath requires that the disk of segment has been attached.
func (store *Store) getSegmentPath(segment uint64) string {
	return store.config.FileSystem.PathJoin(store.getSegmentDirectory(store.getDisk(getDiskNumber(segment)).directory), fmt.Sprintf("%012d", segment))
}

func encodeHeader(header *pb.ExtentRecordHeader) ([]byte, error) {
	encoded := make([]byte, headerPrefixLength+header.SizeVT())
	_, err := header.MarshalToVT(encoded[headerPrefixLength:])
	binary.LittleEndian.PutUint32(encoded, uint32(len(encoded)-headerPrefixLength))
	binary.LittleEndian.PutUint32(encoded[4:], crc32.ChecksumIEEE(encoded[headerPrefixLength:]))
	return encoded, err
}

// readRecord returns the row for the record at offset, or errInvalidRecord if it is incomplete.
func readRecord(file io.ReaderAt, segment uint64, offset int64) (*pb.ExtentReplica, error) {
	replica, _, err := readHeader(file, segment, offset)
	if err != nil {
		return nil, err
	}
	return replica, verifyRecord(file, replica)
}

// readHeader is readRecord without the verification of the data. It also returns ExtentRecordHeader.segment_key.
func readHeader(file io.ReaderAt, segment uint64, offset int64) (replica *pb.ExtentReplica, key uint64, err error) {
	page := make([]byte, recordAlignment)
	if _, err := file.ReadAt(page, offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, 0, err
	}
	headerLength := headerPrefixLength + int64(binary.LittleEndian.Uint32(page))
	if headerLength > recordAlignment {
		return nil, 0, errInvalidRecord
	}
	encoded, header := page[headerPrefixLength:headerLength], &pb.ExtentRecordHeader{}
	if crc32.ChecksumIEEE(encoded) != binary.LittleEndian.Uint32(page[4:]) || header.UnmarshalVT(encoded) != nil {
		return nil, 0, errInvalidRecord
	}
	length := header.GetClaim().GetExtent().GetLength()
	if length == 0 || length > fragment.MaxExtentLength || len(header.Checksums) != int(block.GetCoveringRange(0, length).End) {
		return nil, 0, errInvalidRecord
	}
	return &pb.ExtentReplica{
		Claim: header.Claim, Checksums: header.Checksums,
		Segment: segment, RecordOffset: offset, HeaderLength: uint32(headerLength),
	}, header.SegmentKey, nil
}

// verifyRecord returns errInvalidRecord if the data of replica is incomplete or fails its checksums.
func verifyRecord(file io.ReaderAt, replica *pb.ExtentReplica) error {
	length := replica.Claim.Extent.Length
	err := readBlocks(file, replica, block.NewEmptyRun(block.GetCoveringRange(0, length), make([]byte, length)))
	if errors.Is(err, block.ErrCorrupt) {
		return errInvalidRecord
	}
	return err
}

// readBlocks fills run from the record of replica and verifies it.
func readBlocks(file io.ReaderAt, replica *pb.ExtentReplica, run block.Run) error {
	blocks := run.GetRange()
	length, err := file.ReadAt(run.Data, replica.RecordOffset+int64(replica.HeaderLength)+blocks.GetOffset())
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	run.Data = run.Data[:length]
	copy(run.Checksums, replica.Checksums[blocks.First:])
	return run.Verify(replica.Claim.Extent, blocks)
}

// allocateSegment returns the ID of a new segment of disk, once the rows that addRows sets for it are durable.
func (store *Store) allocateSegment(disk *disk, addRows func(update *indexUpdate, segment uint64)) (segment uint64, err error) {
	if err := store.probeDisk(disk); err != nil {
		return 0, err
	}
	err = store.updateIndex(func(update *indexUpdate) {
		update.state.LastSegment++
		segment = uint64(disk.number)<<diskNumberShift | update.state.LastSegment
		addRows(update, segment)
	})
	if err == nil {
		err = store.SyncIndex()
	}
	return segment, err
}

// createSegment returns a new empty segment of disk, which Open would replay. key is its ExtentRecordHeader.segment_key.
func (store *Store) createSegment(disk *disk, key uint64) (segment uint64, file vfs.File, err error) {
	if segment, err = store.allocateSegment(disk, func(update *indexUpdate, segment uint64) {
		update.SetRow(rows.MakeKey(prefixOpenSegment, segment), rows.Number(0))
		update.SetRow(rows.MakeKey(prefixSegmentKey, segment), rows.Number(key))
	}); err != nil {
		return 0, nil, err
	}
	defer disk.calls.beginCall()()
	if file, err = disk.fileSystem.Create(store.getSegmentPath(segment), vfs.WriteCategoryUnspecified); err != nil {
		return 0, nil, errors.Join(err, store.sealSegment(segment, 0))
	}
	if err := syncDirectory(disk.fileSystem, store.getSegmentDirectory(disk.directory)); err != nil {
		return 0, nil, errors.Join(err, file.Close(), store.sealSegment(segment, 0))
	}
	return segment, file, nil
}

// indexRecords adds consecutive fsynced records of one open segment to the index. A record
// replaces an earlier one of the same extent.
func (store *Store) indexRecords(disk *disk, replicas []*pb.ExtentReplica) error {
	return store.updateIndex(func(update *indexUpdate) {
		update.addRecords(disk, replicas)
		last := replicas[len(replicas)-1]
		update.SetRow(rows.MakeKey(prefixOpenSegment, last.Segment), rows.Number(last.RecordOffset+getRecordLength(last)))
	})
}

func (update *indexUpdate) addRecords(disk *disk, replicas []*pb.ExtentReplica) {
	if err := disk.getFailure(); err != nil {
		update.RecordError(err)
		return
	}
	for _, replica := range replicas {
		id := block.GetID(replica.Claim.Extent)
		if previous := update.getReplica(id); previous != nil {
			replica.Claim = selectClaim(previous.Claim, replica.Claim)
			update.freeReplica(previous)
		}
		update.insertReplica(replica)
		update.store.protectLocked(id)
	}
	update.addLiveCount(replicas[0].Segment, len(replicas))
}

// sealSegment closes a segment whose records end at length. Any bytes after it are garbage.
func (store *Store) sealSegment(segment uint64, length int64) error {
	var fileLength int64
	if info, err := store.config.FileSystem.Stat(store.getSegmentPath(segment)); err == nil {
		fileLength = alignLength(info.Size())
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return store.updateIndex(func(update *indexUpdate) {
		update.DeleteRow(rows.MakeKey(prefixOpenSegment, segment))
		if !update.GetRow(rows.MakeKey(prefixRecovered, segment), new(rows.Number)) {
			update.DeleteRow(rows.MakeKey(prefixSegmentKey, segment))
		}
		// An empty range also makes Reclaim check whether the segment has any replica left.
		update.addGarbage(segment, ByteRange{length, max(0, fileLength-length)})
	})
}

// recoverSegments indexes the records that were written to disk before a crash or its failure.
func (store *Store) recoverSegments(disk *disk) error {
	if err := store.reopenReturnedSegments(disk); err != nil {
		return err
	}
	if err := store.replayOpenSegments(disk); err != nil {
		return err
	}
	store.unreplayedDisks.Delete(disk.number)
	return nil
}

// reopenReturnedSegments makes replayOpenSegments continue each recovered segment that has a record after its indexed length.
//
// A truncated or absent file cannot be told from one whose later writes a power loss has prevented, so a start on an incomplete
// copy seals the segment too early. The row of a recovered segment therefore outlasts even the removal of its file.
func (store *Store) reopenReturnedSegments(disk *disk) error {
	start, end := makeDiskRange(prefixRecovered, disk.number)
	var reopenErr error
	err := rows.Visit(store.index, start, end, func(key []byte, indexedLength *rows.Number) bool {
		reopenErr = store.reopenSegment(rows.GetKeyValue(key, 0), int64(*indexedLength))
		return reopenErr == nil
	})
	return errors.Join(err, reopenErr)
}

func (store *Store) reopenSegment(segment uint64, indexedLength int64) error {
	file, err := store.config.FileSystem.Open(store.getSegmentPath(segment))
	if err == nil {
		defer file.Close()
		_, err = readRecord(file, segment, indexedLength)
	}
	if errors.Is(err, errInvalidRecord) || isMediumError(err) {
		return nil
	}
	if err != nil {
		return err
	}
	return store.updateIndex(func(update *indexUpdate) {
		// Reclaim would deallocate the start of the returned records.
		update.DeleteRow(rows.MakeKey(prefixGarbage, segment, uint64(indexedLength)))
		update.SetRow(rows.MakeKey(prefixOpenSegment, segment), rows.Number(indexedLength))
	})
}

// replayOpenSegments indexes the last records of the segments that a crash has left open, and seals them as recovered.
func (store *Store) replayOpenSegments(disk *disk) error {
	start, end := makeDiskRange(prefixOpenSegment, disk.number)
	var replayErr error
	err := rows.Visit(store.index, start, end, func(key []byte, indexedLength *rows.Number) bool {
		replayErr = store.recoverSegment(rows.GetKeyValue(key, 0), int64(*indexedLength))
		return replayErr == nil
	})
	return errors.Join(err, replayErr)
}

func (store *Store) recoverSegment(segment uint64, indexedLength int64) error {
	_, err := store.config.FileSystem.Stat(store.getSegmentPath(segment))
	if err == nil {
		indexedLength, err = store.replaySegment(segment, indexedLength)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = store.updateIndex(func(update *indexUpdate) {
		update.SetRow(rows.MakeKey(prefixRecovered, segment), rows.Number(indexedLength))
	})
	if err != nil {
		return err
	}
	return store.sealSegment(segment, indexedLength)
}

// replaySegment indexes the intact records from offset on and returns their end. It continues after a damaged record, since later ones
// may have been acknowledged. It omits that record, which cannot be told from a write that the crash has interrupted.
func (store *Store) replaySegment(segment uint64, offset int64) (int64, error) {
	disk := store.getDisk(getDiskNumber(segment))
	file, err := disk.fileSystem.OpenReadWrite(store.getSegmentPath(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	// After a crash of only the process, or a failed sync, complete records may exist only in the page cache.
	info, err := file.Stat()
	if err == nil {
		err = diskio.RewriteRange(file, offset, max(0, info.Size()-offset))
	}
	if err := errors.Join(err, file.SyncData()); err != nil {
		return 0, err
	}
	var key rows.Number
	if _, err := rows.Get(store.index, rows.MakeKey(prefixSegmentKey, segment), &key); err != nil {
		return 0, err
	}
	scanner := &segmentScanner{file: file, segment: segment, fileLength: info.Size()}
	if key != 0 {
		scanner.key = new(uint64(key))
	}
	err = scanner.visitRecords(offset, func(replica *pb.ExtentReplica) error {
		if replica.IsDamaged || scanner.readErr != nil { // The next replay must start before a read that has failed.
			return scanner.readErr
		}
		offset = replica.RecordOffset + getRecordLength(replica)
		return store.indexRecords(disk, []*pb.ExtentReplica{replica})
	})
	return offset, errors.Join(err, scanner.readErr)
}
