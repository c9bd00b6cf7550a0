package fusedev

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// cloneCloseDelay keeps a program that opens one file at a time from cloning the mount for each.
const cloneCloseDelay = 50 * time.Millisecond

// resolveCached is RESOLVE_CACHED of openat2(2).
const resolveCached = 0x20

// mountClone is a copy of the mount that has no mount point, through which this process reaches the root after a lazy
// unmount. It does not make the mount busy, but it keeps the connection from ending, so it exists only while files are open.
type mountClone struct {
	mutex sync.Mutex
	// descriptor is valid if isOpen. isAttempted also covers a failure of open_tree(2), which needs CAP_SYS_ADMIN.
	descriptor          int
	isOpen, isAttempted bool
	handleCount         int
	isCloseScheduled    bool
	// entryDescriptor is valid if hasEntry. It keeps the kernel from evicting the dentry entryName of the root.
	entryDescriptor int
	hasEntry        bool
	entryName       string
	openEntry       func(rootPath string) (descriptor int, err error)
}

// CheckTracing returns an error that names what this process lacks to trace the callers of a mount, or to clone that.
func CheckTracing() error {
	if err := procfs.CheckTracing(); err != nil {
		return err
	}
	clone, err := unix.OpenTree(unix.AT_FDCWD, devicePath, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return fmt.Errorf("open_tree(2) of %s: %w", devicePath, err)
	}
	return unix.Close(clone)
}

// SetRetainedEntry makes each clone hold the dentry name of the root, which openEntry opens in UseOwnRoot. It must precede RetainRoot.
func (device *Device) SetRetainedEntry(name string, openEntry func(rootPath string) (descriptor int, err error)) {
	device.mountClone.entryName, device.mountClone.openEntry = name, openEntry
}

// retainEntry runs between RetainRoot and ReleaseRoot.
func (device *Device) retainEntry() error {
	return device.UseOwnRoot(func(rootPath string) error {
		thread, err := os.Readlink("/proc/thread-self")
		if err != nil {
			return err
		}
		descriptor, err := device.mountClone.openEntry(rootPath)
		if err != nil {
			return err
		}
		result := make(chan error)
		go func() { result <- device.mountClone.reopenEntry(fmt.Sprintf("/proc/%s/fd/%d", thread, descriptor)) }()
		return errors.Join(<-result, unix.Close(descriptor))
	})
}

// reopenEntry copies an isolated thread's descriptor into the table of the process, which sends no request.
func (clone *mountClone) reopenEntry(descriptorPath string) (err error) {
	clone.mutex.Lock()
	defer clone.mutex.Unlock()
	clone.entryDescriptor, err = unix.Open(descriptorPath, unix.O_PATH|unix.O_CLOEXEC, 0)
	clone.hasEntry = err == nil
	return err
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
	clone.isOpen = device.useRoot(func(root int) (err error) {
		clone.descriptor, err = unix.OpenTree(root, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
		return err
	}) == nil
	if !clone.isOpen || clone.openEntry == nil {
		return
	}
	// With RESOLVE_CACHED, the kernel sends no request and takes no lock.
	descriptor, err := unix.Openat2(clone.descriptor, clone.entryName, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: resolveCached})
	if clone.entryDescriptor, clone.hasEntry = descriptor, err == nil; !clone.hasEntry {
		clone.handleCount++
		go func() { // The caller's CREATE may hold the root's lock.
			defer device.ReleaseRoot()
			_ = device.retainEntry() // Without it, a path walk looks the entry up again after an eviction.
		}()
	}
}

// HasRoot reports whether UseOwnRoot works. It must follow RetainRoot.
func (device *Device) HasRoot() bool {
	device.mountClone.mutex.Lock()
	hasClone := device.mountClone.isOpen
	device.mountClone.mutex.Unlock()
	return hasClone || device.useRoot(func(int) error { return nil }) == nil
}

// useRoot calls use with an O_PATH descriptor of the root. If the mount point no longer shows that, it tries the other mounts of the file system.
func (device *Device) useRoot(use func(root int) error) error {
	root, isOpen := device.openRoot(device.mountPoint)
	if !isOpen {
		for path := range procfs.IterateRootPaths(device.major, device.minor, device.GetRootPath()) {
			if root, isOpen = device.openRoot(path); isOpen {
				break
			}
		}
	}
	if !isOpen {
		return fmt.Errorf("neither %q nor another mount point shows the root: %w", device.mountPoint, unix.ENOENT)
	}
	defer func() { _ = unix.Close(root) }() // An O_PATH descriptor has nothing to flush.
	return use(root)
}

func (device *Device) openRoot(path string) (root int, isOpen bool) {
	root, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, false
	}
	var status unix.Statx_t
	err = unix.Statx(root, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status)
	if isOpen = err == nil && int(status.Dev_major) == device.major && int(status.Dev_minor) == device.minor; !isOpen {
		_ = unix.Close(root) // An O_PATH descriptor has nothing to flush.
	}
	return root, isOpen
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
		if clone.hasEntry {
			_ = unix.Close(clone.entryDescriptor) // An O_PATH descriptor has nothing to flush.
		}
		clone.isOpen, clone.isAttempted, clone.hasEntry = false, false, false
	}
	if clone.mutex.Unlock(); mustClose {
		_ = unix.Close(descriptor) // It waits for an RCU grace period, and has nothing to flush.
	}
}
