package state

import (
	"slices"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// squashedCaller checks the operations of a mount with root squash, whose kernel lets root do
// anything. Other mounts are trusted to have checked.
type squashedCaller struct{ *pb.Credentials }

// checkPermission returns EACCES or EPERM if the origin may not apply operation to inode.
func (edit *change) checkPermission(inode *pb.Inode, operation *pb.Operation) error {
	caller := squashedCaller{edit.origin.GetCredentials()}
	if !caller.GetIsSquashed() || edit.isPrepared {
		return nil
	}
	switch kind := operation.Kind.(type) {
	case *pb.Operation_CreateInode:
		return caller.checkCreation(inode)
	case *pb.Operation_SetEntry:
		return caller.checkEntryChange(inode, kind.SetEntry)
	case *pb.Operation_ChangeLink:
		return caller.checkLinkChange(inode, kind.ChangeLink)
	case *pb.Operation_SetAttributes:
		return caller.checkAttributeChange(inode, kind.SetAttributes)
	case *pb.Operation_SetXattr:
		return caller.checkXattrChange(inode, kind.SetXattr)
	case *pb.Operation_AcquireWrite, *pb.Operation_WriteThrough, *pb.Operation_SetHold:
		return caller.checkOwnerOrWriter(inode)
	case *pb.Operation_SetCopies:
		return caller.checkUnseal(inode)
	}
	return nil // A commit needs the write lease. Locks are advisory.
}

func (caller squashedCaller) checkAccess(inode *pb.Inode, access permission.Access) error {
	if !permission.IsGranted(caller.Credentials, access, inode.Mode, inode.Uid, inode.Gid) {
		return syscall.EACCES
	}
	return nil
}

// checkOwnerOrWriter admits the owner whatever the mode, as NFS does: a descriptor outlives a chmod.
func (caller squashedCaller) checkOwnerOrWriter(inode *pb.Inode) error {
	if caller.Uid == inode.Uid {
		return nil
	}
	return caller.checkAccess(inode, permission.Write)
}

func (caller squashedCaller) checkUnseal(root *pb.Inode) error {
	if !MayUnseal(caller.Credentials, root) {
		return syscall.EPERM
	}
	return nil
}

func (caller squashedCaller) checkCreation(inode *pb.Inode) error {
	if inode.Uid != caller.Uid || slices.ContainsFunc(inode.Xattrs, func(xattr *pb.Xattr) bool { return !strings.HasPrefix(string(xattr.Name), "user.") }) {
		return syscall.EPERM
	}
	if fileType := inode.Mode & syscall.S_IFMT; fileType == syscall.S_IFCHR || fileType == syscall.S_IFBLK {
		return syscall.EPERM
	}
	return caller.checkSetGID(inode.Mode, inode.Gid)
}

// checkSetGID refuses a program that would run with a group that the caller is not in.
func (caller squashedCaller) checkSetGID(mode, gid uint32) error {
	const executableSetGID = syscall.S_ISGID | syscall.S_IXGRP
	if mode&syscall.S_IFMT != syscall.S_IFDIR && mode&executableSetGID == executableSetGID && !permission.IsMember(caller.Credentials, gid) {
		return syscall.EPERM
	}
	return nil
}

func (caller squashedCaller) checkEntryChange(directory *pb.Inode, change *pb.SetEntry) error {
	if err := caller.checkAccess(directory, permission.Write|permission.Search); err != nil {
		return err
	}
	if child := change.ExpectedChild; child != 0 && directory.Mode&syscall.S_ISVTX != 0 && caller.Uid != directory.Uid && !slices.Contains(caller.Owned, child) {
		return syscall.EPERM
	}
	return nil
}

func (caller squashedCaller) checkLinkChange(inode *pb.Inode, change *pb.ChangeLink) error {
	isOwner := caller.Uid == inode.Uid
	switch {
	case !isOwner && slices.Contains(caller.Owned, inode.Id):
		return syscall.EPERM
	case change.DetachesTree && inode.Seal != nil:
		return caller.checkUnseal(inode)
	case change.Removed == nil: // The rule of Linux's fs.protected_hardlinks.
		if !isOwner && (inode.Mode&(syscall.S_ISUID|syscall.S_ISGID) != 0 || caller.checkAccess(inode, permission.Read|permission.Write) != nil) {
			return syscall.EPERM
		}
	case fragment.IsDirectory(inode.Id) && change.Added != nil && change.Added.Directory != change.Removed.Directory:
		return caller.checkAccess(inode, permission.Write) // Its ".." changes.
	}
	return nil
}

// checkAttributeChange lets a writer set the size and the times, and clear the set-ID bits as a write does.
func (caller squashedCaller) checkAttributeChange(inode *pb.Inode, change *pb.SetAttributes) error {
	next := &pb.Inode{Mode: inode.Mode, Gid: inode.Gid}
	AssignAttributes(next, change, 0)
	var clearedBits uint32
	if !fragment.IsDirectory(inode.Id) {
		clearedBits = inode.Mode &^ next.Mode & (syscall.S_ISUID | syscall.S_ISGID)
	}
	switch {
	case permission.IsGivenAway(caller.Credentials, change, inode.Uid, inode.Gid):
		return syscall.EPERM
	case caller.Uid == inode.Uid && change.Mode != nil:
		return caller.checkSetGID(next.Mode, next.Gid)
	case caller.Uid != inode.Uid && (next.Gid != inode.Gid || next.Mode != inode.Mode&^clearedBits):
		return syscall.EPERM
	}
	return caller.checkOwnerOrWriter(inode)
}

// checkXattrChange admits the user namespace, and the removal of file capabilities that a write causes.
func (caller squashedCaller) checkXattrChange(inode *pb.Inode, change *pb.SetXattr) error {
	if name := string(change.Name); !strings.HasPrefix(name, "user.") && (name != CapabilityXattr || !change.Remove) {
		return syscall.EPERM
	}
	return caller.checkOwnerOrWriter(inode)
}
