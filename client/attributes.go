package client

import (
	"bytes"
	"context"
	"io/fs"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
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

func (client *Client) describePath(ctx context.Context, operation, path string, follows symlinkPolicy) (info fs.FileInfo, err error) {
	err = client.useInode(ctx, operation, path, follows, func(inode volume.Attributes) (err error) {
		info, err = newFileInfo(path, inode)
		return err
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
		_, err := client.volume.SetAttributes(ctx, client.caller, inode.ID, change)
		return err
	})
}

// Chmod sets the permission, setuid, setgid and sticky bits.
func (client *Client) Chmod(ctx context.Context, path string, mode fs.FileMode) error {
	return client.changeOwned(ctx, "chmod", path, &pb.SetAttributes{Mode: new(encodePermissions(mode))})
}

// Chown sets the owner and the group. A value of -1 leaves it unchanged. A file loses its set-ID bits and capabilities.
func (client *Client) Chown(ctx context.Context, path string, uid, gid int) error {
	if min(uid, gid) < -1 || int64(max(uid, gid)) >= math.MaxUint32 {
		return newPathError("chown", path, syscall.EINVAL)
	}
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
		change.AtimeNs = encodeTime(accessTime)
	}
	if !modificationTime.IsZero() {
		change.MtimeNs = encodeTime(modificationTime)
	}
	return client.changeOwned(ctx, "chtimes", path, change)
}

// encodeTime saturates outside the years 1678 to 2262, as a mount does.
func encodeTime(moment time.Time) *int64 { return new(int64(moment.Sub(time.Unix(0, 0)))) }

// Truncate sets the size of a file. Added bytes are a hole.
func (client *Client) Truncate(ctx context.Context, path string, size int64) error {
	return client.usePermitted(ctx, "truncate", path, permission.Write, func(id uint64) error { return client.setSize(ctx, id, size, false) })
}

func (client *Client) setSize(ctx context.Context, file uint64, size int64, isOpen bool) error {
	if size < 0 {
		return syscall.EINVAL
	}
	_, err := client.volume.SetAttributes(ctx, client.caller, file, &pb.SetAttributes{Size: new(uint64(size)), IsOpen: isOpen})
	return err
}

// GetXattr returns the value of an extended attribute. A missing one is syscall.ENODATA.
func (client *Client) GetXattr(ctx context.Context, path, name string) (value []byte, err error) {
	err = client.useInode(ctx, "getxattr", path, followLast, func(inode volume.Attributes) (err error) {
		if err = client.checkXattrAccess(inode, name, permission.Read); err == nil {
			value, err = client.volume.GetXattr(ctx, inode.ID, name)
		}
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
	return slices.DeleteFunc(names, client.isHiddenXattr), err
}

// SetXattr creates or replaces an extended attribute. system.posix_acl_access and system.posix_acl_default take an ACL in Linux's encoding.
func (client *Client) SetXattr(ctx context.Context, path, name string, value []byte) error {
	return client.changeXattr(ctx, "setxattr", path, &pb.SetXattr{Name: []byte(name), Value: bytes.Clone(value)})
}

// RemoveXattr removes an extended attribute.
func (client *Client) RemoveXattr(ctx context.Context, path, name string) error {
	return client.changeXattr(ctx, "removexattr", path, &pb.SetXattr{Name: []byte(name), Remove: true})
}

func (client *Client) changeXattr(ctx context.Context, operation, path string, change *pb.SetXattr) error {
	return client.useInode(ctx, operation, path, followLast, func(inode volume.Attributes) error {
		if err := client.checkXattrAccess(inode, string(change.Name), permission.Write); err != nil {
			return err
		}
		return client.volume.SetXattr(ctx, client.caller, inode.ID, change)
	})
}

func (client *Client) isHiddenXattr(name string) bool {
	return strings.HasPrefix(name, "trusted.") && !permission.HasCapability(client.caller, unix.CAP_SYS_ADMIN)
}

// checkXattrAccess makes the checks that the kernel makes for a mount.
func (client *Client) checkXattrAccess(inode volume.Attributes, name string, access permission.Access) error {
	isUserName, fileType := strings.HasPrefix(name, "user."), inode.Mode&syscall.S_IFMT
	isUnavailable := client.isHiddenXattr(name) || isUserName && fileType != syscall.S_IFREG && fileType != syscall.S_IFDIR
	switch {
	case !fragment.HasXattrNamespace(name):
		return syscall.EOPNOTSUPP
	case permission.IsACLXattr(name): // Anybody may read one, and the owner checks a change.
	case isUnavailable && access == permission.Read:
		return syscall.ENODATA
	case isUnavailable, !isUserName && access == permission.Write && !permission.HasCapability(client.caller, unix.CAP_SYS_ADMIN):
		return syscall.EPERM
	case isUserName && access == permission.Read:
		return client.checkAccess(inode, access)
	}
	return nil
}
