package fusefs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// isResident reports whether the page cache has the last page of mapping.
func isResident(t *testing.T, mapping []byte) bool {
	var state byte
	page := uintptr(unsafe.Pointer(&mapping[len(mapping)-1])) &^ uintptr(os.Getpagesize()-1)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, page, 1, uintptr(unsafe.Pointer(&state))); errno != 0 {
		t.Fatalf("mincore: %v", errno)
	}
	return state&1 != 0
}

func hasMarker(t *testing.T, file *os.File) bool {
	size, err := getKernelSize(int(file.Fd()), "")
	checkError(t, err)
	return size == kernelcache.SizeMarker
}

// findWatchdog returns the process ID of the daemon's child, or 0.
func (mount *testMount) findWatchdog() int {
	tasks, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", mount.process.Pid))
	for _, task := range tasks {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", mount.process.Pid, task.Name())) // A thread may have exited.
		if child, err := strconv.Atoi(strings.TrimSpace(string(children))); err == nil {
			return child
		}
	}
	return 0
}

func hasExited(process int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process))
	return err != nil || strings.Contains(string(status), "\nState:\tZ") && strings.Contains(string(status), "\nThreads:\t1\n")
}

// pauseDaemon returns the function that resumes it.
func (mount *testMount) pauseDaemon(t *testing.T) (resume func()) {
	checkError(t, mount.process.Signal(syscall.SIGSTOP))
	resume = sync.OnceFunc(func() { _ = mount.process.Signal(syscall.SIGCONT) }) // The test may have killed it.
	t.Cleanup(resume)
	mount.waitUntilPaused(t)
	return resume
}

func (mount *testMount) waitUntilPaused(t *testing.T) {
	waitUntil(t, "the daemon is paused", func() bool { return isPaused(mount.process.Pid) })
}

func isPaused(process int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", process))
	return strings.Contains(string(status), "\nState:\tT")
}

// mapWithLastPage returns a mapping of a new file that ends with "aaa" and padding. Only its last pages are resident.
func (mount *testMount) mapWithLastPage(t *testing.T) (*os.File, []byte) {
	const size = 4<<20 + 3
	mount.addFile("file", strings.Repeat("a", size))
	file := mount.openFile("file", os.O_RDONLY)
	mapping := mount.mapFile(file, size)
	checkError(t, unix.Madvise(mapping, unix.MADV_RANDOM)) // No read-ahead outlasts the fault.
	data, err := readMapping(mapping[size-3:])
	expectBytes(t, "the mapping", data, err, "aaa")
	return file, mapping
}

func TestWatchdogRevokesTheFilesOfAPausedMount(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	file, mapping := mount.mapWithLastPage(t)
	resume := mount.pauseDaemon(t)
	waitUntil(t, "the last page is dropped and the size is the marker", func() bool { return !isResident(t, mapping) && hasMarker(t, file) })

	var readers sync.WaitGroup
	readers.Go(func() {
		data, err := readWithSendfile(file, 100, len(mapping)-3)
		expectBytes(t, "sendfile across the end", data, err, "aaa")
	})
	readers.Go(func() {
		if end, err := unix.Seek(int(file.Fd()), 0, unix.SEEK_END); err != nil || end != int64(len(mapping)) {
			t.Errorf("SEEK_END returned %d and error %v, expected %d", end, err, len(mapping))
		}
	})
	resume()
	readers.Wait()
}

func TestWatchdogDropsThePagesAfterAPendingRead(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	file, mapping := mount.mapWithLastPage(t)
	resume := mount.pauseDaemon(t)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer resume()
	reader.Go(func() {
		data, err := readWithSendfile(file, 3, 0)
		expectBytes(t, "sendfile", data, err, "aaa")
	})
	waitUntil(t, "the last page is dropped and the size is the marker", func() bool { return !isResident(t, mapping) && hasMarker(t, file) })
}

func TestWatchdogRevokesTheFilesOfAKilledMountAndExits(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.isKilled = true
	t.Cleanup(func() { checkError(t, fusedev.DetachMountPoint(mount.root)) })
	file, mapping := mount.mapWithLastPage(t)
	watchdog := mount.findWatchdog()
	mount.callDaemon("DelayReply", ReplyDelay{Opcode: fusedev.OpRead, Duration: time.Hour})
	var reader sync.WaitGroup
	reader.Go(func() { _, _ = readWithSendfile(file, 3, 0) })
	mount.callDaemon("WaitUntilDelayed", false)

	checkError(t, mount.process.Kill())
	reader.Wait()
	waitUntil(t, "the watchdog has exited", func() bool { return hasExited(watchdog) })
	if data, err := readMapping(mapping[len(mapping)-3:]); !errors.Is(err, errPageFault) {
		t.Errorf("the mapping holds %q, expected SIGBUS", data)
	}
	for _, offset := range []int{len(mapping) - 3, len(mapping)} {
		if data, err := readWithSendfile(file, 3, offset); err == nil {
			t.Errorf("sendfile at %d returned %q, expected an error", offset, data)
		}
	}
	if err := unix.Statfs(mount.root, new(unix.Statfs_t)); !errors.Is(err, unix.ENOTCONN) {
		t.Errorf("statfs returned %v, expected ENOTCONN", err)
	}
}

