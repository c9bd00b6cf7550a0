package fusefs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func (backend *memoryBackend) LookUpForWalk(ctx context.Context, directory uint64, name string) (volume.Entry, error) {
	return backend.Lookup(ctx, directory, name)
}

// pathOnlyVariable makes GetPermissions give the root outdatedTime while that has no lease.
const pathOnlyVariable, outdatedTime = "ROAMFS_TEST_PATH_ONLY", -time.Second

func (backend *memoryBackend) GetPermissions(ctx context.Context, id uint64) (volume.Attributes, error) {
	backend.mutex.Lock()
	isLeased := backend.leased[id]
	backend.mutex.Unlock()
	if id == fragment.RootID && !isLeased && os.Getenv(pathOnlyVariable) != "" {
		return volume.Attributes{ID: id, Mode: syscall.S_IFDIR | 0o777, UID: uint32(os.Getuid()), LinkCount: 1, MtimeNs: int64(outdatedTime), IsPathOnly: true}, nil
	}
	return backend.GetAttributes(ctx, id)
}

func skipWithoutStacks(t *testing.T) {
	t.Helper()
	if !procfs.CanReadStacks() {
		t.Skip("reading /proc/self/stack needs CAP_SYS_ADMIN")
	}
}

func TestUnknownFramesAreNoPermissionCheck(t *testing.T) {
	for stack, expected := range map[string]bool{
		"[<0>] fuse_do_getattr+0x1/0x2 [fuse]\n[<0>] fuse_permission+0x1/0x2 [fuse]\n": true,
		"[<0>] fuse_do_getattr+0x1/0x2\n[<0>] fuse_getattr+0x1/0x2\n":                  false,
		"[<0>] fuse_update_get_attr+0x1/0x2\n[<0>] vfs_statx+0x1/0x2\n":                false,
		"[<0>] fuse_do_getattr+0x1/0x2\n[<0>] vfs_getattr_nosec+0x1/0x2\n":             false,
		"[<0>] fuse_do_getattr+0x1/0x2\n[<0>] fuse_setattr+0x1/0x2\n":                  false,
		"": false,
	} {
		if actual := isPermissionStack(stack); actual != expected {
			t.Errorf("isPermissionStack(%q) = %t, expected %t", stack, actual, expected)
		}
	}
}

func TestOnlyKnownSystemCallsAreStat(t *testing.T) {
	for call, expected := range map[string]bool{
		fmt.Sprintf("%d 0x3 0x0\n", unix.SYS_STATX):      true,
		fmt.Sprintf("%d 0x3 0x0\n", unix.SYS_NEWFSTATAT): true,
		fmt.Sprintf("%d 0x3 0x0\n", unix.SYS_OPENAT):     false,
		fmt.Sprintf("%d 0x3 0x0\n", unix.SYS_FACCESSAT):  false,
		"5 0x8049000 0x0\n":                              false,
		"-1 0x1 0x2\n":                                   false,
		"running\n":                                      false,
		"":                                               false,
	} {
		if actual := isStatCall(call); actual != expected {
			t.Errorf("isStatCall(%q) = %t, expected %t", call, actual, expected)
		}
	}
}

func TestOnlyPermissionChecksAcceptOutdatedTimes(t *testing.T) {
	skipWithoutStacks(t)
	mount := startMount(t, pathOnlyVariable+"=1")
	getTime := func(flags int) time.Duration {
		var status unix.Statx_t
		checkError(t, unix.Statx(unix.AT_FDCWD, mount.root, flags, unix.STATX_MTIME, &status))
		return time.Duration(status.Mtime.Sec) * time.Second
	}
	acceptedCount := 0
	for range 20 {
		mount.callDaemon("RemoveName", "missing")
		checkError(t, unix.Access(mount.root, unix.X_OK))
		if getTime(unix.AT_STATX_DONT_SYNC) == outdatedTime {
			acceptedCount++
		}
		if actual := getTime(0); actual != 0 {
			t.Fatalf("statx returned mtime %v, expected 0", actual)
		}
	}
	if acceptedCount == 0 {
		t.Error("no permission check was answered without the current times")
	}
}

func TestStatReturnsARemoteModeBeforeTheKernelStoresIt(t *testing.T) {
	skipWithoutStacks(t)
	mount := startMount(t, directReadsVariable+"=1")
	path := mount.addFile("file", "1")
	startTime := time.Now()
	file := mount.openFile("file", unix.O_PATH)
	mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Size: 1, Mode: 0o777})
	changedAt := time.Now()
	info, err := os.Stat(path)
	if checkError(t, err); info.Mode() != 0o777 {
		t.Errorf("stat returned mode %v, expected 0777", info.Mode())
	}
	var stored unix.Statx_t
	checkError(t, unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MODE, &stored))
	// A stat that had waited for the previous timeout would have stored the mode.
	if stored.Mode&0o777 != 0o666 && changedAt.Sub(startTime) < kernelcache.ReplyMargin {
		t.Errorf("the kernel has mode %o after a stat within the previous timeout, expected 666", stored.Mode)
	}
	checkError(t, unix.Access(path, unix.X_OK))
	mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Size: 1, Mode: 0o666})
	if err := unix.Access(path, unix.X_OK); !errors.Is(err, syscall.EACCES) {
		t.Errorf("access with X_OK of mode 666 returned %v, expected EACCES", err)
	}
}
