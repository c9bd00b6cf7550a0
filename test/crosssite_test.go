package test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// startNearbySites starts vancouver and tokyo with a link that allows thousands of round trips.
func startNearbySites(t *testing.T) *harness.Cluster {
	topology := buildTopology(2, 2)
	topology.SetRTT(2 * time.Millisecond)
	return harness.StartCluster(t, topology)
}

// startMoves moves the directory name between the two sites until the test ends. It does not wait
// for a move, because a file stays where it is locked or being written. A shell starts the commands:
// a child of the test would share its descriptors, and so its locks, until exec.
func startMoves(t *testing.T, cluster *harness.Cluster, name string, pause time.Duration) {
	const script = `until [ -e "$1" ]; do for site in tokyo vancouver; do "$2" move "$3" --to $site || exit; sleep "$4"; done; done`
	path, stopPath := cluster.GetPath("vancouver-2", name), t.TempDir()+"/stop"
	var output bytes.Buffer
	mover := exec.Command("sh", "-c", script, "sh", stopPath, string(harness.Program), path, fmt.Sprint(pause.Seconds()))
	mover.Stderr = &output
	harness.RequireNoError(t, mover.Start())
	t.Cleanup(func() {
		if err := errors.Join(os.WriteFile(stopPath, nil, 0o644), mover.Wait()); err != nil {
			t.Errorf("move %s: %v\n%s", path, err, &output)
		}
	})
	harness.WaitUntil(t, path+" moves", func() error {
		location, err := harness.Program.LocateFragment(t.Context(), path)
		if err == nil && location.Epoch < 2 {
			err = fmt.Errorf("its epoch is %d", location.Epoch)
		}
		return err
	})
}

// crossSiteTests get the same empty directory through a mount at each of two sites.
var crossSiteTests = map[string]func(t *testing.T, local, remote string){
	"RecordLocksCoverRanges": checkRecordLockRanges,
	"LocksProtectACounter":   checkLockedCounter,
	"LocksEndWithTheProcess": checkLocksEndWithProcess,
	"LocksEndWithClose":      checkLocksEndWithClose,
	"FlockConversions":       checkFlockConversions,
	"TimesSurviveClose":      checkTimesSurviveClose,
	"XattrChanges":           checkXattrChanges,
}

func TestFileSemanticsAcrossSites(t *testing.T) {
	cluster := startNearbySites(t)
	for condition, prepare := range map[string]func(t *testing.T, name string){
		"remote": func(_ *testing.T, name string) {
			cluster.RunCommand("hold", cluster.GetPath("vancouver-1", name), "--at", "vancouver")
		},
		"moving": func(t *testing.T, name string) { startMoves(t, cluster, name, 100*time.Millisecond) },
	} {
		t.Run(condition, func(t *testing.T) {
			harness.RequireNoError(t, os.Mkdir(cluster.GetPath("vancouver-1", condition), 0o755))
			prepare(t, condition)
			// The thousands of serial mutations of OpenSymlinkRace take minutes here. TestFileSemantics runs it.
			runSemanticsTests(t, cluster.GetPath("tokyo-1", condition), cluster.GetPath("vancouver-1", condition), "OpenSymlinkRace")
		})
	}
	t.Run("RenameFlagsBetweenOwners", func(t *testing.T) { checkRenameFlagsBetweenOwners(t, cluster) })
	cluster.RequireCleanAudit("tokyo-1")
}

// runSemanticsTests runs each test in a new subdirectory of localRoot, which is also remoteRoot.
func runSemanticsTests(t *testing.T, localRoot, remoteRoot string, excludedNames ...string) {
	makeDirectory := func(t *testing.T, name string) string {
		harness.RequireNoError(t, os.Mkdir(localRoot+"/"+name, 0o755))
		return localRoot + "/" + name
	}
	for name, test := range posixtest.All {
		if excludedPosixTests[name] == "" && !slices.Contains(excludedNames, name) {
			t.Run(name, func(t *testing.T) { test(t, makeDirectory(t, name)) })
		}
	}
	for _, tests := range []map[string]func(*testing.T, string, string){semanticsTests, crossSiteTests} {
		for name, test := range tests {
			t.Run(name, func(t *testing.T) { test(t, makeDirectory(t, name), remoteRoot+"/"+name) })
		}
	}
}

