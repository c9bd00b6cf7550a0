package test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/history/workload"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestKernelWritePaths(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(1, 2))
	for name, check := range map[string]func(t *testing.T, local, remote string){
		"FailedAsynchronousWriteKeepsTheSize": checkFailedAsynchronousWrites,
		"AsynchronousAppendKeepsItsOrder":     checkAsynchronousAppends,
		"StoresKeepOtherBytesOfTheirPage":     checkStoresOfTwoMounts,
		"StoresPrecedeALaterSave":             checkStoresBeforeSave,
		"TouchFollowsAnEarlierWrite":          checkTouchOrder,
		"WriteClearsPrivileges":               checkWriteClearsPrivileges,
		"ScatteredCallIsAtomic":               checkScatteredCalls,
	} {
		t.Run(name, func(t *testing.T) {
			local := cluster.GetPath("vancouver-1", name)
			harness.RequireNoError(t, os.WriteFile(local, nil, 0o644))
			check(t, local, cluster.GetPath("vancouver-2", name))
		})
	}
}

func mapTestFile(t *testing.T, file *os.File, length int) []byte {
	t.Helper()
	mapping, err := unix.Mmap(int(file.Fd()), 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { harness.RequireNoError(t, unix.Munmap(mapping)) })
	return mapping
}

