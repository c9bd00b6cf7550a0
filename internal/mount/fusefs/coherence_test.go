package fusefs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
)

// runDuringDelayedReply runs change while the reply to an opcode of call is computed but not written.
func (mount *testMount) runDuringDelayedReply(delay ReplyDelay, call, change func()) {
	mount.callDaemon("DelayReply", delay)
	var caller sync.WaitGroup
	caller.Go(call)
	mount.callDaemon("WaitUntilDelayed", false)
	if change(); delay.IsHeld {
		mount.callDaemon("ReleaseReply", false)
	}
	caller.Wait()
}

// shortDelay is within the margin that timeouts allow for.
const shortDelay = kernelcache.ReplyMargin / 4

func TestRecallInvalidatesNames(t *testing.T) {
	runOnEachKernel(t, func(_ *testing.T, mount *testMount) {
		mount.addFile("removed", "1")
		mount.expectSize("removed", 1)
		mount.expectSize("created", -1)
		mount.callDaemon("RemoveName", "removed")
		mount.writeRemotely("created", "22")
		mount.expectSize("removed", -1)
		mount.expectSize("created", 2)
	})
}

func TestRecallRacingFirstLookupInvalidatesAttributes(t *testing.T) {
	mount := startMount(t)
	mount.addFile("file", "1")
	mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpLookup, Duration: shortDelay},
		func() { mount.getSize("file") }, func() { mount.writeRemotely("file", "22") })
	mount.expectSize("file", 2)
}

func TestRecallRacingLookupInvalidatesName(t *testing.T) {
	for _, isRevalidation := range []bool{false, true} {
		t.Run(fmt.Sprint("revalidation=", isRevalidation), func(t *testing.T) {
			runOnEachKernel(t, func(_ *testing.T, mount *testMount) {
				if mount.addFile("file", "1"); isRevalidation {
					mount.expectSize("file", 1)
					time.Sleep(memoryLeaseDuration)
				}
				mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpLookup, Duration: shortDelay},
					func() { mount.getSize("file") }, func() { mount.callDaemon("RemoveName", "file") })
				mount.expectSize("file", -1)
			})
		})
	}
}

func TestRecallRacingListingInvalidatesName(t *testing.T) {
	runOnEachKernel(t, func(t *testing.T, mount *testMount) {
		mount.addFile("file", "1")
		mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpReaddirplus, Duration: shortDelay}, func() {
			if _, err := os.ReadDir(mount.root); err != nil {
				t.Error(err)
			}
		}, func() { mount.callDaemon("RemoveName", "file") })
		mount.expectSize("file", -1)
	})
}

func TestRecallDoesNotWaitForCreateInSameDirectory(t *testing.T) {
	runOnEachKernel(t, func(t *testing.T, mount *testMount) {
		mount.addFile("file", "1")
		mount.expectSize("file", 1)
		mount.openFile("first", os.O_CREATE|os.O_WRONLY) // The next CREATE is not answered with ESTALE.
		isCreated := make(chan struct{})
		mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpCreate, Duration: 3 * memoryLeaseDuration}, func() {
			defer close(isCreated)
			if err := os.WriteFile(mount.getPath("second"), nil, 0o666); err != nil {
				t.Error(err)
			}
		}, func() {
			mount.callDaemon("RemoveName", "file")
			select {
			case <-isCreated:
				t.Error("the recall waited for the lock of the directory")
			default:
			}
			mount.expectSize("file", -1)
		})
	})
}

func TestReplyWrittenAfterLeaseExpiryIsRevoked(t *testing.T) {
	runOnEachKernel(t, func(_ *testing.T, mount *testMount) {
		mount.addFile("file", "1")
		for name, content := range map[string]string{"file": "22", "created": "333"} {
			mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpLookup, Duration: memoryLeaseDuration},
				func() { mount.getSize(name) }, func() { mount.addFile(name, content) })
			time.Sleep(kernelcache.ReplyMargin) // Revocation follows the reply, so it races with its caller.
			mount.expectSize(name, int64(len(content)))
		}
	})
}

func TestPausedDaemonServesNothingAfterExpiry(t *testing.T) {
	mount := startMount(t)
	mount.addFile("file", "old")
	file := mount.openFile("file", os.O_RDONLY)
	calls := map[string]func(){
		"read":         func() { _, _ = readOnce(file, 3, 0) },
		"stat":         func() { mount.getSize("file") },
		"missing name": func() { mount.getSize("missing") },
	}
	for _, call := range calls {
		call()
	}
	checkError(t, mount.process.Signal(syscall.SIGSTOP))
	time.Sleep(memoryLeaseDuration)
	returned := make(chan string, len(calls))
	var callers sync.WaitGroup
	for name, call := range calls {
		callers.Go(func() { call(); returned <- name })
	}
	select {
	case name := <-returned:
		t.Errorf("%s returned while the daemon was paused", name)
	case <-time.After(200 * time.Millisecond):
	}
	checkError(t, mount.process.Signal(syscall.SIGCONT))
	callers.Wait()
}

