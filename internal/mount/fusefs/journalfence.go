package fusefs

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// SQLite's lock on a database also protects its journals, which are other files. A process that has lost the lock would write its
// old pages into the next holder's journal, or remove that. So each such change requires the lock (journal/bugs/743-journal-of-lost-lock.md).

var journalSuffixes = []string{"-journal", "-wal"}

// errFenceFailed counts as a refusal. SQLite takes each error of a stat for absence, and only a refusal then keeps it from discarding its journal.
var errFenceFailed = fmt.Errorf("the version of an SQLite super-journal cannot be raised: %w", syscall.EHOSTUNREACH)

// getDatabaseName returns the database of which name may be the journal or the log, or "".
func getDatabaseName(name string) string {
	for _, suffix := range journalSuffixes {
		if database, isJournal := strings.CutSuffix(name, suffix); isJournal {
			return database
		}
	}
	return ""
}

// requireDatabaseLocks returns the context for a change of the file with names. isCaller selects the locks of the process that makes it.
func (fs *fileSystem) requireDatabaseLocks(ctx context.Context, names []kernelcache.Name, isCaller func(*sharedLock) bool) context.Context {
	var locks []*sharedLock
	var checks []func() error
	for _, name := range names {
		locks = append(locks, fs.listProtectingLocks(name)...)
		checks = append(checks, fs.listLogChecks(name, isCaller)...)
	}
	for _, lock := range slices.DeleteFunc(locks, func(lock *sharedLock) bool { return !isCaller(lock) }) {
		checks = append(checks, func() error {
			_, _, err := lock.handle.Read(uninterruptible, nil, 0) // No read succeeds after the loss of a lock.
			return err
		})
	}
	if len(checks) == 0 {
		return ctx
	}
	return volume.WithPrecondition(ctx, func() error {
		for _, check := range checks {
			if err := check(); err != nil {
				return err
			}
		}
		return nil
	})
}

// fenceSuperJournal takes a LOOKUP. A rollback that finds a super-journal relies on its presence for the other databases, but does not write it.
// So this raises its version, which stops a removal that the former holder of the locks has sent already.
func (fs *fileSystem) fenceSuperJournal(request request) error {
	const unlinkCallNumber = 87 // This is unlink(2) of x86-64. On arm64 it is a call without a path.
	_, name, _ := parseName[fuse.InHeader](request)
	if !isSuperJournalName(name.Name) || !fs.journals.hasUpgradeBefore(request.Pid, math.MaxUint64) ||
		hasCallNumber(request.readSystemCall(), unlinkCallNumber, unix.SYS_UNLINKAT) {
		return nil
	}
	entry, err := fs.backend.Lookup(uninterruptible, name.Directory, name.Name)
	if err == nil && entry.Attributes.ID != 0 {
		_, err = fs.backend.SetAttributes(uninterruptible, request.getCaller(), entry.Attributes.ID, &pb.SetAttributes{IsFence: true})
	}
	switch errno := volume.GetErrno(err); {
	case errno == 0, errno == syscall.ESTALE, errno == syscall.ENOENT, fragment.IsSealed(entry.Attributes.ID): // No removal can follow.
		return nil
	case errno == syscall.EHOSTUNREACH:
		return err
	}
	return errFenceFailed
}

// holdsLock is isCaller for a request that names no lock owner. Thread 0 has the locks of all that it stands for.
func (request request) holdsLock(lock *sharedLock) bool { return lock.isHeldBy(request.Pid) }

// listProtectingLocks returns the locks on the databases of which name may be a journal.
func (fs *fileSystem) listProtectingLocks(name kernelcache.Name) (locks []*sharedLock) {
	var database uint64
	if databaseName := getDatabaseName(name.Name); databaseName != "" {
		database = fs.cache.GetDentryNodeID(kernelcache.Name{DirectoryNodeID: name.DirectoryNodeID, Name: databaseName})
	}
	if database == 0 && !isSuperJournalName(name.Name) {
		return nil
	}
	fs.journals.mutex.RLock()
	defer fs.journals.mutex.RUnlock()
	for file, owners := range fs.journals.locks {
		for _, lock := range owners {
			if file == database || database == 0 && lock.upgradeNumber != 0 {
				locks = append(locks, lock)
			}
		}
	}
	return locks
}

// convertReadError is volume.GetErrno, except for a read under a lost SQLite lock. SQLite reports EIO as a corrupt database.
func (checks *journalChecks) convertReadError(request request, err error) syscall.Errno {
	if request.Opcode == fusedev.OpRead && volume.IsLockLost(err) {
		if input, _ := fusedev.ParseInput[fuse.ReadIn](request.Request); checks.hasLock(request.id, input.LockOwner) {
			return syscall.ENOLCK
		}
	}
	return volume.GetErrno(err)
}
