package store

import (
	"errors"
	"io"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// segmentScanner finds the records of a segment without the index. It examines every page outside of a record, so damage costs
// only the records that it touches.
type segmentScanner struct {
	file       io.ReaderAt
	segment    uint64
	fileLength int64
	// key, if not nil, is ExtentRecordHeader.segment_key. A record with another one is user data in a record whose header is damaged.
	key *uint64
	// hasUnparsedPages is set at the first page that is unreadable, or is neither a hole nor part of a record.
	hasUnparsedPages bool
	// readErr is the first medium error. The scan has treated those bytes as damaged.
	readErr error
}

// visitRecords passes the records from offset on to visit. One whose data is unreadable or fails its checksums has IsDamaged.
func (scanner *segmentScanner) visitRecords(offset int64, visit func(*pb.ExtentReplica) error) error {
	for offset < scanner.fileLength {
		replica, err := scanner.readCandidate(offset)
		if err == nil && replica.GetIsDamaged() {
			replica, err = scanner.confirmDamagedRecord(replica)
		}
		if err != nil {
			return err
		}
		if replica == nil {
			scanner.hasUnparsedPages = scanner.hasUnparsedPages || scanner.readErr != nil || !isHole(scanner.file, offset)
			offset += recordAlignment
			continue
		}
		offset += getRecordLength(replica)
		if err := visit(replica); err != nil {
			return err
		}
	}
	return nil
}

// readCandidate returns nil if the page at offset has no header of this segment.
func (scanner *segmentScanner) readCandidate(offset int64) (*pb.ExtentReplica, error) {
	replica, key, err := readHeader(scanner.file, scanner.segment, offset)
	if scanner.isDamage(err) || err == nil && scanner.key != nil && key != *scanner.key {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if offset == 0 { // No user data can be there.
		scanner.key = &key
	}
	err = verifyRecord(scanner.file, replica)
	if replica.IsDamaged = scanner.isDamage(err); replica.IsDamaged {
		return replica, nil
	}
	return replica, err
}

// confirmDamagedRecord returns nil if an intact record starts inside of damaged. Its header may then be user data, whose length means nothing.
func (scanner *segmentScanner) confirmDamagedRecord(damaged *pb.ExtentReplica) (*pb.ExtentReplica, error) {
	for offset := damaged.RecordOffset + recordAlignment; offset < min(getDataEnd(damaged), scanner.fileLength); offset += recordAlignment {
		if inner, err := scanner.readCandidate(offset); err != nil || inner != nil && !inner.IsDamaged {
			return nil, err
		}
	}
	return damaged, nil
}

func (scanner *segmentScanner) isDamage(err error) bool {
	if isMediumError(err) && scanner.readErr == nil {
		scanner.readErr = err
	}
	return errors.Is(err, errInvalidRecord) || isMediumError(err)
}

// isHole reports whether the page at offset is readable and all zeros.
func isHole(file io.ReaderAt, offset int64) bool {
	page := make([]byte, recordAlignment)
	_, err := file.ReadAt(page, offset)
	return (err == nil || errors.Is(err, io.EOF)) && !slices.ContainsFunc(page, func(value byte) bool { return value != 0 })
}
