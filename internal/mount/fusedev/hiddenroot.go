package fusedev

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The kernel creates the root inode of a connection before FUSE_INIT, and so never caches its ACL: each path walk of another user
// than its owner would send a GETXATTR. Where it can, a mount with ACLs therefore hides that inode, and attaches its only child, which
// is an ordinary inode. No path leads to the hidden root, so it gets no request after Mount (journal/posix-acls.md).

const (
	// visibleRootName is that of the child. /proc/PID/mountinfo shows it.
	visibleRootName = "roamfs"
	// visibleRootNodeID has home site 0 and a shard that no alias and no placeholder has.
	visibleRootNodeID = 5
	// hiddenRootTimeout is that of the hidden root's attributes, and of the child's name.
	hiddenRootTimeout = 100 * 365 * 24 * time.Hour
	// lookupPollMs is the time after which serveHiddenRoot notices the end of the lookup.
	lookupPollMs = 1
)

// GetRootNodeID returns the kernel's name for the directory that the mount point shows.
func (device *Device) GetRootNodeID() uint64 {
	if device.hasHiddenRoot {
		return visibleRootNodeID
	}
	return fuse.FUSE_ROOT_ID
}

// GetRootPath returns the path of that directory in the field "root" of /proc/PID/mountinfo.
func (device *Device) GetRootPath() string {
	if device.hasHiddenRoot {
		return "/" + visibleRootName
	}
	return "/"
}

// createCloneableMount is createMount. It fails without root, and before Linux 6.15, which cannot clone a mount that has no mount point.
func createCloneableMount(options Options, flags uintptr) (mount, descriptor int, err error) {
	if mount, descriptor, err = createMount(options, flags); err != nil {
		return 0, 0, err
	}
	clone, err := unix.OpenTree(mount, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	if err != nil {
		return 0, 0, errors.Join(os.NewSyscallError("open_tree", err), unix.Close(mount), unix.Close(descriptor))
	}
	_ = unix.Close(clone) // An O_PATH descriptor has nothing to flush.
	return mount, descriptor, nil
}

// attachVisibleRoot initializes the connection of hiddenMount, a result of createCloneableMount, and then mounts the root's child.
func (device *Device) attachVisibleRoot(hiddenMount int, options Options) error {
	var status unix.Statx_t
	if err := unix.Statx(hiddenMount, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
		return os.NewSyscallError("statx", err)
	}
	device.major, device.minor, device.hasHiddenRoot = int(status.Dev_major), int(status.Dev_minor), true
	if err := device.answerInit(options); err != nil {
		return err
	}
	visibleMount, err := device.cloneVisibleRoot(hiddenMount)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(visibleMount) }() // An O_PATH descriptor has nothing to flush.
	attach := func(moveFlags int) error { return moveMount(visibleMount, device.mountPoint, moveFlags) }
	if device.isReplacement {
		return replaceAsRoot(device.mountPoint, func() error { return attach(moveMountBeneath) }, func() error { return attach(0) })
	}
	return attach(0)
}

// cloneVisibleRoot returns a mount of the child that has no mount point. Only an isolated thread may wait for a request. It keeps the
// child's dentry until open_tree(2) has used that.
func (device *Device) cloneVisibleRoot(hiddenMount int) (int, error) {
	lookupResult, isCloned := make(chan error, 2), make(chan struct{})
	defer close(isCloned)
	go func() {
		lookupResult <- device.UseOwnMount(func(string) error {
			child, err := unix.Openat(hiddenMount, visibleRootName, unix.O_PATH|unix.O_CLOEXEC, 0)
			if err != nil {
				return os.NewSyscallError("openat", err)
			}
			_ = unix.Close(hiddenMount) // It is this thread's copy, and has nothing to flush.
			lookupResult <- nil
			<-isCloned
			return unix.Close(child)
		})
	}()
	if err := device.serveHiddenRoot(lookupResult); err != nil {
		return 0, fmt.Errorf("look up the mount's root: %w", err)
	}
	clone, err := unix.OpenTree(hiddenMount, visibleRootName, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	return clone, os.NewSyscallError("open_tree", err)
}

// serveHiddenRoot answers the requests of the child's lookup until that has sent its result.
func (device *Device) serveHiddenRoot(lookupResult <-chan error) error {
	message := make([]byte, inputBufferSize)
	for len(lookupResult) == 0 {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(device.clones[0]), Events: unix.POLLIN}}, lookupPollMs)
		if readyCount > 0 {
			_, err = unix.Read(device.clones[0], message)
		}
		if readyCount > 0 && err == nil {
			err = device.answerHiddenRequest((*fuse.InHeader)(unsafe.Pointer(&message[0])))
		}
		if err != nil && !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.EAGAIN) {
			return err
		}
	}
	return <-lookupResult
}

func (device *Device) answerHiddenRequest(header *fuse.InHeader) error {
	// The child starts with the attributes that the kernel gives a root, and without a timeout.
	attributes := fuse.Attr{Ino: fuse.FUSE_ROOT_ID, Mode: syscall.S_IFDIR, Nlink: 1}
	switch header.Opcode {
	case OpGetattr:
		output := fuse.AttrOut{Attr: attributes}
		output.Mode |= syscall.S_IXUSR
		output.SetTimeout(hiddenRootTimeout)
		return writeMessageTo(device.clones[0], 0, header.Unique, getBytes(&output))
	case OpLookup:
		output := fuse.EntryOut{NodeId: visibleRootNodeID, Attr: attributes}
		output.SetEntryTimeout(hiddenRootTimeout)
		return writeMessageTo(device.clones[0], 0, header.Unique, getBytes(&output))
	case opInterrupt:
		return nil
	}
	return writeMessageTo(device.clones[0], -int32(unix.ENODATA), header.Unique) // A security module can ask for a label.
}
