// Package permission evaluates POSIX permission bits, for callers that the kernel has not checked.
package permission

import (
	"cmp"
	"slices"
	"syscall"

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

// SquashRoot returns caller without user and group 0. Absent credentials are those of root.
func SquashRoot(caller *pb.Credentials) *pb.Credentials {
	return &pb.Credentials{
		Uid: cmp.Or(caller.GetUid(), NobodyID), Gid: cmp.Or(caller.GetGid(), NobodyID),
		Groups:     slices.DeleteFunc(slices.Clone(caller.GetGroups()), func(group uint32) bool { return group == 0 }),
		IsSquashed: true, Owned: caller.GetOwned(),
	}
}

// IsMember reports whether gid is the primary or a supplementary group of caller.
func IsMember(caller *pb.Credentials, gid uint32) bool {
	return caller.Gid == gid || slices.Contains(caller.Groups, gid)
}

// IsGivenAway reports whether change is a chown that needs root: to a user other than uid, or from
// gid to a group that caller is not in.
func IsGivenAway(caller *pb.Credentials, change *pb.SetAttributes, uid, gid uint32) bool {
	return change.Uid != nil && *change.Uid != uid || change.Gid != nil && *change.Gid != gid && !IsMember(caller, *change.Gid)
}

// IsGranted reports whether caller has all of access to an inode with the given mode, uid and gid.
// User 0 has every access.
func IsGranted(caller *pb.Credentials, access Access, mode, uid, gid uint32) bool {
	switch {
	case caller.GetUid() == 0:
		return true
	case caller.Uid == uid:
		mode >>= 6
	case IsMember(caller, gid):
		mode >>= 3
	}
	return Access(mode)&access == access
}

// CheckAccess returns EACCES unless IsGranted.
func CheckAccess(caller *pb.Credentials, access Access, mode, uid, gid uint32) error {
	if !IsGranted(caller, access, mode, uid, gid) {
		return syscall.EACCES
	}
	return nil
}

// NewSubtreeCheck returns the check that an operation on a subtree makes for each inode: caller needs
// access to it, and must be able to list a directory. The owner passes, since it could change the mode.
// It returns nil for user 0, who needs no check.
func NewSubtreeCheck(caller *pb.Credentials, access Access) func(mode, uid, gid uint32) error {
	if caller.GetUid() == 0 {
		return nil
	}
	return func(mode, uid, gid uint32) error {
		switch {
		case uid == caller.GetUid():
			return nil
		case mode&syscall.S_IFMT == syscall.S_IFDIR:
			return CheckAccess(caller, access|Read|Search, mode, uid, gid)
		}
		return CheckAccess(caller, access, mode, uid, gid)
	}
}
