package fusefs

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSQLiteKeepsJournalsAfterRefusal(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("database", "header")
	database := mount.openFile("database", os.O_RDWR|databaseFlag)
	setLock := func(lockType int16) {
		checkError(t, unix.FcntlFlock(database.Fd(), unix.F_SETLK, &unix.Flock_t{Type: lockType, Start: sqliteSharedStart, Len: 510}))
	}
	lock, unlock := func() { setLock(unix.F_RDLCK) }, func() { setLock(unix.F_UNLCK) }
	upgrade := func() { setLock(unix.F_WRLCK) }
	refuse := func() { _, _ = os.Stat(mount.getPath(refusedName)) }
	read := func() { _, _ = database.ReadAt(make([]byte, 1), 0) }
	write := func() { _, _ = database.WriteAt([]byte("h"), 0) }
	remove := func(name string) error { return unix.Unlink(mount.getPath(name)) }
	truncate := func(name string) error { return mount.openFile(name, os.O_RDWR).Truncate(0) }
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for testName, test := range map[string]struct {
		steps    []func()
		expected error
	}{
		"refusal under the lock":      {[]func(){lock, read, upgrade, write, refuse}, syscall.EHOSTUNREACH},
		"refusal after the downgrade": {[]func(){lock, upgrade, lock, refuse}, syscall.EHOSTUNREACH},
		"refusal under a shared lock": {[]func(){lock, refuse}, nil},
		"refusal before the upgrade":  {[]func(){lock, refuse, upgrade}, nil},
		"refusal before a write":      {[]func(){lock, upgrade, refuse, write}, nil},
		"refusal before the unlock":   {[]func(){lock, upgrade, refuse, unlock}, nil},
	} {
		for suffix, file := range map[string]struct {
			content     string
			discard     func(name string) error
			isProtected bool
		}{
			"-removed-journal":         {"pages" + sqliteJournalMagic, remove, true},
			"-truncated-journal":       {"pages" + sqliteJournalMagic, truncate, true},
			"-mj0A1B2C93D":             {"names", remove, true},
			"-removed-plain-journal":   {sqliteJournalMagic + "pages", remove, false},
			"-truncated-plain-journal": {sqliteJournalMagic + "pages", truncate, false},
			"-empty":                   {"", remove, false},
		} {
			name, expected := testName+suffix, test.expected
			if !file.isProtected {
				expected = nil
			}
			mount.addFile(name, file.content)
			for _, step := range test.steps {
				step()
			}
			if err := file.discard(name); !errors.Is(err, expected) {
				t.Errorf("discarding %q returned %v, expected %v", name, err, expected)
			}
			if unlock(); expected != nil {
				mount.expectContent(name, file.content)
			}
		}
	}
}
