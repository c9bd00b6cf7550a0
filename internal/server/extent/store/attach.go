package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

// diskSlot is one element of Config.Disks. Any disk of the store may be in any slot.
type diskSlot struct {
	directory string
	// disk is nil while the slot has none attached. problem is then the cause.
	disk    atomic.Pointer[disk]
	problem atomic.Pointer[error]
	// isOpening is set while the attachment that Open has started is in progress.
	isOpening atomic.Bool

	// Only Open and MaintainDisk use the other fields.

	// failedDisk is set while a disk that has failed is still present. It would fail again, so only a restart or its removal ends that.
	failedDisk *disk
}

// attachDisks attaches the disks that are present during Open, whose verification covers their segments. Only an error of the internal disk is returned.
func (store *Store) attachDisks() error {
	for _, directory := range store.config.Disks {
		store.slots = append(store.slots, &diskSlot{directory: directory})
	}
	if err := store.attachInternalDisk(); err != nil {
		return err
	}
	for _, slot := range store.slots {
		if slot.directory != store.config.Directory {
			store.openSlot(slot)
		}
	}
	store.offlineCount.Add(1) // A disk may have been removed, or the last process may not have queued all its replicas.
	return nil
}

// openSlot waits for the attachment of the disk in slot for at most Config.AttachTimeout.
func (store *Store) openSlot(slot *diskSlot) {
	// Whoever sets isDecided first decides whether the verification of Open covers the disk.
	var isDecided atomic.Bool
	done := make(chan struct{})
	slot.isOpening.Store(true)
	slot.problem.Store(new(errors.New("its attachment has not ended: it is slow or has stalled")))
	store.diskWorkers.Go(func() {
		defer close(done)
		defer slot.isOpening.Store(false)
		err := createDirectories(store.config.DiskFileSystem, slot.directory)
		if err == nil {
			err = store.attachDisk(slot, func(disk *disk) error {
				if isDecided.Swap(true) {
					return store.verifyDisk(disk)
				}
				return nil
			})
		}
		store.setProblem(slot, err)
	})
	select {
	case <-done:
	case <-time.After(cmp.Or(store.config.AttachTimeout, defaultAttachTimeout)):
		if isDecided.Swap(true) {
			<-done
		} else {
			store.config.Logger.Warn("a disk is slow or has stalled; the node starts without it", "directory", slot.directory)
		}
	}
}

