package fusefs

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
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
