package fusefs

import (
	"cmp"
	"errors"
	"regexp"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// An SQLite transaction over several databases commits by removing its super-journal, which each database's journal names. A rollback
// takes any error of stat(2) for absence. It would discard a journal whose super-journal is refused, or remove a super-journal
// of which another journal is refused, and so commit a part of the transaction. So after a refusal, that removal or truncation fails too.

// sqliteJournalMagic ends a journal that names a super-journal.
const sqliteJournalMagic = "\xd9\xd5\x05\xf9\x20\xa1\x63\xd7"

var superJournalPattern = regexp.MustCompile(`-mj[0-9A-F]{6}9[0-9A-F]{2}$`)

// isSuperJournalName runs twice for each LOOKUP, so it spares most names the regular expression.
func isSuperJournalName(name string) bool {
	return strings.Contains(name, "-mj") && superJournalPattern.MatchString(name)
}

// clearRefusal takes a write or an exclusive lock. SQLite has one before each commit or recovery, and none between a stat and its consequence.
func (checks *journalChecks) clearRefusal(thread uint32) {
	if checks.refusals.Contains(thread) {
		checks.refusals.Remove(thread)
	}
}

// recordUpgrade takes the grant of an exclusive lock, without which SQLite plays no journal back.
func (checks *journalChecks) recordUpgrade(source lockSource, owner uint64) {
	checks.mutex.Lock()
	defer checks.mutex.Unlock()
	if lock := checks.locks[source.file][owner]; lock != nil {
		lock.upgradeNumber = checks.eventCount.Add(1)
		checks.clearRefusal(source.thread)
	}
}

// isRefusedUnderLock reports whether the thread has had a refusal since its process upgraded a lock that it still holds on any database.
func (checks *journalChecks) isRefusedUnderLock(thread uint32) bool {
	refusal, isRefused := checks.refusals.Peek(thread)
	return isRefused && checks.hasUpgradeBefore(thread, refusal)
}

// hasUpgradeBefore reports whether the process of thread holds a lock that it has upgraded before the event eventNumber.
func (checks *journalChecks) hasUpgradeBefore(thread uint32, eventNumber uint64) bool {
	checks.mutex.RLock()
	defer checks.mutex.RUnlock()
	for _, locks := range checks.locks {
		for _, lock := range locks {
			if lock.upgradeNumber != 0 && eventNumber > lock.upgradeNumber && lock.isHeldBy(thread) {
				return true
			}
		}
	}
	return false
}

// checkJournalRemoval takes an UNLINK.
func (fs *fileSystem) checkJournalRemoval(request request) error {
	if !fs.journals.isRefusedUnderLock(request.Pid) {
		return nil
	}
	_, name, _ := parseName[fuse.InHeader](request)
	if isSuperJournalName(name.Name) {
		return errJournalUnknown
	}
	entry, err := fs.backend.Lookup(uninterruptible, name.Directory, name.Name)
	if err != nil || entry.Attributes.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return err
	}
	return fs.checkJournalTrailer(request, entry.Attributes.ID)
}

// checkJournalTruncation takes a truncation through a descriptor.
func (fs *fileSystem) checkJournalTruncation(request request) error {
	if !fs.journals.isRefusedUnderLock(request.Pid) {
		return nil
	}
	return fs.checkJournalTrailer(request, request.id)
}

// checkJournalTrailer fails if file is a journal that names a super-journal.
func (fs *fileSystem) checkJournalTrailer(request request, file uint64) (err error) {
	handle, attributes, err := fs.backend.Open(uninterruptible, request.getCaller(), file, syscall.O_RDONLY)
	if errors.Is(err, syscall.EACCES) { // A rollback has read its journal.
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, handle.Release(uninterruptible)) }()
	const size = uint64(len(sqliteJournalMagic))
	trailer := make([]byte, size)
	if _, _, err = handle.Read(uninterruptible, trailer, max(attributes.Size, size)-size); string(trailer) == sqliteJournalMagic {
		return errJournalUnknown
	}
	return err
}
