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

// IterateRootPaths yields the paths at which the root of the file system major:minor is mounted in a visible
// mount namespace, this process's first. It sends no request to a file system.
func IterateRootPaths(major, minor int) iter.Seq[string] {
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
				if mount.Major == major && mount.Minor == minor && mount.Root == "/" && !yield(path.Join(directory, "root", mount.Mountpoint)) {
					return
				}
			}
		}
	}
}

// IsMountDetached reports whether thread is known to have no path to the mount with the ID mountID, because that was unmounted
// or has another one on top. It sends no request to a file system.
func (thread Thread) IsMountDetached(mountID uint64) bool {
	content, err := thread.ReadFile("mountinfo")
	if err != nil || mountID == 0 {
		return false
	}
	// After chroot(2) to a directory that is no mount point, mountinfo omits the mount that contains it.
	var root unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/root", thread), unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &root)
	if err != nil || root.Mnt_id == mountID {
		return false
	}
	mounts, _ := mountinfo.GetMountsFromReader(strings.NewReader(content), nil) // The kernel's format is valid.
	index := slices.IndexFunc(mounts, func(mount *mountinfo.Info) bool { return uint64(mount.ID) == mountID })
	return index < 0 || slices.ContainsFunc(mounts, func(upper *mountinfo.Info) bool {
		return uint64(upper.Parent) == mountID && upper.Mountpoint == mounts[index].Mountpoint
	})
}
