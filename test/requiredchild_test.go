package test

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestRequiredChildProtectsAReusedName(t *testing.T) {
	const ioctlRequireChild = 0x52f2
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	first, second := startTwoMounts(t)
	draft, archive, final := first.mountPoint+"/draft", first.mountPoint+"/archive", first.mountPoint+"/final"
	var opened unix.Stat_t
	harness.RequireNoError(t, errors.Join(os.WriteFile(draft, []byte("approved"), 0o644), unix.Stat(draft, &opened)))
	directory := openTestFile(t, first.mountPoint, os.O_RDONLY)
	harness.RequireNoError(t, unix.IoctlSetInt(int(directory.Fd()), ioctlRequireChild, int(opened.Ino)))
	harness.RequireNoError(t, errors.Join(os.Rename(second.mountPoint+"/draft", second.mountPoint+"/archive"), os.WriteFile(second.mountPoint+"/draft", []byte("new"), 0o644)))
	if renameErr, unlinkErr := unix.Rename(draft, final), unix.Unlink(draft); !errors.Is(renameErr, syscall.ENOENT) || !errors.Is(unlinkErr, syscall.ENOENT) {
		t.Errorf("rename and unlink of the other file gave %v and %v, expected ENOENT", renameErr, unlinkErr)
	}
	harness.RequireNoError(t, errors.Join(harness.CheckContent(draft, []byte("new")), unix.Rename(archive, final), harness.CheckContent(final, []byte("approved"))))
	harness.RequireNoError(t, errors.Join(unix.IoctlSetInt(int(directory.Fd()), ioctlRequireChild, 0), unix.Unlink(draft)))
}
