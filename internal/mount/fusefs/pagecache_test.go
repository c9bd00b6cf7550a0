package fusefs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

var errPageFault = errors.New("the page fault was refused")

func (daemon *Daemon) SetCutOff(isCutOff bool, _ *bool) error {
	daemon.backend.mutex.Lock()
	defer daemon.backend.mutex.Unlock()
	if daemon.backend.refusalTime = (time.Time{}); isCutOff {
		daemon.backend.refusalTime = time.Now().Add(cutOffDelay)
	}
	return nil
}

// ProbeKernel imitates a kernel whose store notification leaves the size alone, unless isSupported.
func (daemon *Daemon) ProbeKernel(isSupported bool, _ *bool) error {
	if isSupported {
		return daemon.fs.probeSizeControl(daemon.RaiseSize)
	}
	return daemon.fs.probeSizeControl(func(uint64, uint64) error { return nil })
}

func readWithSendfile(file *os.File, length, offset int) ([]byte, error) {
	output, err := unix.MemfdCreate("copy", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Close(output) }()
	count, err := unix.Sendfile(output, int(file.Fd()), new(int64(offset)), length)
	if errors.Is(err, unix.EINTR) {
		return readWithSendfile(file, length, offset)
	} else if err != nil {
		return nil, err
	}
	data := make([]byte, count)
	_, err = unix.Pread(output, data, 0)
	return data, err
}

func (mount *testMount) mapFile(file *os.File, length int) []byte {
	mapping, err := unix.Mmap(int(file.Fd()), 0, length, unix.PROT_READ, unix.MAP_SHARED)
	checkError(mount.t, err)
	mount.t.Cleanup(func() { checkError(mount.t, unix.Munmap(mapping)) })
	return mapping
}

// readMapping returns errPageFault for SIGBUS.
func readMapping(mapping []byte) (data []byte, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = errPageFault
		}
	}()
	return bytes.Clone(mapping), nil
}

func expectBytes(t *testing.T, method string, data []byte, err error, expected string) {
	t.Helper()
	if err != nil || string(data) != expected {
		t.Errorf("%s returned %q and error %v, expected %q", method, data, err, expected)
	}
}

// runReaders calls read on readerCount threads until write has been called for stressDuration.
func runReaders(t *testing.T, read func() error, write func(version int)) {
	var isFinished atomic.Bool
	var readCount atomic.Int64
	var readers sync.WaitGroup
	for range readerCount {
		readers.Go(func() {
			for ; !isFinished.Load(); readCount.Add(1) {
				if err := read(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	version := 1
	for deadline := time.Now().Add(*stressDuration); time.Now().Before(deadline); version++ {
		write(version)
	}
	isFinished.Store(true)
	readers.Wait()
	t.Logf("%d reads of %d versions", readCount.Load(), version)
}

func TestPagesShowEachAcknowledgedOverwrite(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", string(encodeVersion(0, 1024)))
	file := mount.openFile("file", os.O_RDONLY)
	var acknowledgedVersion atomic.Int64
	runReaders(t, func() error {
		expected := encodeVersion(int(acknowledgedVersion.Load()), 1)
		if data, err := readWithSendfile(file, 8, 0); err != nil || bytes.Compare(data, expected) < 0 {
			return fmt.Errorf("sendfile returned %x and error %w, expected at least %x", data, err, expected)
		}
		return nil
	}, func(version int) {
		mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Data: encodeVersion(version, 1024), Size: 8192})
		acknowledgedVersion.Store(int64(version))
	})
	mapping := mount.mapFile(file, 8)
	for version := range 20 {
		mount.writeRemotely("file", string(encodeVersion(version, 1)))
		data, err := readMapping(mapping)
		expectBytes(t, "the mapping", data, err, string(encodeVersion(version, 1)))
	}
}

func TestCallsThatUseTheKernelSizeSeeOnlyRealSizes(t *testing.T) {
	const minSize, maxSize = 100, 20_000
	checkSize := func(size int64, err error) error {
		if err != nil || size != minSize && size != maxSize {
			return fmt.Errorf("size is %d (error %w), expected %d or %d", size, err, minSize, maxSize)
		}
		return nil
	}
	calls := []func(file *os.File) error{
		func(file *os.File) error {
			data, err := readWithSendfile(file, 2*maxSize, 0)
			if index := bytes.IndexByte(data, 0); err != nil || index >= 0 || len(data) < minSize {
				return fmt.Errorf("sendfile returned %d bytes, a zero at index %d and error %w, expected no zero", len(data), index, err)
			}
			return nil
		},
		func(file *os.File) error { return checkSize(file.Seek(0, io.SeekEnd)) },
		func(file *os.File) error {
			var status unix.Stat_t
			err := unix.Fstat(int(file.Fd()), &status)
			return checkSize(status.Size, err)
		},
	}
	for name, selected := range map[string][]func(*os.File) error{"sendfile": calls[:1], "SEEK_END": calls[1:2], "all": calls} {
		t.Run(name, func(t *testing.T) {
			mount := startMount(t, directReadsVariable+"=1")
			mount.addFile("file", strings.Repeat("x", minSize))
			file := mount.openFile("file", os.O_RDONLY)
			var callCount atomic.Int64
			runReaders(t, func() error { return selected[int(callCount.Add(1))%len(selected)](file) }, func(version int) {
				mount.writeRemotely("file", strings.Repeat("x", []int{minSize, maxSize}[version%2]))
			})
		})
	}
}

func TestSendfileDuringLocalTruncationsAndRemoteWrites(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	content := strings.Repeat("x", 20_000)
	mount.addFile("file", content)
	file := mount.openFile("file", os.O_RDWR)
	var writer sync.WaitGroup
	runReaders(t, func() error {
		// The copy can have the zeros with which a local truncation overwrites a page, as on any file system.
		_, err := readWithSendfile(file, 2*len(content), 0)
		return err
	}, func(int) {
		writer.Go(func() { mount.writeRemotely("file", content) })
		checkError(t, file.Truncate(100))
		writer.Wait()
	})
}

func TestSendfileReadsARemoteExtension(t *testing.T) {
	for _, isExpired := range []bool{false, true} {
		t.Run(fmt.Sprint("expired=", isExpired), func(t *testing.T) {
			mount := startMount(t, directReadsVariable+"=1")
			mount.addFile("file", "old")
			file := mount.openFile("file", os.O_RDONLY)
			if isExpired {
				time.Sleep(memoryLeaseDuration)
			}
			mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Data: []byte("new"), Offset: 3, Size: 6, IsExpired: isExpired})
			data, err := readWithSendfile(file, 100, 3)
			expectBytes(t, "sendfile", data, err, "new")
		})
	}
}

func TestAppendFlagOfOneCallFollowsARemoteAppend(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "a")
	file := mount.openFile("file", os.O_WRONLY)
	for _, content := range []string{"ab", "abcd"} {
		mount.writeRemotely("file", content)
		_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("c")}, 0, unix.RWF_APPEND)
		checkError(t, err)
		mount.expectContent("file", content+"c")
	}
}

