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

// Opening this link makes no request to the file system of the working directory, unlike opening ".".
const workingDirectoryLink = "/proc/self/cwd"

// openedPath is a file that the command's kernel has resolved.
type openedPath struct {
	// file has O_PATH.
	file *os.File
	// mount is nil outside roamfs. Otherwise relativePath is the kernel's name for file from the mount point, which lags behind other mounts' renames.
	mount        *mountinfo.Info
	relativePath string
}

// joinPath returns the value of request.Path for rest, which is relative to start.
func (start *openedPath) joinPath(rest string) []byte {
	return []byte(strings.Trim(start.relativePath+"/"+rest, "/"))
}

// maxOpenedNameCount bounds the descriptors outside roamfs that a mountFinder keeps between two paths.
const maxOpenedNameCount = 128

// mountFinder has a snapshot of the mounts, and owns the descriptors of its results until closeFiles.
type mountFinder struct {
	mountsByID map[int]*mountinfo.Info
	isCovered  map[nestedMountPoint]bool
	opened     map[openedName]*openedPath
	// starts has each file inside roamfs that has been opened.
	starts map[startKey]*openedPath
}

type startKey struct {
	mountID      int
	fragmentID   uint64
	relativePath string
}

type nestedMountPoint struct {
	outerMountID int
	path         string
}

// openedName has no directory if path is absolute.
type openedName struct {
	directory *openedPath
	path      string
	flags     int
}

func newMountFinder() *mountFinder {
	return &mountFinder{map[int]*mountinfo.Info{}, map[nestedMountPoint]bool{}, map[openedName]*openedPath{}, map[startKey]*openedPath{}}
}

func (finder *mountFinder) closeFiles() {
	finder.closeOuterFiles()
	for _, start := range finder.starts {
		_ = start.file.Close() // It has nothing to flush.
	}
}

// closeOuterFiles closes the files outside roamfs, none of which is a result of findMount.
func (finder *mountFinder) closeOuterFiles() {
	for _, opened := range finder.opened {
		if opened.mount == nil {
			_ = opened.file.Close() // It has nothing to flush.
		}
	}
	clear(finder.opened)
}

// internStart returns the first result for the file of opened, which is inside roamfs. It takes ownership of opened.
func (finder *mountFinder) internStart(opened *openedPath) *openedPath {
	id, _ := readFragmentID(opened.file) // The mount reports a file without one.
	key := startKey{opened.mount.ID, id, opened.relativePath}
	if finder.starts[key] == nil {
		finder.starts[key] = opened
	} else {
		_ = opened.file.Close() // It has nothing to flush.
	}
	return finder.starts[key]
}

// getMount returns nil for a mount that is not in the command's namespace. It renews the snapshot for an unknown ID, as of an automount.
func (finder *mountFinder) getMount(id int) (*mountinfo.Info, error) {
	if mount, isKnown := finder.mountsByID[id]; isKnown {
		return mount, nil
	}
	mounts, err := mountinfo.GetMounts(nil)
	finder.mountsByID[id] = nil
	for _, mount := range mounts {
		finder.mountsByID[mount.ID], finder.isCovered[nestedMountPoint{mount.Parent, mount.Mountpoint}] = mount, true
	}
	return finder.mountsByID[id], err
}

