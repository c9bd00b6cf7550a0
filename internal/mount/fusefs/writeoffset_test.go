package fusefs

import (
	"context"
	"errors"
	"io"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
)

// otherNamespaceSetting starts the daemon in a PID namespace of its own, where it cannot read its callers' system calls.
const otherNamespaceSetting = "ROAMFS_TEST_OTHER_NAMESPACE=1"

func TestOvertakenWriteOfAHiddenThreadOverwritesNothing(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("creating a PID namespace needs root")
	}
	mount := startMount(t, directReadsVariable+"=1", otherNamespaceSetting)
	writeByte := func(name, overtaking string, flags int) {
		mount.addFile(name, "a")
		file := mount.openFile(name, os.O_WRONLY)
		mount.callDaemon("AppendAtNextWrite", []byte(overtaking))
		for {
			if _, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("c")}, 1, flags); !errors.Is(err, syscall.EINTR) {
				checkError(t, err)
				return
			}
		}
	}
	writeByte("append", "bb", unix.RWF_APPEND)
	mount.expectContent("append", "abbc")
	writeByte("overwrite", "bb", 0)
	mount.expectContent("overwrite", "acb")
	writeByte("hole", "\x00b", 0)
	mount.expectContent("hole", "acb")
}

// Seek treats zeros as a hole. It supports only SEEK_DATA.
func (file *memoryFile) Seek(_ context.Context, offset uint64, _ int) (uint64, error) {
	file.backend.mutex.Lock()
	defer file.backend.mutex.Unlock()
	for ; offset < uint64(len(file.data)); offset++ {
		if file.data[offset] != 0 {
			return offset, nil
		}
	}
	return 0, syscall.ENXIO
}

func TestReadContinuesAfterAnAppendAtTheMarker(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "a")
	file := mount.openFile("file", os.O_RDWR)
	mount.writeRemotely("file", "ab")
	_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("c")}, -1, unix.RWF_APPEND)
	checkError(t, err)
	mount.writeRemotely("file", "abcd")
	position, err := file.Seek(-1, io.SeekCurrent)
	if checkError(t, err); position != kernelcache.SizeMarker {
		t.Fatalf("the append began at %d, expected the marker", position)
	}
	data, err := io.ReadAll(file)
	expectBytes(t, "read", data, err, "cd")
	if _, err := file.ReadAt(data, position-1); !errors.Is(err, syscall.EOVERFLOW) {
		t.Errorf("a read before that append returned %v, expected EOVERFLOW", err)
	}
}
