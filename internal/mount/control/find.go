package control

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

var errOutsideMount = errors.New("not inside a roamfs mount")

// mountFinder is a snapshot of the mounts.
type mountFinder struct {
	// visible is indexed by mount point.
	visible   map[string]*mountinfo.Info
	isCovered map[nestedMountPoint]bool
}

type nestedMountPoint struct {
	outerMountID int
	path         string
}

func newMountFinder() (mountFinder, error) {
	mounts, err := mountinfo.GetMounts(nil)
	finder := mountFinder{map[string]*mountinfo.Info{}, map[nestedMountPoint]bool{}}
	for _, mount := range mounts {
		finder.visible[mount.Mountpoint] = mount // A later mount covers an earlier one.
		finder.isCovered[nestedMountPoint{mount.Parent, mount.Mountpoint}] = true
	}
	return finder, err
}

// findNested returns the mount point inside mount that names lead through, and the names after it. It returns "" if there is none.
func (finder mountFinder) findNested(mount *mountinfo.Info, names []string) (mountPoint string, rest []string) {
	mountPoint = mount.Mountpoint
	for index := 0; index < len(names) && names[index] != ".."; index++ {
		mountPoint = filepath.Join(mountPoint, names[index])
		if finder.isCovered[nestedMountPoint{mount.ID, mountPoint}] {
			return mountPoint, names[index+1:]
		}
	}
	return "", nil
}

// findMount returns the roamfs mount in which path ends unless a symbolic link leads out of it, and the rest of path.
// It follows symbolic links before the mount point, and makes no system call on the mount point or below it.
func (finder mountFinder) findMount(path string) (*mountinfo.Info, string, error) {
	switch {
	case path == "":
		return nil, "", syscall.ENOENT
	case len(path) > maxPathLength:
		return nil, "", syscall.ENAMETOOLONG
	}
	if !filepath.IsAbs(path) {
		workingDirectory, err := unix.Getwd() // os.Getwd would call stat.
		if err != nil {
			return nil, "", fmt.Errorf("getcwd: %w", err)
		}
		path = workingDirectory + "/" + path
	}
	current, names := "/", splitPath(path)
	for symlinkCount := 0; len(names) > 0; {
		next := filepath.Join(current, names[0])
		names = names[1:]
		if mount := finder.visible[next]; mount != nil && mount.FSType == fileSystemType {
			nested, rest := finder.findNested(mount, names)
			if nested == "" {
				return mount, strings.Join(names, "/"), nil
			}
			current, names = filepath.Dir(nested), slices.Concat([]string{filepath.Base(nested)}, rest)
			continue
		}
		target, err := os.Readlink(next)
		switch {
		case errors.Is(err, syscall.EINVAL): // next is not a symbolic link.
			current = next
			continue
		case err != nil:
			return nil, "", errors.Unwrap(err)
		case symlinkCount == fragment.MaxSymlinkCount:
			return nil, "", syscall.ELOOP
		case filepath.IsAbs(target):
			current = "/"
		}
		symlinkCount++
		names = slices.Concat(splitPath(target), names)
	}
	return nil, "", errOutsideMount
}
