package procfs

import (
	"os"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestStatusOfTheCallingThread(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	status := Thread(unix.Gettid()).ReadStatus()
	if actual, expected := status.ParseNumbers("Tgid"), []uint32{uint32(os.Getpid())}; !slices.Equal(actual, expected) || !status.IsRunnable() {
		t.Errorf("Tgid is %v and IsRunnable %t, expected %v and true", actual, status.IsRunnable(), expected)
	}
}

func TestThreadOfAnotherNamespaceHasNoState(t *testing.T) {
	if content, err := Thread(0).ReadWhenAsleep("syscall", 0); err == nil || Thread(0).ReadStatus().IsRunnable() {
		t.Errorf("thread 0 has the system call %q and error %v, expected an error and no status", content, err)
	}
}