func checkRecordLockRanges(t *testing.T, local, remote string) {
	holder, contender := openTestFile(t, local+"/file", os.O_CREATE|os.O_RDWR), openTestFile(t, remote+"/file", os.O_RDWR)
	setLock := func(file *os.File, lockType int16, start, length int64) error {
		return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: lockType, Start: start, Len: length})
	}
	harness.RequireNoError(t, errors.Join(setLock(holder, unix.F_WRLCK, 0, 30), setLock(holder, unix.F_UNLCK, 10, 10), setLock(holder, unix.F_RDLCK, 20, 5)))
	harness.RequireNoError(t, errors.Join(setLock(contender, unix.F_WRLCK, 10, 10), setLock(contender, unix.F_RDLCK, 20, 5), unix.Flock(int(contender.Fd()), unix.LOCK_EX|unix.LOCK_NB)))
	expectErrno(t, "a shared lock on an exclusive range", setLock(contender, unix.F_RDLCK, 9, 1), syscall.EAGAIN)
	expectErrno(t, "an upgrade of a shared range", setLock(holder, unix.F_WRLCK, 20, 1), syscall.EAGAIN)
	conflict := unix.Flock_t{Type: unix.F_RDLCK, Start: 10}
	harness.RequireNoError(t, unix.FcntlFlock(contender.Fd(), unix.F_GETLK, &conflict))
	if expected := (unix.Flock_t{Type: unix.F_WRLCK, Start: 25, Len: 5}); conflict != expected {
		t.Errorf("F_GETLK returned %+v, expected %+v", conflict, expected)
	}
}

// checkLocksEndWithClose uses read-only descriptors, whose close(2) waits for no request.
func checkLocksEndWithClose(t *testing.T, local, remote string) {
	syscall.ForkLock.RLock() // A child process would share the descriptors, with their locks, until its exec.
	defer syscall.ForkLock.RUnlock()
	for index := range 10 {
		name := fmt.Sprint("/", index)
		harness.RequireNoError(t, os.WriteFile(remote+name, nil, 0o644))
		contender := openTestFile(t, remote+name, os.O_RDWR)
		holder := openTestFile(t, local+name, os.O_RDONLY)
		harness.RequireNoError(t, errors.Join(unix.FcntlFlock(holder.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}), holder.Close()))
		conflict := unix.Flock_t{Type: unix.F_WRLCK}
		if harness.RequireNoError(t, unix.FcntlFlock(contender.Fd(), unix.F_GETLK, &conflict)); conflict.Type != unix.F_UNLCK {
			t.Errorf("F_GETLK returned %+v after the holder's close", conflict)
		}
		for _, directory := range []string{local, local, remote, local} {
			file := openTestFile(t, directory+name, os.O_RDONLY)
			harness.RequireNoError(t, errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), file.Close()))
		}
	}
}

// checkLockedCounter never closes or syncs the file, so only the locks order the increments.
func checkLockedCounter(t *testing.T, local, remote string) {
	const incrementCount = 30
	harness.RequireNoError(t, os.WriteFile(local+"/counter", []byte("0"), 0o644))
	var workers []func() error
	for _, directory := range []string{local, local, remote} {
		file := openTestFile(t, directory+"/counter", os.O_RDWR)
		workers = append(workers, func() (err error) {
			for index := 0; index < incrementCount && err == nil; index++ {
				err = incrementCounter(file)
			}
			return err
		})
	}
	harness.RequireNoError(t, runConcurrently(workers...))
	harness.RequireNoError(t, harness.CheckContent(remote+"/counter", fmt.Append(nil, len(workers)*incrementCount)))
}

