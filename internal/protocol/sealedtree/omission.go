package sealedtree

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// StagingPrefix and digits form the name of a directory in which a restore prepares its files.
const StagingPrefix = ".roamfs-restore-"

// StagingXattr marks such a directory, so that the trash can tell it from a user's directory of that name.
const StagingXattr = "user.roamfs.staging"

// IsRemovedStagingDirectory reports whether entry is that of a directory which a restore has created for itself.
func IsRemovedStagingDirectory(entry *pb.TrashEntry) bool {
	return hasStagingMark(entry.Inode) && hasStagingName(&pb.Entry{Name: entry.Link.Name, Child: entry.Inode.Id})
}

// isStagingDirectory selects what no snapshot contains. A restore of that snapshot would bring back the unfinished work of another.
// The name must suffice for a directory that the caller may not read, as that of another user's restore.
func (build *builder) isStagingDirectory(entry *pb.Entry) bool {
	captured := build.captured[entry.Child]
	return hasStagingName(entry) && captured != nil && (captured.node == nil || hasStagingMark(captured.node.Inode))
}

func hasStagingMark(inode *pb.Inode) bool {
	return slices.ContainsFunc(inode.Xattrs, func(xattr *pb.Xattr) bool { return string(xattr.Name) == StagingXattr })
}

func hasStagingName(entry *pb.Entry) bool {
	digits, hasPrefix := bytes.CutPrefix(entry.Name, []byte(StagingPrefix))
	return hasPrefix && fragment.IsDirectory(entry.Child) && len(digits) > 0 && len(bytes.Trim(digits, "0123456789")) == 0
}

// omitScheduledSnapshots removes the scheduled snapshots from the captured source of another one. A show would otherwise contain
// each of its shots a hundred times, and a tree that contains its own snapshots would double with each. One that a user has renamed stays.
func (build *builder) omitScheduledSnapshots() error {
	var directories []*pb.SealedNode
	var roots []*pb.Entry
	for _, id := range slices.Sorted(maps.Keys(build.captured)) {
		node, previousCount := build.captured[id].node, len(roots)
		for _, entry := range node.GetEntries() {
			if fragment.MayBeScheduled(entry.Name, entry.Child) {
				roots = append(roots, entry)
			}
		}
		if len(roots) > previousCount {
			directories = append(directories, node)
		}
	}
	isOmitted := map[uint64]bool{}
	err := build.cluster.RunAll(len(roots), maxConcurrentBatches, func(index int) error {
		isScheduled, err := build.isScheduledSnapshot(roots[index])
		build.mutex.Lock()
		defer build.mutex.Unlock()
		isOmitted[roots[index].Child] = isScheduled
		return err
	})
	for _, directory := range directories {
		removeEntries(directory, func(entry *pb.Entry) bool { return isOmitted[entry.Child] })
	}
	return err
}

// isScheduledSnapshot also accepts a tree that has been removed. It leaves an unreachable one that may be a user's to the walk, which lists it.
func (build *builder) isScheduledSnapshot(entry *pb.Entry) (bool, error) {
	inode, _, err := inspectRoot(build.cluster, entry.Child)
	if errors.Is(err, syscall.EHOSTUNREACH) {
		// Without omissions, it would stop the snapshots of a tree that has left its site, so its name has to suffice.
		if policy := build.options.omissions; policy == nil || policy.isPresumedScheduled(entry) {
			return true, nil
		}
		tree, err := build.cluster.LoadTree(entry.Child) // A copy may supply it.
		return err == nil && bytes.Equal(tree.Root.Seal.Scheduled.GetName(), entry.Name), nil
	}
	if errors.Is(err, syscall.ESTALE) {
		return true, nil
	}
	return bytes.Equal(inode.GetSeal().GetScheduled().GetName(), entry.Name), err
}

// removeEntries removes the entries of directory that isRemoved selects, and corrects its counts.
func removeEntries(directory *pb.SealedNode, isRemoved func(*pb.Entry) bool) {
	directory.Entries = slices.DeleteFunc(directory.Entries, func(entry *pb.Entry) bool {
		isEntryRemoved := isRemoved(entry)
		if isEntryRemoved && fragment.IsDirectory(entry.Child) {
			directory.Inode.SubdirectoryCount--
		}
		return isEntryRemoved
	})
	directory.Inode.EntryCount = uint64(len(directory.Entries))
}
