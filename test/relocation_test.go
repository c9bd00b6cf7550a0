package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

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
