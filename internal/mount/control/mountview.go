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
	// nestedPaths has the mount points inside the mount, each from the root of the file system. busyPaths has those inside any
	// mount of the file system, which the kernel protects from a removal through each of them.
	nestedPaths, busyPaths []string
	coveredPaths           []coveredPath
}

// sendDescriptors precedes a request. It sends the mount point, and then start if that is another file.
// Opening the mount point with O_PATH does not enter the mount.
func sendDescriptors(connection *net.UnixConn, start *openedPath) error {
	descriptors := []int{int(start.file.Fd())}
	if start.relativePath != "" {
		mountPoint, err := os.OpenFile(start.mount.Mountpoint, unix.O_PATH, 0)
		if err != nil {
			return err
		}
		defer mountPoint.Close()
		if id, err := readMountID(mountPoint); err != nil || id != start.mount.ID {
			return cmp.Or(err, fmt.Errorf("another mount covers the mount point %q: %w", start.mount.Mountpoint, syscall.ESTALE))
		}
		descriptors = slices.Insert(descriptors, 0, int(mountPoint.Fd()))
	}
	_, _, err := connection.WriteMsgUnix([]byte(" "), unix.UnixRights(descriptors...), nil)
	return err
}

// receiveDescriptors returns the files of sendDescriptors, of which a faulty command may send none, and a reader of the request.
func receiveDescriptors(connection *net.UnixConn) (files []*os.File, rest io.Reader, err error) {
	first, control := make([]byte, 1), make([]byte, unix.CmsgLen(2*4)) // The kernel closes the descriptors that do not fit.
	length, controlLength, _, _, err := connection.ReadMsgUnix(first, control)
	if err != nil {
		return nil, nil, err
	}
	if controlLength > 0 {
		header, data, _, _ := unix.ParseOneSocketControlMessage(control[:controlLength]) // The kernel has written it.
		descriptors, _ := unix.ParseUnixRights(&unix.SocketControlMessage{Header: header, Data: data})
		for _, descriptor := range descriptors {
			files = append(files, os.NewFile(uintptr(descriptor), "descriptor of the command"))
		}
	}
	return files, io.MultiReader(bytes.NewReader(first[:length]), connection), nil
}

// readMountID returns the ID that the mount of file has in /proc/PID/mountinfo.
func readMountID(file *os.File) (id int, err error) {
	description, err := os.ReadFile(fmt.Sprintf("/proc/self/fdinfo/%d", file.Fd()))
	if err == nil {
		_, field, _ := strings.Cut(string(description), "mnt_id:")
		_, err = fmt.Sscan(field, &id)
	}
	if err != nil {
		return 0, fmt.Errorf("find the mount of a descriptor: %w", err)
	}
	return id, nil
}

// readFragmentID returns the inode number of file without a request to its mount.
func readFragmentID(file *os.File) (uint64, error) {
	var status unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
	return status.Ino, os.NewSyscallError("statx", err)
}

// readMountView returns the mount of mountPoint, which process has sent to the server that listens at socketName.
// rootPath is Server.RootPath.
func readMountView(mountPoint *os.File, process procfs.Thread, socketName, rootPath string) (view mountView, err error) {
	if view.id, err = readMountID(mountPoint); err != nil {
		return view, err
	}
	table, err := process.ReadFile("mountinfo")
	if err != nil {
		return view, fmt.Errorf("the mount process cannot read the command's mounts from /proc, so run the command in its PID namespace: %w", err)
	}
	mounts, err := mountinfo.GetMountsFromReader(strings.NewReader(table), nil)
	ownMounts := map[int]*mountinfo.Info{}
	for _, mount := range mounts {
		if strings.HasPrefix(socketName, getSocketPrefix(mount.Major, mount.Minor)) {
			ownMounts[mount.ID] = mount
		}
	}
	mount := ownMounts[view.id]
	if mount == nil {
		return view, errors.Join(fmt.Errorf("the command's mount point has changed: %w", syscall.ESTALE), err)
	}
	getInnerPath := func(outer *mountinfo.Info, path string) string {
		return filepath.Join("/", strings.TrimPrefix(outer.Root, rootPath), strings.TrimPrefix(path, outer.Mountpoint))
	}
	view.mountPoint, view.root = mount.Mountpoint, getInnerPath(mount, mount.Mountpoint)
	view.isReadOnly = slices.Contains(strings.Split(mount.Options+","+mount.VFSOptions, ","), "ro")
	for _, nested := range mounts {
		if outer := ownMounts[nested.Parent]; outer != nil && outer != nested {
			path := getInnerPath(outer, nested.Mountpoint)
			if view.busyPaths = append(view.busyPaths, path); outer == mount {
				view.nestedPaths = append(view.nestedPaths, path)
			}
		}
	}
	if view.root != "/" {
		view.rootID, err = readFragmentID(mountPoint)
	}
	return view, err
}

// readStartID returns the fragment of the start among files, which are the result of receiveDescriptors.
func (view *mountView) readStartID(files []*os.File) (uint64, error) {
	if len(files) < 2 {
		return 0, fmt.Errorf("the command has sent no descriptor of the start of its path: %w", syscall.EINVAL)
	}
	if id, err := readMountID(files[1]); err != nil || id != view.id {
		return 0, cmp.Or(err, fmt.Errorf("the start of the command's path is in another mount: %w", syscall.EXDEV))
	}
	return readFragmentID(files[1])
}

// Subdirectory is the directory that a mount shows. Path is clean, and starts at the root of the file system.
type Subdirectory struct {
	Path string
	ID   uint64
}

// prependSubdirectory turns the kernel's paths, which start at shown, into those of a bind mount of that directory.
func (view *mountView) prependSubdirectory(shown Subdirectory) {
	view.root, view.rootID = filepath.Join(shown.Path, view.root), cmp.Or(view.rootID, shown.ID)
	for _, paths := range [][]string{view.nestedPaths, view.busyPaths} {
		for index, path := range paths {
			paths[index] = filepath.Join(shown.Path, path)
		}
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
	return view.checkMountPoints(append([]string{view.root}, view.busyPaths...), path+"/")
}

// checkNoNestedMountPoint is checkNoMountPoint for a change that removes nothing. It accepts the mount's own root, and the mount points of other mounts.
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
