package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

// maxConcurrentRemovals bounds the files of one directory that RemoveAll unlinks at a time.
const maxConcurrentRemovals = 64

// ReadDir returns a snapshot of a directory, sorted by name.
func (client *Client) ReadDir(ctx context.Context, path string) (entries []fs.DirEntry, err error) {
	err = client.usePermitted(ctx, "readdir", path, permission.Read, func(id uint64) (err error) {
		entries, err = client.listDirectory(ctx, id)
		return err
	})
	return entries, err
}

// checkAddition checks that the user may create the name of found.
func (client *Client) checkAddition(found location, addsDirectory bool) error {
	switch {
	case found.inode.ID != 0:
		return syscall.EEXIST
	case found.mustBeDirectory && !addsDirectory:
		return syscall.ENOENT
	}
	return client.checkNameChange(found)
}

// Mkdir creates a directory with the given permissions. No umask applies, but a default ACL of its parent does.
func (client *Client) Mkdir(ctx context.Context, path string, mode fs.FileMode) error {
	return client.useLocation(ctx, "mkdir", path, changeLast, func(found location) error {
		if err := client.checkAddition(found, true); err != nil {
			return err
		}
		_, err := client.volume.MakeNode(ctx, client.caller, found.parent.ID, found.name, syscall.S_IFDIR|encodePermissions(mode), 0)
		return err
	})
}

// MkdirAll creates a directory and its missing ancestors. It does nothing if the directory exists.
func (client *Client) MkdirAll(ctx context.Context, path string, mode fs.FileMode) error {
	err := client.Mkdir(ctx, path, mode)
	if separator := strings.LastIndexByte(strings.TrimRight(path, "/"), '/'); separator > 0 && errors.Is(err, syscall.ENOENT) {
		if err := client.MkdirAll(ctx, path[:separator], mode); err != nil {
			return err
		}
		err = client.Mkdir(ctx, path, mode)
	}
	if !errors.Is(err, syscall.EEXIST) {
		return err
	}
	return client.useInode(ctx, "mkdir", path+"/", followLast, func(volume.Attributes) error { return nil })
}

// Remove removes a file or an empty directory. A file that is open stays usable until it is closed,
// or gives ESTALE once the client that has it open has been silent for a day (90 s if another client has just removed it).
func (client *Client) Remove(ctx context.Context, path string) error {
	return client.useLocation(ctx, "remove", path, changeLast, func(found location) error { return client.removeLocation(ctx, found) })
}

func (client *Client) removeLocation(ctx context.Context, found location) error {
	if found.inode.ID == 0 {
		return syscall.ENOENT
	}
	if err := client.checkNameChange(found); err != nil {
		return err
	}
	if isDirectory(found.inode) {
		return client.volume.RemoveDirectory(ctx, client.caller, found.parent.ID, found.name)
	}
	return client.volume.Unlink(ctx, client.caller, found.parent.ID, found.name)
}

// RemoveAll removes path and everything below it, and follows no symbolic link there. It is not atomic. A missing path is no error.
func (client *Client) RemoveAll(ctx context.Context, path string) error {
	path = cmp.Or(strings.TrimRight(path, "/"), path) // Remove would refuse a symbolic link before a slash.
	return client.removeTree(ctx, path, func() (location, error) { return client.resolvePath(ctx, path, changeLast) })
}

// removeTree is RemoveAll for the result of resolve. Only errors use path, whose components may have become symbolic links.
func (client *Client) removeTree(ctx context.Context, path string, resolve func() (location, error)) error {
	var found location
	remove := func() (err error) {
		if found, err = resolve(); err != nil {
			return err
		}
		return client.removeLocation(ctx, found)
	}
	err := retryWhileStale(remove)
	if errors.Is(err, syscall.ENOTEMPTY) {
		// ESTALE means that another client has removed the directory.
		if err := client.removeChildren(ctx, path, found.inode); err != nil && !errors.Is(err, syscall.ESTALE) && !errors.Is(err, syscall.ENOENT) {
			return err
		}
		err = retryWhileStale(remove)
	}
	if errors.Is(err, syscall.ENOENT) {
		return nil
	}
	return newPathError("remove", path, err)
}

