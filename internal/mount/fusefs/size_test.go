package fusefs

import (
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
)

// extendingCalls each make a file that the kernel knows with 10 bytes 30 bytes long.
var extendingCalls = map[string]struct {
	opcode uint32
	run    func(path string, file *os.File) error
}{
	"truncate":  {fusedev.OpSetattr, func(path string, _ *os.File) error { return os.Truncate(path, 30) }},
	"ftruncate": {fusedev.OpSetattr, func(_ string, file *os.File) error { return file.Truncate(30) }},
	"fallocate": {fusedev.OpFallocate, func(_ string, file *os.File) error { return unix.Fallocate(int(file.Fd()), 0, 0, 30) }},
	"write": {fusedev.OpWrite, func(_ string, file *os.File) error {
		_, err := file.WriteAt([]byte{1}, 29)
		return err
	}},
}

func TestStatThatOverlapsALocalExtensionSeesTheRemoteSize(t *testing.T) {
	for name, call := range extendingCalls {
		t.Run(name, func(t *testing.T) {
			mount := startMount(t, directReadsVariable+"=1")
			path, flags := mount.addFile("file", strings.Repeat("a", 10)), os.O_RDWR
			if name == "truncate" {
				flags = unix.O_PATH // The mount sees no open file.
			}
			file := mount.openFile("file", flags)
			mount.writeRemotely("file", strings.Repeat("b", 20))

			// The reply to the stat is computed before the call begins, and written before it ends.
			var caller sync.WaitGroup
			mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpGetattr, Duration: shortDelay}, func() {
				var status unix.Stat_t
				if err := unix.Fstat(int(file.Fd()), &status); err != nil || status.Size != 20 {
					t.Errorf("size is %d (error %v), expected 20", status.Size, err)
				}
			}, func() {
				mount.callDaemon("DelayReply", ReplyDelay{Opcode: call.opcode, Duration: kernelcache.ReplyMargin})
				caller.Go(func() {
					if err := call.run(path, file); err != nil {
						t.Error(err)
					}
				})
				mount.callDaemon("WaitUntilDelayed", false)
			})
			caller.Wait()
			mount.expectSize("file", 30)
		})
	}
}

func TestPermissionCheckSeesTheModeOfAFileThatHasGrown(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	path := mount.addFile("file", "1")
	mount.expectSize("file", 1)
	mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Size: 2, Mode: 0o777})
	checkError(t, unix.Access(path, unix.X_OK))
}

func TestChangedAttributesGetNoTimeout(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "22")
	file := mount.openFile("file", os.O_RDONLY)
	mount.writeRemotely("file", "1")
	mount.takeCounts()
	for range 2 {
		_, err := file.Stat()
		checkError(t, err)
	}
	if count := mount.takeCounts().Requests[fusedev.OpGetattr]; count != 2 {
		t.Errorf("received %d GETATTR requests, expected 2", count)
	}
}

// The kernel would serve the old attributes to a concurrent stat while it stores the new ones.
func TestRemoteChangeIsStoredAfterThePreviousTimeout(t *testing.T) {
	const attributeTimeout = 500 * time.Millisecond
	for name, call := range map[string]func(file *os.File) error{
		"SEEK_END": func(file *os.File) error {
			_, err := file.Seek(0, io.SeekEnd)
			return err
		},
		"fchmod": func(file *os.File) error { return file.Chmod(0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			mount := startMount(t, directReadsVariable+"=1")
			mount.addFile("file", "22")
			startTime := time.Now()
			file := mount.openFile("file", os.O_RDONLY)
			mount.writeRemotely("file", "1")
			checkError(t, call(file))
			if elapsed := time.Since(startTime); elapsed < attributeTimeout {
				t.Errorf("the kernel got the change %v after the old attributes, expected at least %v", elapsed, attributeTimeout)
			}
			mount.expectSize("file", 1)
		})
	}
}

// The reply is returned to its caller alone, so it need not wait for the previous timeout.
func TestStatReturnsARemoteChangeBeforeTheKernelStoresIt(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "22")
	startTime := time.Now()
	file := mount.openFile("file", unix.O_PATH)
	mount.writeRemotely("file", "1")
	mount.expectSize("file", 1)
	storedSize, err := getKernelSize(int(file.Fd()), "")
	if checkError(t, err); storedSize != 2 && time.Since(startTime) < 2*kernelcache.ReplyMargin {
		t.Errorf("the kernel has size %d within the previous timeout, expected 2", storedSize)
	}
}

func TestOldKernelBypassesThePageCacheByDefault(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1", noSharedMappingVariable+"=1")
	mount.addFile("file", "content")
	file := mount.openFile("file", os.O_RDONLY)
	for range 3 {
		_, err := readOnce(file, 7, 0)
		checkError(t, err)
	}
	if count := mount.takeCounts().Requests[fusedev.OpRead]; count != 3 {
		t.Errorf("received %d READ requests, expected 3", count)
	}
	expectMapping(t, file, unix.MAP_PRIVATE, nil)
	expectMapping(t, file, unix.MAP_SHARED, syscall.ENODEV)
}

func TestOldKernelMapsContendedFileSharedWithCachedReads(t *testing.T) {
	mount := startMount(t, noSharedMappingVariable+"=1")
	mount.addFile("file", "old")
	mount.expectSize("file", 3)
	mount.writeRemotely("file", "content")
	expectMapping(t, mount.openFile("file", os.O_RDONLY), unix.MAP_SHARED, nil)
}

// expectMapping maps a file that holds "content".
func expectMapping(t *testing.T, file *os.File, flags int, expected error) {
	t.Helper()
	mapping, err := unix.Mmap(int(file.Fd()), 0, len("content"), unix.PROT_READ, flags)
	if !errors.Is(err, expected) || err == nil && string(mapping) != "content" {
		t.Errorf("mmap with flags %#x returned %q and error %v, expected error %v", flags, mapping, err, expected)
	}
	if err == nil {
		checkError(t, unix.Munmap(mapping))
	}
}
