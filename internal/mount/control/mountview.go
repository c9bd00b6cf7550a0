package control

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// A command proves that its user can reach a mount point by sending a descriptor of it. The kernel names the mount of
// that descriptor, and describes it in the command's /proc/PID/mountinfo, so the command itself is trusted with nothing.

// mountView is one mount of the file system, as a command sees it. There are several if it has bind mounts.
type mountView struct {
	id         int
	mountPoint string
	// root is the directory that the mount point shows. rootID is its fragment, or 0 for the root of the file system.
	root       string
	rootID     uint64
	isReadOnly bool
	// nestedPaths has the mount points inside the mount, each from the root of the file system.
	nestedPaths []string
}

// sendMountPoint precedes a request. Opening the mount point with O_PATH does not enter the mount.
func sendMountPoint(connection *net.UnixConn, mountPoint string) error {
	descriptor, err := unix.Open(mountPoint, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	_, _, err = connection.WriteMsgUnix([]byte(" "), unix.UnixRights(descriptor), nil)
	return errors.Join(err, unix.Close(descriptor))
}

// receiveMountPoint returns the result of sendMountPoint, which is nil if there was none, and a reader of the request.
func receiveMountPoint(connection *net.UnixConn) (mountPoint *os.File, rest io.Reader, err error) {
	first, control := make([]byte, 1), make([]byte, unix.CmsgLen(4)) // The kernel closes the descriptors that do not fit.
	length, controlLength, _, _, err := connection.ReadMsgUnix(first, control)
	if err != nil {
		return nil, nil, err
	}
	if controlLength > 0 {
		header, data, _, _ := unix.ParseOneSocketControlMessage(control[:controlLength]) // The kernel has written it.
		if descriptors, _ := unix.ParseUnixRights(&unix.SocketControlMessage{Header: header, Data: data}); len(descriptors) > 0 {
			mountPoint = os.NewFile(uintptr(descriptors[0]), "mount point")
		}
	}
	return mountPoint, io.MultiReader(bytes.NewReader(first[:length]), connection), nil
}

// readMountView returns the mount of mountPoint, which process has sent to the server that listens at socketName.
// rootPath is Server.RootPath.
func readMountView(mountPoint *os.File, process procfs.Thread, socketName, rootPath string) (view mountView, err error) {
	var status unix.Statx_t
	description, err := os.ReadFile(fmt.Sprintf("/proc/self/fdinfo/%d", mountPoint.Fd()))
	if err == nil {
		_, field, _ := strings.Cut(string(description), "mnt_id:")
		_, err = fmt.Sscan(field, &view.id)
	}
	if err != nil {
		return view, fmt.Errorf("find the mount of the command's descriptor: %w", err)
	}
	table, err := process.ReadFile("mountinfo")
	if err != nil {
		return view, fmt.Errorf("the mount process cannot read the command's mounts from /proc, so run the command in its PID namespace: %w", err)
	}
	mounts, err := mountinfo.GetMountsFromReader(strings.NewReader(table), nil)
	index := slices.IndexFunc(mounts, func(mount *mountinfo.Info) bool { return mount.ID == view.id })
	if index < 0 || !strings.HasPrefix(socketName, getSocketPrefix(mounts[index].Major, mounts[index].Minor)) {
		return view, errors.Join(fmt.Errorf("the command's mount point has changed: %w", syscall.ESTALE), err)
	}
	mount := mounts[index]
	view.mountPoint, view.root = mount.Mountpoint, filepath.Join("/", strings.TrimPrefix(mount.Root, rootPath))
	view.isReadOnly = slices.Contains(strings.Split(mount.Options+","+mount.VFSOptions, ","), "ro")
	for _, nested := range mounts {
		if nested.Parent == mount.ID && nested.ID != mount.ID {
			view.nestedPaths = append(view.nestedPaths, filepath.Join(view.root, strings.TrimPrefix(nested.Mountpoint, mount.Mountpoint)))
		}
	}
	if view.root != "/" {
		err = os.NewSyscallError("statx", unix.Statx(int(mountPoint.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status))
		view.rootID = status.Ino
	}
	return view, err
}

// Subdirectory is the directory that a mount shows. Path is clean, and starts at the root of the file system.
type Subdirectory struct {
	Path string
	ID   uint64
}

// prependSubdirectory turns the kernel's paths, which start at shown, into those of a bind mount of that directory.
func (view *mountView) prependSubdirectory(shown Subdirectory) {
	view.root, view.rootID = filepath.Join(shown.Path, view.root), cmp.Or(view.rootID, shown.ID)
	for index, nested := range view.nestedPaths {
		view.nestedPaths[index] = filepath.Join(shown.Path, nested)
	}
}

// getOuterPath returns the command's path for path, which starts at the root of the file system and is inside the mount.
func (view *mountView) getOuterPath(path string) string {
	return filepath.Join(view.mountPoint, strings.TrimPrefix(path, view.root))
}

// checkWritable returns EROFS if the mount has the option ro.
func (view *mountView) checkWritable() error {
	if view.isReadOnly {
		return fmt.Errorf("mount %q has the option ro: %w", view.mountPoint, syscall.EROFS)
	}
	return nil
}

// checkNoMountPoint returns EBUSY if the tree at path, which starts at the root of the file system, is or has a mount point.
func (view *mountView) checkNoMountPoint(path string) error {
	return view.checkMountPoints(append([]string{view.root}, view.nestedPaths...), path+"/")
}

// checkNoNestedMountPoint is checkNoMountPoint that accepts the mount's own root.
func (view *mountView) checkNoNestedMountPoint(path string) error {
	return view.checkMountPoints(view.nestedPaths, strings.TrimSuffix(path, "/")+"/")
}

func (view *mountView) checkMountPoints(mountedPaths []string, prefix string) error {
	for _, mounted := range mountedPaths {
		if strings.HasPrefix(mounted+"/", prefix) {
			return fmt.Errorf("%q is a mount point: %w", view.getOuterPath(mounted), syscall.EBUSY)
		}
	}
	return nil
}
