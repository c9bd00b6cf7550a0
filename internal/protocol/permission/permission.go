// Package permission evaluates POSIX permission bits, POSIX ACLs and Linux's capabilities.
package permission

import (
	"cmp"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Access is a set of the operations that permission bits control.
type Access uint32

// The values are those of access(2).
const (
	Search Access = 1 << iota
	Write
	Read
)

// MaxGroupCount is NGROUPS_MAX.
const MaxGroupCount = 1 << 16

// NobodyID replaces user and group 0 under root squash.
const NobodyID = 65534

// SquashRoot returns caller without user 0, group 0 and capabilities. Absent credentials are those of root.
func SquashRoot(caller *pb.Credentials) *pb.Credentials {
	return &pb.Credentials{
		Uid: cmp.Or(caller.GetUid(), NobodyID), Gid: cmp.Or(caller.GetGid(), NobodyID),
		Groups:     slices.DeleteFunc(slices.Clone(caller.GetGroups()), func(group uint32) bool { return group == 0 }),
		IsSquashed: true, IsChecked: true, Owned: caller.GetOwned(), Process: caller.GetProcess(), LockedFile: caller.GetLockedFile(), Umask: caller.GetUmask(),
		HasUnknownGroups: caller.GetHasUnknownGroups() && caller.Uid != 0, // The kernel checks no group of root.
	}
}

// IsMember reports whether gid is the primary or a supplementary group of caller.
func IsMember(caller *pb.Credentials, gid uint32) bool {
	return caller.GetGid() == gid || slices.Contains(caller.GetGroups(), gid)
}

// mayBeUnknownMember reports whether gid may be among the groups of caller that only its kernel knows.
func mayBeUnknownMember(caller *pb.Credentials, gid uint32) bool {
	return caller.GetHasUnknownGroups() && (gid != 0 || !caller.IsSquashed)
}

// IsGivenAway reports whether change is a chown that needs root: to a user other than uid, or from
// gid to a group that caller is not in.
func IsGivenAway(caller *pb.Credentials, change *pb.SetAttributes, uid, gid uint32) bool {
	return change.Uid != nil && *change.Uid != uid ||
		change.Gid != nil && *change.Gid != gid && !IsMember(caller, *change.Gid) && !mayBeUnknownMember(caller, *change.Gid)
}

// IsGranted reports whether caller has all of access to inode.
// Only the kernel checks that a file which a privileged caller executes has an execute bit.
func IsGranted(caller *pb.Credentials, access Access, inode Attributes) bool {
	isReading := access == Read || inode.Mode&syscall.S_IFMT == syscall.S_IFDIR && access&Write == 0
	switch {
	case HasCapabilityFor(caller, unix.CAP_DAC_OVERRIDE, inode.UID, inode.GID),
		isReading && HasCapabilityFor(caller, unix.CAP_DAC_READ_SEARCH, inode.UID, inode.GID):
		return true
	case caller.Uid == inode.UID:
		return inode.hasAccess(userShift, access)
	}
	return inode.isGrantedToNonOwner(caller, access)
}

// CheckAccess returns EACCES unless IsGranted.
func CheckAccess(caller *pb.Credentials, access Access, inode Attributes) error {
	if !IsGranted(caller, access, inode) {
		return syscall.EACCES
	}
	return nil
}

// NewSubtreeCheck returns the check that an operation on a subtree makes for each inode: caller needs
// access to it, and must be able to list a directory. The owner passes, since it could change the mode.
// It returns nil for a caller who has every access.
func NewSubtreeCheck(caller *pb.Credentials, access Access) func(Attributes) error {
	if HasCapability(caller, unix.CAP_DAC_OVERRIDE) {
		return nil
	}
	return func(inode Attributes) error {
		switch {
		case inode.UID == caller.GetUid():
			return nil
		case inode.Mode&syscall.S_IFMT == syscall.S_IFDIR:
			return CheckAccess(caller, access|Read|Search, inode)
		}
		return CheckAccess(caller, access, inode)
	}
}