func incrementCounter(file *os.File) error {
	if err := waitForFlock(file); err != nil {
		return err
	}
	content, readErr := io.ReadAll(io.NewSectionReader(file, 0, 16))
	value, parseErr := strconv.Atoi(string(content))
	return errors.Join(readErr, parseErr, writeAt(file, fmt.Append(nil, value+1), 0), unix.Flock(int(file.Fd()), unix.LOCK_UN))
}

// waitForFlock repeats the call after EINTR, which the Go runtime's preemption signal causes.
func waitForFlock(file *os.File) error {
	for {
		if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

// checkFlockConversions converts two shared locks to exclusive ones at once.
func checkFlockConversions(t *testing.T, local, remote string) {
	var conversions []func() error
	for _, directory := range []string{local, remote} {
		file := openTestFile(t, directory+"/file", os.O_CREATE|os.O_RDWR)
		harness.RequireNoError(t, unix.Flock(int(file.Fd()), unix.LOCK_SH))
		conversions = append(conversions, func() error { return errors.Join(waitForFlock(file), file.Close()) })
	}
	harness.RequireNoError(t, runConcurrently(conversions...))
}

// checkTimesSurviveClose writes enough files for the later creations to be buffered too.
func checkTimesSurviveClose(t *testing.T, local, _ string) {
	for index := range 20 {
		var before, after unix.Stat_t
		file := openTestFile(t, fmt.Sprint(local, "/", index), os.O_CREATE|os.O_WRONLY)
		harness.RequireNoError(t, errors.Join(writeAt(file, []byte("content"), 0), unix.Fstat(int(file.Fd()), &before), file.Close(), unix.Stat(file.Name(), &after)))
		if before.Mtim != after.Mtim || before.Ctim != after.Ctim {
			t.Errorf("close changed mtime from %v to %v and ctime from %v to %v", before.Mtim, after.Mtim, before.Ctim, after.Ctim)
		}
	}
}

func checkLocksEndWithProcess(t *testing.T, local, remote string) {
	const script = "import fcntl, sys; f = open(sys.argv[1], 'w'); fcntl.flock(f, fcntl.LOCK_EX); fcntl.lockf(f, fcntl.LOCK_EX); print(flush=True); input()"
	holder := exec.CommandContext(t.Context(), "python3", "-c", script, local+"/file")
	_, inputErr := holder.StdinPipe()
	output, outputErr := holder.StdoutPipe()
	harness.RequireNoError(t, errors.Join(inputErr, outputErr, holder.Start()))
	_, err := bufio.NewReader(output).ReadString('\n')
	harness.RequireNoError(t, err)

	file := openTestFile(t, remote+"/file", os.O_RDWR)
	setRecordLock := func() error { return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}) }
	expectErrno(t, "flock", unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
	expectErrno(t, "F_SETLK", setRecordLock(), syscall.EAGAIN)
	harness.RequireNoError(t, holder.Process.Kill())
	_ = holder.Wait() // It reports the signal.
	harness.RequireNoError(t, errors.Join(setRecordLock(), waitForFlock(file)))
}

func checkXattrChanges(t *testing.T, local, remote string) {
	buffer := make([]byte, 64<<10)
	expectValue := func(root, name string, expected []byte) {
		t.Helper()
		if length, err := unix.Getxattr(root, name, buffer); err != nil || !bytes.Equal(buffer[:length], expected) {
			t.Errorf("%s of %s has %d bytes (error %v), expected %.8q of %d bytes", name, root, length, err, expected, len(expected))
		}
	}
	harness.RequireNoError(t, os.WriteFile(local+"/file", nil, 0o644))
	for _, suffix := range []string{"", "/file"} {
		writer, reader := local+suffix, remote+suffix
		expectErrno(t, "XATTR_REPLACE", unix.Setxattr(reader, "user.a", nil, unix.XATTR_REPLACE), syscall.ENODATA)
		for _, value := range [][]byte{[]byte("first"), nil, generateContent(1, 60<<10)} {
			harness.RequireNoError(t, unix.Setxattr(writer, "user.a", value, 0))
			expectValue(reader, "user.a", value)
		}
		expectErrno(t, "setxattr above 64 KiB in total", unix.Setxattr(writer, "user.b", buffer[:8<<10], 0), syscall.ENOSPC)
		harness.RequireNoError(t, errors.Join(unix.Setxattr(reader, "user.c", []byte("c"), 0), unix.Removexattr(reader, "user.a")))
		if length, err := unix.Listxattr(writer, buffer); err != nil || string(buffer[:length]) != "user.c\x00" {
			t.Errorf("listxattr returned %q and error %v, expected only user.c", buffer[:max(0, length)], err)
		}
	}
}

func checkRenameFlagsBetweenOwners(t *testing.T, cluster *harness.Cluster) {
	getPath := func(name string) string { return cluster.GetPath("tokyo-1", name) }
	harness.RequireNoError(t, errors.Join(
		os.Mkdir(getPath("west"), 0o755), os.WriteFile(getPath("west/entry"), []byte("file"), 0o644),
		os.MkdirAll(getPath("east/entry"), 0o755), os.WriteFile(getPath("east/entry/child"), []byte("child"), 0o644)))
	cluster.RunCommand("hold", getPath("west"), "--at", "vancouver")
	cluster.RunCommand("hold", getPath("east"), "--at", "tokyo")
	rename := func(source, target string, flags uint) error {
		return unix.Renameat2(unix.AT_FDCWD, getPath(source), unix.AT_FDCWD, getPath(target), flags)
	}
	expectErrno(t, "RENAME_NOREPLACE", rename("west/entry", "east/entry/child", unix.RENAME_NOREPLACE), syscall.EEXIST)
	expectErrno(t, "RENAME_EXCHANGE with a missing name", rename("west/entry", "east/missing", unix.RENAME_EXCHANGE), syscall.ENOENT)
	expectErrno(t, "RENAME_WHITEOUT", rename("west/entry", "east/missing", unix.RENAME_WHITEOUT), syscall.EINVAL)
	harness.RequireNoError(t, errors.Join(rename("west/entry", "east/entry", unix.RENAME_EXCHANGE), rename("east/entry", "west/entry/moved", unix.RENAME_NOREPLACE)))
	for _, mountID := range []string{"vancouver-1", "tokyo-2"} {
		harness.RequireNoError(t, errors.Join(
			harness.CheckContent(cluster.GetPath(mountID, "west/entry/child"), []byte("child")),
			harness.CheckContent(cluster.GetPath(mountID, "west/entry/moved"), []byte("file")), os.Remove(cluster.GetPath(mountID, "east")), os.Mkdir(getPath("east"), 0o755)))
	}
}

func TestStatThatOverlapsALocalTruncationSeesRemoteSize(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	remote := openTestFile(t, cluster.GetPath("vancouver-1", "file"), os.O_CREATE|os.O_RDWR)
	cluster.RunCommand("hold", remote.Name(), "--at", "vancouver")
	local := openTestFile(t, cluster.GetPath("tokyo-1", "file"), os.O_RDWR)
	// With the longer round trips, the stat outlasts the mount's wait for a lease.
	for _, rtt := range []string{"150ms", "150ms", "150ms", "300ms", "450ms", "550ms"} {
		cluster.RunSimCommand("link", "vancouver", "tokyo", "--rtt", rtt)
		harness.RequireNoError(t, errors.Join(local.Truncate(100), remote.Truncate(300)))
		harness.RequireNoError(t, runConcurrently(func() error { return local.Truncate(200) }, func() error {
			time.Sleep(10 * time.Millisecond)
			status, err := local.Stat()
			if err == nil && status.Size() != 200 && status.Size() != 300 {
				err = fmt.Errorf("size is %d, expected 200 or 300", status.Size())
			}
			return err
		}))
	}
}
