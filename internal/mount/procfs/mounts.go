package procfs

import (
	"iter"
	"os"
	"path"
	"strings"

	"github.com/moby/sys/mountinfo"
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
