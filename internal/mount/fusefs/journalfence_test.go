package fusefs

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

func setDatabaseLock(t *testing.T, database *os.File, command int, lockType int16) {
	t.Helper()
	checkError(t, unix.FcntlFlock(database.Fd(), command, &unix.Flock_t{Type: lockType, Start: sqliteSharedStart, Len: 510}))
}

func (backend *memoryBackend) GetLossTime(file uint64) clock.Instant {
	value, _ := backend.lossTimes.Load(file)
	lossTime, _ := value.(clock.Instant)
	return lossTime
}

func (daemon *Daemon) RecordLoss(name string, _ *bool) error {
	daemon.backend.mutex.Lock()
	defer daemon.backend.mutex.Unlock()
	daemon.backend.lossTimes.Store(daemon.backend.names[name], clock.Now())
	return nil
}

func TestSQLiteCannotWriteAfterLossInLog(t *testing.T) {
	for _, lostName := range []string{"database-wal", "database-shm"} {
		mount := startMount(t)
		for _, name := range []string{"database", "database-wal", "database-shm"} {
			mount.addFile(name, "header")
			mount.getSize(name)
		}
		expectWrites := func(stage string, expected error) {
			for _, name := range []string{"database", "database-wal"} {
				if _, err := mount.openFile(name, os.O_RDWR).WriteAt([]byte("h"), 0); !errors.Is(err, expected) {
					t.Errorf("write of %s %s in %s returned %v, expected %v", name, stage, lostName, err, expected)
				}
			}
		}
		first, second := mount.openFile("database", os.O_RDWR|databaseFlag), mount.openFile("database", os.O_RDWR|databaseFlag)
		setDatabaseLock(t, first, unix.F_OFD_SETLK, unix.F_RDLCK)
		expectWrites("before the loss", nil)
		mount.callDaemon("RecordLoss", lostName)
		setDatabaseLock(t, second, unix.F_OFD_SETLK, unix.F_RDLCK)
		setDatabaseLock(t, first, unix.F_OFD_SETLK, unix.F_UNLCK)
		expectWrites("by a later connection after the loss", syscall.EIO)
		for _, file := range []*os.File{first, second} {
			checkError(t, unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
		}
		setDatabaseLock(t, second, unix.F_OFD_SETLK, unix.F_RDLCK)
		expectWrites("by a sole connection after the loss", nil)
	}
}

func TestStatUnderExclusiveLockChangesSuperJournal(t *testing.T) {
	const superJournal = "database-mj0A1B2C93D"
	mount := startMount(t, longLeaseVariable+"=1")
	mount.addFile("database", "header")
	mount.addFile(superJournal, "names")
	database := mount.openFile("database", os.O_RDWR|databaseFlag)
	for _, lockType := range []int16{unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK} {
		setDatabaseLock(t, database, unix.F_SETLK, lockType)
		mount.getSize(superJournal)
		if actual, expected := mount.takeCounts().AttributeChanges != 0, lockType == unix.F_WRLCK; actual != expected {
			t.Errorf("stat under lock type %d has changed the super-journal: %t, expected %t", lockType, actual, expected)
		}
	}
}

func (daemon *Daemon) RejectFences(bool, *bool) error {
	daemon.backend.rejectsFences.Store(true)
	return nil
}

func TestSQLiteKeepsJournalIfFenceFails(t *testing.T) {
	const superJournal = "database-mj0A1B2C93D"
	mount := startMount(t)
	mount.addFile("database", "header")
	mount.addFile(superJournal, "names")
	journalPath := mount.addFile("database-journal", "pages"+sqliteJournalMagic)
	mount.callDaemon("RejectFences", true)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setDatabaseLock(t, mount.openFile("database", os.O_RDWR|databaseFlag), unix.F_SETLK, unix.F_WRLCK)
	_, statErr := os.Stat(mount.getPath(superJournal))
	removalErr := unix.Unlink(journalPath)
	if !errors.Is(statErr, syscall.EHOSTUNREACH) || !errors.Is(removalErr, syscall.EHOSTUNREACH) {
		t.Errorf("stat of the super-journal returned %v and the removal of the journal %v, expected EHOSTUNREACH for both", statErr, removalErr)
	}
}
