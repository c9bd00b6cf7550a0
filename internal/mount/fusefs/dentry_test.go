package fusefs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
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

// Dropping a dentry detaches its mount points. /proc shows that for a descriptor too, without root.
func TestInvalidationKeepsDentriesAttached(t *testing.T) {
	for name, invalidate := range map[string]func(*testMount){
		"recall after a lookup": func(mount *testMount) { mount.writeRemotely("other", "") },
		"recall after a revalidation": func(mount *testMount) {
			time.Sleep(memoryLeaseDuration)
			mount.expectSize("file", 1)
			mount.writeRemotely("other", "")
		},
		"recall during a lookup": func(mount *testMount) {
			mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpLookup, Duration: shortDelay},
				func() { mount.getSize("missing") }, func() { mount.writeRemotely("other", "") })
		},
		"late reply": func(mount *testMount) {
			time.Sleep(memoryLeaseDuration)
			mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpLookup, Duration: kernelcache.ReplyMargin}, func() { mount.getSize("file") }, func() {})
			time.Sleep(kernelcache.ReplyMargin)
		},
		"mutation that the kernel does not repeat": func(mount *testMount) {
			mount.expectSize("socket", -1)
			checkError(mount.t, syscall.Mknod(mount.getPath("socket"), syscall.S_IFSOCK|0o666, 0))
			mount.expectSize("socket", 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnEachKernel(t, func(t *testing.T, mount *testMount) {
				expected, err := filepath.EvalSymlinks(mount.addFile("file", "1"))
				checkError(t, err)
				file := mount.openFile("file", os.O_RDONLY)
				invalidate(mount)
				mount.expectSize("file", 1)
				if actual, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd())); actual != expected {
					t.Errorf("the descriptor's path is %q (error %v), expected %q", actual, err, expected)
				}
			})
		})
	}
}

func TestBlockedDirectoryServesNoCachedName(t *testing.T) {
	runOnEachKernel(t, func(t *testing.T, mount *testMount) {
		mount.addFile("removed", "1")
		directory := mount.openFile(".", os.O_RDONLY)
		mount.expectSize("removed", 1)
		mount.expectSize("created", -1)
		mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpLookup, Duration: memoryLeaseDuration}, func() { mount.getSize("slow") }, func() {
			mount.callDaemon("RemoveName", "removed")
			mount.writeRemotely("created", "22")
			if err := syscall.Faccessat(int(directory.Fd()), "removed", 0, 0); err == nil {
				t.Error("faccessat found a removed name, expected ENOENT")
			}
			mount.expectSize("created", 2)
		})
	})
}

func (backend *memoryBackend) MakeNode(_ context.Context, _ *pb.Credentials, directory uint64, name string, mode, _ uint32) (volume.Entry, error) {
	backend.invalidator.PrepareMutation([]uint64{directory}, []volume.Name{{Directory: directory, Name: name}})
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	attributes := backend.getAttributesLocked(backend.createLocked(name).id)
	attributes.Mode = mode
	return volume.Entry{Attributes: attributes}, nil
}

// RenameName is another mount's rename of names[0] to names[1]. It keeps what the target had under the source's name.
func (daemon *Daemon) RenameName(names [2]string, _ *bool) error {
	backend := daemon.backend
	backend.changeRemotely(fragment.RootID, false, func() {
		backend.names[names[0]], backend.names[names[1]] = backend.names[names[1]], backend.names[names[0]]
	})
	return nil
}

// The other mount's rename falls between the kernel's lookups of the source and of the target.
func TestRenameIsNotTakenForOneOfHardLinks(t *testing.T) {
	for name, test := range map[string]struct {
		// lookupCount is the number of LOOKUP requests before the one that the other rename overtakes.
		lookupCount                         int
		isCached, isTargetCached, hasTarget bool
	}{
		"source with a timeout":     {lookupCount: 0, isCached: true},
		"source just looked up":     {lookupCount: 1},
		"repeated call":             {lookupCount: 3},
		"target with a timeout":     {lookupCount: 0, isTargetCached: true, hasTarget: true},
		"exchange":                  {lookupCount: 1, hasTarget: true},
		"exchange in repeated call": {lookupCount: 1, isCached: true, hasTarget: true},
	} {
		t.Run(name, func(t *testing.T) {
			mount := startMount(t)
			source, target, flags := mount.addFile("source", "job"), mount.getPath("target"), uint(0)
			if test.hasTarget {
				mount.addFile("target", "other job")
				flags = unix.RENAME_EXCHANGE
			}
			if test.isCached || test.isTargetCached {
				mount.getSize("target")
			}
			if test.isCached {
				mount.getSize("source")
			}
			mount.takeCounts()
			var err error
			delay := ReplyDelay{Opcode: fusedev.OpLookup, Duration: 100 * time.Millisecond, IsHeld: true, IsBeforeHandler: true, SkipCount: test.lookupCount}
			mount.runDuringDelayedReply(delay, func() { err = unix.Renameat2(unix.AT_FDCWD, source, unix.AT_FDCWD, target, flags) }, func() {
				mount.callDaemon("RenameName", [2]string{"source", "target"})
			})
			if !test.hasTarget {
				if !errors.Is(err, syscall.ENOENT) {
					t.Errorf("the second rename of the file returned %v, expected ENOENT", err)
				}
				mount.expectContent("target", "job")
				return
			}
			checkError(t, err)
			mount.expectContent("source", "job")
			mount.expectContent("target", "other job")
		})
	}
}

// Another mount makes overtakenName a symbolic link to "target" just before this mount's creation of it.
const overtakenName = "overtaken"

func (*memoryBackend) ReadSymlink(context.Context, uint64) ([]byte, error) {
	return []byte("target"), nil
}

func TestCreateFollowsSymlinkThatAnotherMountCreated(t *testing.T) {
	mount := startMount(t)
	mount.addFile("target", "")
	mount.expectSize(overtakenName, -1)
	checkError(t, os.WriteFile(mount.getPath(overtakenName), []byte("line"), 0o666))
	mount.expectContent("target", "line")
}

// The mount sees all threads as thread 0, so another thread's lookup comes between those of the rename.
func TestRenameOfAnUnknownThreadIsNotTakenForOneOfHardLinks(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can create a PID namespace")
	}
	mount := startMount(t, otherNamespaceSetting)
	source := mount.addFile("source", "job")
	mount.getSize("other")
	mount.writeRemotely("other", "") // Names get no timeout after a recall, and a revalidation needs no lock.
	mount.getSize("other")
	var err error
	delay := ReplyDelay{Opcode: fusedev.OpLookup, Duration: 100 * time.Millisecond, IsHeld: true, IsBeforeHandler: true, SkipCount: 1}
	mount.runDuringDelayedReply(delay, func() { err = unix.Rename(source, mount.getPath("target")) }, func() {
		mount.getSize("other")
		mount.callDaemon("RenameName", [2]string{"source", "target"})
	})
	if !errors.Is(err, syscall.ENOENT) {
		t.Errorf("the second rename of the file returned %v, expected ENOENT", err)
	}
}
