// Package permission evaluates POSIX permission bits, for callers that the kernel has not checked.
package permission

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/pb"
)

// Access is a set of the operations that permission bits control.
type Access uint32

// The values are those of access(2).
const (
	Search Access = 1 << iota
	Write
	Read
)

// IsGranted reports whether caller has all of access to an inode with the given mode, uid and gid.
// User 0 has every access.
func IsGranted(caller *pb.Credentials, access Access, mode, uid, gid uint32) bool {
	switch {
	case caller.GetUid() == 0:
		return true
	case caller.Uid == uid:
		mode >>= 6
	case caller.Gid == gid || slices.Contains(caller.Groups, gid):
		mode >>= 3
	}
	return Access(mode)&access == access
}
