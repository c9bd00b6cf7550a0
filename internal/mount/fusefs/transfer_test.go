package fusefs

import (
	"context"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/history/workload"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// An append does not extend the kernel's size if the marker arrives just after it has read its offset. It is then sent like this
// write, which the lock barrier follows, and whose request is served after another mount's append.
func TestAsynchronousWriteAtAReplacedSizeOverwritesNothing(t *testing.T) {
	runWithEachCaller(t, func(t *testing.T, mount *testMount) {
		for name, write := range workload.ListAsynchronousWrites() {
			mount.addFile(name, "a")
			file := mount.openFile(name, os.O_RDWR|unix.O_DIRECT)
			mount.callDaemon("RaiseKernelSize", name)
			mount.takeCounts()
			var err error
			mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpWrite, Duration: time.Second, IsHeld: true, IsBeforeHandler: true}, func() {
				_, err = write(int(file.Fd()), []byte("c"), 1)
			}, func() { mount.writeRemotely(name, "abb") })
			if count := mount.takeCounts().Requests[fusedev.OpWrite]; err == nil && count > 1 {
				continue // io_uring has repeated the write, and would have read an append's offset again.
			} else if !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR) {
				t.Errorf("%s returned %v, expected EAGAIN or EINTR", name, err)
			}
			mount.expectContent(name, "abb")
		}
	})
}

// RaiseKernelSize sends the marker of the next recall early.
func (daemon *Daemon) RaiseKernelSize(name string, _ *bool) error {
	entry, err := daemon.backend.Lookup(context.Background(), fragment.RootID, name)
	return errors.Join(err, daemon.RaiseSize(entry.Attributes.ID, kernelcache.SizeMarker))
}

func TestWriteWithNoAppendFlagIsNeverAppended(t *testing.T) {
	runWithEachCaller(t, func(t *testing.T, mount *testMount) {
		writes := workload.ListAsynchronousTransfers(true, unix.RWF_NOAPPEND)
		writes["pwritev2"] = func(descriptor int, data []byte, offset int64) (int, error) {
			return unix.Pwritev2(descriptor, [][]byte{data}, offset, unix.RWF_NOAPPEND)
		}
		for name, write := range writes {
			for suffix, access := range map[string]int{"-write": os.O_WRONLY, "-update": os.O_RDWR} {
				mount.addFile(name+suffix, "")
				file, expected := mount.openFile(name+suffix, access|os.O_APPEND), "Head"
				_, err := file.WriteString("head")
				checkError(t, err)
				_, err = write(int(file.Fd()), []byte("H"), 0)
				if isUnknown := name != "pwritev2" || strings.HasSuffix(t.Name(), "hidden"); isUnknown && errors.Is(err, syscall.EOPNOTSUPP) {
					expected, err = "head", nil
				}
				checkError(t, err)
				mount.expectContent(name+suffix, expected)
			}
		}
	})
}

func TestAppendAtAnyOutdatedKernelSizeSucceeds(t *testing.T) {
	runWithEachCaller(t, func(t *testing.T, mount *testMount) {
		mount.addFile("file", "a")
		file, content := mount.openFile("file", os.O_WRONLY|os.O_APPEND), "a"
		mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpWrite, Duration: 3 * time.Second, IsBeforeHandler: true}, func() {
			if _, err := file.WriteString("c"); err != nil {
				t.Error(err)
			}
		}, func() {
			for range 100 {
				content += "b"
				mount.writeRemotely("file", content)
				mount.expectSize("file", int64(len(content)))
			}
		})
		mount.expectContent("file", content+"c")
	})
}

// The SETATTR with which the kernel undoes the write is delayed until after another thread's probe has replaced its size.
func TestDelayedUndoOfAFailedWriteTruncatesNothing(t *testing.T) {
	runWithEachCaller(t, func(t *testing.T, mount *testMount) {
		unreadable, err := unix.Mmap(-1, 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		checkError(t, err)
		for name, flags := range map[string]int{"append": os.O_WRONLY | os.O_APPEND, "write": os.O_RDWR} {
			mount.addFile(name, "a")
			file := mount.openFile(name, flags|unix.O_DIRECT)
			mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpSetattr, Duration: 4 * time.Second, IsBeforeHandler: true}, func() {
				if err := submitWrite(file, unreadable, 1, 0, false); err != nil && !errors.Is(err, syscall.EFAULT) {
					t.Error(err)
				}
			}, func() {
				mount.writeRemotely(name, "abb")
				_, _ = unix.Fgetxattr(int(file.Fd()), "security.capability", nil) // It fails with ENODATA.
			})
			mount.expectContent(name, "abb")
		}
	})
}

// The request of each write equals that of an append, and another mount overtakes it.
func TestOvertakenAsynchronousWriteIsMovedOnlyWithProof(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1", longLeaseVariable+"=1")
	for flags, expected := range map[int]string{0: "abbc", unix.RWF_NOAPPEND: "acb"} {
		for method, write := range workload.ListAsynchronousTransfers(true, flags) {
			name := method + expected
			mount.addFile(name, "a")
			descriptor := int(mount.openFile(name, os.O_WRONLY|os.O_APPEND).Fd())
			mount.callDaemon("AppendAtNextWrite", []byte("bb"))
			if _, err := write(descriptor, []byte("c"), 1); !errors.Is(err, syscall.EAGAIN) {
				checkError(t, err)
				mount.expectContent(name, expected)
				continue
			}
			mount.expectContent(name, "abb")
			if flags == 0 { // The repetition succeeds although the file has changed again.
				mount.writeRemotely(name, "abbb")
				_, err := write(descriptor, []byte("c"), 1)
				checkError(t, err)
				mount.expectContent(name, "abbbc")
			}
		}
	}
}