func TestWatchdogExitsWithAMountThatIsKilledDuringItsStart(t *testing.T) {
	pausePath := filepath.Join(t.TempDir(), "pause")
	mount := startMount(t, pauseFileVariable+"="+pausePath)
	mount.isKilled = true
	t.Cleanup(func() { checkError(t, fusedev.DetachMountPoint(mount.root)) })
	checkError(t, os.WriteFile(pausePath, nil, 0o644))
	var watchdog int
	waitUntil(t, "the first watchdog is found", func() bool { watchdog = mount.findWatchdog(); return watchdog != 0 })
	checkError(t, unix.Kill(watchdog, unix.SIGKILL))
	waitUntil(t, "the second watchdog is paused", func() bool { watchdog = mount.findWatchdog(); return isPaused(watchdog) })
	process, err := os.FindProcess(watchdog)
	checkError(t, err)
	t.Cleanup(func() { _ = process.Kill() }) // It has exited unless the test fails.

	checkError(t, mount.process.Kill())
	waitUntil(t, "the daemon has exited", func() bool { return hasExited(mount.process.Pid) })
	checkError(t, process.Signal(syscall.SIGCONT))
	waitUntil(t, "the watchdog has exited", func() bool { return hasExited(watchdog) })
}

func TestKilledWatchdogIsReplaced(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	first := mount.findWatchdog()
	if first == 0 {
		t.Fatal("the daemon has no child process")
	}
	checkError(t, unix.Kill(first, unix.SIGKILL))
	waitUntil(t, "another watchdog runs", func() bool {
		second := mount.findWatchdog()
		arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", second))
		return second != first && strings.Contains(string(arguments), "watchdog")
	})
	_, mapping := mount.mapWithLastPage(t)
	mount.pauseDaemon(t)
	waitUntil(t, "the last page is dropped", func() bool { return !isResident(t, mapping) })
}

func TestWatchdogDropsDirtyPagesOfAPausedMountAndKeepsTheirStores(t *testing.T) {
	const pageCount = 6000
	mount, pageSize := startMount(t, directReadsVariable+"=1"), os.Getpagesize()
	expected := []byte(strings.Repeat(".", pageCount*pageSize-1))
	mount.addFile("file", string(expected))
	mount.addFile("other", "content")
	file := mount.openFile("file", os.O_RDWR)
	mapping := mount.mapForStores(file, len(expected))
	for offset := 0; offset < len(expected); offset += pageSize {
		mapping[offset], expected[offset] = 'S', 'S'
	}
	resume := mount.pauseDaemon(t)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer resume()
	reader.Go(func() { mount.expectContent("other", "content") }) // Its request is relayed too.
	waitUntil(t, "all pages are dropped and the size is the marker", func() bool {
		for end := len(mapping); end > 0; end -= pageSize {
			if isResident(t, mapping[:end]) {
				return false
			}
		}
		return hasMarker(t, file)
	})
	resume()
	checkError(t, file.Sync())
	if actual, err := os.ReadFile(file.Name()); err != nil || string(actual) != string(expected) {
		t.Errorf("the file has %d stores (error %v), expected %d", strings.Count(string(actual), "S"), err, pageCount)
	}
}

// PauseInNextReply stops the daemon after its check of the write-backs, of which there must have been one.
func (daemon *Daemon) PauseInNextReply(bool, *bool) error {
	daemon.nextReadHandler.Store(new(fusedev.Handler(func(request *fusedev.Request) syscall.Errno {
		if request.WriteUnlessWrittenBack([]byte("R"), 0, func(uint64) bool { return unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGSTOP) != nil }) {
			return 0
		}
		return syscall.EINTR
	})))
	return nil
}

func TestWatchdogCancelsTheReplyThatExcludesIt(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "old")
	file := mount.openFile("file", os.O_RDWR)
	mapping := mount.mapForStores(file, 3)
	mapping[0] = 'S'
	checkError(t, file.Sync())
	mapping[1] = 'T'
	mount.callDaemon("PauseInNextReply", false)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer func() { checkError(t, mount.process.Signal(syscall.SIGCONT)) }()
	reader.Go(func() {
		if _, err := unix.Pread(int(file.Fd()), mapping[2:], 0); !errors.Is(err, syscall.EINTR) {
			t.Errorf("the read into the dropped page returned error %v, expected EINTR", err)
		}
	})
	waitUntil(t, "the dirty page is dropped", func() bool { return !isResident(t, mapping) })
}

