package volume

import (
	"context"
	"slices"
	"strings"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A file that a process writes and removes under one exclusive lock on another file of that directory is part of a transaction, as a
// rollback journal is. So is one whose name extends that of the locked file, whenever it was written, as a write-ahead log's does.
// Its return would undo that transaction, so the restore of a tree leaves it in the trash. See journal/trash.md.

// exclusiveLockStart describes a file at the request that gave a process its first exclusive lock on it.
type exclusiveLockStart struct {
	timeNs int64
	links  []*pb.ParentLink
}

func (confirmed *confirmedLocks) hasExclusiveLockLocked(process uint32) bool {
	return slices.ContainsFunc(confirmed.locks, func(lock *pb.Lock) bool { return lock.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE && lock.Pid == process })
}

// recordLockStartLocked precedes the addition of lock, which has been granted on inode, to the locks of file.
func (volume *Volume) recordLockStartLocked(file *inodeState, lock *pb.Lock, inode *pb.Inode) {
	confirmed := &file.getLockTable().confirmed
	if lock.Type != pb.LockType_LOCK_TYPE_EXCLUSIVE || confirmed.hasExclusiveLockLocked(lock.Pid) {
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
	confirmed.exclusiveStarts[lock.Pid] = exclusiveLockStart{clock.GetWallTime().UnixNano(), inode.Links}
	volume.lockedFiles.Store(file, nil)
}

// findLockedFile returns Credentials.locked_file for the removal of child, which has name, by process. Of several locks, the latest counts.
func (volume *Volume) findLockedFile(ctx context.Context, process uint32, name Name, child uint64) (lockedFile uint64) {
	var startNs int64
	var lockedName string
	for key := range volume.lockedFiles.Range {
		file := key.(*inodeState)
		confirmed := &file.getLockTable().confirmed
		confirmed.mutex.Lock()
		start := confirmed.exclusiveStarts[process]
		linkIndex := slices.IndexFunc(start.links, func(link *pb.ParentLink) bool { return link.Directory == name.Directory })
		if linkIndex >= 0 && start.timeNs > startNs && confirmed.hasExclusiveLockLocked(process) {
			lockedFile, lockedName, startNs = file.id, string(start.links[linkIndex].Name), start.timeNs
		}
		confirmed.mutex.Unlock()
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
