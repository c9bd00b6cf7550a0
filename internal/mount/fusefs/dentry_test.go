package fusefs

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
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