func TestWatchdogAnswersAWriteBackThatThePausedMountHasReceived(t *testing.T) {
	for _, isBeforeHandler := range []bool{true, false} {
		mount := startMount(t, directReadsVariable+"=1")
		mount.addFile("file", "old")
		file := mount.openFile("file", os.O_RDWR)
		mapping := mount.mapForStores(file, 3)
		mapping[0] = 'S'
		mount.callDaemon("DelayReply", ReplyDelay{Opcode: fusedev.OpWrite, Duration: 5 * time.Second, IsBeforeHandler: isBeforeHandler})
		checkError(t, unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE))
		mount.callDaemon("WaitUntilDelayed", false)
		resume := mount.pauseDaemon(t)
		func() {
			defer resume()
			waitUntil(t, "the page is dropped and the size is the marker", func() bool { return !isResident(t, mapping) && hasMarker(t, file) })
		}()
		data, err := readMapping(mapping)
		expectBytes(t, "the mapping", data, err, "Sld")
		checkError(t, file.Sync())
		mount.expectContent("file", "Sld")
	}
}

// PauseBeforeNextReply stops the daemon before its reply to the next READ, and then changes the start of "file" without a recall.
// It returns whether the following READ is the same request.
func (daemon *Daemon) PauseBeforeNextReply(content string, isRepeated *bool) error {
	uniques := make(chan uint64, 2)
	daemon.nextReadHandler.Store(new(fusedev.Handler(func(request *fusedev.Request) syscall.Errno {
		uniques <- request.Unique
		errno := daemon.fs.serveRequest(request)
		daemon.nextReadHandler.Store(new(fusedev.Handler(func(request *fusedev.Request) syscall.Errno {
			uniques <- request.Unique
			return daemon.fs.serveRequest(request)
		})))
		// A failure of either leaves the old content.
		_ = unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGSTOP)
		_ = daemon.WriteFile(RemoteWrite{Name: "file", Data: []byte(content), Size: 1 << 20, IsExpired: true}, nil)
		return errno
	})))
	daemon.isDelayed <- struct{}{}
	first := <-uniques
	select {
	case second := <-uniques:
		*isRepeated = second == first
	case <-time.After(time.Minute):
	}
	return nil
}

func TestWatchdogCancelsTheReplyThatThePausedMountHasComputed(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	file, mapping := mount.mapWithLastPage(t)
	var isRepeated bool
	pause := mount.client.Go("Daemon.PauseBeforeNextReply", "new", &isRepeated, nil)
	mount.callDaemon("WaitUntilDelayed", false)
	var reader sync.WaitGroup
	reader.Go(func() {
		data, err := readWithSendfile(file, 3, 0)
		expectBytes(t, "sendfile", data, err, "new")
	})
	func() {
		defer func() { checkError(t, mount.process.Signal(syscall.SIGCONT)) }()
		mount.waitUntilPaused(t)
		time.Sleep(3 * memoryLeaseDuration) // The end of an earlier lease may have dropped the page.
		waitUntil(t, "the last page is dropped", func() bool { return !isResident(t, mapping) })
	}()
	reader.Wait()
	if checkError(t, (<-pause.Done).Error); !isRepeated {
		t.Error("the kernel took the reply from before the pause, expected the mount to handle that request again")
	}
}

func TestWatchdogRaisesTheSizeWhileTheLastPageIsBeingRead(t *testing.T) {
	for _, isReceived := range []bool{false, true} {
		mount := startMount(t, directReadsVariable+"=1")
		file, mapping := mount.mapWithLastPage(t)
		checkError(t, errors.Join(unix.Madvise(mapping, unix.MADV_DONTNEED), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)))
		var reader sync.WaitGroup
		readLastPage := func() {
			data, err := readWithSendfile(file, 100, len(mapping)-3)
			expectBytes(t, "sendfile across the end", data, err, "aaa")
		}
		if isReceived {
			mount.callDaemon("DelayReply", ReplyDelay{Opcode: fusedev.OpRead, Duration: 3 * time.Second})
			reader.Go(readLastPage)
			mount.callDaemon("WaitUntilDelayed", false)
		}
		resume := mount.pauseDaemon(t)
		if !isReceived {
			reader.Go(readLastPage)
		}
		func() {
			defer reader.Wait()
			defer resume()
			waitUntil(t, "the size is the marker", func() bool { return hasMarker(t, file) })
		}()
	}
}
