package fusedev

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// cloneCloseDelay keeps a program that opens one file at a time from cloning the mount for each.
const cloneCloseDelay = 50 * time.Millisecond

// mountClone is a copy of the mount that has no mount point, through which this process reaches the root after a lazy
// unmount. It does not make the mount busy, but it keeps the connection from ending, so it exists only while files are open.
type mountClone struct {
	mutex sync.Mutex
	// descriptor is valid if isOpen. isAttempted also covers a failure of open_tree(2), which needs CAP_SYS_ADMIN.
	descriptor          int
	isOpen, isAttempted bool
	handleCount         int
	isCloseScheduled    bool
}

// RetainRoot keeps UseOwnRoot working after a lazy unmount, until ReleaseRoot.
func (device *Device) RetainRoot() {
	clone := &device.mountClone
	clone.mutex.Lock()
	defer clone.mutex.Unlock()
	if clone.handleCount++; clone.isAttempted {
		return
	}
	clone.isAttempted = true
	descriptor, err := unix.OpenTree(unix.AT_FDCWD, device.mountPoint, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_NO_AUTOMOUNT)
	if err != nil {
		return
	}
	var status unix.Statx_t
	err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status)
	clone.descriptor, clone.isOpen = descriptor, err == nil && int(status.Dev_major) == device.major && int(status.Dev_minor) == device.minor
	if !clone.isOpen { // The mount point shows another file system.
		_ = unix.Close(descriptor) // An O_PATH descriptor has nothing to flush.
	}
}

// ReleaseRoot is the inverse of RetainRoot.
func (device *Device) ReleaseRoot() {
	clone := &device.mountClone
	clone.mutex.Lock()
	defer clone.mutex.Unlock()
	if clone.handleCount--; clone.handleCount == 0 && !clone.isCloseScheduled {
		clone.isCloseScheduled = true
		time.AfterFunc(cloneCloseDelay, clone.closeIfUnused)
	}
}

func (clone *mountClone) closeIfUnused() {
	clone.mutex.Lock()
	descriptor, mustClose := clone.descriptor, clone.isOpen && clone.handleCount == 0
	if clone.isCloseScheduled = false; clone.handleCount == 0 {
		clone.isOpen, clone.isAttempted = false, false
	}
	if clone.mutex.Unlock(); mustClose {
		_ = unix.Close(descriptor) // It waits for an RCU grace period, and has nothing to flush.
	}
}
