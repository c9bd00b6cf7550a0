package fusefs

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
)

// hangTimeout is longer than any call of these tests.
const hangTimeout = 10 * time.Second

func (mount *testMount) mapForStores(file *os.File, length int) []byte {
	mapping, err := unix.Mmap(int(file.Fd()), 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	checkError(mount.t, err)
	mount.t.Cleanup(func() { checkError(mount.t, unix.Munmap(mapping)) })
	return mapping
}

// abortOnHang ends the connection after hangTimeout, because no signal ends a call that waits for its reply.
func (mount *testMount) abortOnHang() {
	timer := time.AfterFunc(hangTimeout, func() { _ = unix.Unmount(mount.root, unix.MNT_FORCE) })
	mount.t.Cleanup(func() { timer.Stop() })
}

func TestReadIntoAMappingSurvivesADropOfItsPages(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the mount needs root to read the system call of another process")
	}
	length := 3 * os.Getpagesize()
	splitBuffer := func(buffer []byte) [][]byte { return [][]byte{buffer[:5], {}, buffer[5:]} }
	for name, read := range map[string]func(descriptor int, buffer []byte) (int, error){
		"read":  unix.Read,
		"pread": func(descriptor int, buffer []byte) (int, error) { return unix.Pread(descriptor, buffer, 1) },
		"readv": func(descriptor int, buffer []byte) (int, error) { return unix.Readv(descriptor, splitBuffer(buffer)) },
		"preadv": func(descriptor int, buffer []byte) (int, error) {
			return unix.Preadv(descriptor, splitBuffer(buffer), 1)
		},
		"preadv2": func(descriptor int, buffer []byte) (int, error) {
			return unix.Preadv2(descriptor, splitBuffer(buffer), -1, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			mount, content := startMount(t, directReadsVariable+"=1"), strings.Repeat("abcde", length/5-1)
			mount.addFile("input", "-"+content)
			mount.addFile("output", strings.Repeat(".", length))
			input, output := mount.openFile("input", os.O_RDONLY), mount.openFile("output", os.O_RDWR)
			_, err := input.Seek(1, io.SeekStart)
			checkError(t, err)
			mapping := mount.mapForStores(output, length)
			_, err = readMapping(mapping)
			checkError(t, err)
			mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpRead, Duration: 200 * time.Millisecond, IsBeforeHandler: true}, func() {
				if count, err := read(int(input.Fd()), mapping); count != len(content) || err != nil {
					t.Errorf("the read returned %d and error %v, expected %d", count, err, len(content))
				}
			}, func() { mount.mapFile(output, length) })
			checkError(t, output.Sync())
			if actual, err := os.ReadFile(mount.getPath("output")); err != nil || string(actual) != content+strings.Repeat(".", length-len(content)) {
				t.Errorf("the output has %d of its old bytes (error %v), expected %d", strings.Count(string(actual), "."), err, length-len(content))
			}
		})
	}
}

func TestTruncationOfAContendedFileWithADirtyPageReturns(t *testing.T) {
	mount, content := startMount(t, directReadsVariable+"=1"), strings.Repeat(".", 3*os.Getpagesize())
	mount.abortOnHang()
	mount.addFile("file", content)
	file := mount.openFile("file", os.O_RDWR)
	mapping := mount.mapForStores(file, 1)
	mount.writeRemotely("file", content)
	_, err := file.Seek(0, io.SeekEnd)
	checkError(t, err)
	mapping[0] = 'S'
	checkError(t, file.Truncate(2))
	checkError(t, file.Sync())
	mount.expectContent("file", "S.")
}

func TestRecallDoesNotWaitForATruncationOfAFileWithADirtyPage(t *testing.T) {
	const delay = 2 * time.Second
	mount := startMount(t, directReadsVariable+"=1")
	mount.abortOnHang()
	mount.addFile("file", "....")
	file := mount.openFile("file", os.O_RDWR)
	mount.mapForStores(file, 1)[0] = 'S'
	mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpSetattr, Duration: delay, IsBeforeHandler: true}, func() {
		if err := file.Truncate(3); err != nil {
			t.Error(err)
		}
	}, func() {
		start := time.Now()
		mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Data: []byte("W"), Offset: 1, Size: 4})
		if duration := time.Since(start); duration > delay*3/4 {
			t.Errorf("the recall took %v, expected it to end before the truncation", duration)
		}
	})
	checkError(t, file.Sync())
	mount.expectContent("file", "SW.")
}

func TestHoleWithAStoreIsReportedAsData(t *testing.T) {
	const size = 1 << 20
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", strings.Repeat("\x00", size))
	file := mount.openFile("file", os.O_RDWR)
	mount.mapForStores(file, size)[size/2] = 'S'
	var status unix.Stat_t
	checkError(t, unix.Stat(mount.getPath("file"), &status))
	if offset, err := file.Seek(size/2, unix.SEEK_DATA); offset != size/2 || err != nil || status.Blocks == 0 {
		t.Errorf("SEEK_DATA returned %d and error %v, and stat %d blocks, expected %d and some", offset, err, status.Blocks, size/2)
	}
}

func TestStoresAreWrittenBackBeforeAChangeOfTimes(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	path := mount.addFile("file", "old")
	mount.mapForStores(mount.openFile("file", os.O_RDWR), 1)[0] = 'S'
	checkError(t, os.Chtimes(path, time.Unix(1000, 0), time.Unix(1000, 0)))
	if count := mount.takeCounts().Requests[fusedev.OpWrite]; count != 1 {
		t.Errorf("%d write-backs preceded the end of utimensat, expected 1", count)
	}
}