// The write fails inside the kernel, so the mount sees only the truncation that follows it.
func checkFailedAsynchronousWrites(t *testing.T, local, remote string) {
	runtime.LockOSThread() // The mount follows the calls of each thread.
	defer runtime.UnlockOSThread()
	unreadable, err := unix.Mmap(-1, 0, 1<<20, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	harness.RequireNoError(t, err)
	defer func() { harness.RequireNoError(t, unix.Munmap(unreadable)) }()
	for name, write := range workload.ListAsynchronousWrites() {
		file := openTestFile(t, local, os.O_RDWR|os.O_TRUNC|unix.O_DIRECT)
		harness.RequireNoError(t, writeAt(file, []byte("first"), 0))
		harness.RequireNoError(t, os.WriteFile(remote, []byte("first, second"), 0o644))
		_, err := write(int(file.Fd()), unreadable, 5)
		expectErrno(t, name, err, syscall.EFAULT)
		harness.RequireNoError(t, harness.CheckContent(remote, []byte("first, second")))
		harness.RequireNoError(t, file.Truncate(5))
		harness.RequireNoError(t, harness.CheckContent(remote, []byte("first")))
	}
}

func checkAsynchronousAppends(t *testing.T, local, remote string) {
	content := buildFixtureContent("append", 8<<20)
	for name, write := range workload.ListAsynchronousWrites() {
		for range 4 {
			file := openTestFile(t, local, os.O_WRONLY|os.O_APPEND|os.O_TRUNC|unix.O_DIRECT)
			length, err := write(int(file.Fd()), content, 0)
			if err = errors.Join(err, file.Close(), harness.CheckContent(remote, content)); err != nil || length != len(content) {
				t.Fatalf("%s appended %d of %d bytes: %.200v", name, length, len(content), err)
			}
		}
	}
}

func checkStoresBeforeSave(t *testing.T, local, remote string) {
	harness.RequireNoError(t, os.WriteFile(local, []byte("...."), 0o644))
	mapped, saved := openTestFile(t, local, os.O_RDWR), openTestFile(t, remote, os.O_WRONLY)
	mapping := mapTestFile(t, mapped, 4)
	mapping[0] = 'S'
	harness.RequireNoError(t, mapped.Close()) // The page stays cached.
	copy(mapping, "SSS")
	harness.RequireNoError(t, errors.Join(writeAt(saved, []byte("W."), 1), saved.Sync(), unix.Msync(mapping, unix.MS_SYNC)))
	harness.RequireNoError(t, harness.CheckContent(remote, []byte("SW..")))
}

// Each round has stores of both mounts and a write in one page.
func checkStoresOfTwoMounts(t *testing.T, local, remote string) {
	expected := bytes.Repeat([]byte("."), 5000)
	harness.RequireNoError(t, os.WriteFile(local, expected, 0o644))
	files := []*os.File{openTestFile(t, local, os.O_RDWR), openTestFile(t, remote, os.O_RDWR)}
	mappings := [][]byte{mapTestFile(t, files[0], len(expected)), mapTestFile(t, files[1], len(expected))}
	for round := range 6 {
		offset := round * 900
		copy(expected[offset:], "SWT")
		mappings[round%2][offset] = 'S'
		harness.RequireNoError(t, errors.Join(writeAt(files[1-round%2], []byte("W"), offset+1), files[1-round%2].Sync()))
		mappings[1-round%2][offset+2] = 'T'
		harness.RequireNoError(t, errors.Join(unix.Msync(mappings[0], unix.MS_SYNC), unix.Msync(mappings[1], unix.MS_SYNC)))
		harness.RequireNoError(t, errors.Join(harness.CheckContent(local, expected), harness.CheckContent(remote, expected)))
	}
}

func checkTouchOrder(t *testing.T, local, _ string) {
	file, directory := openTestFile(t, local, os.O_WRONLY), filepath.Dir(local)
	for range 50 {
		var written, touched unix.Stat_t
		harness.RequireNoError(t, errors.Join(writeAt(file, []byte("x"), 0), unix.UtimesNano(directory, nil), unix.Stat(local, &written), unix.Stat(directory, &touched)))
		if touched.Mtim.Nano() < written.Mtim.Nano() || touched.Atim != touched.Mtim {
			t.Fatalf("a touch set atime %v and mtime %v after a write at %v", touched.Atim, touched.Mtim, written.Mtim)
		}
	}
}

func checkWriteClearsPrivileges(t *testing.T, local, remote string) {
	if os.Geteuid() != 0 {
		t.Skip("only root may set security.capability")
	}
	file := openTestFile(t, local, os.O_WRONLY)
	const revision2, netRaw = 0x02000000, 1 << unix.CAP_NET_RAW
	capability, err := binary.Append(nil, binary.LittleEndian, [5]uint32{revision2, netRaw})
	harness.RequireNoError(t, err)
	for user, expectedMode := range map[int]uint32{0: 0o6777, 65534: 0o777} {
		harness.RequireNoError(t, errors.Join(unix.Chmod(remote, 0o6777), unix.Setxattr(remote, "security.capability", capability, 0)))
		result := make(chan error)
		go func() {
			runtime.LockOSThread() // The thread ends with the goroutine.
			result <- errors.Join(unix.Setfsuid(user), writeAt(file, []byte("x"), 0))
		}()
		var status unix.Stat_t
		harness.RequireNoError(t, errors.Join(<-result, unix.Stat(remote, &status)))
		if status.Mode&0o7777 != expectedMode {
			t.Errorf("a write by user %d left the mode %o, expected %o", user, status.Mode&0o7777, expectedMode)
		}
		_, err := unix.Getxattr(remote, "security.capability", nil)
		expectErrno(t, fmt.Sprint("getxattr after a write by user ", user), err, syscall.ENODATA)
	}
	// The kernel has not seen the bits, and root has opened the descriptor.
	for _, mode := range []uint32{0, unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE} {
		var status unix.Stat_t
		harness.RequireNoError(t, errors.Join(unix.Fstat(int(file.Fd()), &status), unix.Chmod(remote, 0o6777)))
		harness.RequireNoError(t, errors.Join(runAsUser(65534, func() error { return unix.Fallocate(int(file.Fd()), mode, 0, 1) }), unix.Stat(remote, &status)))
		if status.Mode&0o7777 != 0o777 {
			t.Errorf("fallocate with mode %d by another user left the mode %o, expected 777", mode, status.Mode&0o7777)
		}
	}
}

// The calls have 1 MiB in 1,024 unaligned segments.
func checkScatteredCalls(t *testing.T, local, _ string) {
	if unix.Access("/proc/sys/fs/fuse/max_pages_limit", unix.W_OK) != nil {
		t.Skip("the mount cannot raise fs.fuse.max_pages_limit, which needs root and Linux 6.13")
	}
	const length, segmentLength = 1 << 20, 1 << 10
	descriptor := int(openTestFile(t, local, os.O_RDWR).Fd())
	transferAll := func(call func(int, [][]byte, int64) (int, error), value byte) []byte {
		buffer := bytes.Repeat([]byte{value}, length+1)[1:]
		if count, err := call(descriptor, slices.Collect(slices.Chunk(buffer, segmentLength)), 0); count != length {
			t.Errorf("transferred %d bytes with error %v, expected %d", count, err, length)
		}
		return buffer
	}
	transferAll(unix.Pwritev, 0)
	var isFinished atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		defer isFinished.Store(true)
		for value := range byte(100) {
			transferAll(unix.Pwritev, value)
		}
	})
	defer writer.Wait()
	for !isFinished.Load() {
		if content := transferAll(unix.Preadv, 0); bytes.Count(content, content[:1]) != length {
			t.Fatalf("a read returned bytes of the writes %v", slices.Compact(content))
		}
	}
}
