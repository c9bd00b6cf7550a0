package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

// maxReadFileSize turns ReadFile of a huge sparse file into an error instead of a failed allocation.
const maxReadFileSize = 16 << 30

// Open opens a file or directory for reading.
func (client *Client) Open(ctx context.Context, path string) (*File, error) {
	return client.OpenFile(ctx, path, os.O_RDONLY, 0)
}

// Create creates or truncates a file and opens it for reading and writing. A new file has mode 0644.
func (client *Client) Create(ctx context.Context, path string) (*File, error) {
	return client.OpenFile(ctx, path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o644)
}

// OpenFile is os.OpenFile, except that no umask applies to mode. ctx covers only the open.
func (client *Client) OpenFile(ctx context.Context, path string, flags int, mode fs.FileMode) (*File, error) {
	return client.openFile(ctx, ctx, path, flags, mode)
}

// openFile resolves path under lookupContext, and then creates, truncates or opens the file under ctx.
func (client *Client) openFile(lookupContext, ctx context.Context, path string, flags int, mode fs.FileMode) (*File, error) {
	file := &File{client: client, path: path, flags: flags, openedAt: clock.Now()}
	isExclusive := flags&(os.O_CREATE|os.O_EXCL) == os.O_CREATE|os.O_EXCL
	follows := followLast
	if isExclusive || flags&syscall.O_NOFOLLOW != 0 {
		follows = keepLast
	}
	err := client.useLocation(lookupContext, "open", path, follows, func(found location) error {
		if lookupContext.Err() != nil {
			return session.NewInterruptError(lookupContext)
		}
		if flags&os.O_CREATE == 0 || found.inode.ID != 0 && !isExclusive {
			return file.openExisting(ctx, found.inode)
		}
		if err := client.checkAddition(found, false); err != nil {
			return err
		}
		entry, handle, err := client.volume.Create(ctx, client.caller, found.parent.ID, found.name, encodePermissions(mode), flags)
		if errors.Is(err, syscall.EEXIST) && !isExclusive {
			return syscall.ESTALE // Another client was first. The next attempt opens its file.
		}
		file.id, file.handle = entry.Attributes.ID, handle
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (file *File) openExisting(ctx context.Context, inode volume.Attributes) (err error) {
	var access permission.Access
	if file.isReadable() {
		access |= permission.Read
	}
	if file.isWritable() || file.flags&os.O_TRUNC != 0 {
		access |= permission.Write
	}
	switch {
	case inode.ID == 0:
		return syscall.ENOENT
	case inode.Mode&syscall.S_IFMT == syscall.S_IFLNK:
		return syscall.ELOOP
	case isDirectory(inode) && (access&permission.Write != 0 || file.flags&os.O_CREATE != 0):
		return syscall.EISDIR
	case !isDirectory(inode) && file.flags&syscall.O_DIRECTORY != 0:
		return syscall.ENOTDIR
	}
	file.id = inode.ID
	if err = file.client.checkAccess(inode, access); err == nil && !isDirectory(inode) {
		file.handle, _, err = file.client.volume.Open(ctx, file.client.caller, inode.ID, file.flags)
	}
	return err
}

// ReadFile returns the bytes that a file has at one instant. Above 16 GiB it fails with syscall.EFBIG.
func (client *Client) ReadFile(ctx context.Context, path string) (content []byte, err error) {
	err = client.useInode(ctx, "read", path, followLast, func(inode volume.Attributes) error {
		if err := client.checkAccess(inode, permission.Read); err != nil {
			return err
		}
		handle, inode, err := client.volume.Open(ctx, client.caller, inode.ID, os.O_RDONLY)
		if err != nil {
			return err
		}
		defer handle.Release(ctx) //nolint:errcheck // A read-only handle has nothing to save.
		content, err = readWholeFile(ctx, handle, inode.Size)
		return err
	})
	return content, err
}

// readWholeFile reads again, with room to spare, if the file has grown beyond capacity.
func readWholeFile(ctx context.Context, handle *volume.Handle, capacity uint64) ([]byte, error) {
	for capacity <= maxReadFileSize {
		content := make([]byte, capacity)
		length, inode, err := handle.Read(ctx, content, 0)
		if err != nil {
			return nil, err
		}
		if inode.Size <= capacity {
			return content[:length], nil
		}
		capacity = inode.Size + inode.Size/8
	}
	return nil, syscall.EFBIG
}

// WriteFile creates a file if necessary, and then replaces its bytes by content and saves them. A reader or a failure
// can find a new file empty, and content above MaxAtomicWrite incomplete; write a temporary file and Rename it
// to avoid both. ctx covers only the lookup of path, so its end leaves the file as it was.
func (client *Client) WriteFile(ctx context.Context, path string, content []byte, mode fs.FileMode) error {
	flags := os.O_WRONLY | os.O_CREATE
	if len(content) == 0 {
		flags |= os.O_TRUNC
	}
	file, err := client.openFile(ctx, context.WithoutCancel(ctx), path, flags, mode)
	if err != nil {
		return err
	}
	_, err = file.writeParts(content, func(ctx context.Context, part []byte, partOffset int) error {
		if partOffset == 0 {
			return file.handle.ReplaceContent(ctx, part)
		}
		return file.handle.Write(ctx, part, uint64(partOffset))
	})
	return cmp.Or(err, file.Close())
}
