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
			if mayBeScheduled(entry) {
				roots = append(roots, entry)
			}
		}
		if len(roots) > previousCount {
			directories = append(directories, node)
		}
	}
	isOmitted := map[uint64]bool{}
	err := build.cluster.RunAll(len(roots), maxConcurrentBatches, func(index int) error {
		// An unreachable one must not stop the snapshots of a tree that has left its site, so its name has to suffice.
		inode, _, err := inspectRoot(build.cluster, roots[index].Child)
		if err != nil && !errors.Is(err, syscall.ESTALE) && !errors.Is(err, syscall.EHOSTUNREACH) {
			return err
		}
		build.mutex.Lock()
		defer build.mutex.Unlock()
		isOmitted[roots[index].Child] = err != nil || bytes.Equal(inode.Seal.Scheduled.GetName(), roots[index].Name)
		return nil
	})
	for _, directory := range directories {
		removeEntries(directory, func(entry *pb.Entry) bool { return isOmitted[entry.Child] })
	}
	return err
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
