package fusefs

import (
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// HasExclusiveLock is true from the first granted lock on file.
func (backend *memoryBackend) HasExclusiveLock(file uint64) bool {
	_, isLocked := backend.lockedFiles.Load(file)
	return isLocked
}

// RecallAtNextMutation makes the next append, truncation or commit recall this mount's own lease, as a handoff does.
func (daemon *Daemon) RecallAtNextMutation(bool, *bool) error {
	daemon.backend.isRecallDue.Store(true)
	return nil
}

func (backend *memoryBackend) runDueRecall(file uint64) {
	if backend.isRecallDue.Swap(false) {
		backend.changeRemotely(file, false, func() {})
	}
}

// openLockedAppender returns a locked descriptor of a new file with content, which gets a lease only on demand after a recall.
func (mount *testMount) openLockedAppender(t *testing.T, content string) *os.File {
	t.Helper()
	mount.addFile("file", content)
	file := mount.openFile("file", os.O_RDWR|os.O_APPEND)
	checkError(t, unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: grantedLockStart}))
	mount.callDaemon("SetContention", Contention{DemandDelay: 10 * time.Millisecond})
	return file
}

func TestLockedAppendHasTheTruePositionAfterARecallDuringARequest(t *testing.T) {
	for name, testCase := range map[string]struct {
		sendRequest func(*os.File) error
		size        int64
	}{
		"fsync":     {(*os.File).Sync, 3},
		"shrink":    {func(file *os.File) error { return file.Truncate(1) }, 1},
		"extension": {func(file *os.File) error { return file.Truncate(5) }, 5},
		"append":    {func(file *os.File) error { _, err := file.WriteString("d"); return err }, 4},
	} {
		t.Run(name, func(t *testing.T) {
			mount := startMount(t, directReadsVariable+"=1", longLeaseVariable+"=1")
			file := mount.openLockedAppender(t, "abc")
			mount.callDaemon("RecallAtNextMutation", true)
			checkError(t, testCase.sendRequest(file))
			expectAppendPosition(t, file, testCase.size+1)
		})
	}
}

func TestLockedAppenderFollowsAWriterThatIgnoresTheLock(t *testing.T) {
	const changeCount = 12 // Without a lock, only eight consecutive recalls get a hold.
	mount := startMount(t, directReadsVariable+"=1", longLeaseVariable+"=1")
	file := mount.openLockedAppender(t, "")
	target, err := os.Create(t.TempDir() + "/target")
	checkError(t, err)
	defer target.Close()
	for size := 1; size <= changeCount; size++ {
		if size > 1 {
			length, err := unix.Sendfile(int(target.Fd()), int(file.Fd()), new(int64(size-2)), changeCount)
			if length != 1 {
				t.Fatalf("sendfile at offset %d returned %d bytes (error %v), expected 1", size-2, length, err)
			}
		}
		mount.writeRemotely("file", strings.Repeat("a", size))
	}
	expectAppendPosition(t, file, changeCount+1)
}
