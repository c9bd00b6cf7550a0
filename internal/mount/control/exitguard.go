package control

import (
	"context"
	"crypto/rand"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// A process does not end while one of its threads waits for a reply of its mount, even after SIGKILL. So a tree command keeps one thread
// in a getxattr(2), which the mount answers when the changes in flight have ended. Like rm(1), it then changes nothing after its exit.

const (
	// guardXattrPrefix precedes a token of exitGuards.
	guardXattrPrefix = "system.roamfs.guard."
	// guardTimeout is how long a call waits for that getxattr before it starts without.
	guardTimeout      = time.Second
	guardPollInterval = 10 * time.Millisecond
)

// exitGuards maps random tokens to the *exitGuard of each call that waits for its getxattr.
var exitGuards sync.Map

type exitGuard struct {
	process       procfs.Thread
	interruptCall func()
	// started is closed when the getxattr has arrived, and released after the last change of the call.
	started, released chan struct{}
}

// startExitGuard asks the command, which is process, for the getxattr. It calls interruptCall if that process is killed before release.
func startExitGuard(ctx context.Context, process procfs.Thread, interruptCall func(), send func(response)) (release func()) {
	token, guard := rand.Text(), &exitGuard{process, interruptCall, make(chan struct{}), make(chan struct{})}
	exitGuards.Store(token, guard)
	defer exitGuards.Delete(token)
	send(response{GuardToken: token})
	select {
	case <-guard.started:
	case <-time.After(guardTimeout):
	case <-ctx.Done():
	}
	return func() { close(guard.released) }
}

// serveExitGuard answers the getxattr of thread. It lets a command that is being stopped go, since its shell would wait for that thread.
func serveExitGuard(ctx context.Context, token string, thread procfs.Thread) error {
	stored, isFound := exitGuards.LoadAndDelete(token)
	if !isFound {
		return syscall.ENODATA
	}
	guard := stored.(*exitGuard)
	close(guard.started)
	for !guard.process.ReadStatus().IsStopped() {
		if thread.IsEnding() {
			guard.interruptCall() // The command's socket stays open as long as this thread.
		}
		select {
		case <-guard.released:
			return nil
		case <-ctx.Done():
			return syscall.ENOTCONN
		case <-time.After(guardPollInterval):
		}
	}
	return syscall.EINTR
}

// holdExitGuard makes the getxattr on a thread of its own. That blocks all signals, whose handlers it could not run, and is
// not the main thread, whose state shows a stop.
func holdExitGuard(start *openedPath, token string) {
	runtime.LockOSThread() // The thread ends with the goroutine.
	if unix.Gettid() == unix.Getpid() {
		defer runtime.UnlockOSThread()
		var other sync.WaitGroup
		other.Go(func() { holdExitGuard(start, token) })
		other.Wait()
		return
	}
	var allSignals unix.Sigset_t
	for index := range allSignals.Val {
		allSignals.Val[index] = ^allSignals.Val[index]
	}
	if unix.PthreadSigmask(unix.SIG_BLOCK, &allSignals, nil) == nil {
		_, _ = unix.Getxattr(start.mount.Mountpoint, guardXattrPrefix+token, nil) // After a failure, the call runs without a guard.
	}
}