func TestPagesAreRevalidatedAfterLeaseExpiry(t *testing.T) {
	for _, content := range []string{"new", "longer", "n"} {
		t.Run(content, func(t *testing.T) {
			mount := startMount(t)
			for _, name := range []string{"open", "closed"} {
				mount.addFile(name, "old")
				mount.expectContent(name, "old")
			}
			file := mount.openFile("open", os.O_RDONLY)
			time.Sleep(memoryLeaseDuration)
			mount.addFile("open", content)
			mount.addFile("closed", content)
			if data, err := readOnce(file, 100, 0); err != nil || string(data) != content {
				t.Errorf("read %q (error %v), expected %q", data, err, content)
			}
			mount.expectContent("closed", content)
		})
	}
}

func TestRecallDropsMappedPages(t *testing.T) {
	mount := startMount(t)
	mount.addFile("file", "old")
	mapping, err := unix.Mmap(int(mount.openFile("file", os.O_RDONLY).Fd()), 0, 3, unix.PROT_READ, unix.MAP_SHARED)
	checkError(t, err)
	for _, content := range []string{"one", "two"} {
		if mount.writeRemotely("file", content); string(mapping) != content {
			t.Errorf("the mapping holds %q, expected %q", mapping, content)
		}
	}
	checkError(t, unix.Munmap(mapping))
}

func TestCachesSurviveUnrelatedChanges(t *testing.T) {
	mount := startMount(t)
	mount.addFile("file", "content")
	mount.expectContent("file", "content")
	mount.expectSize("saved", -1)
	mount.takeCounts()

	checkError(t, os.WriteFile(mount.getPath("saved.tmp"), []byte("1"), 0o666))
	checkError(t, os.Rename(mount.getPath("saved.tmp"), mount.getPath("saved")))
	mount.expectSize("saved", 1)
	time.Sleep(memoryLeaseDuration)
	mount.writeRemotely("other", "2")
	mount.expectContent("file", "content")
	if counts := mount.takeCounts(); counts.Requests[fusedev.OpRead]+counts.Requests[fusedev.OpGetxattr] != 0 {
		t.Errorf("counts are %+v, expected no READ or GETXATTR", counts)
	}
}

// FLUSH is the only request that names the process whose fcntl(2) locks a close ends.
func TestReadOnlyHandleSendsFlush(t *testing.T) {
	mount := startMount(t)
	mount.addFile("file", "content")
	mount.expectContent("file", "content")
	if count := mount.takeCounts().Requests[fusedev.OpFlush]; count != 1 {
		t.Errorf("received %d FLUSH requests, expected 1", count)
	}
}

func TestCreateOpensFileThatAnotherMountCreated(t *testing.T) {
	mount := startMount(t)
	mount.expectSize("other", -1)
	mount.writeRemotely("other", "") // Names get no timeout after a recall.
	for name, expected := range map[string]error{"shared": nil, "exclusive": syscall.EEXIST} {
		flags := os.O_CREATE | os.O_RDWR
		if expected != nil {
			flags |= os.O_EXCL
		}
		mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpLookup, IsHeld: true}, func() {
			file, err := os.OpenFile(mount.getPath(name), flags, 0o666)
			if _ = file.Close(); !errors.Is(err, expected) {
				t.Errorf("open of %q returned %v, expected %v", name, err, expected)
			}
		}, func() { mount.addFile(name, "remote") })
		mount.expectContent(name, "remote")
	}
}

// The kernel would store the size of a CREATE even after a later one.
func TestCreateOfAMappedFileBecomesAnOpen(t *testing.T) {
	mount := startMount(t)
	mount.addFile("temporary", "old")
	mapping := mount.mapForStores(mount.openFile("temporary", os.O_RDWR), 3)
	mount.expectSize("other", -1)
	mount.writeRemotely("other", "") // Names get no timeout after a recall.
	mount.takeCounts()
	mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpLookup, IsHeld: true}, func() {
		if err := openAndClose(mount.getPath("frame"), os.O_CREATE|os.O_WRONLY); err != nil {
			t.Error(err)
		}
	}, func() { mount.callDaemon("RenameName", [2]string{"temporary", "frame"}) })
	if counts := mount.takeCounts().Requests; counts[fusedev.OpCreate] != 1 || counts[fusedev.OpOpen] != 1 {
		t.Errorf("received %d CREATE and %d OPEN requests, expected 1 of each", counts[fusedev.OpCreate], counts[fusedev.OpOpen])
	}
	if content, err := readMapping(mapping); err != nil || string(content) != "old" {
		t.Errorf("the mapping has %q (error %v), expected %q", content, err, "old")
	}
}

func TestSignalInterruptsBlockingLock(t *testing.T) {
	mount := startMount(t)
	// flock(1) interrupts its own call with a timer signal, and then exits with status 1.
	err := exec.Command("flock", "--timeout", "0.1", mount.addFile("file", ""), "true").Run()
	if exit, hasExited := errors.AsType[*exec.ExitError](err); !hasExited || exit.ExitCode() != 1 {
		t.Errorf("flock returned %v, expected exit status 1", err)
	}
}
