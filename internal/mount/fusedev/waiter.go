package fusedev

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// waiterPool holds one epoll descriptor for each reader that may sleep on the device. A request wakes only
// one sleeping reader, where poll(2) would wake all of them.
type waiterPool chan int

// newWaiterPool returns a pool whose waits all end once stopEvent is readable.
func newWaiterPool(device, stopEvent int) (waiterPool, error) {
	pool := make(waiterPool, idleReaderCount)
	for range cap(pool) {
		descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err == nil {
			pool <- descriptor
			err = errors.Join(
				unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, device, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLEXCLUSIVE}),
				unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, stopEvent, &unix.EpollEvent{Events: unix.EPOLLIN}))
		}
		if err != nil {
			pool.closeDescriptors()
			return nil, fmt.Errorf("create an epoll instance for %s: %w", devicePath, err)
		}
	}
	return pool, nil
}

// waitForRequest may return early. The caller must read the device next, because no other reader was woken.
func (pool waiterPool) waitForRequest() error {
	descriptor := <-pool
	var events [1]unix.EpollEvent
	_, err := unix.EpollWait(descriptor, events[:], -1)
	pool <- descriptor
	if err != nil && !errors.Is(err, unix.EINTR) {
		return fmt.Errorf("epoll_wait for %s: %w", devicePath, err)
	}
	return nil
}

// closeDescriptors requires that no wait is in progress.
func (pool waiterPool) closeDescriptors() {
	for len(pool) > 0 {
		_ = unix.Close(<-pool) // An epoll descriptor has nothing to flush.
	}
}
