package volume

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Invariant: the owner releases or downgrades an exclusive lock only after the file's earlier writes and stores are saved or rejected,
// or by a fence. A fence of a lock with GuardsMapping ends all locks on the file. See journal/unlock-saves-stores.md.

// Mappings are the shared memory mappings of the files of a Volume.
type Mappings interface {
	// MayHaveStores reports whether a mapping of file may have stores that the volume lacks.
	MayHaveStores(file uint64) bool
	// HasPages reports whether the kernel may have pages of file.
	HasPages(file uint64) bool
	// ApplyStores returns once those are applied or lost. It fails if the file's owner is unreachable.
	ApplyStores(file uint64) error
	// ListWrittenSiblings returns the open files in the directories of file that process may have written. 0 stands for any process.
	ListWrittenSiblings(file uint64, process uint32) []uint64
}

func (volume *Volume) mayHaveStores(file uint64) bool {
	return volume.config.Mappings != nil && volume.config.Mappings.MayHaveStores(file)
}

// markMappingGuard returns the request for lock. No other process can hold a flock(2) lock beside an exclusive one.
func (volume *Volume) markMappingGuard(file uint64, lock *pb.Lock) *pb.Lock {
	if isExclusiveApplicationLock(lock) && !lock.IsFlock && volume.mayHaveStores(file) && volume.config.Connection.IsFormatActive(format.Version5) {
		lock = lock.CloneVT()
		lock.GuardsMapping = true
	}
	return lock
}

// listWeakenedHolders returns the processes whose exclusive lock requested would release or downgrade.
func (confirmed *confirmedLocks) listWeakenedHolders(requested *pb.Lock) (processes []uint32) {
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	for _, held := range confirmed.locks {
		if held.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE && getLockOwner(held) == getLockOwner(requested) && held.Start <= requested.End && requested.Start <= held.End {
			processes = append(processes, held.Pid)
		}
	}
	return processes
}

var errProtectedWritesLost = fmt.Errorf("writes or stores of the file were discarded under the exclusive lock: %w", syscall.EIO)

// prepareLossCheck precedes the request for lock. If that releases or downgrades an exclusive lock, checkLoss fails once
// writes or stores of file have been lost since its grant.
func (file *inodeState) prepareLossCheck(lock *pb.Lock) (checkLoss func() error) {
	confirmed := &file.getLockTable().confirmed
	var grantTimes []clock.Instant
	if lock.Type != pb.LockType_LOCK_TYPE_EXCLUSIVE {
		for _, process := range confirmed.listWeakenedHolders(lock) {
			confirmed.mutex.Lock()
			grantTimes = append(grantTimes, confirmed.exclusiveStarts[process].grantedAt)
			confirmed.mutex.Unlock()
		}
	}
	return func() error {
		if len(grantTimes) > 0 && clock.Instant(file.lossTime.Load()) > slices.Min(grantTimes) {
			return errProtectedWritesLost
		}
		return nil
	}
}

// saveProtectedWrites precedes the request for lock. It fails only if an owner is unreachable, and the request must then not be sent.
// The caller holds the table's mutex.
func (volume *Volume) saveProtectedWrites(file *inodeState, lock *pb.Lock) error {
	if lock.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE || volume.isClosing.Load() { // Close saves all files before it releases a lock.
		return nil
	}
	table := file.getLockTable()
	table.unsavedHolders = append(table.unsavedHolders, table.confirmed.listWeakenedHolders(lock)...)
	slices.Sort(table.unsavedHolders)
	if table.unsavedHolders = slices.Compact(table.unsavedHolders); len(table.unsavedHolders) == 0 {
		return nil
	}
	if mappings := volume.config.Mappings; volume.mayHaveStores(file.id) {
		// Shared memory can be an index of the files beside it, and must not be saved before the bytes that it refers to.
		for _, process := range table.unsavedHolders {
			for _, written := range mappings.ListWrittenSiblings(file.id, process) {
				if err := volume.saveBuffer(written); err != nil {
					return err
				}
			}
		}
		if err := mappings.ApplyStores(file.id); err != nil {
			return err
		}
	}
	err := volume.saveBuffer(file.id)
	if err == nil {
		table.unsavedHolders = nil
	}
	return err
}

// saveBuffer commits the buffered writes of file. It fails only if their outcome is unknown: prepareLossCheck finds a rejection.
func (volume *Volume) saveBuffer(file uint64) error {
	if writer := volume.states.findState(file).fileWriter.Load(); writer != nil {
		if err := writer.runCommit(commitAndKeep); session.IsOutcomeUnknown(err) {
			return err
		}
	}
	return nil
}
