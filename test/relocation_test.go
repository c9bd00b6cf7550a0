package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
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

// requireOneInode fails unless the descriptor shot is in the directory path, and its flock excludes one through that path.
func requireOneInode(t *testing.T, shot int, path string) {
	t.Helper()
	var parent, expectedParent unix.Stat_t
	harness.RequireNoError(t, errors.Join(unix.Fstatat(shot, "..", &parent, 0), unix.Stat(filepath.Dir(path), &expectedParent)))
	if parent.Ino != expectedParent.Ino {
		t.Errorf("\"..\" is not the parent of %q", path)
	}
	locked, err := unix.Openat(shot, ".", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	harness.RequireNoError(t, errors.Join(err, unix.Flock(locked, unix.LOCK_EX)))
	defer func() { harness.RequireNoError(t, unix.Close(locked)) }()
	expectErrno(t, "a second flock of "+path, unix.Flock(int(openTestFile(t, path, os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB), syscall.EWOULDBLOCK)
	harness.WaitUntil(t, "the dentry has the directory's name", func() error {
		if actual, err := os.Readlink(fmt.Sprint("/proc/self/fd/", shot)); actual != path {
			return errors.Join(err, fmt.Errorf("its path is %q", actual))
		}
		return nil
	})
}

// startSlowRename holds the rename mutex of second's kernel until the lease of first, which it pauses, has ended.
// It also holds the lock of the directory target.
func startSlowRename(t *testing.T, first, second *mountFixture, target string) (waitForRename func()) {
	expectOutput(t, first.newShellCommand(0, nil, "mkdir -p source "+target+"; touch source/file"), true, "")
	expectOutput(t, second.newShellCommand(0, nil, "ls -l source"), true, "")
	expectOutput(t, first.newShellCommand(0, nil, "ls -l source"), true, "")
	harness.RequireNoError(t, first.process.Process.Signal(syscall.SIGSTOP))
	result := make(chan error, 1)
	go func() {
		err := unix.Rename(second.getPath("source/file"), second.getPath(target+"/file"))
		result <- errors.Join(err, first.process.Process.Signal(syscall.SIGCONT))
	}()
	time.Sleep(100 * time.Millisecond)
	return func() { harness.RequireNoError(t, <-result) }
}

func TestMovedDirectoryGetsItsNewParentBehindASlowRename(t *testing.T) {
	first, second := startTwoMounts(t)
	shot, _ := openMovedDirectory(t, first, second, "show")
	defer startSlowRename(t, first, second, "target")()
	requireOneInode(t, shot, second.getPath("show/new/shot"))
}

func TestMovedDirectoryGetsItsNewParentAmongContinuousRenames(t *testing.T) {
	first, second := startTwoMounts(t)
	ctx, cancel := context.WithCancel(t.Context())
	var renamers errgroup.Group
	defer func() { cancel(); harness.RequireNoError(t, renamers.Wait()) }()
	expectOutput(t, second.newShellCommand(0, nil, "mkdir left right; cd left; touch $(seq 0 7)"), true, "")
	for index := range 8 {
		renamers.Go(func() (err error) {
			runtime.LockOSThread() // An application's loop has one thread.
			defer runtime.UnlockOSThread()
			for source, target := "left/", "right/"; ctx.Err() == nil && err == nil; source, target = target, source {
				err = unix.Rename(second.getPath(fmt.Sprint(source, index)), second.getPath(fmt.Sprint(target, index)))
			}
			return err
		})
	}
	for index := range 3 {
		shot, _ := openMovedDirectory(t, first, second, fmt.Sprint(index))
		requireOneInode(t, shot, second.getPath(fmt.Sprint(index, "/new/shot")))
	}
}

// openUnseenMovedDirectory is openMovedDirectory with O_PATH, which sends the mount no request.
func openUnseenMovedDirectory(t *testing.T, first, second *mountFixture) (shot int) {
	expectOutput(t, first.newShellCommand(0, nil, "mkdir -p old/shot new final"), true, "")
	shot = int(openTestFile(t, second.getPath("old/shot"), unix.O_PATH).Fd())
	harness.RequireNoError(t, os.Rename(first.getPath("old/shot"), first.getPath("new/shot")))
	return shot
}

func TestUnseenUserKeepsTheOnlyInodeOfAMovedDirectory(t *testing.T) {
	first, second := startTwoMounts(t)
	shot := openUnseenMovedDirectory(t, first, second)
	expectErrno(t, "mkdir of the new name", unix.Mkdir(second.getPath("new/shot"), 0o755), syscall.EEXIST)
	requireOneInode(t, shot, second.getPath("new/shot"))
}

func TestUnseenUserKeepsTheOnlyInodeBehindASlowRename(t *testing.T) {
	first, second := startTwoMounts(t)
	shot := openUnseenMovedDirectory(t, first, second)
	defer startSlowRename(t, first, second, "target")()
	harness.RequireNoError(t, unix.Access(second.getPath("new/shot"), unix.F_OK))
	requireOneInode(t, shot, second.getPath("new/shot"))
}

// A directory that seems unused gets a second inode behind a slow rename that holds the lock of its old parent.
func TestTwoInodesOfADirectoryAreNeverOpenTogether(t *testing.T) {
	first, second := startTwoMounts(t)
	shot := openUnseenMovedDirectory(t, first, second)
	waitForRename := startSlowRename(t, first, second, "old")
	locked := openTestFile(t, second.getPath("new/shot"), os.O_RDONLY)
	waitForRename()
	harness.RequireNoError(t, unix.Flock(int(locked.Fd()), unix.LOCK_EX))
	lockThroughShot := func() error {
		descriptor, err := unix.Openat(shot, ".", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		return errors.Join(unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB), unix.Close(descriptor))
	}
	if err := lockThroughShot(); !errors.Is(err, syscall.ESTALE) && !errors.Is(err, syscall.EWOULDBLOCK) {
		t.Errorf("a second flock returned %v, expected a refusal", err)
	}
	harness.RequireNoError(t, errors.Join(locked.Close(), lockThroughShot()))
	harness.RequireNoError(t, errors.Join(os.Rename(first.getPath("new/shot"), first.getPath("final/shot")), unix.Mkdirat(shot, "../output", 0o755)))
	if _, err := os.Stat(first.getPath("final/output")); err != nil {
		t.Errorf("after a second move, \"..\" is not the new parent: %v", err)
	}
}

func TestRenameOntoItselfNeedsNoPermissionAfterARemoteMove(t *testing.T) {
	first, second := startTwoMounts(t)
	expectOutput(t, second.newShellCommand(0, nil, "mkdir -p old/directory new; touch old/file; ls -l old"), true, "")
	expectOutput(t, first.newShellCommand(0, nil, "mv old/* new"), true, "")
	for _, path := range []string{second.getPath("new/file"), second.getPath("new/directory")} {
		harness.RequireNoError(t, runAsUser(firstUID, func() error { return unix.Rename(path, path) }))
	}
}

func TestFormerAncestorMovesIntoADirectoryInUse(t *testing.T) {
	first, second := startTwoMounts(t)
	expectOutput(t, first.newShellCommand(0, nil, "mkdir -p show/sequence/shot"), true, "")
	shot := int(openTestFile(t, second.getPath("show/sequence/shot"), unix.O_PATH).Fd())
	harness.RequireNoError(t, os.Rename(first.getPath("show/sequence"), first.getPath("sequence")))
	harness.RequireNoError(t, errors.Join(unix.Access(second.getPath("show"), unix.F_OK), unix.Renameat(unix.AT_FDCWD, second.getPath("show"), shot, "archive")))
	expectErrno(t, "a move into its own subtree", unix.Renameat(unix.AT_FDCWD, second.getPath("sequence"), shot, "cycle"), syscall.EINVAL)
}

func TestOldParentIsNeverUsedAfterALazyUnmount(t *testing.T) {
	for name, expected := range map[string]error{"with an open file": nil, "without": syscall.ESTALE} {
		t.Run(name, func(t *testing.T) {
			first, second := startTwoMounts(t)
			if expected == nil {
				expectOutput(t, first.newShellCommand(0, nil, "touch log"), true, "")
				openTestFile(t, second.getPath("log"), os.O_RDONLY)
			}
			shot := openUnseenMovedDirectory(t, first, second)
			harness.RequireNoError(t, unix.Unmount(second.mountPoint, unix.MNT_DETACH))
			if err := unix.Mkdirat(shot, "../output", 0o755); !errors.Is(err, expected) {
				t.Errorf("mkdir returned %v, expected %v", err, expected)
			}
			expectErrno(t, "access in the old parent", unix.Access(first.getPath("old/output"), unix.F_OK), syscall.ENOENT)
		})
	}
}

func TestOpenSealedTreeFollowsARemoteMove(t *testing.T) {
	first, second := startTwoMounts(t)
	expectOutput(t, first.newShellCommand(0, nil, "mkdir -p old/tree new; $0 seal old/tree"), true, "")
	tree := int(openTestFile(t, second.getPath("old/tree"), os.O_RDONLY).Fd())
	harness.RequireNoError(t, os.Rename(first.getPath("old/tree"), first.getPath("new/tree")))
	harness.RequireNoError(t, unix.Faccessat(tree, "../tree", unix.F_OK, 0))
	harness.RequireNoError(t, os.Rename(first.getPath("new/tree"), first.getPath("old/tree"))) // Its attributes have a timeout now.
	harness.RequireNoError(t, unix.Faccessat(tree, "../tree", unix.F_OK, 0))
}

func TestMovedMountFollowsRemoteChanges(t *testing.T) {
	first, second := startTwoMounts(t)
	moved := new(*second)
	moved.mountPoint = t.TempDir()
	t.Cleanup(func() { _ = moved.detachMount() })
	harness.RequireNoError(t, errors.Join(os.WriteFile(first.getPath("scene"), []byte("saved"), 0o644),
		unix.Mount(second.mountPoint, moved.mountPoint, "", unix.MS_BIND, ""), unix.Unmount(second.mountPoint, unix.MNT_DETACH)))
	requireOneInode(t, openUnseenMovedDirectory(t, first, moved), moved.getPath("new/shot"))
	file := openTestFile(t, moved.getPath("scene"), os.O_RDONLY)
	for _, content := range []string{"longer content", "short"} {
		harness.RequireNoError(t, os.WriteFile(first.getPath("scene"), []byte(content), 0o644))
		if size, err := file.Seek(0, io.SeekEnd); err != nil || size != int64(len(content)) {
			t.Errorf("SEEK_END returned %d and the error %v, expected %d", size, err, len(content))
		}
	}
}

func TestDirectoryInUseMovesBelowARenamedAncestor(t *testing.T) {
	for name, reuse := range map[string]string{"missing old path": "", "reused old path": "mkdir -p show/sequence;"} {
		t.Run(name, func(t *testing.T) {
			first, second := startTwoMounts(t)
			expectOutput(t, first.newShellCommand(0, nil, "mkdir -p show/sequence inbox/shot"), true, "")
			shot, sequence := int(openTestFile(t, second.getPath("inbox/shot"), unix.O_PATH).Fd()), int(openTestFile(t, second.getPath("show/sequence"), unix.O_PATH).Fd())
			expectOutput(t, first.newShellCommand(0, nil, "mv show renamed; "+reuse+" mv inbox/shot renamed/sequence"), true, "")
			harness.RequireNoError(t, unix.Fstatat(sequence, "shot", new(unix.Stat_t), 0))
			openTestFile(t, second.getPath("renamed/sequence/shot"), os.O_RDONLY) // A second inode could not give its name back.
			requireOneInode(t, shot, second.getPath("renamed/sequence/shot"))
		})
	}
}

func TestOpenInodeOfADirectoryGetsItsNameBack(t *testing.T) {
	first, second := startTwoMounts(t)
	shot := openUnseenMovedDirectory(t, first, second)
	waitForRename := startSlowRename(t, first, second, "old")
	openTestFile(t, second.getPath("new/shot"), unix.O_PATH)
	waitForRename()
	requireOneInode(t, shot, second.getPath("new/shot"))
}
