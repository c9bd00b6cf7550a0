package state

import (
	"slices"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// These are the rules of a mount with root squash, which is not trusted about its descriptors or about what its
// kernel has permitted. Log entries of format versions 1 and 2 depend on their exact results.

func checkSquashedCreation(caller *pb.Credentials, inode *pb.Inode) error {
	isPrivileged := func(xattr *pb.Xattr) bool {
		return !isUserXattr(xattr.Name) && !permission.IsACLXattr(string(xattr.Name))
	}
	if inode.Uid != caller.Uid || slices.ContainsFunc(inode.Xattrs, isPrivileged) {
		return syscall.EPERM
	}
	if fileType := inode.Mode & syscall.S_IFMT; fileType == syscall.S_IFCHR || fileType == syscall.S_IFBLK {
		return syscall.EPERM
	}
	return checkSetGID(caller, inode.Mode, inode.Gid)
}

// checkSetGID refuses a program that would run with a group that caller is not in.
func checkSetGID(caller *pb.Credentials, mode, gid uint32) error {
	if IsSetGIDProgram(mode) && !permission.IsMember(caller, gid) {
		return syscall.EPERM
	}
	return nil
}

// checkSquashedAttributes lets a writer set the size and the times, and clear the set-ID bits as a write does.
func checkSquashedAttributes(caller *pb.Credentials, inode *pb.Inode, change *pb.SetAttributes) error {
	next := &pb.Inode{Mode: inode.Mode, Uid: inode.Uid, Gid: inode.Gid}
	AssignAttributes(caller, next, change, 0)
	var clearedBits uint32
	if !fragment.IsDirectory(inode.Id) {
		clearedBits = inode.Mode &^ next.Mode & setIDBits
	}
	switch {
	case permission.IsGivenAway(caller, change, inode.Uid, inode.Gid):
		return syscall.EPERM
	case caller.Uid == inode.Uid && change.Mode != nil:
		return checkSetGID(caller, next.Mode, next.Gid)
	case caller.Uid != inode.Uid && (next.Gid != inode.Gid || next.Mode != inode.Mode&^clearedBits):
		return syscall.EPERM
	}
	return checkOwnerOrWriter(caller, inode)
}

// clearSquashedPrivileges follows a change of the content of inode, for which a modified client would not clear them.
// It keeps the set-ID bits only for a caller who could set them again.
func clearSquashedPrivileges(caller *pb.Credentials, inode *pb.Inode) {
	if !caller.GetIsSquashed() || !caller.IsChecked || fragment.IsDirectory(inode.Id) {
		return
	}
	mayKeepBits := caller.Uid == inode.Uid && checkSetGID(caller, inode.Mode, inode.Gid) == nil
	clearPrivileges(nil, inode, &pb.Privileges{SetId: !mayKeepBits, Capabilities: true})
}

// checkSquashedXattr admits the user namespace, the ACLs of the caller's own inodes, and the removal of file capabilities that a write causes.
func checkSquashedXattr(caller *pb.Credentials, inode *pb.Inode, change *pb.SetXattr) error {
	if permission.IsACLXattr(string(change.Name)) && caller.Uid == inode.Uid {
		return nil
	}
	if !isUserXattr(change.Name) && (string(change.Name) != CapabilityXattr || !change.Remove) {
		return syscall.EPERM
	}
	return checkOwnerOrWriter(caller, inode)
}

func isUserXattr(name []byte) bool { return strings.HasPrefix(string(name), "user.") }
