package volume

import (
	"context"
	"slices"
	"strings"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A file that a process writes and removes under one exclusive lock on another file of that directory is part of a transaction, as a
// rollback journal is. So is one whose name extends that of the locked file, whenever it was written, as a write-ahead log's does.
// Its return would undo that transaction, so the restore of a tree leaves it in the trash. See journal/trash.md.

// importedStartTimeNs is the exclusiveLockStart.timeNs of a lock from before a takeover.
const importedStartTimeNs = 1

// exclusiveLockStart describes a file at the request that gave a process its first exclusive lock on it.
type exclusiveLockStart struct {
	timeNs int64
	// grantedAt is 0 if the process had the lock before a takeover.
	grantedAt clock.Instant
	// links is nil if the process had the lock before a takeover.
	links []*pb.ParentLink
}

// isExclusiveApplicationLock excludes a share mode, which each SMB client's open for writing has.
func isExclusiveApplicationLock(lock *pb.Lock) bool {
	return lock.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE && !state.IsShareModeLock(lock)
}

func (confirmed *confirmedLocks) hasExclusiveLockLocked(process uint32) bool {
	return slices.ContainsFunc(confirmed.locks, func(lock *pb.Lock) bool { return isExclusiveApplicationLock(lock) && lock.Pid == process })
}

// recordLockStartLocked precedes the addition of lock, which has been granted on inode, to the locks of file.
func (volume *Volume) recordLockStartLocked(file *inodeState, lock *pb.Lock, inode *pb.Inode) {
	confirmed := &file.getLockTable().confirmed
	if !isExclusiveApplicationLock(lock) || confirmed.hasExclusiveLockLocked(lock.Pid) {
		return
	}
	if confirmed.exclusiveStarts == nil {
		confirmed.exclusiveStarts = map[uint32]exclusiveLockStart{}
	}
	for process := range confirmed.exclusiveStarts {
		if !confirmed.hasExclusiveLockLocked(process) {
			delete(confirmed.exclusiveStarts, process)
		}
	}
	confirmed.exclusiveStarts[lock.Pid] = exclusiveLockStart{clock.GetWallTime().UnixNano(), clock.Now(), inode.Links}
	volume.lockedFiles.Store(file, nil)
}

// importLockStarts follows the takeover of the locks of file. Their starts are unknown, so each counts as older than any file.
func (volume *Volume) importLockStarts(file *inodeState) {
	confirmed := &file.getLockTable().confirmed
	confirmed.exclusiveStarts = map[uint32]exclusiveLockStart{}
	for _, lock := range confirmed.locks {
		if isExclusiveApplicationLock(lock) {
			confirmed.exclusiveStarts[lock.Pid] = exclusiveLockStart{timeNs: importedStartTimeNs}
			volume.lockedFiles.Store(file, nil)
		}
	}
}

// findLockStart returns that of the exclusive lock of process on file. isFound is false if it has none.
func (volume *Volume) findLockStart(ctx context.Context, file *inodeState, process uint32) (start exclusiveLockStart, isFound bool, err error) {
	confirmed := &file.getLockTable().confirmed
	confirmed.mutex.Lock()
	start, isFound = confirmed.exclusiveStarts[process], confirmed.hasExclusiveLockLocked(process)
	confirmed.mutex.Unlock()
	if !isFound || start.links != nil || start.timeNs != importedStartTimeNs {
		return start, isFound, nil
	}
	grant, err := volume.inspectFragment(ctx, file.id)
	if err != nil {
		return start, true, err
	}
	start.links = append([]*pb.ParentLink{}, grant.Inode.Links...)
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	if confirmed.exclusiveStarts[process].timeNs == importedStartTimeNs {
		confirmed.exclusiveStarts[process] = start
	}
	return start, true, nil
}

// findLockedFile returns Credentials.locked_file for the removal of child, which has name, by process. Of several locks, the latest counts.
func (volume *Volume) findLockedFile(ctx context.Context, process uint32, name Name, child uint64) (lockedFile uint64) {
	var startNs int64
	var lockedName string
	for key := range volume.lockedFiles.Range {
		file := key.(*inodeState)
		start, isFound, err := volume.findLockStart(ctx, file, process)
		if err != nil { // It may be in that directory.
			return file.id
		}
		linkIndex := slices.IndexFunc(start.links, func(link *pb.ParentLink) bool { return link.Directory == name.Directory })
		if isFound && linkIndex >= 0 && start.timeNs > startNs {
			lockedFile, lockedName, startNs = file.id, string(start.links[linkIndex].Name), start.timeNs
		}
	}
	if lockedFile == 0 || lockedFile == child || strings.HasPrefix(name.Name, lockedName) {
		return lockedFile
	}
	if attributes, err := volume.GetAttributes(ctx, child); err == nil && attributes.MtimeNs < startNs {
		return 0
	}
	return lockedFile
}

// listTransactionFiles returns the names in removals, the newest removal of each name of one directory, that were part of a transaction.
// That is not so if the locked file has been removed under its lock too, as when a process removes a tree with its own lock file.
func listTransactionFiles(removals map[string]*pb.TrashEntry) map[string]bool {
	removers, isListed := map[uint64]uint64{}, map[string]bool{}
	for _, entry := range removals {
		if entry.LockedFile == entry.Inode.Id {
			removers[entry.LockedFile] = entry.Remover
		}
	}
	for name, entry := range removals {
		if entry.LockedFile != 0 && removers[entry.LockedFile] != entry.Remover {
			isListed[name] = true
		}
	}
	return isListed
}