// AppendAtNextWrite has another mount append data between the kernel's next write at the end and its effect.
func (daemon *Daemon) AppendAtNextWrite(data []byte, _ *bool) error {
	daemon.backend.overtakingAppend.Store(&data)
	return nil
}

// runOvertakingAppend precedes each kind of write: once the lease has expired, the kernel's size is the marker, and no write uses WriteAtEnd.
func (file *memoryFile) runOvertakingAppend() {
	file.backend.runDueRecall(file.id)
	if other := file.backend.overtakingAppend.Swap(nil); other != nil {
		file.backend.changeRemotely(file.id, false, func() { file.writeLocked(*other, len(file.data), len(file.data)+len(*other)) })
	}
}

func (file *memoryFile) WriteAtEnd(ctx context.Context, data []byte, size uint64) error {
	file.runOvertakingAppend()
	if attributes, _ := file.backend.GetCachedAttributes(file.id); attributes.Size != size {
		return volume.ErrSizeChanged
	}
	_, err := file.Append(ctx, data)
	return err
}

// submitWrite writes data with io_submit(2), and waits for it. With isMixed, the call also has an empty write without flags.
func submitWrite(file *os.File, data []byte, offset uint64, flags int, isMixed bool) error {
	return submitWriteAndRun(file, data, offset, flags, isMixed, func() {})
}

// submitWriteAndRun is submitWrite, and calls run before it waits.
func submitWriteAndRun(file *os.File, data []byte, offset uint64, flags int, isMixed bool, run func()) error {
	var aioContext uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 2, uintptr(unsafe.Pointer(&aioContext)), 0); errno != 0 {
		return errno
	}
	// The words of struct iocb: the flags, IOCB_CMD_PWRITE with the descriptor, the buffer and the offset.
	block := &[8]uint64{1: uint64(flags) << 32, 2: 1 | uint64(file.Fd())<<32, 4: uint64(len(data)), 5: offset}
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(&data[0])
	block[3] = uint64(uintptr(unsafe.Pointer(&data[0])))
	blocks := []*[8]uint64{block}
	if isMixed {
		blocks = append(blocks, &[8]uint64{2: block[2]})
	}
	_, _, submitErrno := unix.Syscall(unix.SYS_IO_SUBMIT, aioContext, uintptr(len(blocks)), uintptr(unsafe.Pointer(&blocks[0])))
	run()
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, aioContext, 0, 0); cmp.Or(submitErrno, errno) != 0 {
		return cmp.Or(submitErrno, errno)
	}
	return nil
}

