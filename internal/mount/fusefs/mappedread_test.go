package fusefs

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/history/workload"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// listPositionalReads returns pread(2) and the asynchronous reads.
func listPositionalReads() map[string]workload.WriteFunc {
	reads := workload.ListAsynchronousTransfers(false, 0)
	reads["pread"] = unix.Pread
	return reads
}

// readDuringDrop reads input into a mapping of a new file whose pages are dropped before the reply, and checks the file.
// source has input. The read may fail with EINTR only with mayFail, and is then repeated.
func (mount *testMount) readDuringDrop(name string, read workload.WriteFunc, source *testMount, input *os.File, content string, mayFail bool) {
	t := mount.t
	mount.addFile(name, strings.Repeat(".", len(content)))
	output := mount.openFile(name, os.O_RDWR)
	mapping := mount.mapForStores(output, len(content))
	_, err := readMapping(mapping)
	checkError(t, err)
	source.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpRead, Duration: 200 * time.Millisecond, IsBeforeHandler: true}, func() {
		count, err := read(int(input.Fd()), mapping, 0)
		for attempt := 0; mayFail && errors.Is(err, syscall.EINTR) && attempt < 10; attempt++ {
			count, err = read(int(input.Fd()), mapping, 0)
		}
		if count != len(content) || err != nil {
			t.Errorf("%s returned %d and error %v, expected %d", name, count, err, len(content))
		}
	}, func() { mount.mapFile(output, len(content)) })
	checkError(t, output.Sync())
	if actual, err := os.ReadFile(output.Name()); err != nil || string(actual) != content {
		t.Errorf("%s left %d old bytes (error %v), expected none", name, strings.Count(string(actual), "."), err)
	}
}

func TestNoReadIntoAMappingIsLost(t *testing.T) {
	runWithEachCaller(t, func(t *testing.T, mount *testMount) {
		content := strings.Repeat("abcd", os.Getpagesize())
		mount.addFile("input", content)
		input := mount.openFile("input", os.O_RDONLY)
		for name, read := range listPositionalReads() {
			mount.readDuringDrop(name, read, mount, input, content, name != "pread" || strings.HasSuffix(t.Name(), "hidden"))
		}
	})
}

func TestReadIntoAMappingOfAnotherMountIsNotLost(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the mount needs root to read the system call of another process")
	}
	mount, source, content := startMount(t), startMount(t, directReadsVariable+"=1"), strings.Repeat("abcd", os.Getpagesize())
	source.addFile("input", content)
	mount.readDuringDrop("pread", unix.Pread, source, source.openFile("input", os.O_RDONLY), content, false)
}

func TestDirectReadOfACachedHandleIntoAMappingIsNotLost(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the mount needs root to read the system call of another process")
	}
	mount, content := startMount(t), strings.Repeat("abcd", os.Getpagesize())
	mount.addFile("input", content)
	mount.readDuringDrop("pread", unix.Pread, mount, mount.openFile("input", os.O_RDONLY|unix.O_DIRECT), content, true)
}

func TestReadsSucceedBesideMappingsThatCannotBeTheirDestination(t *testing.T) {
	runWithEachCaller(t, func(t *testing.T, mount *testMount) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		mount.addFile("input", "content")
		mount.addFile("mapped", "old")
		input, mapped := mount.openFile("input", os.O_RDONLY), mount.openFile("mapped", os.O_RDWR)
		readAll := func(file *os.File) {
			for name, read := range listPositionalReads() {
				buffer := make([]byte, 100)
				count, err := read(int(file.Fd()), buffer, 0)
				expectBytes(t, name, buffer[:max(count, 0)], err, "content")
			}
		}
		mapping, err := unix.Mmap(int(mapped.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		checkError(t, err)
		mapping[0] = 'S'
		readAll(input) // Nothing was written back.
		checkError(t, errors.Join(unix.Msync(mapping, unix.MS_SYNC), unix.Munmap(mapping)))
		readAll(mount.openFile("input", os.O_RDONLY)) // The write-back precedes the descriptor.
		if strings.HasSuffix(t.Name(), "visible") {
			readAll(input) // The process has no mapping.
		}
	})
}

func TestReadIntoAWriteOnlyMappingSucceeds(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("input", "new")
	mount.addFile("output", "old")
	output := mount.openFile("output", os.O_RDWR)
	mapping, err := unix.Mmap(int(output.Fd()), 0, 3, unix.PROT_WRITE, unix.MAP_SHARED)
	checkError(t, err)
	_, err = unix.Read(int(mount.openFile("input", os.O_RDONLY).Fd()), mapping)
	checkError(t, errors.Join(err, unix.Munmap(mapping)))
	mount.expectContent("output", "new")
}

func TestProgramStartsWhileAMappingOfItsCallerIsWrittenBack(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.abortOnHang()
	const script = "#!/bin/sh\n"
	program := mount.addFile("program", script)
	mount.callDaemon("WriteFile", RemoteWrite{Name: "program", Size: len(script), Mode: 0o755})
	mount.addFile("mapped", "old")
	mount.mapForStores(mount.openFile("mapped", os.O_RDWR), 1)[0] = 'S'
	mount.callDaemon("DropPagesBeforeNextRead", "mapped")
	checkError(t, exec.Command(program).Run()) // The child shares this address space until execve(2) succeeds.
}

func (daemon *Daemon) DropPagesBeforeNextRead(name string, _ *bool) error {
	entry, err := daemon.backend.Lookup(uninterruptible, fragment.RootID, name)
	daemon.nextReadHandler.Store(new(fusedev.Handler(func(request *fusedev.Request) syscall.Errno {
		daemon.fs.cache.DropPages(entry.Attributes.ID)
		return daemon.fs.serveRequest(request)
	})))
	return err
}
