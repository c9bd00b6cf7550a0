package permission

import (
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// NewCaller returns the checked credentials of a user whose capabilities follow from uid: all for user 0, and none for others.
func NewCaller(uid, gid uint32, groups []uint32) *pb.Credentials {
	caller := &pb.Credentials{Uid: uid, Gid: gid, Groups: groups, IsChecked: true}
	if uid == 0 {
		caller.Capabilities = math.MaxUint64
	}
	return caller
}

// SkipChecks returns caller for a mutation that the mount has checked. Root squash overrides that.
func SkipChecks(caller *pb.Credentials) *pb.Credentials {
	unchecked := caller.CloneVT()
	if unchecked != nil {
		unchecked.IsChecked = false
	}
	return unchecked
}

// HasCapability reports whether caller has capability, a CAP_ constant, for all inodes.
func HasCapability(caller *pb.Credentials, capability int) bool {
	if !caller.GetIsChecked() {
		return caller.GetUid() == 0
	}
	return caller.Capabilities&(1<<capability) != 0 && caller.UserNamespace == nil
}

// HasCapabilityFor reports whether caller has capability for an inode with uid and gid.
func HasCapabilityFor(caller *pb.Credentials, capability int, uid, gid uint32) bool {
	if namespace := caller.GetUserNamespace(); namespace != nil {
		return caller.Capabilities&(1<<capability) != 0 && isMapped(namespace.Uids, uid) && isMapped(namespace.Gids, gid)
	}
	return HasCapability(caller, capability)
}

func isMapped(ranges []*pb.IDRange, id uint32) bool {
	return slices.ContainsFunc(ranges, func(mapped *pb.IDRange) bool { return id-mapped.GetFirst() < mapped.GetCount() })
}

// HasOwnerRights reports whether caller may act as the user of an inode with uid and gid.
func HasOwnerRights(caller *pb.Credentials, uid, gid uint32) bool {
	return caller.GetUid() == uid || HasCapabilityFor(caller, unix.CAP_FOWNER, uid, gid)
}

// MaySetGID reports whether caller may give the set-group-ID bit to an inode with uid and gid.
func MaySetGID(caller *pb.Credentials, uid, gid uint32) bool {
	return HasCapabilityFor(caller, unix.CAP_FSETID, uid, gid) || IsMember(caller, gid)
}

// NeedsOwnedChild reports whether the sticky bit lets caller remove from a directory with mode and uid only
// the children for which it HasOwnerRights.
func NeedsOwnedChild(caller *pb.Credentials, mode, uid uint32) bool {
	return mode&unix.S_ISVTX != 0 && caller.GetUid() != uid && !HasCapability(caller, unix.CAP_FOWNER)
}
