package store

import (
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/guhl-pictures/roamfs/internal/extent/block"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

// putFile stores an extent as the only record of a new file. It needs two serial fsyncs: the file
// together with its directory, and then the index. A crash between them leaks the file.
func (store *Store) putFile(claim *pb.ExtentClaim, run block.Run) error {
	header, err := encodeHeader(&pb.ExtentRecordHeader{Claim: claim, Checksums: run.Checksums})
	if err != nil {
		return err
	}
	replica := &pb.ExtentReplica{Claim: claim, Checksums: run.Checksums, Segment: rand.Uint64(), HeaderLength: uint32(len(header))}
	file, err := store.config.FileSystem.Create(store.getSegmentPath(replica.Segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	directorySynced := make(chan error, 1)
	go func() { directorySynced <- syncDirectory(store.config.FileSystem, store.getSegmentDirectory()) }()
	_, headerErr := file.WriteAt(header, 0)
	_, dataErr := file.WriteAt(run.Data, int64(len(header)))
	if err := errors.Join(headerErr, dataErr, file.SyncData(), <-directorySynced); err != nil {
		return err
	}
	if err := store.indexRecords([]*pb.ExtentReplica{replica}); err != nil {
		return err
	}
	if err := store.sealSegment(replica.Segment, getRecordLength(replica)); err != nil {
		return err
	}
	return store.SyncIndex()
}