func TestWriteAtTheEndThatARemoteAppendOvertakes(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the mount needs root to read the system call of another process")
	}
	mount := startMount(t, directReadsVariable+"=1")
	methods := map[string]func(file *os.File, flags int) error{
		"pwritev2": func(file *os.File, flags int) error {
			_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("c")}, 1, flags)
			return err
		},
		"io_submit": func(file *os.File, flags int) error { return submitWrite(file, []byte("c"), 1, flags, false) },
	}
	for method, write := range methods {
		for flags, expected := range map[int]string{0: "acb", unix.RWF_APPEND: "abbc"} {
			name := method + "-" + expected
			mount.addFile(name, "a")
			file := mount.openFile(name, os.O_WRONLY)
			mount.callDaemon("AppendAtNextWrite", []byte("bb"))
			checkError(t, write(file, flags))
			mount.expectContent(name, expected)
		}
	}
}

// The kernel can hold a write for long after it has chosen the offset, as behind a READ of that page.
func TestAppendFlagOfAWriteThatArrivesAfterRemoteAppends(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the mount needs root to read the system call of another process")
	}
	for name, write := range map[string]func(file *os.File) error{
		"pwritev2": func(file *os.File) error {
			_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("c")}, 0, unix.RWF_APPEND)
			return err
		},
		"io_submit with another write": func(file *os.File) error { return submitWrite(file, []byte("c"), 0, unix.RWF_APPEND, true) },
	} {
		t.Run(name, func(t *testing.T) {
			mount := startMount(t, directReadsVariable+"=1")
			mount.addFile("file", "a")
			file := mount.openFile("file", os.O_RDWR)
			delay := ReplyDelay{Opcode: fusedev.OpWrite, Duration: 3 * time.Second, IsBeforeHandler: true}
			mount.runDuringDelayedReply(delay, func() {
				if err := write(file); err != nil {
					t.Error(err)
				}
			}, func() {
				mount.writeRemotely("file", "ab")
				data, err := readWithSendfile(file, 100, 0)
				expectBytes(t, "sendfile", data, err, "ab")
				mount.writeRemotely("file", "abb")
			})
			mount.expectContent("file", "abbc")
		})
	}
}

// blockRuntimeSignals keeps preemption and the children of other tests from restarting a page fault of the calling thread.
func blockRuntimeSignals(t *testing.T) (restoreSignals func()) {
	var blocked, previous unix.Sigset_t
	blocked.Val[0] = 1<<(unix.SIGURG-1) | 1<<(unix.SIGCHLD-1)
	checkError(t, unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous))
	return func() { checkError(t, unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil)) }
}

func TestPagesAreRefusedInACut(t *testing.T) {
	const size = 4 << 20
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", strings.Repeat("a", size))
	file := mount.openFile("file", os.O_RDONLY)
	lastBytes := mount.mapFile(file, size)[size-3:]
	data, err := readMapping(lastBytes)
	expectBytes(t, "the mapping", data, err, "aaa")

	// This READ keeps the first pages locked beyond the end of the lease.
	mount.callDaemon("SetCutOff", true)
	var reader sync.WaitGroup
	reader.Go(func() {
		if data, err := readWithSendfile(file, 3, 0); err == nil {
			t.Errorf("sendfile returned %q, expected an error", data)
		}
	})
	time.Sleep(memoryLeaseDuration)
	mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Data: []byte("bbb"), Offset: size - 3, Size: size, IsExpired: true})
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	restoreSignals := blockRuntimeSignals(t) // A thread that keeps repeating a refused fault is refused just after the heal too (bug 314).
	data, err = readMapping(lastBytes)
	if restoreSignals(); !errors.Is(err, errPageFault) {
		t.Errorf("the mapping holds %q, expected SIGBUS", data)
	}
	reader.Wait()
	mount.callDaemon("SetCutOff", false)
	data, err = readMapping(lastBytes)
	expectBytes(t, "the mapping", data, err, "bbb")
}

func TestRecallWaitsForADelayedPage(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "old")
	file := mount.openFile("file", os.O_RDONLY)
	mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpRead, Duration: memoryLeaseDuration}, func() { _, _ = readWithSendfile(file, 3, 0) }, func() {
		mount.writeRemotely("file", "new")
		data, err := readWithSendfile(file, 3, 0)
		expectBytes(t, "sendfile", data, err, "new")
	})
}

func TestPagesOfAClosedFileOutliveItsLease(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	path := mount.addFile("file", "content")
	for _, expectedCount := range []int64{1, 0} {
		file, err := os.Open(path)
		checkError(t, err)
		data, err := readWithSendfile(file, 100, 0)
		expectBytes(t, "sendfile", data, errors.Join(err, file.Close()), "content")
		if count := mount.takeCounts().Requests[fusedev.OpRead]; count != expectedCount {
			t.Errorf("received %d READ requests, expected %d", count, expectedCount)
		}
		time.Sleep(memoryLeaseDuration)
	}
}

func TestProbeDetectsWhetherTheKernelSetsSizes(t *testing.T) {
	mount := startMount(t)
	mount.callDaemon("ProbeKernel", true)
	if err := mount.client.Call("Daemon.ProbeKernel", false, new(bool)); err == nil || !strings.Contains(err.Error(), errUnsupportedKernel.Error()) {
		t.Errorf("the probe returned %v, expected %v", err, errUnsupportedKernel)
	}
}