// The reply to the capability probe is delayed beyond the hold of the page faults, and the truncation beyond the lease.
func TestTruncationThatMeetsADirtyPageLeavesNoStalePage(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.abortOnHang()
	mount.addFile("file", "old.")
	file := mount.openFile("file", os.O_RDWR)
	mapping := mount.mapForStores(file, 4)
	mount.callDaemon("DelayTruncations", 4*memoryLeaseDuration)
	mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpGetxattr, Duration: 400 * time.Millisecond}, func() {
		if err := unix.Ftruncate(int(file.Fd()), 5); err != nil && !errors.Is(err, syscall.EINTR) {
			t.Error(err)
		}
	}, func() {
		mapping[3] = 'S'
		time.Sleep(2 * memoryLeaseDuration)
		mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Data: []byte("new"), Size: 4, IsExpired: true})
		data, err := readWithSendfile(file, 4, 0)
		expectBytes(t, "sendfile", data, err, "newS")
	})
}

// The recall begins after the mount has chosen the true size for its reply, and before the kernel has applied that.
func TestRecallAtTheEndOfATruncationFailsNoPageFault(t *testing.T) {
	mount, length := startMount(t, directReadsVariable+"=1"), 2*os.Getpagesize()
	mount.abortOnHang()
	mount.addFile("file", strings.Repeat(".", length))
	file := mount.openFile("file", os.O_RDWR)
	mapping := mount.mapForStores(file, length)
	mapping[0] = 'S'
	start, delay := time.Now(), 200*time.Millisecond
	mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpSetattr, Duration: delay}, func() {
		checkError(t, file.Truncate(int64(length-1)))
	}, func() {
		mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Data: []byte("W"), Offset: 1, Size: length - 1})
		size, err := getKernelSize(int(file.Fd()), "")
		if duration := time.Since(start); duration < delay || size != kernelcache.SizeMarker || err != nil {
			t.Errorf("the recall ended after %v with the size %d (error %v), expected the marker after the truncation", duration, size, err)
		}
		data, err := readMapping(mapping[:length-1])
		expectBytes(t, "the mapping", data, err, "SW"+strings.Repeat(".", length-3))
	})
}

// The change of times stands for each drop that no recall has caused.
func TestUnmappingPublishesTheStoresThatAnOwnDropHasTaken(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	path := mount.addFile("file", "old")
	mapping, err := unix.Mmap(int(mount.openFile("file", os.O_RDWR).Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	checkError(t, err)
	mount.callDaemon("SetContention", Contention{StoreDelay: memoryLeaseDuration / 10})
	copy(mapping, "new")
	mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpWrite, IsBeforeHandler: true}, func() {
		if err := os.Chtimes(path, time.Unix(1000, 0), time.Unix(1000, 0)); err != nil {
			t.Error(err)
		}
	}, func() {
		checkError(t, unix.Munmap(mapping))
		var content string
		if checkError(t, mount.client.Call("Daemon.ReadRemotely", "file", &content)); content != "new" {
			t.Errorf("another mount reads %q after munmap, expected %q", content, "new")
		}
	})
}

func (daemon *Daemon) ReadRemotely(name string, content *string) error {
	daemon.backend.mutex.Lock()
	defer daemon.backend.mutex.Unlock()
	*content = string(daemon.backend.files[daemon.backend.names[name]].data)
	return nil
}

func (backend *memoryBackend) RetainWriteLease(uint64) bool {
	return !backend.isWriteLeaseWithheld.Load()
}

func (backend *memoryBackend) AcquireWriteLease(context.Context, uint64) error {
	for backend.isWriteLeaseWithheld.Load() {
		time.Sleep(time.Millisecond)
	}
	return nil
}

func (daemon *Daemon) WithholdWriteLease(isWithheld bool, _ *bool) error {
	daemon.backend.isWriteLeaseWithheld.Store(isWithheld)
	return nil
}

// The kernel must store these replies. With a lower size than its own, it would wait for the READ and then zero the appended bytes.
func TestReplyWithAnInodeZeroesNoBytesOfALaterFill(t *testing.T) {
	for name, call := range map[string]func(path string) error{
		"lookup": func(path string) error {
			descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
			return errors.Join(err, unix.Close(descriptor))
		},
		"link": func(path string) error { return os.Link(path, path+"-link") },
	} {
		t.Run(name, func(t *testing.T) {
			mount := startMount(t, directReadsVariable+"=1")
			mount.addFile("file", "aaa")
			file := mount.openFile("file", os.O_RDWR)
			mapping := mount.mapForStores(file, 5)
			mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Size: 3, Mode: 0o600})
			time.Sleep(time.Second) // The reply could be ignored until the timeout of the old mode has ended.
			mount.callDaemon("WithholdWriteLease", true)
			result := make(chan error, 1)
			mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpRead, IsBeforeHandler: true}, func() {
				if _, err := readMapping(mapping[:1]); err != nil {
					t.Error(err)
				}
			}, func() {
				go func() { result <- call(file.Name()) }()
				time.Sleep(1500 * time.Millisecond)
				mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Data: []byte("bb"), Offset: 3, Size: 5})
				mount.callDaemon("WithholdWriteLease", false)
			})
			checkError(t, <-result)
			mapping[0] = 'S'
			checkError(t, file.Sync())
			mount.expectContent("file", "Saabb")
		})
	}
}
