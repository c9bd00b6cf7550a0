package fusefs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/history/workload"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

// rejectedByte makes the append that starts with it fail.
const rejectedByte = '!'

func TestFailedAsynchronousAppendLeavesOnlyItsFirstParts(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	var content []byte
	for _, value := range []byte{'a', 'b', rejectedByte, 'd', 'e'} {
		content = append(content, bytes.Repeat([]byte{value}, fusedev.MaxTransferSize)...)
	}
	for name, write := range workload.ListAsynchronousWrites() {
		path := mount.addFile(name, "")
		file := mount.openFile(name, os.O_WRONLY|os.O_APPEND|unix.O_DIRECT)
		mount.writeRemotely(name, "remote")
		if _, err := write(int(file.Fd()), content, 0); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("%s returned %v, expected ENOSPC", name, err)
		}
		actual, err := os.ReadFile(path)
		checkError(t, err)
		if expected := append([]byte("remote"), content[:2*fusedev.MaxTransferSize]...); !bytes.Equal(actual, expected) {
			t.Errorf("%s left %d bytes, expected the %d bytes before the failed part", name, len(actual), len(expected))
		}
	}
}

func TestWriteAtTheEndOfAFailedOneSucceeds(t *testing.T) {
	runWithEachCaller(t, func(t *testing.T, mount *testMount) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		for _, length := range []int{4096, fusedev.MaxTransferSize} {
			mount.addFile(fmt.Sprint(length), "")
			file := mount.openFile(fmt.Sprint(length), os.O_WRONLY)
			if _, err := file.WriteAt(bytes.Repeat([]byte{rejectedByte}, length), 0); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("the write of %d bytes returned %v, expected ENOSPC", length, err)
			}
			time.Sleep(time.Second) // Until the mount has had the inode's lock, a further part of that call is possible.
			_, err := file.WriteAt(make([]byte, length), int64(length))
			checkError(t, err)
		}
	})
}
