package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

// ErrDiskOffline accompanies the block.ErrCorrupt of a replica whose disk is offline.
var ErrDiskOffline = errors.New("its disk is offline")

// GetReplica returns the row of id, which may be demoted or damaged, or ErrNotFound.
func (store *Store) GetReplica(id block.ID) (*pb.ExtentReplica, error) {
	replica := &pb.ExtentReplica{}
	isFound, err := rows.Get(store.index, makeExtentKey(prefixReplica, id), replica)
	if err != nil {
		return nil, err
	}
	if !isFound {
		return nil, ErrNotFound
	}
	return store.applyDiskState(replica), nil
}

// IsDurable reports whether replica, which may be nil, counts toward a quorum.
func IsDurable(replica *pb.ExtentReplica) bool {
	return replica != nil && !replica.IsDemoted && !replica.IsDamaged
}

// PutOptions describes the use of a replica.
type PutOptions struct {
	// IsBackground keeps the put from delaying the fsync of one that is not.
	IsBackground bool
	// IsSecondary states that reads go to another node. A large record then leaves the page cache once it is durable.
	IsSecondary bool
}

// Put durably stores run, which is the verified whole content of the claim's extent. It replaces
// any earlier replica with the same content.
func (store *Store) Put(claim *pb.ExtentClaim, run block.Run, options PutOptions) error {
	id := block.GetID(claim.Extent)
	previous, err := store.GetReplica(id)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	// Under the claim of another file, the replica would be collected.
	if previous != nil && (previous.Claim.File != claim.File || previous.Claim.Extent.Length != claim.Extent.Length || !slices.Equal(previous.Checksums, run.Checksums)) {
		return fmt.Errorf("%w: %v", ErrConflict, id)
	}
	return store.putRecord(claim, run, options)
}

// Touch has the effect of Put on each claim that has an undamaged replica for its file, demoted or not, and
// reports which ones have. Until IsVerified, none has.
func (store *Store) Touch(claims []*pb.ExtentClaim) ([]bool, error) {
	isTouched := make([]bool, len(claims))
	if !store.IsVerified() {
		return isTouched, nil
	}
	err := store.updateIndex(func(update *indexUpdate) {
		for index, claim := range claims {
			id := block.GetID(claim.Extent)
			replica := update.getReplica(id)
			if replica == nil || replica.IsDamaged || replica.Claim.File != claim.File { // As in Put.
				continue
			}
			update.removeReplica(replica)
			replica.Claim, replica.IsDemoted, replica.IsReused = selectClaim(replica.Claim, claim), false, false
			update.insertReplica(replica)
			store.protectLocked(id)
			isTouched[index] = true
		}
	})
	if err == nil && slices.Contains(isTouched, true) {
		err = store.SyncIndex()
	}
	return isTouched, err
}

// selectClaim returns the claim that protects an extent longer.
func selectClaim(stored, offered *pb.ExtentClaim) *pb.ExtentClaim {
	if offered.Fence > stored.Fence && offered.Extent.Length == stored.Extent.Length {
		return offered
	}
	return stored
}

// Confirm returns the claims that have no durable replica, and exempts the others from the
// audits in progress. Unlike Touch, it does not change the shard logs.
func (store *Store) Confirm(claims []*pb.ExtentClaim) (missing []*pb.ExtentClaim, err error) {
	err = store.updateIndex(func(update *indexUpdate) {
		for _, claim := range claims {
			if id := block.GetID(claim.Extent); IsDurable(update.getReplica(id)) {
				store.protectLocked(id)
			} else {
				missing = append(missing, claim)
			}
		}
	})
	return missing, err
}

// Read fills and verifies run, which must lie within extent. If a block fails its checksum or is
// unreadable, it returns block.ErrCorrupt, and queues a durable replica for repair or frees a demoted one.
func (store *Store) Read(extent *pb.Extent, run block.Run) error {
	return store.readExtent(extent, run, false)
}

// Use is Read for a reader at this site. It postpones the eviction of a demoted replica.
func (store *Store) Use(extent *pb.Extent, run block.Run) error {
	return store.readExtent(extent, run, true)
}

func (store *Store) readExtent(extent *pb.Extent, run block.Run, isUse bool) error {
	for {
		replica, err := store.GetReplica(block.GetID(extent))
		if err != nil {
			return err
		}
		if stored := replica.Claim.Extent.Length; stored != extent.Length {
			return fmt.Errorf("%w: %v has length %d, not %d", ErrConflict, block.GetID(extent), stored, extent.Length)
		}
		readErr := store.readReplica(replica, run)
		if readErr == nil && isUse && replica.IsDemoted {
			return store.RecordUse(block.GetID(extent))
		}
		if !errors.Is(readErr, block.ErrCorrupt) || errors.Is(readErr, ErrDiskOffline) {
			return readErr
		}
		// The record may have been freed or replaced since its row was read.
		// If the disk has turned out to have failed as a whole, the next attempt reports that.
		if isCurrent, err := store.markDamaged(replica); err != nil || isCurrent && store.isDiskOnline(getDiskNumber(replica.Segment)) {
			return errors.Join(readErr, err)
		}
	}
}

func (store *Store) readReplica(replica *pb.ExtentReplica, run block.Run) error {
	if !store.isDiskOnline(getDiskNumber(replica.Segment)) {
		return fmt.Errorf("%w: extent %v: %w", block.ErrCorrupt, block.GetID(replica.Claim.Extent), ErrDiskOffline)
	}
	defer store.getDisk(getDiskNumber(replica.Segment)).calls.beginCall()()
	file, err := store.config.FileSystem.Open(store.getSegmentPath(replica.Segment))
	if err == nil {
		defer file.Close()
		err = readBlocks(file, replica, run)
	}
	if isMediumError(err) {
		err = fmt.Errorf("%w: %w", block.ErrCorrupt, err)
	}
	return err
}

// isMediumError reports whether err means that the disk has lost a file or a part of it.
func isMediumError(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN)
}

// markDamaged reports whether the index still named the record of observed. It marks nothing on a disk that has failed as a whole.
func (store *Store) markDamaged(observed *pb.ExtentReplica) (isCurrent bool, err error) {
	id, disk := block.GetID(observed.Claim.Extent), store.getDisk(getDiskNumber(observed.Segment))
	isDiskPresent := disk != nil && disk.getFailure() == nil && store.probeDisk(disk) == nil
	err = store.updateIndex(func(update *indexUpdate) {
		replica := &pb.ExtentReplica{} // getReplica would report all replicas of a disk that is being verified as damaged.
		isCurrent = update.GetRow(makeExtentKey(prefixReplica, id), replica) && replica.Segment == observed.Segment && replica.RecordOffset == observed.RecordOffset
		if !isCurrent || replica.IsDamaged || !isDiskPresent {
			return
		}
		store.config.Logger.Warn("extent replica is damaged", "extent", id, "segment", store.getSegmentPath(replica.Segment), "offset", replica.RecordOffset)
		if replica.IsDemoted {
			update.freeReplica(replica)
			return
		}
		replica.IsDamaged = true
		update.SetRow(makeExtentKey(prefixReplica, id), replica)
		update.SetRow(makeExtentKey(prefixRepair, id), replica.Claim)
	})
	return isCurrent, err
}