// attachInternalDisk attaches the segments beside the index. Without a slot they stay readable, and get no new replicas.
func (store *Store) attachInternalDisk() error {
	directory, slotIndex := store.config.Directory, slices.Index(store.config.Disks, store.config.Directory)
	if _, err := store.config.DiskFileSystem.Stat(store.getSegmentDirectory(directory)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if row := store.getDiskRows()[0]; row != nil {
		if slotIndex < 0 {
			return nil
		}
		return fmt.Errorf("the index was moved here from %q, so this directory cannot also be a disk; use a separate directory on the same file system", row.Directory)
	}
	internal := &disk{directory: directory, isInternal: true, fileSystem: store.config.FileSystem, device: store.getDevice(directory)}
	store.addDisk(internal)
	if slotIndex >= 0 {
		store.slots[slotIndex].disk.Store(internal)
	}
	internal.isOnline.Store(true)
	internal.isImported.Store(true)
	return store.recoverSegments(internal)
}

func (store *Store) addDisk(added *disk) {
	added.lanes, added.failed = newLaneSet(store, added), make(chan struct{})
	store.attachMutex.Lock()
	defer store.attachMutex.Unlock()
	disks := maps.Clone(*store.disks.Load())
	disks[added.number] = added
	store.disks.Store(&disks)
}

// getDiskRows returns the external disks that the index knows. The caller must not modify them.
func (store *Store) getDiskRows() map[uint32]*pb.ExtentDisk { return store.diskRows.Load().GetDisks() }

// HasExternalDisks reports whether the store needs calls of MaintainDisk and QueueOfflineReplicas.
func (store *Store) HasExternalDisks() bool {
	return len(store.getDiskRows()) > 0 || !slices.Equal(store.config.Disks, []string{store.config.Directory})
}

// updateDiskRows requires attachMutex.
func (store *Store) updateDiskRows(change func(*indexUpdate, map[uint32]*pb.ExtentDisk)) error {
	next := &pb.ExtentDisks{Disks: map[uint32]*pb.ExtentDisk{}}
	maps.Copy(next.Disks, store.getDiskRows())
	err := store.updateIndex(func(update *indexUpdate) {
		change(update, next.Disks)
		update.SetRow([]byte{prefixDisks}, next)
	})
	if err == nil {
		store.diskRows.Store(next)
		err = store.SyncIndex()
	}
	return err
}

func (store *Store) setProblem(slot *diskSlot, problem error) {
	previous := slot.problem.Swap(&problem)
	if problem != nil && (previous == nil || fmt.Sprint(*previous) != problem.Error()) {
		store.config.Logger.Warn("a disk is offline", "directory", slot.directory, "cause", problem.Error())
	}
}

// identifyDisk returns the number for the disk in directory. A disk of this node whose segments the index may misdescribe gets a
// new one, so its segments are imported.
func (store *Store) identifyDisk(directory string) (uint32, error) {
	label, err := readLabel(store.config.DiskFileSystem, directory)
	if err != nil {
		return 0, err
	}
	if label == nil {
		return store.drawDiskNumber(), store.checkNewDisk(directory)
	}
	isKnown := store.getDiskRows()[label.Number] != nil && store.isOwnIncarnation(label.Incarnation)
	if !isKnown && label.Owner != store.config.Owner {
		return 0, fmt.Errorf("it belongs to %s, not to %s: return it to that node, or empty it", label.Owner, store.config.Owner)
	}
	if isKnown && store.isDiskOnline(label.Number) {
		return 0, fmt.Errorf("it is a copy of the disk in %q: empty one of them", store.getDisk(label.Number).directory)
	}
	// LabelInternalDisk has left a label without an incarnation.
	isFormerInternal := label.Incarnation == 0 && store.getDisk(0) == nil && store.getDiskRows()[0] == nil && store.GetState().LastSegment > 0
	if isKnown || isFormerInternal {
		if isNewer, err := store.hasUnallocatedSegment(directory, label.Number); !isNewer || err != nil {
			return label.Number, err
		}
	}
	return store.drawDiskNumber(), nil
}

// hasUnallocatedSegment reports whether the disk in directory has a segment of its number whose ID the index has yet to allocate.
// The index is then a snapshot from the disk's last run, and a new segment would replace that file.
func (store *Store) hasUnallocatedSegment(directory string, number uint32) (bool, error) {
	names, err := store.config.DiskFileSystem.List(store.getSegmentDirectory(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	lastSegment := uint64(number)<<diskNumberShift | store.GetState().LastSegment
	return slices.ContainsFunc(names, func(name string) bool {
		segment, _ := strconv.ParseUint(name, 10, 64)
		return getDiskNumber(segment) == number && segment > lastSegment
	}), err
}

// drawDiskNumber returns an unused number. With a counter, an index from a backup would give a second disk the number of a later one.
func (store *Store) drawDiskNumber() uint32 {
	for {
		if number := 1 + rand.Uint32N(maxDiskNumber); store.getDiskRows()[number] == nil && store.getDisk(number) == nil {
			return number
		}
	}
}

// checkNewDisk fails unless directory, which has no label, may become a disk.
func (store *Store) checkNewDisk(directory string) error {
	names, err := store.config.DiskFileSystem.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if name != lockFileName && !strings.HasPrefix(name, labelFileName) {
			return fmt.Errorf("it has no %s but contains %q: a new disk must be empty", labelFileName, name)
		}
	}
	return store.checkMounted(directory)
}

func (store *Store) isOnRootFileSystem(directory string) bool {
	return store.getDevice(directory) == store.getDevice("/")
}

// attachDisk makes the disk in slot online. verify runs before that.
func (store *Store) attachDisk(slot *diskSlot, verify func(*disk) error) error {
	// Nothing is written to a disk before it is known to be this node's.
	number, err := store.identifyDisk(slot.directory)
	if err != nil {
		return err
	}
	if _, isAttaching := store.attachingDisks.LoadOrStore(number, true); isAttaching {
		return errors.New("it is a copy of a disk that the node is attaching: empty one of them")
	}
	defer store.attachingDisks.Delete(number)
	// The slot of a failed disk closes its files. Until then, a put may still be writing to them.
	if previous := store.getDisk(number); previous != nil && slices.ContainsFunc(store.slots, func(other *diskSlot) bool { return other.disk.Load() == previous }) {
		return fmt.Errorf("the node has yet to close it at %q", previous.directory)
	}
	fileSystem := store.config.DiskFileSystem
	attached := &disk{number: number, directory: slot.directory, fileSystem: fileSystem, device: store.getDevice(slot.directory)}
	if attached.lock, err = fileSystem.Lock(fileSystem.PathJoin(slot.directory, lockFileName)); err != nil {
		return fmt.Errorf("lock it against other processes: %w", err)
	}
	if err := store.registerDisk(attached); err != nil {
		return errors.Join(err, attached.lock.Close())
	}
	store.addDisk(attached)
	slot.disk.Store(attached)
	if err = store.recoverSegments(attached); err == nil {
		err = verify(attached)
	}
	if err != nil {
		store.failDisk(attached, err)
	}
	store.updateMutex.Lock()
	defer store.updateMutex.Unlock()
	attached.isOnline.Store(attached.getFailure() == nil)
	store.hasGarbage.Store(true)
	return attached.getFailure()
}

// registerDisk writes the label first, which also proves that the disk is writable. After a crash between the two writes, the disk
// is unknown to the index and gets another number.
func (store *Store) registerDisk(disk *disk) error {
	fileSystem := store.config.DiskFileSystem
	// The label must not name an incarnation that a crash could remove from the index.
	if err := store.SyncIndex(); err != nil {
		return err
	}
	if err := writeLabel(fileSystem, disk.directory, diskLabel{Owner: store.config.Owner, Number: disk.number, Incarnation: store.identity.Incarnation}); err != nil {
		return err
	}
	info, err := fileSystem.Stat(fileSystem.PathJoin(disk.directory, labelFileName))
	if err != nil {
		return err
	}
	disk.labelFile = getFileID(info)
	if err := createDirectories(fileSystem, store.getSegmentDirectory(disk.directory)); err != nil {
		return err
	}
	depth, err := store.measureMountDepth(disk.directory)
	if err != nil {
		return err
	}
	row := &pb.ExtentDisk{Directory: disk.directory, IsOnRootFileSystem: store.isOnRootFileSystem(disk.directory)}
	store.attachMutex.Lock()
	defer store.attachMutex.Unlock()
	return store.updateDiskRows(func(update *indexUpdate, disks map[uint32]*pb.ExtentDisk) {
		disks[disk.number] = row
		update.SetRow(makeMountDepthKey(disk.directory), depth)
	})
}

// MaintainDisk notices the removal of the disk at Config.Disks[index], attaches a disk that has appeared there, and imports
// the segments that the index lacks. It must be called periodically, by one goroutine per index, so that a stalled disk delays no other.
func (store *Store) MaintainDisk(ctx context.Context, index int) error {
	slot := store.slots[index]
	if slot.isOpening.Load() {
		return nil
	}
	if current := slot.disk.Load(); current != nil {
		err := store.probeDisk(current)
		if err == nil && current.isOnline.Load() {
			err = store.checkDiskError(current, store.importSegments(ctx, current))
		}
		if current.getFailure() == nil {
			return err
		}
		store.setProblem(slot, current.getFailure())
		_ = store.closeDisk(current) // The disk has failed.
		if !errors.Is(current.getFailure(), errStalled) {
			slot.failedDisk = current
		}
		slot.disk.Store(nil)
	}
	if slot.failedDisk != nil && store.probeDisk(slot.failedDisk) == nil {
		return nil
	}
	slot.failedDisk = nil
	if !store.IsVerified() {
		return nil
	}
	// An absent directory is not created, because its disk may be unmounted.
	_, err := store.config.DiskFileSystem.Stat(store.config.DiskFileSystem.PathDir(slot.directory))
	if err == nil {
		err = store.reattachDisk(slot)
	}
	store.setProblem(slot, err)
	return nil
}

func (store *Store) reattachDisk(slot *diskSlot) error {
	if _, err := store.config.DiskFileSystem.Stat(slot.directory); errors.Is(err, fs.ErrNotExist) {
		if err := createDirectories(store.config.DiskFileSystem, slot.directory); err != nil {
			return err
		}
	}
	err := store.attachDisk(slot, store.verifyDisk)
	if err == nil {
		store.config.Logger.Info("a disk is online", "directory", slot.directory, "replica_bytes", getReplicaBytes(store.GetState(), slot.disk.Load().number))
	}
	return err
}

// verifyDisk marks the replicas as damaged that disk lacks, because it has returned with older content.
func (store *Store) verifyDisk(disk *disk) error {
	if getReplicaBytes(store.GetState(), disk.number) == 0 {
		return nil
	}
	segmentLengths := map[uint64]int64{}
	err := rows.Visit(store.index, rows.MakeKey(prefixReplica), rows.MakeKey(prefixReplica+1), func(_ []byte, replica *pb.ExtentReplica) bool {
		if getDiskNumber(replica.Segment) == disk.number {
			segmentLengths[replica.Segment] = max(segmentLengths[replica.Segment], getDataEnd(replica))
		}
		return true
	})
	return errors.Join(err, store.markMissingRecords(store.findShortSegments(segmentLengths)))
}
