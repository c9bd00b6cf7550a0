package state

import (
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// CapabilityXattr is the extended attribute that holds a program's capabilities.
const CapabilityXattr = "security.capability"

// GetSetIDBits returns the bits of mode that make a regular file run as its owner or group.
func GetSetIDBits(mode uint32) uint32 {
	switch {
	case mode&syscall.S_IFMT != syscall.S_IFREG:
		return 0
	case mode&syscall.S_IXGRP == 0:
		return mode & syscall.S_ISUID
	}
	return mode & (syscall.S_ISUID | syscall.S_ISGID)
}

// HasCapabilities reports whether inode has CapabilityXattr.
func HasCapabilities(inode *pb.Inode) bool { return slices.ContainsFunc(inode.Xattrs, isCapability) }

func isCapability(xattr *pb.Xattr) bool { return string(xattr.Name) == CapabilityXattr }

func clearPrivileges(inode *pb.Inode, cleared *pb.Privileges) {
	if cleared.GetSetId() {
		inode.Mode &^= GetSetIDBits(inode.Mode)
	}
	if cleared.GetCapabilities() {
		inode.Xattrs = slices.DeleteFunc(inode.Xattrs, isCapability)
	}
}
