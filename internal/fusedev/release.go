package fusedev

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// queueTimeout bounds WaitForEmptyQueue, which would not end once Serve has.
	queueTimeout = time.Second
	// A wait for another worker yields yieldCount times, and then sleeps for retryInterval at a time.
	yieldCount    = 16
	retryInterval = 100 * time.Microsecond
)

// releaseState tells other goroutines whether a worker may have an unfinished RELEASE.
type releaseState struct {
	// phase is odd from before a read of the device until that has failed, has returned another
	// request, or the handler of the RELEASE has returned.
	phase atomic.Uint64
	// nodeID is that of the RELEASE, or 0 while it is unknown.
	nodeID atomic.Uint64
}

// WaitForEmptyQueue returns once the workers have read the requests that the kernel has queued now.
func (device *Device) WaitForEmptyQueue() {
	deadline := time.Now().Add(queueTimeout)
	waitWhile(func() (isReadable bool) {
		_ = device.useDescriptor(func(descriptor int) error { // A closed device has no queue.
			events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
			_, err := unix.Poll(events, 0)
			isReadable = err != nil || events[0].Revents&unix.POLLIN != 0
			return nil
		})
		return isReadable && time.Now().Before(deadline)
	})
}

// WaitForReleases returns once each RELEASE of nodeID that has left the kernel's queue is handled.
func (device *Device) WaitForReleases(nodeID uint64) {
	device.releaseStates.Range(func(key, _ any) bool {
		state := key.(*releaseState)
		if phase := state.phase.Load(); phase%2 == 1 {
			waitWhile(func() bool {
				released := state.nodeID.Load()
				return (released == 0 || released == nodeID) && state.phase.Load() == phase
			})
		}
		return true
	})
}

func waitWhile(isPending func() bool) {
	for attempt := 0; isPending(); attempt++ {
		if attempt < yieldCount {
			runtime.Gosched()
		} else {
			time.Sleep(retryInterval)
		}
	}
}
