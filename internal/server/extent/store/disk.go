package store

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A segment's ID is the number of its disk, followed by diskNumberShift bits of ExtentStoreState.last_segment.
const (
	diskNumberShift = 40
	maxDiskNumber   = 1<<23 - 1
)

func getDiskNumber(segment uint64) uint32 { return uint32(segment >> diskNumberShift) }

// disk is a directory of segments, from its attachment until its failure. A disk that returns gets a new value.
//
// The index is not on a disk, and names each replica's disk through its segment. It therefore tells exactly which
// replicas a failed, absent, empty or old disk has cost. Those count as damaged, never as absent. See journal/several-disks.md.
type disk struct {
	number    uint32
	directory string
	// isInternal means that directory is that of the index. Such a disk has no label, and its failure ends the node.
	isInternal bool
	fileSystem FileSystem
	// device identifies the file system, and labelFile the label that the attachment has written.
	device    uint64
	labelFile fileID
	lock      io.Closer
	lanes     laneSet
	// isOnline is set once the disk's replicas count, and is cleared for good when failure is set.
	isOnline atomic.Bool
	failure  atomic.Pointer[error]
	// failed is closed when failure is set.
	failed   chan struct{}
	calls    callAges
	putCount atomic.Int32
	// hasGarbage is Store.hasGarbage for this disk.
	hasGarbage atomic.Bool
	// isImported is set once the index has the replicas of all segments.
	isImported atomic.Bool
	// reclaimMutex serialises reclaimDisk, and guards scannedSegment, which an import is reading.
	reclaimMutex   sync.Mutex
	scannedSegment uint64
}

func (disk *disk) getFailure() error {
	if failure := disk.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// getDisk returns the last attachment of the disk with this number, or nil.
func (store *Store) getDisk(number uint32) *disk { return (*store.disks.Load())[number] }

func (store *Store) isDiskOnline(number uint32) bool {
	disk := store.getDisk(number)
	return disk != nil && disk.isOnline.Load()
}

func (store *Store) listOnlineDisks() (disks []*disk) {
	for _, disk := range *store.disks.Load() {
		if disk.isOnline.Load() {
			disks = append(disks, disk)
		}
	}
	return disks
}

// applyDiskState marks a row that was just read as damaged if its disk is offline. The mark must not be stored, because the disk may return.
func (store *Store) applyDiskState(replica *pb.ExtentReplica) *pb.ExtentReplica {
	if !store.isDiskOnline(getDiskNumber(replica.Segment)) {
		replica.IsDamaged = true
	}
	return replica
}

// IsOffline reports whether the store has a replica of id on a disk that is offline.
func (store *Store) IsOffline(id block.ID) bool {
	replica, err := store.GetReplica(id)
	return err == nil && !store.isDiskOnline(getDiskNumber(replica.Segment))
}

// failDisk takes disk offline. It does no I/O.
//
// indexRecords checks the failure under updateMutex. So each replica of disk is in the index before offlineCount changes, and the
// QueueOfflineReplicas that sees the change finds them all.
func (store *Store) failDisk(disk *disk, cause error) {
	store.updateMutex.Lock()
	defer store.updateMutex.Unlock()
	if disk.failure.CompareAndSwap(nil, &cause) {
		disk.isOnline.Store(false)
		close(disk.failed)
		store.offlineCount.Add(1)
		store.config.Logger.Error("a disk has failed; the node copies its replicas from the other nodes", "directory", disk.directory, "error", cause.Error())
	}
}

// checkDiskError returns nil if it has attributed err to a failure of disk, and otherwise err. A lack of space, memory or descriptors is none.
func (store *Store) checkDiskError(disk *disk, err error) error {
	if err == nil || disk.isInternal {
		return err
	}
	_, isFileError := errors.AsType[*fs.PathError](err)
	if isMediumError(err) || isFileError && !isResourceError(err) {
		store.failDisk(disk, err)
	}
	if disk.getFailure() != nil {
		return nil
	}
	return err
}

func isResourceError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}, errno)
}

// putRecord repeats the put on another disk if its own fails or stalls.
func (store *Store) putRecord(claim *pb.ExtentClaim, run block.Run, options PutOptions) error {
	for {
		disk, err := store.selectDisk(block.GetID(claim.Extent), int64(len(run.Data)))
		if err != nil {
			return err
		}
		disk.putCount.Add(1)
		err = store.runUnlessFailed(disk, func() error {
			return disk.lanes.selectLane(len(run.Data), options.IsBackground).putRecord(claim, run, !options.IsSecondary || len(run.Data) <= maxSmallLength)
		})
		disk.putCount.Add(-1)
		if err == nil || store.checkDiskError(disk, err) != nil {
			return err
		}
	}
}

// closeDisk seals the open segments, unless disk has failed, and closes its files, so that it can be unmounted.
// It waits for the writes that have stalled.
func (store *Store) closeDisk(disk *disk) error {
	disk.reclaimMutex.Lock()
	defer disk.reclaimMutex.Unlock()
	err := store.checkDiskError(disk, disk.lanes.sealAll())
	if disk.lock != nil {
		err = errors.Join(err, store.checkDiskError(disk, disk.lock.Close()))
	}
	return err
}
