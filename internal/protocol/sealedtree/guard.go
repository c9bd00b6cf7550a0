package sealedtree

import (
	"fmt"
	"path"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// groupShift is the position of the group's bits in a mode.
const groupShift = 3

// readPath returns directory and its ancestors, up to the root. It fails with ESTALE if one of them has no name.
func readPath(cluster ScheduleCluster, directory *pb.Inode) ([]*pb.Inode, error) {
	directories := []*pb.Inode{directory}
	for directory.Id != fragment.RootID {
		if state.IsOrphan(directory) {
			return nil, syscall.ESTALE
		}
		if len(directories) > fragment.MaxAncestorCount {
			return nil, syscall.ENAMETOOLONG
		}
		parent, _, err := cluster.ReadDirectory(directory.Links[0].Directory, false)
		if err != nil {
			return nil, err
		}
		directory, directories = parent, append(directories, parent)
	}
	return directories, nil
}

// formatPath takes a result of readPath.
func formatPath(directories []*pb.Inode) string {
	names := []string{"/"}
	for _, directory := range slices.Backward(directories[:len(directories)-1]) {
		names = append(names, string(directory.Links[0].Name))
	}
	return path.Join(names...)
}

// checkSearchable keeps a policy from reading a tree that was moved out of its user's reach.
func checkSearchable(caller *pb.Credentials, directories []*pb.Inode) error {
	for _, directory := range directories {
		if !permission.IsGranted(caller, permission.Search, permission.GetAttributes(directory)) {
			return fmt.Errorf("user %d may not enter a directory above the tree or its snapshots: %w", caller.Uid, syscall.EACCES)
		}
	}
	return nil
}

// computeGuard returns nil if each user who reaches the snapshot directory also reaches the source. Otherwise the directories above
// the source protect it, and would not protect its snapshot. The guard then admits only caller, who passes them, and a group that passes all of them.
//
// The permission bits for the owner of a directory are ignored, since that user can change them.
func computeGuard(caller *pb.Credentials, sourcePath, targetPath []*pb.Inode) *pb.AccessGuard {
	restrictive := slices.DeleteFunc(slices.Clone(sourcePath[1:]), func(ancestor *pb.Inode) bool {
		isShared := slices.ContainsFunc(targetPath, func(other *pb.Inode) bool { return other.Id == ancestor.Id })
		return isShared || getLeastAccess(ancestor, nil)&permission.Search != 0
	})
	if len(restrictive) == 0 {
		return nil
	}
	guard := &pb.AccessGuard{Mode: ownerAccess, Uid: caller.Uid, Gid: restrictive[0].Gid}
	if !slices.ContainsFunc(restrictive, func(ancestor *pb.Inode) bool { return getLeastAccess(ancestor, &guard.Gid)&permission.Search == 0 }) {
		guard.Mode |= uint32(getLeastAccess(sourcePath[0], &guard.Gid)) << groupShift
	}
	return guard
}

// getLeastAccess returns the access to inode that each member of the group gid has, or without gid each user.
func getLeastAccess(inode *pb.Inode, gid *uint32) permission.Access {
	access, tags := permission.Access(inode.Mode&syscall.S_IRWXG>>groupShift), permission.TagUser|permission.TagOwningGroup
	if gid == nil || *gid != inode.Gid {
		access, tags = access&permission.Access(inode.Mode), tags|permission.TagGroup
	}
	for entry := range permission.FindACL(inode, permission.AccessACLXattr).ListEntries() {
		if entry.Tag&tags != 0 {
			access &= entry.Access
		}
	}
	return access
}

// applyGuard gives top the permissions of guard, which may be nil.
func applyGuard(top *pb.Inode, guard *pb.AccessGuard) {
	if guard == nil {
		return
	}
	top.Mode, top.Uid, top.Gid = top.Mode&syscall.S_IFMT|guard.Mode&0o777, guard.Uid, guard.Gid
	top.Xattrs = slices.DeleteFunc(top.Xattrs, func(xattr *pb.Xattr) bool { return string(xattr.GetName()) == permission.AccessACLXattr })
}
