package fusefs

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// An SQLite connection can outlive its mount, with which its lock has ended. It reaches its journal by path, and so through the next
// mount, which has no record of that lock (journal/bugs/756-journal-after-mount-restart.md).

var errFormerMount = fmt.Errorf("the process has the journal's database open in a detached mount: %w", syscall.EIO)

// checkFormerMount takes an OPEN, a CREATE or an UNLINK.
func (fs *fileSystem) checkFormerMount(request request) error {
	var names []kernelcache.Name
	switch request.Opcode {
	case fusedev.OpOpen:
		if input, _ := fusedev.ParseInput[fuse.OpenIn](request.Request); !isReadOnly(input.Flags) {
			names = fs.cache.ListDentries(request.NodeId)
		}
	case fusedev.OpCreate:
		_, name, _ := parseName[fuse.CreateIn](request)
		names = append(names, request.getKernelName(name.Name))
	default:
		_, name, _ := parseName[fuse.InHeader](request)
		names = append(names, request.getKernelName(name.Name))
	}
	for _, name := range names {
		// All untraceable callers share their locks, so that of another one's read must not count for a rollback journal.
		needsUpgrade := request.Pid == 0 && strings.HasSuffix(name.Name, "-journal")
		isProtecting := func(lock *sharedLock) bool {
			return request.holdsLock(lock) && (!needsUpgrade || fs.journals.mayWrite(lock))
		}
		if (getDatabaseName(name.Name) != "" || isSuperJournalName(name.Name)) &&
			!slices.ContainsFunc(fs.listProtectingLocks(name), isProtecting) && fs.hasFormerConnection(procfs.Thread(request.Pid), name) {
			return errFormerMount
		}
	}
	return nil
}

// hasFormerConnection reports whether thread may have the database of journal open for writing in a detached mount of this file
// system. For a super-journal, each database with an open journal counts. It sends no request to that mount, which may be paused.
func (fs *fileSystem) hasFormerConnection(thread procfs.Thread, journal kernelcache.Name) bool {
	if thread == 0 { // Its descriptors are unknown.
		return fs.device.IsFormerMountInUse() && !fs.lacksDatabase(journal)
	}
	names := map[uint32]string{}
	for descriptor, path := range thread.IterateDescriptors {
		names[descriptor] = filepath.Base(strings.TrimSuffix(path, " (deleted)"))
	}
	databases := map[string]bool{getDatabaseName(journal.Name): true}
	if isSuperJournalName(journal.Name) {
		for _, name := range names {
			databases[getDatabaseName(name)] = true
		}
	}
	for descriptor, name := range names {
		if !databases[name] || !fs.isForeignDescriptor(thread, descriptor) {
			continue
		}
		_, flags, _ := thread.ReadDescriptor(descriptor) // A closed descriptor has no flags.
		status, err := thread.StatDescriptor(descriptor)
		mayBeRoamfs := err == nil && status.Dev_major == 0 && flags&syscall.O_ACCMODE == syscall.O_RDWR
		if mayBeRoamfs && thread.IsMountDetached(status.Mnt_id) && fs.isDatabaseOf(journal, status.Ino, name) {
			return true
		}
	}
	return false
}

// recordReservation takes each granted fcntl lock or unlock. A writer locks the byte before the shared range until it has committed.
func (checks *journalChecks) recordReservation(file uint64, lock *pb.Lock) {
	const reservedByte = sqliteSharedStart - 1
	if lock.IsFlock || lock.Start > reservedByte || lock.End < reservedByte {
		return
	}
	checks.mutex.RLock()
	defer checks.mutex.RUnlock()
	if held := checks.locks[file][lock.Owner]; held != nil {
		held.isReserved.Store(lock.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE)
	}
}

// mayWrite reports whether the owner of lock may write or roll back a journal.
func (checks *journalChecks) mayWrite(lock *sharedLock) bool {
	checks.mutex.RLock()
	defer checks.mutex.RUnlock()
	return lock.isReserved.Load() || lock.upgradeNumber != 0
}

// lacksDatabase reports whether journal is proved to belong to no file.
func (fs *fileSystem) lacksDatabase(journal kernelcache.Name) bool {
	name := getDatabaseName(journal.Name)
	if name == "" {
		return false
	}
	entry, err := fs.backend.Lookup(uninterruptible, fs.cache.GetFragmentID(journal.DirectoryNodeID), name)
	return err == nil && entry.Attributes.ID == 0
}

// isDatabaseOf reports whether the inode number and the name of an open file are those of a file in this file system, to which
// journal can belong. A refusal leaves that open, and counts.
func (fs *fileSystem) isDatabaseOf(journal kernelcache.Name, inode uint64, name string) bool {
	if name == getDatabaseName(journal.Name) {
		entry, err := fs.backend.Lookup(uninterruptible, fs.cache.GetFragmentID(journal.DirectoryNodeID), name)
		return err != nil || entry.Attributes.ID == inode
	}
	if fragment.GetHome(inode) == 0 || fragment.IsDirectory(inode) || fragment.IsSealed(inode) {
		return false
	}
	links, err := fs.backend.GetLinks(uninterruptible, inode)
	for link := range links {
		if link.Name == name {
			return true
		}
	}
	return errors.Is(err, syscall.EHOSTUNREACH)
}
