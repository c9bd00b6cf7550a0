package fusefs

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// FindConflictingLock behaves as if another mount held the requested lock.
func (*memoryFile) FindConflictingLock(_ context.Context, lock *pb.Lock) (*pb.Lock, error) {
	return lock, nil
}

func TestLockFromTheEndFollowsARemoteChange(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "a")
	file := mount.openFile("file", os.O_RDWR)
	mount.writeRemotely("file", "abcde")
	for _, length := range []int64{0, 2} {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Whence: io.SeekEnd, Start: -2, Len: length}
		if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil || lock.Start != 3 || lock.Len != length {
			t.Errorf("the lock has %d bytes at %d (error %v), expected %d at 3", lock.Len, lock.Start, err, length)
		}
	}
}

func TestPositionalWriteAtTheMarkerFails(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the mount needs root to read the system call of another process")
	}
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "a")
	file := mount.openFile("file", os.O_RDWR)
	mount.writeRemotely("file", "ab")
	if _, err := file.WriteAt([]byte("c"), kernelcache.SizeMarker); !errors.Is(err, unix.EFBIG) {
		t.Errorf("pwrite returned %v, expected EFBIG", err)
	}
	mount.expectContent("file", "ab")
}

func TestLockFromTheEndOfAnAppendOnlyDescriptorFollowsARemoteChange(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the mount needs root to read the system call of another process")
	}
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "abc")
	file := mount.openFile("file", os.O_WRONLY|os.O_APPEND)
	mount.writeRemotely("file", "abcde")
	for _, lock := range []unix.Flock_t{{Whence: io.SeekEnd, Start: -2, Len: 2}, {Whence: io.SeekEnd, Len: -2}, {Start: 3, Len: 2}} {
		lock.Type = unix.F_WRLCK
		if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil || lock.Start != 3 || lock.Len != 2 {
			t.Errorf("the lock has %d bytes at %d (error %v), expected 2 at 3", lock.Len, lock.Start, err)
		}
	}
}

// grantedLockStart is the only offset at which memoryFile.SetLock grants a lock.
const grantedLockStart = 1 << 20

// expectPositionAfterAppendFlag appends one byte.
func expectPositionAfterAppendFlag(t *testing.T, file *os.File, expected int64) {
	t.Helper()
	_, err := unix.Pwritev2(int(file.Fd()), [][]byte{{'x'}}, -1, unix.RWF_APPEND)
	checkError(t, err)
	if position, err := file.Seek(0, io.SeekCurrent); position != expected {
		t.Errorf("the position after the append to %s is %d (error %v), expected %d", file.Name(), position, err, expected)
	}
}

func TestLockIsGrantedWithTheTrueSize(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1", longLeaseVariable+"=1")
	for name, flags := range map[string]int{"append": os.O_WRONLY | os.O_APPEND, "update": os.O_RDWR} {
		mount.addFile(name, "abc")
		file := mount.openFile(name, flags)
		for command, content := range map[int]string{unix.F_SETLK: "abcdefgh", unix.F_SETLKW: "a"} {
			mount.writeRemotely(name, content)
			checkError(t, unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: unix.F_WRLCK, Start: grantedLockStart}))
			expectPositionAfterAppendFlag(t, file, int64(len(content))+1)
		}
	}
}

func TestIdleAppendOnlyDescriptorGetsEachRemoteSize(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1", longLeaseVariable+"=1")
	mount.addFile("file", "abc")
	file := mount.openFile("file", os.O_WRONLY|os.O_APPEND)
	for _, content := range []string{"abcde", "abcdefg", "a"} {
		mount.writeRemotely("file", content)
		for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			if size, _ := getKernelSize(int(file.Fd()), ""); size == uint64(len(content)) {
				break
			}
		}
		expectPositionAfterAppendFlag(t, file, int64(len(content))+1)
	}
}

func TestAppendAfterAnOvertakenOneHasTheTruePosition(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1", longLeaseVariable+"=1")
	mount.addFile("file", "a")
	file := mount.openFile("file", os.O_WRONLY|os.O_APPEND)
	mount.callDaemon("AppendAtNextWrite", []byte("bb"))
	_, err := file.WriteString("c")
	checkError(t, err)
	expectPositionAfterAppendFlag(t, file, 5)
}

func TestAppendThatFollowsARemoteChangeWaitsForItsSize(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1", longLeaseVariable+"=1")
	for name, flags := range map[string]int{"append": os.O_WRONLY, "update": os.O_RDWR} {
		mount.addFile(name, "")
		file := mount.openFile(name, flags|os.O_APPEND)
		for _, content := range []string{"abcde", "abcdefg", "a"} {
			mount.writeRemotely(name, content)
			expectAppendPosition(t, file, int64(len(content))+1)
		}
	}
}
