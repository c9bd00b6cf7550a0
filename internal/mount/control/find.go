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

// mountFinder is a snapshot of the visible mounts, by mount point.
type mountFinder map[string]*mountinfo.Info

func newMountFinder() (mountFinder, error) {
	mounts, err := mountinfo.GetMounts(nil)
	finder := mountFinder{}
	for _, mount := range mounts {
		finder[mount.Mountpoint] = mount // A later mount covers an earlier one.
	}
	return finder, err
}

// findMount returns the roamfs mount that path enters, and the rest of path. It follows symbolic
// links before the mount point, and makes no system call on the mount point or below it.
func (finder mountFinder) findMount(path string) (*mountinfo.Info, string, error) {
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
		if mount := finder[next]; mount != nil && mount.FSType == fileSystemType {
			return mount, strings.Join(names, "/"), nil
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
