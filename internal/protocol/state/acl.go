package state

import (
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// An inode's access ACL is always extended, and agrees with its mode. Only a directory has a default ACL.

// permissionBits are those of a mode that an ACL mirrors.
const permissionBits = 0o777

func isACLChange(operation *pb.Operation) bool {
	return permission.IsACLXattr(string(operation.GetSetXattr().GetName()))
}

// ChangesAttributes reports whether operation sets attributes, or an ACL, which is part of the permissions like the mode.
func ChangesAttributes(operation *pb.Operation) bool {
	return operation.GetSetAttributes() != nil || isACLChange(operation)
}

// inheritance is what decides the permissions of a directory's new entries. A create commits only while that is as it was planned.
type inheritance struct {
	defaultACL permission.ACL
	isSetGID   bool
	gid        uint32
}

func getInheritance(inode *pb.Inode) (inherited inheritance) {
	if inode.Mode&syscall.S_IFMT != syscall.S_IFDIR {
		return inherited
	}
	if inherited.defaultACL = permission.FindACL(inode, permission.DefaultACLXattr); inode.Mode&syscall.S_ISGID != 0 {
		inherited.isSetGID, inherited.gid = true, inode.Gid
	}
	return inherited
}

// InheritPermissions completes the mode of the new inode, which has no extended attributes yet, and gives it its ACLs.
// The default ACL of directory replaces the umask of caller.
func InheritPermissions(caller *pb.Credentials, inode, directory *pb.Inode) {
	inherited := permission.FindACL(directory, permission.DefaultACLXattr)
	switch fileType := inode.Mode & syscall.S_IFMT; {
	case fileType == syscall.S_IFLNK:
		return
	case inherited == "":
		inode.Mode &^= caller.GetUmask() & permissionBits
		return
	case fileType == syscall.S_IFDIR:
		storeACL(inode, permission.DefaultACLXattr, inherited)
	}
	inode.Mode &^= permissionBits &^ inherited.GetMode()
	if inherited.IsExtended() {
		storeACL(inode, permission.AccessACLXattr, inherited.ApplyMode(inode.Mode))
	}
}

// storeACL sets or removes the extended attribute name. It modifies no pb.Xattr, which other inodes may share.
func storeACL(inode *pb.Inode, name string, acl permission.ACL) {
	index, exists := findXattr(inode, []byte(name))
	if exists {
		inode.Xattrs = slices.Delete(inode.Xattrs, index, index+1)
	}
	if acl != "" {
		inode.Xattrs = slices.Insert(inode.Xattrs, index, &pb.Xattr{Name: []byte(name), Value: []byte(acl)})
	}
}

// assignMode is chmod.
func assignMode(caller *pb.Credentials, inode *pb.Inode, mode uint32) {
	inode.Mode = inode.Mode&syscall.S_IFMT | mode&0o7777
	if isSetGIDForbidden(caller, inode) {
		inode.Mode &^= syscall.S_ISGID
	}
	if acl := permission.FindACL(inode, permission.AccessACLXattr); acl != "" {
		storeACL(inode, permission.AccessACLXattr, acl.ApplyMode(inode.Mode))
	}
}

// GetModeWithACL returns the mode of inode after it has got the access ACL acl.
func GetModeWithACL(inode *pb.Inode, acl permission.ACL) uint32 {
	return inode.Mode&^permissionBits | acl.GetMode()
}

// setACL applies a change of an ACL as Linux does: it ignores the flags, and removing a missing ACL succeeds.
func setACL(caller *pb.Credentials, inode *pb.Inode, change *pb.SetXattr) error {
	acl, err := permission.ParseACL(change.Value)
	if change.Remove {
		acl, err = "", nil
	}
	name, fileType := string(change.Name), inode.Mode&syscall.S_IFMT
	switch {
	case err != nil:
		return err
	case fileType == syscall.S_IFLNK:
		return syscall.EOPNOTSUPP
	case acl == "":
	case name == permission.AccessACLXattr:
		if assignMode(caller, inode, GetModeWithACL(inode, acl)); !acl.IsExtended() {
			acl = ""
		}
	case fileType != syscall.S_IFDIR:
		return syscall.EACCES
	}
	storeACL(inode, name, acl)
	return nil
}
