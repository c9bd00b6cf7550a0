package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// excludedPosixTests maps tests of go-fuse to the reason why roamfs does not pass them.
var excludedPosixTests = map[string]string{
	"FcntlFlockLocksFile": "it expects a process's lock to conflict with its own, contrary to POSIX",
}

// semanticsTests get the same empty directory through two mounts.
var semanticsTests = map[string]func(t *testing.T, local, remote string){
	"AppendsOfTwoMountsAppearOnce": checkConcurrentAppends,
	"SharedMappingIsSaved":         checkSharedMapping,
	"RenameFlags":                  checkRenameFlags,
	"MovedDirectories":             checkMovedDirectories,
	"SpecialFiles":                 checkSpecialFiles,
	"LocksConflictAcrossMounts":    checkLocks,
	"AttributesAndXattrs":          checkAttributes,
}

func TestFileSemantics(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(1, 2))
	runSemanticsTests(t, cluster.GetPath("vancouver-1"), cluster.GetPath("vancouver-2"))
}

func openTestFile(t *testing.T, path string, flags int) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, flags, 0o644)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func expectErrno(t *testing.T, description string, err error, expected syscall.Errno) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("%s returned %v, expected %v", description, err, expected)
	}
}

func checkConcurrentAppends(t *testing.T, local, remote string) {
	var expected []string
	var writers sync.WaitGroup
	for index, directory := range []string{local, remote} {
		file := openTestFile(t, directory+"/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND)
		first := len(expected)
		for sequence := range 200 {
			expected = append(expected, fmt.Sprintf("%d-%03d", index, sequence))
		}
		records := expected[first:]
		writers.Go(func() {
			for _, record := range records {
				if _, err := fmt.Fprintln(file, record); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	content, err := os.ReadFile(local + "/log")
	harness.RequireNoError(t, err)
	if records := slices.Sorted(strings.FieldsSeq(string(content))); !slices.Equal(records, expected) {
		t.Errorf("the file has the records %q, expected each of %d once", records, len(expected))
	}
}

func checkSharedMapping(t *testing.T, local, remote string) {
	expected := bytes.Repeat([]byte("mapped"), 1<<19)
	for _, isSynced := range []bool{true, false} {
		name := fmt.Sprint("/synced-", isSynced)
		file := openTestFile(t, local+name, os.O_CREATE|os.O_RDWR)
		harness.RequireNoError(t, file.Truncate(int64(len(expected))))
		mapping, err := unix.Mmap(int(file.Fd()), 0, len(expected), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		harness.RequireNoError(t, err)
		for offset := 0; offset < len(expected); offset += 1 << 16 {
			copy(mapping[offset:], expected[offset:offset+1<<16])
			_, err := os.Stat(local + name)
			harness.RequireNoError(t, err)
		}
		if isSynced {
			harness.RequireNoError(t, unix.Msync(mapping, unix.MS_SYNC))
		} else {
			harness.RequireNoError(t, file.Close())
		}
		harness.RequireNoError(t, errors.Join(harness.CheckContent(remote+name, expected), unix.Munmap(mapping)))
	}
}

func checkRenameFlags(t *testing.T, local, remote string) {
	for _, name := range []string{"a", "b"} {
		harness.RequireNoError(t, os.WriteFile(filepath.Join(local, name), []byte(name), 0o644))
		harness.RequireNoError(t, harness.CheckContent(filepath.Join(remote, name), []byte(name)))
	}
	rename := func(flags uint) error {
		return unix.Renameat2(unix.AT_FDCWD, local+"/a", unix.AT_FDCWD, local+"/b", flags)
	}
	expectErrno(t, "RENAME_NOREPLACE", rename(unix.RENAME_NOREPLACE), syscall.EEXIST)
	harness.RequireNoError(t, rename(unix.RENAME_EXCHANGE))
	for _, directory := range []string{local, remote} {
		harness.RequireNoError(t, errors.Join(harness.CheckContent(directory+"/a", []byte("b")), harness.CheckContent(directory+"/b", []byte("a"))))
	}
}

// checkMovedDirectories uses directories whose old locations the kernel still has.
func checkMovedDirectories(t *testing.T, local, remote string) {
	harness.RequireNoError(t, errors.Join(os.MkdirAll(local+"/outer/inner/leaf", 0o755), os.Mkdir(local+"/target", 0o755)))
	leaf := openTestFile(t, local+"/outer/inner/leaf", os.O_RDONLY)
	harness.RequireNoError(t, errors.Join(os.Rename(remote+"/outer/inner", remote+"/inner"), os.Rename(remote+"/outer", remote+"/inner/outer")))
	// The kernel looks up the source of a rename while it holds the rename locks.
	harness.RequireNoError(t, unix.Rename(local+"/inner", local+"/target/inner"))
	_, err := os.Stat(local + "/target/inner/outer")
	harness.RequireNoError(t, err)

	// The old and the new location of leaf show the same names.
	findThroughDescriptor := func(name string) error { return unix.Fstatat(int(leaf.Fd()), name, &unix.Stat_t{}, 0) }
	for name, directory := range map[string]string{"local": local, "remote": remote} {
		expectErrno(t, "stat of a missing name", findThroughDescriptor(name), syscall.ENOENT)
		harness.RequireNoError(t, errors.Join(os.WriteFile(directory+"/target/inner/leaf/"+name, nil, 0o644), findThroughDescriptor(name)))
	}

	// A directory that this mount moves keeps its dentry, and so the paths of its descriptors.
	moved := openTestFile(t, local+"/target/inner/outer", os.O_RDONLY)
	harness.RequireNoError(t, unix.Rename(local+"/target/inner/outer", local+"/moved"))
	_, err = os.Stat(local + "/moved")
	if path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", moved.Fd())); err != nil || path != local+"/moved" {
		t.Errorf("the moved directory has the path %q (error %v), expected %q", path, err, local+"/moved")
	}
}

func checkSpecialFiles(t *testing.T, local, remote string) {
	for name, fileType := range map[string]uint32{"/fifo": unix.S_IFIFO, "/socket": unix.S_IFSOCK, "/regular": unix.S_IFREG} {
		var status unix.Stat_t
		harness.RequireNoError(t, errors.Join(unix.Mknod(local+name, fileType|0o600, 0), unix.Stat(remote+name, &status)))
		if status.Mode != fileType|0o600 {
			t.Errorf("mode of %q is %o, expected %o", name, status.Mode, fileType|0o600)
		}
	}
}

func checkLocks(t *testing.T, local, remote string) {
	harness.RequireNoError(t, os.WriteFile(local+"/file", nil, 0o644))
	for kind, setLock := range map[string]func(file *os.File, isExclusive, wait bool) error{
		"flock": func(file *os.File, isExclusive, wait bool) error {
			return unix.Flock(int(file.Fd()), map[bool]int{false: unix.LOCK_SH, true: unix.LOCK_EX}[isExclusive]|map[bool]int{false: unix.LOCK_NB}[wait])
		},
		"fcntl": func(file *os.File, isExclusive, wait bool) error {
			lock := &unix.Flock_t{Type: map[bool]int16{false: unix.F_RDLCK, true: unix.F_WRLCK}[isExclusive]}
			return unix.FcntlFlock(file.Fd(), map[bool]int{false: unix.F_SETLK, true: unix.F_SETLKW}[wait], lock)
		},
	} {
		reader, writer := openTestFile(t, local+"/file", os.O_RDONLY), openTestFile(t, remote+"/file", os.O_RDWR)
		harness.RequireNoError(t, setLock(reader, false, false))
		expectErrno(t, kind+" of a locked file", setLock(writer, true, false), syscall.EAGAIN)
		time.AfterFunc(100*time.Millisecond, func() { _ = reader.Close() })
		harness.RequireNoError(t, errors.Join(setLock(writer, true, true), writer.Close()))
		// A lock that close(2) released never conflicts on the same mount.
		for range 20 {
			syscall.ForkLock.RLock() // A child process would share the descriptor, with its lock, until its exec.
			file, err := os.OpenFile(remote+"/file", os.O_RDWR, 0)
			err = errors.Join(err, setLock(file, true, false), file.Close())
			syscall.ForkLock.RUnlock()
			harness.RequireNoError(t, err)
		}
	}
}

func checkAttributes(t *testing.T, local, remote string) {
	harness.RequireNoError(t, os.WriteFile(local+"/file", []byte("content"), 0o644))
	harness.RequireNoError(t, harness.CheckContent(remote+"/file", []byte("content")))
	before1970 := time.Unix(-1000, 5)
	harness.RequireNoError(t, errors.Join(
		os.Chmod(local+"/file", 0o640), os.Chtimes(local+"/file", before1970, before1970), unix.Setxattr(local+"/file", "user.shot", []byte("s010"), 0)))
	status, err := os.Stat(remote + "/file")
	harness.RequireNoError(t, err)
	if status.Mode() != 0o640 || !status.ModTime().Equal(before1970) {
		t.Errorf("mode and time are %v and %v, expected 0640 and %v", status.Mode(), status.ModTime(), before1970)
	}
	value := make([]byte, 4)
	if _, err := unix.Getxattr(remote+"/file", "user.shot", value); err != nil || string(value) != "s010" {
		t.Errorf("user.shot is %q (error %v), expected s010", value, err)
	}
	_, err = unix.Getxattr(remote+"/file", "user.shot", value[:1])
	expectErrno(t, "getxattr with a short buffer", err, syscall.ERANGE)
	expectErrno(t, "XATTR_CREATE", unix.Setxattr(remote+"/file", "user.shot", nil, unix.XATTR_CREATE), syscall.EEXIST)
}
