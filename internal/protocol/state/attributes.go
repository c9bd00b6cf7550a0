package state

import (
	"bytes"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// A change time that is more than maxTimeReordering ahead of a change is taken to be from a wrong clock.
	maxTimeReordering = 30 * time.Second
	// minTimeStep survives the conversion of a time to floating-point seconds.
	minTimeStep = time.Microsecond
)

// getChangeTime returns the time to record in inode. A mutation has the time of its arrival, so a later
// one can overtake it while it waits for a recall or a transaction. The inode's times must still advance.
// A new inode keeps the time of its creation, which its mount has already reported.
func (edit *change) getChangeTime(inode *pb.Inode) int64 {
	if inode.Id == edit.created || inode.CtimeNs > edit.timeNs+int64(maxTimeReordering) {
		return edit.timeNs
	}
	return max(edit.timeNs, inode.CtimeNs+int64(minTimeStep))
}

func (edit *change) setAttributes(inode *pb.Inode, operation *pb.SetAttributes) error {
	timeNs := edit.getChangeTime(inode)
	if operation.Size != nil {
		size := operation.GetSize()
		if err := edit.changeContent(inode, &pb.ContentChange{TruncateSize: &size, Size: size, MtimeNs: timeNs}); err != nil {
			return err
		}
	}
	AssignAttributes(edit.origin.GetCredentials(), inode, operation, timeNs)
	return nil
}

// AssignAttributes applies all fields of caller's operation except the size.
func AssignAttributes(caller *pb.Credentials, inode *pb.Inode, operation *pb.SetAttributes, timeNs int64) {
	if operation.Mode != nil {
		assignMode(caller, inode, operation.GetMode())
	}
	clearPrivileges(caller, inode, operation.Cleared)
	assignIfPresent(&inode.Uid, operation.Uid)
	assignIfPresent(&inode.Gid, operation.Gid)
	assignIfPresent(&inode.AtimeNs, operation.AtimeNs)
	assignIfPresent(&inode.MtimeNs, operation.MtimeNs)
	inode.CtimeNs = timeNs
}

func assignIfPresent[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

// findXattr returns the index that name has, or would have, among the extended attributes of inode.
func findXattr(inode *pb.Inode, name []byte) (index int, exists bool) {
	return slices.BinarySearchFunc(inode.Xattrs, name, func(xattr *pb.Xattr, name []byte) int { return bytes.Compare(xattr.Name, name) })
}

func (edit *change) setXattr(inode *pb.Inode, operation *pb.SetXattr) error {
	index, exists := findXattr(inode, operation.Name)
	switch {
	case permission.IsACLXattr(string(operation.Name)):
		if err := setACL(edit.origin.GetCredentials(), inode, operation); err != nil {
			return err
		}
	case !exists && (operation.Remove || operation.Flags&unix.XATTR_REPLACE != 0):
		return syscall.ENODATA
	case exists && operation.Flags&unix.XATTR_CREATE != 0:
		return syscall.EEXIST
	case operation.Remove:
		inode.Xattrs = slices.Delete(inode.Xattrs, index, index+1)
	case exists:
		inode.Xattrs[index].Value = operation.Value
	default:
		inode.Xattrs = slices.Insert(inode.Xattrs, index, &pb.Xattr{Name: operation.Name, Value: operation.Value})
	}
	byteCount := 0
	for _, xattr := range inode.Xattrs {
		byteCount += len(xattr.Name) + len(xattr.Value)
	}
	if byteCount > fragment.MaxXattrBytes {
		return syscall.ENOSPC
	}
	inode.CtimeNs = edit.getChangeTime(inode)
	return nil
}
