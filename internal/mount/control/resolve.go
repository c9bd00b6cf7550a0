package control

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

// maxPathLength has room for a working directory and a path of PATH_MAX bytes each.
const maxPathLength = 2 * syscall.PathMax

// Namespace is the part of volume.Volume that resolves paths.
type Namespace interface {
	GetAttributes(ctx context.Context, id uint64) (volume.Attributes, error)
	Lookup(ctx context.Context, directory uint64, name string) (volume.Entry, error)
	GetLinks(ctx context.Context, id uint64) (map[volume.Name]bool, error)
	ReadSymlink(ctx context.Context, id uint64) ([]byte, error)
}

// redirectError is the rest of a path that leaves the mount. See response.Redirect.
type redirectError string

func (redirect redirectError) Error() string {
	return fmt.Sprintf("the path leaves the mount at %q", string(redirect))
}

// exitError is a redirectError at a mount point or at the root of the mount. See response.Exit.
type exitError struct {
	redirectError
	exit pathExit
}

func (err exitError) Unwrap() error { return err.redirectError }

// ResolvePath returns the inode that the command's path names. It follows symbolic links, and
// requires search permission on each directory from the root of the file system.
func (call *Call) ResolvePath(ctx context.Context) (volume.Attributes, error) {
	steps, err := call.resolveSteps(ctx)
	if err != nil {
		return volume.Attributes{}, err
	}
	call.resolvedID, call.resolvedPath = steps[len(steps)-1].inode.ID, formatSteps(steps)
	return steps[len(steps)-1].inode, nil
}

// nameResolvedPath replaces the ID of the result of ResolvePath in err by its path.
func (call *Call) nameResolvedPath(err error) error {
	return volume.NameFragments(err, map[uint64]string{call.resolvedID: call.resolvedPath}, "")
}

// step is one component of a resolved path. That of the root has no name.
type step struct {
	name  string
	inode volume.Attributes
}

func formatSteps(steps []step) string {
	names := []string{"/"}
	for _, step := range steps {
		names = append(names, step.name)
	}
	return filepath.Join(names...)
}

// resolveSteps is ResolvePath that returns the inode with all its ancestors, from the root of the file system on.
func (call *Call) resolveSteps(ctx context.Context) ([]step, error) {
	steps, rootLength, err := call.resolveStart(ctx)
	if err != nil {
		return nil, err
	}
	return call.walkPath(ctx, steps, rootLength, call.path)
}

// resolveMountRoot returns the steps of the directory that the mount point shows.
func (call *Call) resolveMountRoot(ctx context.Context) ([]step, error) {
	root, err := call.namespace.GetAttributes(ctx, fragment.RootID)
	if err != nil {
		return nil, volume.NameFragments(err, nil, "/")
	}
	steps, err := call.walkNames(ctx, []step{{inode: root}}, splitPath(call.mount.root))
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return nil, err
	}
	if id := call.mount.rootID; err != nil || id != 0 && id != steps[len(steps)-1].inode.ID || steps[len(steps)-1].inode.Mode&syscall.S_IFMT == syscall.S_IFLNK {
		return nil, fmt.Errorf("the directory that the mount %q shows has been renamed or replaced: %w", call.mount.mountPoint, syscall.ESTALE)
	}
	return steps, nil
}

// CheckAccess returns EACCES unless the caller has access to inode.
func (call *Call) CheckAccess(inode volume.Attributes, access permission.Access) error {
	return permission.CheckAccess(call.Caller, access, inode.GetPermissions())
}

