package state

import (
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// CapabilityXattr is the extended attribute that holds a program's capabilities.
const CapabilityXattr = "security.capability"

const setIDBits = syscall.S_ISUID | syscall.S_ISGID

// IsSetGIDProgram reports whether a file with mode runs as its group.
func IsSetGIDProgram(mode uint32) bool {
	const programBits = syscall.S_ISGID | syscall.S_IXGRP
	return mode&syscall.S_IFMT != syscall.S_IFDIR && mode&programBits == programBits
}

// isSetGIDForbidden reports whether caller's changes remove the set-group-ID bit of inode, even if its group cannot execute it.
func isSetGIDForbidden(caller *pb.Credentials, inode *pb.Inode) bool {
	return caller.GetIsChecked() && !permission.MaySetGID(caller, inode.Uid, inode.Gid)
}

// GetSetIDBits returns the bits of the mode of inode that Privileges.set_id of caller removes.
func GetSetIDBits(caller *pb.Credentials, inode *pb.Inode) uint32 {
	switch {
	case inode.Mode&syscall.S_IFMT == syscall.S_IFDIR || inode.Mode&setIDBits == 0:
		return 0
	case IsSetGIDProgram(inode.Mode) || isSetGIDForbidden(caller, inode):
		return inode.Mode & setIDBits
	}
	return inode.Mode & syscall.S_ISUID
}

// HasCapabilities reports whether inode has CapabilityXattr.
func HasCapabilities(inode *pb.Inode) bool { return slices.ContainsFunc(inode.Xattrs, isCapability) }

func isCapability(xattr *pb.Xattr) bool { return string(xattr.Name) == CapabilityXattr }

func clearPrivileges(caller *pb.Credentials, inode *pb.Inode, cleared *pb.Privileges) {
	if cleared.GetSetId() {
		inode.Mode &^= GetSetIDBits(caller, inode)
	}
	if cleared.GetCapabilities() {
		inode.Xattrs = slices.DeleteFunc(inode.Xattrs, isCapability)
	}
}
