package client

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

const (
	// maxResolveAttempts bounds how often a path is resolved again because an inode on it was deleted meanwhile.
	maxResolveAttempts = 16
)

// symlinkPolicy says whether the last component of a path is followed if it is a symbolic link.
type symlinkPolicy int

const (
	followLast symlinkPolicy = iota
	// keepLast follows it only before a slash.
	keepLast
	// changeLast never follows it, because the call adds or removes that name.
	changeLast
)

// location is a resolved path.
type location struct {
	// name is "" if the path ends in the root, "." or "..". parent is then unset.
	parent volume.Attributes
	name   string
	// inode is zero if parent lacks name.
	inode volume.Attributes
	// mustBeDirectory states that the path ends in a slash.
	mustBeDirectory bool
}

func (found *location) getName() volume.Name {
	return volume.Name{Directory: found.parent.ID, Name: found.name}
}

func isDirectory(inode volume.Attributes) bool { return inode.Mode&syscall.S_IFMT == syscall.S_IFDIR }

func (client *Client) checkAccess(inode volume.Attributes, access permission.Access) error {
	return permission.CheckAccess(client.caller, access, inode.GetPermissions())
}

func (client *Client) checkOwnership(inode volume.Attributes) error {
	if !permission.HasOwnerRights(client.caller, inode.UID, inode.GID) {
		return syscall.EPERM
	}
	return nil
}

// checkNameChange checks that the user may add, remove or replace the name of found.
func (client *Client) checkNameChange(found location) error {
	if found.name == "" {
		return syscall.EBUSY
	}
	if found.inode.ID != 0 && found.mustBeDirectory && !isDirectory(found.inode) {
		return syscall.ENOTDIR
	}
	return volume.CheckNameChange(client.caller, found.parent, found.inode)
}

// resolvePath walks path. Only its last component may be missing.
func (client *Client) resolvePath(ctx context.Context, path string, follows symlinkPolicy) (location, error) {
	return client.resolvePathFrom(ctx, fragment.RootID, path, follows)
}

// resolvePathFrom is resolvePath with the directory rootID as the root.
func (client *Client) resolvePathFrom(ctx context.Context, rootID uint64, path string, follows symlinkPolicy) (location, error) {
	found, err := client.walkPath(ctx, rootID, path, follows)
	if err == nil && found.inode.IsPathOnly {
		found.inode, err = client.volume.GetAttributes(ctx, found.inode.ID)
	}
	return found, err
}

// walkPath is resolvePathFrom, except that the times of directories may be outdated.
func (client *Client) walkPath(ctx context.Context, rootID uint64, path string, follows symlinkPolicy) (found location, err error) {
	if client.optionsErr != nil {
		return found, client.optionsErr
	}
	if path == "" {
		return found, syscall.ENOENT
	}
	root, err := client.volume.GetPermissions(ctx, rootID)
	ancestors := append(make([]volume.Attributes, 0, 16), root)
	for symlinkCount := 0; err == nil; {
		directory := ancestors[len(ancestors)-1]
		if path = strings.TrimLeft(path, "/"); path == "" {
			return location{inode: directory}, nil
		}
		found = location{parent: directory}
		found.name, path, found.mustBeDirectory = strings.Cut(path, "/")
		if err := client.checkAccess(directory, permission.Search); err != nil {
			return found, err
		}
		if found.name == ".." && len(ancestors) > 1 {
			ancestors = ancestors[:len(ancestors)-1]
		}
		if found.name == "." || found.name == ".." {
			continue
		}
		processGate.waitForAdmission() // One reply can wake thousands of calls at this component.
		var entry volume.Entry
		entry, err = client.volume.LookUpForWalk(ctx, directory.ID, found.name)
		found.inode = entry.Attributes
		switch isLast := strings.Trim(path, "/") == ""; {
		case err != nil:
		case isLast && follows == changeLast:
			return found, nil
		case found.inode.Mode&syscall.S_IFMT == syscall.S_IFLNK && (follows == followLast || found.mustBeDirectory):
			if symlinkCount++; symlinkCount > fragment.MaxSymlinkCount {
				return found, syscall.ELOOP
			}
			if path, err = client.expandSymlink(ctx, found, path); strings.HasPrefix(path, "/") {
				ancestors = ancestors[:1]
			}
		case found.inode.ID != 0 && found.mustBeDirectory && !isDirectory(found.inode):
			err = syscall.ENOTDIR
		case isLast:
			return found, nil
		case found.inode.ID == 0:
			err = syscall.ENOENT
		default:
			ancestors = append(ancestors, found.inode)
		}
	}
	return found, err
}

// expandSymlink returns the target of link, followed by the rest of the path.
func (client *Client) expandSymlink(ctx context.Context, link location, rest string) (string, error) {
	target, err := client.volume.ReadSymlink(ctx, link.inode.ID)
	if link.mustBeDirectory {
		return string(target) + "/" + rest, err
	}
	return string(target), err
}

// retryWhileStale repeats an attempt that met a deleted inode, and so had no effect.
func retryWhileStale(attempt func() error) (err error) {
	for range maxResolveAttempts {
		if err = attempt(); !errors.Is(err, syscall.ESTALE) {
			break
		}
	}
	return err
}

func newPathError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}

// useLocation calls use with the location of path, and returns an *fs.PathError.
func (client *Client) useLocation(ctx context.Context, operation, path string, follows symlinkPolicy, use func(location) error) error {
	return newPathError(operation, path, retryWhileStale(func() error {
		found, err := client.resolvePath(ctx, path, follows)
		if err != nil {
			return err
		}
		return use(found)
	}))
}

// useInode is useLocation for a path that must exist.
func (client *Client) useInode(ctx context.Context, operation, path string, follows symlinkPolicy, use func(volume.Attributes) error) error {
	return client.useLocation(ctx, operation, path, follows, func(found location) error {
		if found.inode.ID == 0 {
			return syscall.ENOENT
		}
		return use(found.inode)
	})
}