// walkPath extends ancestors by path, which leaves the mount if it goes above the first rootLength of them.
func (call *Call) walkPath(ctx context.Context, ancestors []step, rootLength int, path string) ([]step, error) {
	if len(path) > maxPathLength {
		return nil, syscall.ENAMETOOLONG
	}
	names := splitPath(path)
	var walkedNames []string
	leaveMount := func(redirect redirectError, rest []string) error {
		return exitError{redirect, pathExit{[]byte(strings.Join(walkedNames, "/")), []byte(strings.Join(rest, "/"))}}
	}
	for symlinkCount := 0; len(names) > 0; {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		directory, name := ancestors[len(ancestors)-1].inode, names[0]
		if directory.Mode&syscall.S_IFMT != syscall.S_IFDIR {
			return nil, syscall.ENOTDIR
		}
		if err := call.CheckAccess(directory, permission.Search); err != nil {
			return nil, err
		}
		if name == ".." {
			if ancestors, walkedNames = ancestors[:len(ancestors)-1], append(walkedNames, name); len(ancestors) < rootLength {
				return nil, leaveMount(redirectError(strings.Join(names, "/")), names[1:])
			}
			if names = names[1:]; call.isNestedMountPoint(ancestors) {
				return nil, leaveMount(call.getNestedRedirect(ancestors, names), names)
			}
			continue
		}
		child, target, err := call.lookUpChild(ctx, directory.ID, name)
		if errors.Is(err, syscall.ENOENT) && call.acceptsMissingNames {
			call.missingNames = names
			return ancestors, nil
		}
		if err != nil {
			return nil, nameLookupFailure(err, ancestors, name)
		}
		if names = names[1:]; target == "" {
			if ancestors, walkedNames = append(ancestors, step{name, child}), append(walkedNames, name); call.isNestedMountPoint(ancestors) {
				return nil, leaveMount(call.getNestedRedirect(ancestors, names), names)
			}
			continue
		}
		switch names = slices.Concat(splitPath(target), names); {
		case !mayFollowSymlink(call.Caller.Uid, directory.Mode, directory.UID, child.UID):
			return nil, syscall.EACCES
		case target[0] == '/':
			return nil, redirectError("/" + strings.Join(names, "/"))
		case symlinkCount == fragment.MaxSymlinkCount:
			return nil, syscall.ELOOP
		default:
			symlinkCount++
		}
	}
	return ancestors, nil
}

// nameLookupFailure replaces the IDs in err, which is from the lookup of name in the last of steps, by paths.
func nameLookupFailure(err error, steps []step, name string) error {
	directoryPath := formatSteps(steps)
	return volume.NameFragments(err, map[uint64]string{steps[len(steps)-1].inode.ID: directoryPath}, filepath.Join(directoryPath, name))
}

// getNestedRedirect returns the absolute path of names below mountPoint.
func (call *Call) getNestedRedirect(mountPoint []step, names []string) redirectError {
	return redirectError(strings.Join(append([]string{call.mount.getOuterPath(formatSteps(mountPoint))}, names...), "/"))
}

// mayFollowSymlink is the rule of Linux's fs.protected_symlinks.
func mayFollowSymlink(callerUID, directoryMode, directoryUID, linkUID uint32) bool {
	const sharedBits = syscall.S_ISVTX | syscall.S_IWOTH
	return directoryMode&sharedBits != sharedBits || linkUID == callerUID || linkUID == directoryUID || !procfs.AreSymlinksProtected()
}

// lookUpChild returns a target that is not empty if the child is a symbolic link.
func (call *Call) lookUpChild(ctx context.Context, directory uint64, name string) (child volume.Attributes, target string, err error) {
	entry, err := call.namespace.Lookup(ctx, directory, name)
	child = entry.Attributes
	switch {
	case err != nil:
		return child, "", err
	case child.ID == 0:
		return child, "", syscall.ENOENT
	case child.Mode&syscall.S_IFMT != syscall.S_IFLNK:
		return child, "", nil
	}
	content, err := call.namespace.ReadSymlink(ctx, child.ID)
	return child, string(content), err
}

// splitPath returns the names in path, without empty ones and ".".
func splitPath(path string) []string {
	return slices.DeleteFunc(strings.Split(path, "/"), func(name string) bool { return name == "" || name == "." })
}
