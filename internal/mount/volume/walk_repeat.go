package volume

import (
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxPassCount ends the walk of a subtree whose directories keep changing, as those of a running render do.
const maxPassCount = 8

// errUnstableSubtree is the result of a walk that may have missed a fragment.
var errUnstableSubtree = fmt.Errorf("during each of %d walks, names were moved between the directories of the subtree, linked or removed with their directory, "+
	"so files may have been missed; repeat the command when that has ended: %w", maxPassCount, syscall.EBUSY)

// listedVersion has the versions of a directory in one pass. It is zero if the pass has found its entry, but has not listed it.
type listedVersion struct{ data, relink uint64 }

// repeatPasses calls runPass, which calls visitAll once, until two passes in a row have listed the same versions of the same
// directories, or maxPassCount times. Each fragment is visited once.
//
// A result of nil proves that the walk has visited each fragment that was in the subtree throughout.
func (walk *walk) repeatPasses(runPass func() error) error {
	walk.visited = map[uint64]bool{}
	result := errUnstableSubtree
	for range maxPassCount {
		previousVersions := walk.listedVersions
		walk.listedVersions = map[uint64]listedVersion{}
		if err := runPass(); err != nil {
			return err
		}
		walk.descent = min(walk.descent, pb.Descent_DESCENT_DIRECTORIES) // Only new files are visited from now on.
		if !hasRelink(previousVersions, walk.listedVersions) {
			result = nil
			if maps.Equal(walk.listedVersions, previousVersions) {
				break
			}
		}
	}
	return result
}

// hasRelink reports whether a pb.SetEntry with IsRelink may have been applied between the listings of two passes. If not, each
// path that existed between the passes was listed by the first one, or leads to a fragment that was created since.
func hasRelink(previous, current map[uint64]listedVersion) bool {
	for directory, version := range current {
		if version.data == 0 || version.relink != previous[directory].relink {
			return true
		}
	}
	return false
}

// recordListing returns the entries of listing, without the files that an earlier pass has visited.
func (walk *walk) recordListing(listing session.View) []*pb.Entry {
	walk.mutex.Lock()
	defer walk.mutex.Unlock()
	if walk.listedVersions == nil {
		return listing.Entries
	}
	walk.listedVersions[listing.Inode.Id] = listedVersion{listing.Inode.DataVersion, listing.Inode.RelinkVersion}
	for _, entry := range listing.Entries {
		if fragment.IsDirectory(entry.Child) && !fragment.IsSealed(entry.Child) {
			walk.listedVersions[entry.Child] = listedVersion{}
		}
	}
	return slices.DeleteFunc(slices.Clone(listing.Entries), func(entry *pb.Entry) bool {
		return walk.visited[entry.Child] && !fragment.IsDirectory(entry.Child)
	})
}
