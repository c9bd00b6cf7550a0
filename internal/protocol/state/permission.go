package state

import (
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A kernel checks a change against the mode and the owners that it has cached, some time before the change. So the
// log entry repeats each check of Linux that depends on the inode. The kernel and the Go client make the others.

func (edit *change) checkPermission(inode *pb.Inode, operation *pb.Operation) error {
	if edit.isPrepared {
		return nil
	}
	return CheckPermission(edit.origin.GetCredentials(), inode, operation)
}

// CheckPermission returns EACCES or EPERM if caller may not apply operation to inode.
// A checked caller gets the rules of Linux, and a squashed one those of squash.go. One that is both gets both, in that order.
func CheckPermission(caller *pb.Credentials, inode *pb.Inode, operation *pb.Operation) error {
	if !caller.GetIsChecked() && !caller.GetIsSquashed() {
		return nil
	}
	if IsFence(operation) {
		return checkAccess(caller, inode, permission.Read)
	}
	var linuxErr, squashErr error
	switch kind := operation.Kind.(type) {
	case *pb.Operation_SetEntry:
		return checkEntryChange(caller, inode, kind.SetEntry)
	case *pb.Operation_CheckCreation:
		return checkAccess(caller, inode, permission.Write|permission.Search)
	case *pb.Operation_ChangeLink:
		return checkLinkChange(caller, inode, kind.ChangeLink)
	case *pb.Operation_SetHold:
		return checkOwnerOrWriter(caller, inode)
	case *pb.Operation_SetProtection:
		return checkProtectionChange(caller, inode)
	case *pb.Operation_SetQuota:
		if caller.IsSquashed || caller.Uid != 0 {
			return syscall.EPERM
		}
	case *pb.Operation_SetGuard, *pb.Operation_ClearRetained, *pb.Operation_RetainTree:
		if caller.Uid != 0 && caller.Uid != inode.Seal.GetUid() {
			return syscall.EPERM
		}
	case *pb.Operation_SetCopies:
		return checkUnseal(caller, inode)
	case *pb.Operation_CreateInode:
		squashErr = checkSquashedCreation(caller, inode)
	case *pb.Operation_SetAttributes:
		linuxErr, squashErr = checkAttributeChange(caller, inode, kind.SetAttributes), checkSquashedAttributes(caller, inode, kind.SetAttributes)
	case *pb.Operation_SetXattr:
		linuxErr, squashErr = checkXattrChange(caller, inode, kind.SetXattr), checkSquashedXattr(caller, inode, kind.SetXattr)
	case *pb.Operation_AcquireWrite:
		if kind.AcquireWrite.Truncate { // That is an open. Other writes come through a descriptor, which outlives a chmod.
			linuxErr = checkAccess(caller, inode, permission.Write)
		}
		squashErr = checkOwnerOrWriter(caller, inode)
	case *pb.Operation_WriteThrough:
		squashErr = checkOwnerOrWriter(caller, inode)
	default: // A commit needs the write lease. Locks are advisory.
	}
	switch {
	case caller.IsChecked && linuxErr != nil:
		return linuxErr
	case caller.IsSquashed:
		return squashErr
	}
	return nil
}

// IsFence reports whether the only purpose of operation is to fail the delayed mutations that require the present version.
func IsFence(operation *pb.Operation) bool {
	change := operation.GetSetAttributes()
	return change.GetIsFence() && proto.Equal(change, &pb.SetAttributes{IsFence: true})
}

func checkAccess(caller *pb.Credentials, inode *pb.Inode, access permission.Access) error {
	return permission.CheckAccess(caller, access, permission.GetAttributes(inode))
}

func hasOwnerRights(caller *pb.Credentials, inode *pb.Inode) bool {
	return permission.HasOwnerRights(caller, inode.Uid, inode.Gid)
}

// checkOwnerOrWriter admits the owner whatever the mode.
func checkOwnerOrWriter(caller *pb.Credentials, inode *pb.Inode) error {
	if hasOwnerRights(caller, inode) {
		return nil
	}
	return checkAccess(caller, inode, permission.Write)
}

func checkUnseal(caller *pb.Credentials, root *pb.Inode) error {
	if !MayUnseal(caller, root) {
		return syscall.EPERM
	}
	return nil
}

func checkEntryChange(caller *pb.Credentials, directory *pb.Inode, change *pb.SetEntry) error {
	if err := checkAccess(caller, directory, permission.Write|permission.Search); err != nil {
		return err
	}
	if child := change.ExpectedChild; child != 0 && permission.NeedsOwnedChild(caller, directory.Mode, directory.Uid) && !slices.Contains(caller.Owned, child) {
		return syscall.EPERM
	}
	return nil
}

func checkLinkChange(caller *pb.Credentials, inode *pb.Inode, change *pb.ChangeLink) error {
	isOwner := hasOwnerRights(caller, inode)
	switch {
	case !isOwner && slices.Contains(caller.Owned, inode.Id):
		return syscall.EPERM
	case change.DetachesTree && inode.Seal != nil:
		return checkUnseal(caller, inode)
	case change.Removed == nil:
		if !isOwner && !caller.MayLinkAnyFile && isProtectedFromLinks(caller, inode) {
			return syscall.EPERM
		}
	case fragment.IsDirectory(inode.Id) && change.Added != nil && change.Added.Directory != change.Removed.Directory:
		return checkAccess(caller, inode, permission.Write) // Its ".." changes.
	}
	return nil
}

// isProtectedFromLinks is the rule of Linux's fs.protected_hardlinks.
func isProtectedFromLinks(caller *pb.Credentials, inode *pb.Inode) bool {
	isSpecial := inode.Mode&setIDBits != 0
	if caller.IsChecked {
		isSpecial = inode.Mode&syscall.S_IFMT != syscall.S_IFREG || inode.Mode&syscall.S_ISUID != 0 || IsSetGIDProgram(inode.Mode)
	}
	return isSpecial || checkAccess(caller, inode, permission.Read|permission.Write) != nil
}

func checkAttributeChange(caller *pb.Credentials, inode *pb.Inode, change *pb.SetAttributes) error {
	setsTimes := change.Size == nil && (change.AtimeNs != nil || change.MtimeNs != nil)
	switch {
	case (change.Uid != nil || change.Gid != nil) && !permission.HasCapabilityFor(caller, unix.CAP_CHOWN, inode.Uid, inode.Gid) &&
		(caller.Uid != inode.Uid || permission.IsGivenAway(caller, change, inode.Uid, inode.Gid)):
		return syscall.EPERM
	case hasOwnerRights(caller, inode):
	case change.Mode != nil && !isWriterClearingSetID(caller, inode, change.GetMode()), setsTimes && !change.IsTouch:
		return syscall.EPERM
	case setsTimes:
		return checkAccess(caller, inode, permission.Write)
	}
	if change.Size != nil && !change.IsOpen {
		return checkAccess(caller, inode, permission.Write)
	}
	return nil
}

// isWriterClearingSetID recognises the change of the mode that the kernel makes for fallocate(2), which looks like a chmod.
func isWriterClearingSetID(caller *pb.Credentials, inode *pb.Inode, mode uint32) bool {
	changedBits := (inode.Mode ^ mode) & 0o7777
	return changedBits != 0 && changedBits&^(inode.Mode&setIDBits) == 0 && !fragment.IsDirectory(inode.Id) &&
		checkAccess(caller, inode, permission.Write) == nil
}

// checkXattrChange concerns ACLs and the user namespace. The others need a capability, whatever the inode.
func checkXattrChange(caller *pb.Credentials, inode *pb.Inode, change *pb.SetXattr) error {
	switch {
	case permission.IsACLXattr(string(change.Name)) && !hasOwnerRights(caller, inode):
		return syscall.EPERM
	case !isUserXattr(change.Name):
		return nil
	case fragment.IsDirectory(inode.Id) && inode.Mode&syscall.S_ISVTX != 0 && !hasOwnerRights(caller, inode):
		return syscall.EPERM
	}
	return checkAccess(caller, inode, permission.Write)
}
