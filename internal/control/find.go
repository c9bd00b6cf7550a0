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

	"github.com/guhl-pictures/roamfs/internal/fragment"
)

var errOutsideMount = errors.New("not inside a roamfs mount")

// findMount returns the roamfs mount that path enters, and the rest of path. It follows symbolic
// links before the mount point, and makes no system call on the mount point or below it.
func findMount(path string) (*mountinfo.Info, string, error) {
	mounts, err := mountinfo.GetMounts(nil)
	if err != nil {
		return nil, "", err
	}
	visibleMounts := map[string]*mountinfo.Info{}
	for _, mount := range mounts {
		visibleMounts[mount.Mountpoint] = mount // A later mount covers an earlier one.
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
		if mount := visibleMounts[next]; mount != nil && mount.FSType == fileSystemType {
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
