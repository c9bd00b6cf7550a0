package fusefs

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestStatUnderExclusiveLockChangesSuperJournal(t *testing.T) {
	const superJournal = "database-mj0A1B2C93D"
	mount := startMount(t, longLeaseVariable+"=1")
	mount.addFile("database", "header")
	mount.addFile(superJournal, "names")
	database := mount.openFile("database", os.O_RDWR|databaseFlag)
	for _, lockType := range []int16{unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK} {
		checkError(t, unix.FcntlFlock(database.Fd(), unix.F_SETLK, &unix.Flock_t{Type: lockType, Start: sqliteSharedStart, Len: 510}))
		mount.getSize(superJournal)
		if actual, expected := mount.takeCounts().AttributeChanges != 0, lockType == unix.F_WRLCK; actual != expected {
			t.Errorf("stat under lock type %d has changed the super-journal: %t, expected %t", lockType, actual, expected)
		}
	}
}