// openPath is openat(2) with O_PATH and flags. Equal arguments give one result.
func (finder *mountFinder) openPath(directory *openedPath, path string, flags int) (*openedPath, error) {
	key, directoryDescriptor := openedName{directory, path, flags}, unix.AT_FDCWD
	if opened := finder.opened[key]; opened != nil {
		return opened, nil
	}
	if directory != nil {
		directoryDescriptor = int(directory.file.Fd())
	}
	descriptor, err := unix.Openat(directoryDescriptor, path, flags|unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	opened := &openedPath{file: os.NewFile(uintptr(descriptor), path)}
	if err := finder.identifyMount(opened); err != nil {
		return nil, errors.Join(err, opened.file.Close())
	}
	if opened.mount != nil {
		opened = finder.internStart(opened)
	}
	finder.opened[key] = opened
	return opened, nil
}

func (finder *mountFinder) identifyMount(opened *openedPath) error {
	id, err := readMountID(opened.file)
	if err != nil {
		return err
	}
	mount, err := finder.getMount(id)
	if err != nil || mount == nil || mount.FSType != fileSystemType {
		return err
	}
	path, err := os.Readlink(getDescriptorLink(opened.file))
	if opened.mount = mount; err != nil || path == mount.Mountpoint || path == mount.Mountpoint+" (deleted)" {
		return errors.Unwrap(err)
	}
	var isInside bool
	if opened.relativePath, isInside = strings.CutPrefix(path, strings.TrimSuffix(mount.Mountpoint, "/")+"/"); !isInside {
		return fmt.Errorf("%q is no longer below its mount point %q: %w", path, mount.Mountpoint, syscall.ESTALE)
	}
	return nil
}

func getDescriptorLink(file *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", file.Fd()) }

// countNamesToNestedMount returns how many of names lead from start to a mount point inside its mount, or 0.
func (finder *mountFinder) countNamesToNestedMount(start *openedPath, names []string) int {
	path := filepath.Join(start.mount.Mountpoint, start.relativePath)
	for index := 0; index < len(names) && names[index] != ".."; index++ {
		if path = filepath.Join(path, names[index]); finder.isCovered[nestedMountPoint{start.mount.ID, path}] {
			return index + 1
		}
	}
	return 0
}

// findMount lets the kernel resolve path up to the roamfs mount in which that ends, unless ".." or a symbolic link leads out of it.
// start is the mount point, the working directory, or the target of a link in /proc. No system call enters that mount.
func (finder *mountFinder) findMount(path string) (start *openedPath, rest string, err error) {
	if len(finder.opened) > maxOpenedNameCount {
		finder.closeOuterFiles()
	}
	switch {
	case path == "":
		return nil, "", syscall.ENOENT
	case len(path) > maxPathLength:
		return nil, "", syscall.ENAMETOOLONG
	case filepath.IsAbs(path):
		start, err = finder.openPath(nil, "/", 0)
	default:
		start, err = finder.openPath(nil, workingDirectoryLink, 0)
	}
	if err != nil {
		return nil, "", err
	}
	return finder.findMountFrom(start, splitPath(path))
}

// followRedirect is findMount for the path that final, the response for a path from start, has redirected.
func (finder *mountFinder) followRedirect(start *openedPath, final response) (next *openedPath, rest string, err error) {
	if final.Exit == nil {
		return finder.findMount(getRedirectPath(start.mount, final.Redirect))
	}
	if next, err = finder.openPath(start, string(final.Exit.Walked), 0); err != nil {
		return nil, "", err
	}
	return finder.findMountFrom(next, splitPath(string(final.Exit.Rest)))
}

func (finder *mountFinder) findMountFrom(start *openedPath, names []string) (_ *openedPath, rest string, err error) {
	for symlinkCount := 0; err == nil; {
		switch {
		case symlinkCount > fragment.MaxSymlinkCount:
			err = syscall.ELOOP
		case start.mount != nil:
			count := finder.countNamesToNestedMount(start, names)
			if count == 0 {
				return start, strings.Join(names, "/"), nil
			}
			start, err = finder.openPath(start, strings.Join(names[:count], "/"), 0)
			names = names[count:]
		case len(names) == 0:
			err = errOutsideMount
		default:
			var target string
			if start, target, err = finder.openChild(start, names[0]); target != "" {
				symlinkCount++
			}
			names = slices.Concat(splitPath(target), names[1:])
		}
	}
	return nil, "", err
}

// openChild resolves name in directory, which is outside roamfs. For a symbolic link, it returns the target and the directory where that starts.
func (finder *mountFinder) openChild(directory *openedPath, name string) (child *openedPath, target string, err error) {
	if child, err = finder.openPath(directory, name, unix.O_NOFOLLOW|unix.O_DIRECTORY); !errors.Is(err, syscall.ENOTDIR) {
		return child, "", err
	}
	if child, err = finder.openPath(directory, name, unix.O_NOFOLLOW); err != nil || child.mount != nil {
		return child, "", err
	}
	var link, parent unix.Stat_t
	if err := unix.Fstat(int(child.file.Fd()), &link); err != nil || link.Mode&syscall.S_IFMT != syscall.S_IFLNK {
		return child, "", err
	}
	var fileSystem unix.Statfs_t
	const noSymlinkFollowFlag = 0x2000 // ST_NOSYMFOLLOW
	switch err := errors.Join(unix.Fstat(int(directory.file.Fd()), &parent), unix.Fstatfs(int(child.file.Fd()), &fileSystem)); {
	case err != nil:
		return nil, "", err
	case fileSystem.Type == unix.PROC_SUPER_MAGIC: // A link such as /proc/PID/root leads to a file, which its text need not name.
		child, err = finder.openPath(directory, name, 0)
		return child, "", err
	case !mayFollowSymlink(uint32(os.Geteuid()), parent.Mode, parent.Uid, link.Uid):
		return nil, "", syscall.EACCES
	case fileSystem.Flags&noSymlinkFollowFlag != 0:
		return nil, "", syscall.ELOOP
	}
	buffer := make([]byte, syscall.PathMax)
	length, err := unix.Readlinkat(int(child.file.Fd()), "", buffer)
	if err != nil {
		return nil, "", err
	}
	if target = string(buffer[:length]); filepath.IsAbs(target) {
		directory, err = finder.openPath(nil, "/", 0)
	}
	return directory, target, err
}
