package fusedev

import (
	"fmt"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// startSlots is a semaphore for the threads that are being isolated. That step is serial, so a burst of calls must queue before
// each has a thread. A slot is released before the call begins, so its holder waits for no request.
var startSlots = make(chan struct{}, 8)

// UseOwnMount calls use, which may make system calls on the mount, on a thread that shares no descriptor
// table with the process and has no descriptor of the device. If the process is killed during such a call,
// the connection therefore ends, and with it the call. A descriptor that use opens is valid only within it.
func (device *Device) UseOwnMount(use func(mountPoint string) error) error {
	return device.runIsolated(false, use)
}

// UseOwnRoot is UseOwnMount with a path of the root that can be a symbolic link, and that stays valid if the mount is moved,
// and after a lazy unmount that follows RetainRoot.
func (device *Device) UseOwnRoot(use func(rootPath string) error) error {
	return device.runIsolated(true, use)
}

func (device *Device) runIsolated(usesClone bool, use func(rootPath string) error) error {
	result := make(chan error, 1)
	go func() {
		startSlots <- struct{}{}
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() { // The runtime never ends the main thread.
			defer runtime.UnlockOSThread()
			<-startSlots
			result <- device.runIsolated(usesClone, use)
			return
		}
		// The thread stays locked, so it ends with this goroutine.
		var rootPath string
		err := device.useDescriptor(func(int) (err error) {
			rootPath, err = device.isolateThread(usesClone)
			return err
		})
		<-startSlots
		if err == nil && usesClone && rootPath == device.mountPoint {
			err = device.useRoot(func(root int) error { return use(formatDescriptorPath(root)) })
		} else if err == nil {
			err = use(rootPath)
		}
		result <- err
	}()
	return <-result
}

func formatDescriptorPath(descriptor int) string {
	return "/proc/thread-self/fd/" + strconv.Itoa(descriptor)
}

func (device *Device) isolateThread(usesClone bool) (rootPath string, err error) {
	clone := &device.mountClone
	clone.mutex.Lock()
	cloneDescriptor, hasClone := clone.descriptor, clone.isOpen
	entryDescriptor, hasEntry := clone.entryDescriptor, clone.hasEntry
	err = unix.Unshare(unix.CLONE_FILES)
	if clone.mutex.Unlock(); err != nil {
		return "", fmt.Errorf("unshare(CLONE_FILES): %w", err)
	}
	rootPath, unused := device.mountPoint, append([]int{device.descriptor, device.relayDescriptor}, device.clones...)
	if hasClone && usesClone {
		rootPath = formatDescriptorPath(cloneDescriptor)
	} else if hasClone {
		unused = append(unused, cloneDescriptor)
	}
	if hasEntry {
		unused = append(unused, entryDescriptor)
	}
	for _, descriptor := range unused {
		if err := unix.Close(descriptor); err != nil {
			return "", fmt.Errorf("close a thread's copy of descriptor %d: %w", descriptor, err)
		}
	}
	return rootPath, nil
}
