package client

import (
	"bytes"
	"context"
	"io/fs"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Stat describes the file at path. FileInfo.Sys returns an *Inode.
func (client *Client) Stat(ctx context.Context, path string) (fs.FileInfo, error) {
	return client.describePath(ctx, "stat", path, followLast)
}

// Lstat is Stat that describes a symbolic link itself.
func (client *Client) Lstat(ctx context.Context, path string) (fs.FileInfo, error) {
	return client.describePath(ctx, "lstat", path, keepLast)
}

func (client *Client) describePath(ctx context.Context, operation, path string, follows bool) (info fs.FileInfo, err error) {
	err = client.useInode(ctx, operation, path, follows, func(inode volume.Attributes) error {
		info = newFileInfo(path, inode)
		return nil
	})
	return info, err
}

// usePermitted is useInode for an operation that needs access to the inode.
func (client *Client) usePermitted(ctx context.Context, operation, path string, access permission.Access, use func(id uint64) error) error {
	return client.useInode(ctx, operation, path, followLast, func(inode volume.Attributes) error {
		if err := client.checkAccess(inode, access); err != nil {
			return err
		}
		return use(inode.ID)
	})
}

// changeOwned applies a change that only the owner may make.
func (client *Client) changeOwned(ctx context.Context, operation, path string, change *pb.SetAttributes) error {
	return client.useInode(ctx, operation, path, followLast, func(inode volume.Attributes) error {
		if err := client.checkOwnership(inode); err != nil {
			return err
		}
		caller := client.caller
		if caller.Uid != 0 && permission.IsGivenAway(caller, change, inode.UID, inode.GID) {
			return syscall.EPERM
		}
		_, err := client.volume.SetAttributes(ctx, caller, inode.ID, change)
		return err
	})
}

// Chmod sets the permission, setuid, setgid and sticky bits.
func (client *Client) Chmod(ctx context.Context, path string, mode fs.FileMode) error {
	return client.changeOwned(ctx, "chmod", path, &pb.SetAttributes{Mode: new(encodePermissions(mode))})
}

// Chown sets the owner and the group. A value of -1 leaves it unchanged.
func (client *Client) Chown(ctx context.Context, path string, uid, gid int) error {
	change := new(pb.SetAttributes)
	if uid != -1 {
		change.Uid = new(uint32(uid))
	}
	if gid != -1 {
		change.Gid = new(uint32(gid))
	}
	return client.changeOwned(ctx, "chown", path, change)
}

// Chtimes sets the access and modification times. A zero time leaves it unchanged.
func (client *Client) Chtimes(ctx context.Context, path string, accessTime, modificationTime time.Time) error {
	change := new(pb.SetAttributes)
	if !accessTime.IsZero() {
		change.AtimeNs = new(accessTime.UnixNano())
	}
	if !modificationTime.IsZero() {
		change.MtimeNs = new(modificationTime.UnixNano())
	}
	return client.changeOwned(ctx, "chtimes", path, change)
}

// Truncate sets the size of a file. Added bytes are a hole.
func (client *Client) Truncate(ctx context.Context, path string, size int64) error {
	return client.usePermitted(ctx, "truncate", path, permission.Write, func(id uint64) error { return client.setSize(ctx, id, size) })
}

func (client *Client) setSize(ctx context.Context, file uint64, size int64) error {
	if size < 0 {
		return syscall.EINVAL
	}
	_, err := client.volume.SetAttributes(ctx, client.caller, file, &pb.SetAttributes{Size: new(uint64(size))})
	return err
}

// GetXattr returns the value of an extended attribute. A missing one is syscall.ENODATA.
func (client *Client) GetXattr(ctx context.Context, path, name string) (value []byte, err error) {
	err = client.usePermitted(ctx, "getxattr", path, permission.Read, func(id uint64) (err error) {
		value, err = client.volume.GetXattr(ctx, id, name)
		return err
	})
	return bytes.Clone(value), err
}

// ListXattrs returns the sorted names of the extended attributes.
func (client *Client) ListXattrs(ctx context.Context, path string) (names []string, err error) {
	err = client.usePermitted(ctx, "listxattr", path, 0, func(id uint64) (err error) {
		names, err = client.volume.ListXattrs(ctx, id)
		return err
	})
	return names, err
}

// SetXattr creates or replaces an extended attribute.
func (client *Client) SetXattr(ctx context.Context, path, name string, value []byte) error {
	return client.changeXattr(ctx, "setxattr", path, &pb.SetXattr{Name: []byte(name), Value: bytes.Clone(value)})
}

// RemoveXattr removes an extended attribute.
func (client *Client) RemoveXattr(ctx context.Context, path, name string) error {
	return client.changeXattr(ctx, "removexattr", path, &pb.SetXattr{Name: []byte(name), Remove: true})
}

func (client *Client) changeXattr(ctx context.Context, operation, path string, change *pb.SetXattr) error {
	return client.usePermitted(ctx, operation, path, permission.Write, func(id uint64) error {
		return client.volume.SetXattr(ctx, client.caller, id, change)
	})
}
