package fusedev

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// UseOwnMount calls use, which may make system calls on the mount, on a thread that shares no descriptor
// table with the process and has no descriptor of the device. If the process is killed during such a call,
// the connection therefore ends, and with it the call. A descriptor that use opens is valid only within it.
func (device *Device) UseOwnMount(use func(mountPoint string) error) error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() { // The runtime never ends the main thread.
			defer runtime.UnlockOSThread()
			result <- device.UseOwnMount(use)
			return
		}
		// The thread stays locked, so it ends with this goroutine.
		err := device.useDescriptor(func(int) error { return device.isolateThread() })
		if err == nil {
			err = use(device.mountPoint)
		}
		result <- err
	}()
	return <-result
}

func (device *Device) isolateThread() error {
	if err := unix.Unshare(unix.CLONE_FILES); err != nil {
		return fmt.Errorf("unshare(CLONE_FILES): %w", err)
	}
	for _, descriptor := range append([]int{device.descriptor, device.relayDescriptor}, device.clones...) {
		if err := unix.Close(descriptor); err != nil {
			return fmt.Errorf("close a thread's copy of %s: %w", devicePath, err)
		}
	}
	return nil
}
