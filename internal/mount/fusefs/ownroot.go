package fusefs

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// useOwnRoot is Device.UseOwnRoot. After a lazy unmount that has left no clone, it reaches the root from a working directory in the mount.
func (fs *fileSystem) useOwnRoot(use func(rootPath string) error) error {
	var isReached bool
	err := fs.device.UseOwnRoot(func(rootPath string) error {
		isReached = true
		return use(rootPath)
	})
	if isReached {
		return err
	}
	return fs.device.UseOwnMount(func(string) error {
		defer fs.refresher.registerThread()()
		for path := range fs.iterateWorkingDirectories {
			if root, isFound := fs.openRootAbove(path); isFound {
				return errors.Join(use(fmt.Sprint("/proc/thread-self/fd/", root)), os.NewSyscallError("close", unix.Close(root)))
			}
		}
		return err
	})
}

// statInMount returns the inode number of path, relative to directory, if that is in this mount. It sends no request for path itself.
func (fs *fileSystem) statInMount(directory int, path string) (inode uint64, isInMount bool) {
	var status unix.Statx_t
	err := unix.Statx(directory, path, unix.AT_STATX_DONT_SYNC|unix.AT_EMPTY_PATH, unix.STATX_INO, &status)
	major, minor := fs.device.GetNumber()
	return status.Ino, err == nil && int(status.Dev_major) == major && int(status.Dev_minor) == minor
}

// iterateWorkingDirectories yields a path and the inode number of each one of a visible process that is in this mount. It sends no request to any file system.
func (fs *fileSystem) iterateWorkingDirectories(yield func(path string, inode uint64) bool) {
	processes, _ := os.ReadDir("/proc") // Without it, no process is visible.
	for _, process := range processes {
		path := "/proc/" + process.Name() + "/cwd"
		if inode, isInMount := fs.statInMount(unix.AT_FDCWD, path); isInMount && !yield(path, inode) {
			return
		}
	}
}

// openRootAbove returns an O_PATH descriptor of the root, if that is an ancestor of the directory path. It must run in Device.UseOwnMount.
func (fs *fileSystem) openRootAbove(path string) (root int, isFound bool) {
	const flags = unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC
	directory, err := unix.Open(path, flags, 0)
	for child := uint64(0); err == nil; {
		inode, isInMount := fs.statInMount(directory, "")
		if isInMount && inode == fs.cache.GetRoot() {
			return directory, true
		}
		previous := directory
		if err = syscall.ENOENT; isInMount && inode != child { // The top of a detached bind mount is its own parent.
			directory, err = unix.Openat(previous, "..", flags, 0)
		}
		child = inode
		_ = unix.Close(previous) // An O_PATH descriptor has nothing to flush.
	}
	return 0, false
}
