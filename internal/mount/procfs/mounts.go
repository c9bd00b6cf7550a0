package procfs

import (
	"fmt"
	"iter"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// IterateRootPaths yields the paths at which the directory rootPath of the file system major:minor is mounted in a visible
// mount namespace, this process's first. It sends no request to a file system, and omits the paths that lead through this
// one: a walk of those could wait for a directory's lock that the caller of the present request holds.
func IterateRootPaths(major, minor int, rootPath string) iter.Seq[string] {
	return func(yield func(string) bool) {
		directories, isVisited := []string{"/proc/self"}, map[string]bool{}
		processes, _ := os.ReadDir("/proc") // Without it, no mount is known.
		for _, process := range processes {
			directories = append(directories, path.Join("/proc", process.Name()))
		}
		for _, directory := range directories {
			namespace, err := os.Readlink(path.Join(directory, "ns/mnt"))
			if err != nil || isVisited[namespace] {
				continue
			}
			content, err := os.ReadFile(path.Join(directory, "mountinfo"))
			isVisited[namespace] = err == nil
			mounts, _ := mountinfo.GetMountsFromReader(strings.NewReader(string(content)), nil) // The kernel's format is valid.
			for _, mount := range mounts {
				if mount.Major != major || mount.Minor != minor || mount.Root != rootPath {
					continue
				}
				root, err := statRoot(directory)
				if err != nil || isBelowOwnDevice(mount, mounts, root) {
					continue
				}
				if !yield(path.Join(directory, "root", mount.Mountpoint)) {
					return
				}
			}
		}
	}
}

// statRoot returns the device and the mount of the root directory of the process that has directory in /proc.
func statRoot(directory string) (root unix.Statx_t, err error) {
	err = unix.Statx(unix.AT_FDCWD, path.Join(directory, "root"), unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &root)
	return root, err
}

// isBelowOwnDevice reports whether the path to mount, one of the mounts of a process with root, has a directory of mount's own file system.
func isBelowOwnDevice(mount *mountinfo.Info, mounts []*mountinfo.Info, root unix.Statx_t) bool {
	if mount.Mountpoint != "/" && int(root.Dev_major) == mount.Major && int(root.Dev_minor) == mount.Minor {
		return true
	}
	return slices.ContainsFunc(mounts, func(outer *mountinfo.Info) bool {
		return outer.Major == mount.Major && outer.Minor == mount.Minor && strings.HasPrefix(mount.Mountpoint, outer.Mountpoint+"/")
	})
}

// IsMountDetached reports whether thread is known to have no path to the mount with the ID mountID, because that was unmounted
// or has another one on top. It sends no request to a file system.
func (thread Thread) IsMountDetached(mountID uint64) bool {
	content, err := thread.ReadFile("mountinfo")
	if err != nil || mountID == 0 {
		return false
	}
	// After chroot(2) to a directory that is no mount point, mountinfo omits the mount that contains it.
	root, err := statRoot(fmt.Sprint("/proc/", thread))
	if err != nil || root.Mnt_id == mountID {
		return false
	}
	mounts, _ := mountinfo.GetMountsFromReader(strings.NewReader(content), nil) // The kernel's format is valid.
	index := slices.IndexFunc(mounts, func(mount *mountinfo.Info) bool { return uint64(mount.ID) == mountID })
	return index < 0 || slices.ContainsFunc(mounts, func(upper *mountinfo.Info) bool {
		return uint64(upper.Parent) == mountID && upper.Mountpoint == mounts[index].Mountpoint
	})
}