func (client *Client) removeChildren(ctx context.Context, path string, directory volume.Attributes) error {
	if err := client.checkAccess(directory, permission.Read); err != nil {
		return newPathError("readdir", path, err)
	}
	entries, err := client.listDirectory(ctx, directory.ID)
	err = newPathError("readdir", path, err)
	var group errgroup.Group
	group.SetLimit(maxConcurrentRemovals)
	for _, entry := range entries {
		removeChild := func() error {
			return client.removeTree(ctx, path+"/"+entry.Name(), func() (location, error) { return client.resolvePathFrom(ctx, directory.ID, entry.Name(), changeLast) })
		}
		if entry.IsDir() {
			err = cmp.Or(err, removeChild())
		} else {
			group.Go(removeChild)
		}
	}
	return cmp.Or(err, group.Wait())
}

// usePair calls use with the locations of an existing oldPath and of newPath, and returns an *os.LinkError.
func (client *Client) usePair(ctx context.Context, operation, oldPath, newPath string, oldPolicy symlinkPolicy, use func(source, target location) error) error {
	err := retryWhileStale(func() error {
		source, err := client.resolvePath(ctx, oldPath, oldPolicy)
		if err != nil || source.inode.ID == 0 {
			return cmp.Or(err, error(syscall.ENOENT))
		}
		target, err := client.resolvePath(ctx, newPath, changeLast)
		if err != nil {
			return err
		}
		return use(source, target)
	})
	if err != nil {
		return &os.LinkError{Op: operation, Old: oldPath, New: newPath, Err: err}
	}
	return nil
}

// Rename atomically gives oldPath the name newPath, and replaces a file or an empty directory there.
func (client *Client) Rename(ctx context.Context, oldPath, newPath string) error {
	return client.renamePath(ctx, oldPath, newPath, 0)
}

// RenameNoReplace is Rename that fails with syscall.EEXIST if newPath exists.
func (client *Client) RenameNoReplace(ctx context.Context, oldPath, newPath string) error {
	return client.renamePath(ctx, oldPath, newPath, unix.RENAME_NOREPLACE)
}

// Exchange atomically swaps two existing names.
func (client *Client) Exchange(ctx context.Context, path, otherPath string) error {
	return client.renamePath(ctx, path, otherPath, unix.RENAME_EXCHANGE)
}

func (client *Client) renamePath(ctx context.Context, oldPath, newPath string, flags uint32) error {
	return client.usePair(ctx, "rename", oldPath, newPath, changeLast, func(source, target location) error {
		if flags != unix.RENAME_EXCHANGE && target.mustBeDirectory && !isDirectory(source.inode) {
			return syscall.ENOTDIR
		}
		if err := cmp.Or(client.checkNameChange(source), client.checkNameChange(target)); err != nil {
			return err
		}
		return client.volume.Rename(ctx, client.caller, source.getName(), target.getName(), flags)
	})
}

// Link creates newPath as a hard link to the file oldPath.
func (client *Client) Link(ctx context.Context, oldPath, newPath string) error {
	return client.usePair(ctx, "link", oldPath, newPath, keepLast, func(source, target location) error {
		if err := client.checkAddition(target, false); err != nil {
			return err
		}
		_, err := client.volume.Link(ctx, client.caller, source.inode.ID, target.parent.ID, target.name)
		return err
	})
}

// Symlink creates path as a symbolic link to target.
func (client *Client) Symlink(ctx context.Context, target, path string) error {
	return client.useLocation(ctx, "symlink", path, changeLast, func(found location) error {
		if err := client.checkAddition(found, false); err != nil {
			return err
		}
		_, err := client.volume.MakeSymlink(ctx, client.caller, found.parent.ID, found.name, target)
		return err
	})
}

// Readlink returns the target of a symbolic link.
func (client *Client) Readlink(ctx context.Context, path string) (target string, err error) {
	err = client.useInode(ctx, "readlink", path, keepLast, func(inode volume.Attributes) error {
		content, err := client.volume.ReadSymlink(ctx, inode.ID)
		target = string(content)
		return err
	})
	return target, err
}
