package test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// The first use of the new name holds the lock of its parent, which the move of the dentry needs.
func TestDirectoryInUseFollowsAMoveWhoseNameIsFirstUsedUnderTheLock(t *testing.T) {
	first, second := startTwoMounts(t)
	for name, useName := range map[string]func(path string) (finalPath string, err error){
		"rename": func(path string) (string, error) { return path + "2", unix.Rename(path, path+"2") },
		"move": func(path string) (string, error) {
			return second.getPath("moved"), unix.Rename(path, second.getPath("moved"))
		},
		"mkdir": func(path string) (string, error) {
			expectErrno(t, "mkdir of the new name", unix.Mkdir(path, 0o755), syscall.EEXIST)
			return path, nil
		},
	} {
		harness.RequireNoError(t, errors.Join(os.MkdirAll(first.getPath(name+"/old/shot"), 0o755), os.Mkdir(first.getPath(name+"/new"), 0o755)))
		shot := int(openTestFile(t, second.getPath(name+"/old/shot"), os.O_RDONLY).Fd())
		harness.RequireNoError(t, errors.Join(unix.Flock(shot, unix.LOCK_EX), os.Rename(first.getPath(name+"/old/shot"), first.getPath(name+"/new/shot"))))
		finalPath, err := useName(second.getPath(name + "/new/shot"))
		harness.RequireNoError(t, errors.Join(err, unix.Mkdirat(shot, "../output", 0o755)))
		if _, err := os.Stat(finalPath + "/../output"); err != nil {
			t.Errorf("after a %s, \"..\" is not the new parent: %v", name, err)
		}
		expectErrno(t, "a second flock after a "+name, unix.Flock(int(openTestFile(t, finalPath, os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB), syscall.EWOULDBLOCK)
	}
}

// openMovedDirectory opens NAME/old/shot and NAME/new at second, and then moves shot into new at first.
func openMovedDirectory(t *testing.T, first, second *mountFixture, name string) (shot, parent int) {
	harness.RequireNoError(t, errors.Join(os.MkdirAll(first.getPath(name+"/old/shot"), 0o755), os.Mkdir(first.getPath(name+"/new"), 0o755)))
	shot, parent = int(openTestFile(t, second.getPath(name+"/old/shot"), os.O_RDONLY).Fd()), int(openTestFile(t, second.getPath(name+"/new"), os.O_RDONLY).Fd())
	harness.RequireNoError(t, os.Rename(first.getPath(name+"/old/shot"), first.getPath(name+"/new/shot")))
	return shot, parent
}

// runBeforeMkdir makes call on the name shot in parent. The mount gets its LOOKUP only once a mkdir waits for the
// lock of parent, so the mount's own lookups there wait for call.
func runBeforeMkdir(t *testing.T, fixture *mountFixture, parent int, call func(path string) error) error {
	const stepDelay = 50 * time.Millisecond
	// The permission checks of both calls must need no request.
	harness.RequireNoError(t, errors.Join(unix.Statx(parent, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_MODE, new(unix.Statx_t)),
		unix.Faccessat(parent, ".", unix.X_OK, 0), fixture.process.Process.Signal(syscall.SIGSTOP)))
	callResult, mkdirResult := make(chan error, 1), make(chan error, 1)
	time.AfterFunc(stepDelay, func() { callResult <- call(fmt.Sprintf("/proc/self/fd/%d/shot", parent)) })
	time.AfterFunc(2*stepDelay, func() { mkdirResult <- unix.Mkdirat(parent, "other", 0o755) })
	time.Sleep(3 * stepDelay)
	harness.RequireNoError(t, errors.Join(fixture.process.Process.Signal(syscall.SIGCONT), <-mkdirResult))
	return <-callResult
}

func TestMovedDirectoryIsUsableWhileItsParentIsLocked(t *testing.T) {
	first, second := startTwoMounts(t)
	for name, call := range map[string]func(path string) error{
		"O_PATH": func(path string) error {
			directory, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
			return errors.Join(err, unix.Mkdirat(directory, "frames", 0o755), unix.Close(directory))
		},
		"inotify_add_watch": func(path string) error {
			watcher, initErr := unix.InotifyInit1(unix.IN_CLOEXEC)
			_, err := unix.InotifyAddWatch(watcher, path, unix.IN_MODIFY)
			return errors.Join(initErr, err, unix.Close(watcher))
		},
	} {
		shot, parent := openMovedDirectory(t, first, second, name)
		if err := runBeforeMkdir(t, second, parent, call); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		harness.RequireNoError(t, unix.Mkdirat(shot, "../output", 0o755))
		if _, err := os.Stat(first.getPath(name + "/new/output")); err != nil {
			t.Errorf("after %s, \"..\" is not the new parent: %v", name, err)
		}
	}
}

func TestDeferredRelocationLeavesNoTemporaryName(t *testing.T) {
	first, second := startTwoMounts(t)
	shot, _ := openMovedDirectory(t, first, second, "show")
	// Its path shows the dentry, but the mount polls it no longer once the other descriptor is closed.
	unpolled, err := unix.Open(fmt.Sprint("/proc/self/fd/", shot), unix.O_PATH|unix.O_CLOEXEC, 0)
	harness.RequireNoError(t, errors.Join(err, unix.Rename(second.getPath("show/new/shot"), second.getPath("done")), unix.Dup3(unpolled, shot, unix.O_CLOEXEC), unix.Close(unpolled)))
	time.Sleep(200 * time.Millisecond) // The relocation follows the rename.
	harness.WaitUntil(t, "the dentry has the directory's name", func() error {
		if path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", shot)); path != second.getPath("done") {
			return errors.Join(err, fmt.Errorf("its path is %q", path))
		}
		return nil
	})
}

// The mount sees a descriptor with O_PATH as little as the working directory of a process outside its PID namespace.
func TestUnseenUserOfAMovedDirectoryGetsItsNewParent(t *testing.T) {
	first, second := startTwoMounts(t)
	expectOutput(t, first.newShellCommand(0, nil, "mkdir -p old/shot new final"), true, "")
	shot := int(openTestFile(t, second.getPath("old/shot"), unix.O_PATH).Fd())
	for index, move := range [][2]string{{"old", "new"}, {"new", "final"}, {"final", "old"}, {"old", "new"}} {
		harness.RequireNoError(t, os.Rename(first.getPath(move[0]+"/shot"), first.getPath(move[1]+"/shot")))
		expectErrno(t, "mkdir of the new name", unix.Mkdir(second.getPath(move[1]+"/shot"), 0o755), syscall.EEXIST)
		harness.RequireNoError(t, unix.Mkdirat(shot, fmt.Sprint("../", index), 0o755))
		if _, err := os.Stat(first.getPath(fmt.Sprint(move[1], "/", index))); err != nil {
			t.Errorf("after the move %v, \"..\" is not the new parent: %v", move, err)
		}
	}
}
