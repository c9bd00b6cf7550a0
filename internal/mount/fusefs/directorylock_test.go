package fusefs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

const (
	queuedCallCount = 4
	// cachedNameCount is so high that the notifications, which can overtake a queued call, do not end before it gets the lock.
	cachedNameCount = 1000
	// queueDelay lets threads that have been started reach the lock of their directory.
	queueDelay = 100 * time.Millisecond
)

func formatFrameName(index int) string { return fmt.Sprintf("frame.%04d", index) }

// runQueuedCalls holds the root's lock with a LOOKUP until queuedCallCount calls have passed their path walks and wait for that
// lock. It then calls whileQueued and releases the lock. Each call checks its permissions with a GETATTR under the lock.
func (mount *testMount) runQueuedCalls(call func(index int) error, whileQueued func()) {
	mount.t.Helper()
	var calls errgroup.Group
	mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpLookup, IsHeld: true}, func() { mount.getSize("lock holder") }, func() {
		for index := range queuedCallCount {
			calls.Go(func() error { return call(index) })
		}
		time.Sleep(queueDelay)
		whileQueued()
	})
	checkError(mount.t, calls.Wait())
	if count := mount.takeCounts().WaitTimeouts; count != 0 {
		mount.t.Errorf("a timeout has ended %d waits, expected none", count)
	}
}

func TestCreatesOfCachedMissingNamesWaitForNoTimeout(t *testing.T) {
	mount := startMount(t, longLeaseVariable+"=1")
	for index := range cachedNameCount {
		mount.expectSize(formatFrameName(index), -1)
	}
	mount.runQueuedCalls(func(index int) error { return os.WriteFile(mount.getPath(formatFrameName(index)), []byte("x"), 0o666) }, func() {})
	for index := range queuedCallCount {
		mount.expectSize(formatFrameName(index), 1)
	}
}

// The recall is acknowledged while the calls wait for the lock, so each asks for the attributes of a directory with an outdated name.
func TestCallsUnderTheLockOfARecalledDirectoryWaitForNoTimeout(t *testing.T) {
	calls := map[string]func(path string) error{
		"create": func(path string) error { return os.WriteFile(path, nil, 0o666) },
		"mknod":  func(path string) error { return syscall.Mknod(path, syscall.S_IFIFO|0o666, 0) },
		"rename": func(path string) error { return os.Rename(path+".tmp", path) },
	}
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			runOnEachKernel(t, func(_ *testing.T, mount *testMount) {
				mount.callDaemon("ExtendLeases", time.Minute)
				for index := range queuedCallCount {
					mount.addFile(formatFrameName(index)+".tmp", "")
				}
				mount.addFile("removed", "1")
				mount.addFile("replaced", "1")
				mount.addFile("replacement", "22")
				for index := range cachedNameCount {
					mount.expectSize(formatFrameName(index), -1)
				}
				mount.expectSize("created", -1)
				mount.expectSize("removed", 1)
				mount.expectSize("replaced", 1)
				var readers sync.WaitGroup
				mount.runQueuedCalls(func(index int) error { return call(mount.getPath(formatFrameName(index))) }, func() {
					mount.writeRemotely("created", "333")
					mount.callDaemon("RemoveName", "removed")
					mount.callDaemon("RenameName", [2]string{"replacement", "replaced"})
					for name, size := range map[string]int64{"created": 3, "removed": -1, "replaced": 2} {
						readers.Go(func() { mount.expectSize(name, size) })
					}
				})
				readers.Wait()
			})
		})
	}
}

// No later request of a known thread shows that the kernel has processed a create, so a probe must, without detaching the dentry.
func TestCreatesOfUnknownThreadsWaitForNoTimeout(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can create a PID namespace")
	}
	mount := startMount(t, longLeaseVariable+"=1", otherNamespaceSetting)
	for index := range cachedNameCount {
		mount.expectSize(formatFrameName(index), -1)
	}
	descriptors := make([]int, queuedCallCount)
	mount.runQueuedCalls(func(index int) (err error) {
		descriptors[index], err = syscall.Open(mount.getPath(formatFrameName(index)), syscall.O_WRONLY|syscall.O_CREAT|syscall.O_CLOEXEC, 0o666)
		return err
	}, func() {})
	for index, descriptor := range descriptors {
		path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
		if filepath.Base(path) != formatFrameName(index) {
			t.Errorf("the descriptor's path is %q (error %v), expected the name %q", path, err, formatFrameName(index))
		}
		checkError(t, syscall.Close(descriptor))
	}
}

func TestCallsUnderTheLockOfADirectoryWithANewModeWaitForNoTimeout(t *testing.T) {
	mount := startMount(t, longLeaseVariable+"=1")
	checkError(t, os.WriteFile(mount.getPath("first"), nil, 0o666)) // The mount stores new permissions itself only in a busy directory.
	var secondChange errgroup.Group
	mount.runQueuedCalls(func(index int) error { return os.WriteFile(mount.getPath(formatFrameName(index)), nil, 0o666) }, func() {
		mount.callDaemon("SetDirectoryMask", uint32(syscall.S_IRUSR))
		// The second change overtakes the path walk of the mount's own chown, which then needs the lock.
		mount.callDaemon("DelayReply", ReplyDelay{Opcode: fusedev.OpGetattr, Duration: queueDelay, IsBeforeHandler: true, SkipCount: 1})
		secondChange.Go(func() error {
			return errors.Join(mount.client.Call("Daemon.WaitUntilDelayed", false, new(bool)), mount.client.Call("Daemon.SetDirectoryMask", uint32(0), new(bool)))
		})
	})
	checkError(t, secondChange.Wait())
}

// SetDirectoryMask is another mount's chmod of the root.
func (daemon *Daemon) SetDirectoryMask(mask uint32, _ *bool) error {
	daemon.backend.changeRemotely(fragment.RootID, false, func() { daemon.backend.directoryMask = mask })
	return nil
}

func (daemon *Daemon) ExtendLeases(extension time.Duration, _ *bool) error {
	daemon.backend.mutex.Lock()
	defer daemon.backend.mutex.Unlock()
	daemon.backend.leaseExtension = extension
	return nil
}
