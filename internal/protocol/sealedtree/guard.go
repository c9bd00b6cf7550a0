package sealedtree

import (
	"cmp"
	"fmt"
	"math/bits"
	"path"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// groupShift is the position of the group's bits in a mode.
const groupShift = 3

const readAndSearch = permission.Read | permission.Search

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

// readDirectoryPath is ScheduleCluster.ReadDirectory followed by readPath.
func readDirectoryPath(cluster ScheduleCluster, id uint64, listsEntries bool) (path []*pb.Inode, entries []*pb.Entry, err error) {
	directory, entries, err := cluster.ReadDirectory(id, listsEntries)
	if err == nil {
		path, err = readPath(cluster, directory)
	}
	if err != nil {
		return nil, nil, err
	}
	return path, entries, nil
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

// findDirectory returns nil if path lacks id.
func findDirectory(path []*pb.Inode, id uint64) *pb.Inode {
	if index := slices.IndexFunc(path, func(directory *pb.Inode) bool { return directory.Id == id }); index >= 0 {
		return path[index]
	}
	return nil
}

// computeGuard returns nil if each user whom top, that of a snapshot, admits in the snapshot directory may also use the source. Otherwise
// it returns the permissions that admit no other user: those of one group that passes all directories, and those of an owner. That is
// caller, who passes them, unless the source's owner is known to.
//
// The permission bits for the owner of a directory are ignored, since that user can change them.
func computeGuard(caller *pb.Credentials, top *pb.Inode, sourcePath, targetPath []*pb.Inode) *pb.AccessGuard {
	source := sourcePath[0]
	restrictive := slices.DeleteFunc(slices.Clone(sourcePath[1:]), func(ancestor *pb.Inode) bool {
		return findDirectory(targetPath, ancestor.Id) != nil || getLeastAccess(ancestor, nil)&permission.Search != 0
	})
	if len(restrictive) == 0 && admitsSameUsers(source, top) {
		return nil
	}
	getAccess := func(gid *uint32) uint32 {
		if slices.ContainsFunc(restrictive, func(ancestor *pb.Inode) bool { return getLeastAccess(ancestor, gid)&permission.Search == 0 }) {
			return 0
		}
		return uint32(getLeastAccess(top, gid) & getLeastAccess(source, gid))
	}
	guard := &pb.AccessGuard{Uid: caller.Uid, Gid: top.Gid}
	if len(restrictive) == 0 && source.Uid == top.Uid {
		guard.Uid = top.Uid
	}
	for _, directory := range append(restrictive, source) {
		if bits.OnesCount32(getAccess(&directory.Gid)) > bits.OnesCount32(getAccess(&guard.Gid)) {
			guard.Gid = directory.Gid
		}
	}
	guard.Mode = ownerAccess | getAccess(&guard.Gid)<<groupShift | getAccess(nil)
	if guard.Mode == top.Mode&0o777 && guard.Uid == top.Uid && guard.Gid == top.Gid && permission.FindACL(top, permission.AccessACLXattr) == "" {
		return nil
	}
	return guard
}

// computeCaptureGuard is computeGuard for a tree that was read between two readings of its paths. If a directory may have been private
// only in between, it admits caller alone.
func computeCaptureGuard(caller *pb.Credentials, top *pb.Inode, before, after policyPaths) (guard *pb.AccessGuard) {
	if slices.ContainsFunc(after.sourcePath, func(directory *pb.Inode) bool {
		earlier := findDirectory(before.sourcePath, directory.Id)
		return earlier != nil && earlier.ExposureTimeNs != directory.ExposureTimeNs && findDirectory(after.targetPath, directory.Id) == nil
	}) {
		return &pb.AccessGuard{Mode: ownerAccess, Uid: caller.Uid, Gid: top.Gid}
	}
	top = copyAttributes(top).CloneVT()
	for _, paths := range []policyPaths{before, after} {
		guard = cmp.Or(computeGuard(caller, top, paths.sourcePath, paths.targetPath), guard)
		state.ApplyGuard(top, guard)
	}
	return guard
}

// admitsSameUsers reports whether each user who may list or search top is certain to have that access to source.
func admitsSameUsers(source, top *pb.Inode) bool {
	if getLeastAccess(source, nil)&readAndSearch == readAndSearch {
		return true
	}
	sourceAccess, topAccess := listClassAccess(source), listClassAccess(top)
	var greatestAccess permission.Access
	for class, access := range topAccess {
		if granted, isListed := sourceAccess[class]; !isListed || access&^granted != 0 {
			return false
		}
		greatestAccess |= access
	}
	for class, granted := range sourceAccess { // A new entry can take a user out of any class.
		if _, isListed := topAccess[class]; !isListed && greatestAccess&^granted != 0 {
			return false
		}
	}
	return source.Uid == top.Uid && source.Gid == top.Gid
}

// listClassAccess returns the read and search access to inode of each class of users but its owner. The keys have no Access.
func listClassAccess(inode *pb.Inode) map[permission.ACLEntry]permission.Access {
	mask := permission.Access(inode.Mode>>groupShift) & readAndSearch
	accessByClass := map[permission.ACLEntry]permission.Access{{Tag: permission.TagOwningGroup}: mask, {Tag: permission.TagOther}: permission.Access(inode.Mode) & readAndSearch}
	if inode.Mode&syscall.S_IRWXG == 0 { // Linux then ignores the ACL.
		return accessByClass
	}
	for entry := range permission.FindACL(inode, permission.AccessACLXattr).ListEntries() {
		if entry.Tag == permission.TagOwningGroup {
			accessByClass[permission.ACLEntry{Tag: entry.Tag}] = entry.Access & mask
		} else if entry.Tag&(permission.TagUser|permission.TagGroup) != 0 {
			accessByClass[permission.ACLEntry{Tag: entry.Tag, ID: entry.ID}] = entry.Access & mask
		}
	}
	return accessByClass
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

// restrictSnapshots makes each snapshot exclude the users whom the tree excludes now. It starts with the newest.
func (step *scheduleStep) restrictSnapshots() error {
	findGuard := func(snapshot *scheduledSnapshot) *pb.AccessGuard {
		return computeGuard(step.caller, snapshot.top, step.sourcePath, step.targetPath)
	}
	exposed := slices.DeleteFunc(slices.Concat(step.inherited, step.own), func(snapshot *scheduledSnapshot) bool { return findGuard(snapshot) == nil })
	if len(exposed) == 0 || !step.cluster.IsFormatActive(format.Version5) {
		return nil
	}
	slices.Reverse(exposed)
	return step.cluster.RunAll(len(exposed), maxConcurrentBatches, func(index int) error {
		// The required version keeps this from undoing the guard of another schedule.
		snapshot := exposed[index]
		err := snapshot.inspectSeal(step.cluster)
		if guard := findGuard(snapshot); err == nil && guard != nil {
			change := &pb.Operation{Fragment: snapshot.root, RequiredVersion: snapshot.version, Kind: &pb.Operation_SetGuard{SetGuard: guard}}
			if _, err = step.cluster.Mutate(&pb.Mutation{Credentials: step.caller, Kind: &pb.Mutation_Update{Update: change}}); err == nil {
				state.ApplyGuard(snapshot.top, guard)
			}
		}
		if err != nil {
			return fmt.Errorf("restrict the permissions of %q: %w", snapshot.seal.Scheduled.Name, err)
		}
		return nil
	})
}
