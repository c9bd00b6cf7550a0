package fusefs

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// startMountInNamespace returns a mount that sees each caller as thread 0. Its names get no timeouts at first.
func startMountInNamespace(t *testing.T) *testMount {
	if os.Geteuid() != 0 {
		t.Skip("only root can create a PID namespace")
	}
	mount := startMount(t, otherNamespaceSetting)
	mount.getSize("other")
	mount.writeRemotely("other", "")
	return mount
}

// The other mount makes the same call between the kernel's lookups of the source and of the target.
func TestStalledRenameOfAnUnknownThreadHasItsEffect(t *testing.T) {
	for name, test := range map[string]struct {
		hasTarget                      bool
		flags                          uint
		expectedErr                    error
		expectedSource, expectedTarget int64
	}{
		"missing target":  {expectedErr: syscall.ENOENT, expectedSource: -1, expectedTarget: 1},
		"existing target": {hasTarget: true, expectedSource: -1, expectedTarget: 2},
		"exchange":        {hasTarget: true, flags: unix.RENAME_EXCHANGE, expectedSource: 1, expectedTarget: 2},
	} {
		t.Run(name, func(t *testing.T) {
			mount := startMountInNamespace(t)
			source := mount.addFile("source", "1")
			if test.hasTarget {
				mount.addFile("target", "22")
				mount.expectSize("target", 2)
			}
			var err error
			delay := ReplyDelay{Opcode: fusedev.OpLookup, Duration: 2 * kernelcache.ReplyMargin, IsHeld: true, IsBeforeHandler: true, SkipCount: 1}
			mount.runDuringDelayedReply(delay, func() {
				err = unix.Renameat2(unix.AT_FDCWD, source, unix.AT_FDCWD, mount.getPath("target"), test.flags)
			}, func() {
				mount.callDaemon("RenameName", [2]string{"source", "target"})
			})
			if !errors.Is(err, test.expectedErr) {
				t.Errorf("renameat2 returned %v, expected %v", err, test.expectedErr)
			}
			mount.expectSize("source", test.expectedSource)
			mount.expectSize("target", test.expectedTarget)
		})
	}
}

func TestUnknownThreadUsesFilesThatAnotherMountRenamed(t *testing.T) {
	for name, call := range map[string]func(first, second string) error{
		"O_PATH": func(first, _ string) error {
			descriptor, err := unix.Open(first, unix.O_PATH|unix.O_CLOEXEC, 0)
			return errors.Join(err, unix.Fstat(descriptor, new(unix.Stat_t)), unix.Close(descriptor))
		},
		"O_CREAT": func(first, _ string) error { return openAndClose(first, os.O_CREATE|os.O_WRONLY) },
		"rename":  unix.Rename,
	} {
		t.Run(name, func(t *testing.T) {
			mount := startMountInNamespace(t)
			for _, name := range []string{"first", "second"} {
				mount.addFile(name+".tmp", "1")
				mount.expectSize(name+".tmp", 1)
				mount.callDaemon("RenameName", [2]string{name + ".tmp", name})
			}
			checkError(t, call(mount.getPath("first"), mount.getPath("second")))
		})
	}
}

func openAndClose(path string, flags int) error {
	file, err := os.OpenFile(path, flags, 0o666)
	if err != nil {
		return err
	}
	return file.Close()
}

// repeatConcurrently makes each of calls in a loop of its own, until the first has run callCount times or one has failed.
func repeatConcurrently(t *testing.T, callCount int, calls ...func() error) {
	var callers sync.WaitGroup
	var isFinished atomic.Bool
	for index, call := range calls {
		callers.Go(func() {
			defer isFinished.Store(true)
			for count := 0; !isFinished.Load() && (index > 0 || count < callCount); count++ {
				if err := call(); err != nil {
					t.Errorf("call %d of loop %d: %v", count, index, err)
					return
				}
			}
		})
	}
	callers.Wait()
}

func TestRenamesOfOneMountGiveNoStaleError(t *testing.T) {
	mount := startMount(t)
	log, rotated := mount.addFile("log", "1"), mount.getPath("log.1")
	rotate := func() error {
		for _, err := range []error{openAndClose(log, os.O_RDONLY), unix.Rename(log, rotated), openAndClose(rotated, os.O_RDONLY), unix.Rename(rotated, log)} {
			if err != nil && !errors.Is(err, syscall.ENOENT) {
				return err
			}
		}
		return nil
	}
	repeatConcurrently(t, 1000, rotate, rotate, rotate, rotate)
}

func TestUnknownThreadsFindAFileThatIsBeingReplaced(t *testing.T) {
	mount := startMountInNamespace(t)
	temporary, scene := mount.addFile("temporary", "1"), mount.addFile("scene", "1")
	replace := func() error {
		time.Sleep(time.Millisecond)
		return mount.client.Call("Daemon.RenameName", [2]string{"temporary", "scene"}, new(bool))
	}
	read := func() error {
		_, err := os.Stat(temporary)
		return errors.Join(err, openAndClose(scene, os.O_RDONLY))
	}
	repeatConcurrently(t, 2000, replace, read, read, read, read)
}

// Link makes no link, and succeeds only for "file-link". Its error shows whether the source is a fragment.
func (backend *memoryBackend) Link(ctx context.Context, _ *pb.Credentials, file, _ uint64, name string) (volume.Entry, error) {
	if name == "file-link" {
		attributes, err := backend.GetAttributes(ctx, file)
		return volume.Entry{Attributes: attributes}, err
	}
	if fragment.GetHome(file) == 0 {
		return volume.Entry{}, syscall.EINVAL
	}
	return volume.Entry{}, syscall.EMLINK
}

// The create waits for the directory's lock, so the probe does too, and the first lookup gets a placeholder.
func TestLinkFromAPlaceholderIsRepeated(t *testing.T) {
	mount := startMountInNamespace(t)
	mount.addFile("temporary", "1")
	mount.expectSize("temporary", 1)
	mount.callDaemon("RenameName", [2]string{"temporary", "frame"})
	var err error
	mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpLookup, Duration: kernelcache.ReplyMargin, IsBeforeHandler: true}, func() {
		err = unix.Link(mount.getPath("frame"), mount.getPath("link"))
	}, func() {
		checkError(t, openAndClose(mount.getPath("created"), os.O_CREATE|os.O_WRONLY))
	})
	if !errors.Is(err, syscall.EMLINK) {
		t.Errorf("link returned %v, expected the backend's EMLINK", err)
	}
}
