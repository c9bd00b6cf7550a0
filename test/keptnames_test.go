package test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// The owner fences the paused mount instead of recalling its lease, and the kernel's missing name has no timeout.
func TestPausedMountFindsANameThatItsKernelHadAsMissing(t *testing.T) {
	first, second := startTwoMounts(t)
	harness.RequireNoError(t, os.Mkdir(first.getPath("textures"), 0o755))
	directory := int(openTestFile(t, second.getPath("textures"), os.O_RDONLY).Fd())
	findTile := func() error { return unix.Faccessat(directory, "tile", unix.F_OK, 0) }
	expectErrno(t, "access of the missing name", findTile(), syscall.ENOENT)

	harness.RequireNoError(t, second.process.Process.Signal(syscall.SIGSTOP))
	createErr := os.WriteFile(first.getPath("textures/tile"), nil, 0o644)
	result := make(chan error, 1)
	go func() { result <- findTile() }()
	time.Sleep(100 * time.Millisecond) // The call then precedes all that the mount learns after its pause.
	harness.RequireNoError(t, second.process.Process.Signal(syscall.SIGCONT))
	harness.RequireNoError(t, createErr)
	if err := <-result; err != nil {
		t.Errorf("access of the created name, begun during the pause, failed: %v", err)
	}
}
