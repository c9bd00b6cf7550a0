package fusefs

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// databaseBackend grants all locks through the descriptors that have databaseFlag.
type databaseBackend struct{ *memoryBackend }

const databaseFlag = syscall.O_NOATIME

type databaseHandle struct{ Handle }

func (databaseHandle) SetLock(context.Context, *pb.Lock, bool) error { return nil }

func (backend databaseBackend) Open(ctx context.Context, caller *pb.Credentials, file uint64, flags int) (Handle, volume.Attributes, error) {
	handle, attributes, err := backend.memoryBackend.Open(ctx, caller, file, flags)
	if flags&databaseFlag != 0 {
		handle = databaseHandle{handle}
	}
	return handle, attributes, err
}

// Unlink accepts each removal, and leaves the name.
func (databaseBackend) Unlink(context.Context, *pb.Credentials, uint64, string) error { return nil }

func TestSQLiteReadFailsAfterRefusedJournal(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	path := mount.addFile("database", "header")
	var database *os.File
	setLock := func(file *os.File, lockType int16, start int64) {
		_ = unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: lockType, Start: start, Len: 510})
	}
	lock := func() { setLock(database, unix.F_RDLCK, sqliteSharedStart) }
	unlock := func() { setLock(database, unix.F_UNLCK, sqliteSharedStart) }
	upgrade := func() { setLock(database, unix.F_WRLCK, sqliteSharedStart) }
	waitForLock := func() {
		checkError(t, unix.FcntlFlock(database.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_RDLCK, Start: sqliteSharedStart, Len: 510}))
	}
	write := func() { _, _ = database.WriteAt([]byte("h"), 0) }
	refuse := func() { _, _ = os.Stat(mount.getPath(refusedName)) }
	read := func() { _, _ = database.ReadAt(make([]byte, 1), 0) }
	stat := func() { _, _ = database.Stat() }
	checkJournal := func() { // The change of the directory ends the timeout of an earlier lookup.
		mount.callDaemon("RemoveName", "database-journal")
		mount.getSize("database-journal")
	}
	closeDuplicate := func() {
		duplicate, err := unix.Dup(int(database.Fd()))
		checkError(t, errors.Join(err, unix.Close(duplicate)))
	}
	inOtherThread := func(step func()) func() {
		return func() {
			done := make(chan struct{})
			go func() { step(); close(done) }()
			<-done
		}
	}
	inOtherProcess := func() { checkError(t, exec.Command("stat", path).Run()) }
	for name, test := range map[string]struct {
		steps    []func()
		expected error
	}{
		"refused journal":             {[]func(){stat, lock, refuse}, syscall.EHOSTUNREACH},
		"blocking lock":               {[]func(){stat, waitForLock, refuse}, syscall.EHOSTUNREACH},
		"stat of another process":     {[]func(){lock, inOtherProcess, refuse, inOtherProcess}, syscall.EHOSTUNREACH},
		"open of another thread":      {[]func(){lock, inOtherThread(stat), inOtherThread(read), refuse}, syscall.EHOSTUNREACH},
		"check of another thread":     {[]func(){lock, refuse, inOtherThread(checkJournal), inOtherThread(read)}, nil},
		"lock of another thread":      {[]func(){inOtherThread(lock), refuse}, syscall.EHOSTUNREACH},
		"refusal in a recovery":       {[]func(){lock, stat, upgrade, stat, refuse, lock}, syscall.EHOSTUNREACH},
		"refusal before a commit":     {[]func(){lock, stat, upgrade, refuse, write, lock}, nil},
		"refusal before an upgrade":   {[]func(){lock, stat, refuse, upgrade, lock}, nil},
		"missing journal":             {[]func(){refuse, lock, func() { mount.getSize("missing") }}, nil},
		"refusal of another thread":   {[]func(){lock, inOtherThread(refuse)}, nil},
		"refusal after a read":        {[]func(){lock, read, refuse}, nil},
		"refusal after fstat":         {[]func(){stat, lock, stat, refuse}, nil},
		"refusal after a downgrade":   {[]func(){lock, read, lock, refuse}, nil},
		"refusal before the unlock":   {[]func(){lock, refuse, unlock}, nil},
		"refusal before a close":      {[]func(){lock, refuse, closeDuplicate}, nil},
		"lock that was not granted":   {[]func(){func() { setLock(mount.openFile("database", os.O_RDWR), unix.F_RDLCK, sqliteSharedStart) }, refuse}, nil},
		"lock of a different program": {[]func(){func() { setLock(database, unix.F_RDLCK, sqliteSharedStart+1) }, refuse}, nil},
	} {
		// With a mapping or cached reads, only fstat reaches the mount.
		for callName, call := range map[string]func() error{
			"read":  func() error { _, err := database.ReadAt(make([]byte, 1), 0); return err },
			"fstat": func() error { _, err := database.Stat(); return err },
		} {
			runtime.LockOSThread()
			database = mount.openFile("database", os.O_RDWR|databaseFlag)
			for _, step := range test.steps {
				step()
			}
			if err := call(); !errors.Is(err, test.expected) {
				t.Errorf("%s: %s returned %v, expected %v", name, callName, err, test.expected)
			}
			checkError(t, database.Close())
			runtime.UnlockOSThread()
		}
	}
}

func TestRefusalOfUntraceableCallerFailsNoSQLiteRead(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1", otherNamespaceSetting)
	mount.addFile("database", "header")
	database := mount.openFile("database", os.O_RDWR|databaseFlag)
	setDatabaseLock(t, database, unix.F_SETLK, unix.F_RDLCK)
	if exec.Command("stat", mount.getPath(refusedName)).Run() == nil {
		t.Fatalf("stat of %q has succeeded, expected a refusal", refusedName)
	}
	_, err := database.ReadAt(make([]byte, 1), 0)
	checkError(t, err)
}

func (daemon *Daemon) RefuseJournal(name string, _ *bool) error {
	daemon.backend.refusedJournal.Store(&name)
	return nil
}

func TestSQLiteReadFailsAfterRefusalInExclusiveMode(t *testing.T) {
	mount := startMount(t)
	mount.addFile("database", "header")
	database := mount.openFile("database", os.O_RDWR|databaseFlag)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setDatabaseLock(t, database, unix.F_SETLK, unix.F_WRLCK)
	for _, step := range []struct {
		refused, name string
		expected      error
	}{
		{"", "database", nil}, {"", refusedName, nil}, {"database-journal", "database-journal", syscall.EHOSTUNREACH},
		{"", "database", nil}, {"database-journal", "database-journal", syscall.EHOSTUNREACH}, {"", "database-journal", nil},
	} {
		mount.callDaemon("RefuseJournal", step.refused)
		_, _ = os.Stat(mount.getPath(step.name))
		if _, err := database.Stat(); !errors.Is(err, step.expected) {
			t.Errorf("fstat after the step %+v returned %v", step, err)
		}
	}
}
