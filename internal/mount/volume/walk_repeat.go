package volume

import (
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxPassCount ends the walk of a subtree whose directories keep changing, as those of a running render do.
const maxPassCount = 8

// repeatPasses calls runPass, which calls visitAll once, until two passes in a row have listed the same versions of the same
// directories. Those listings were all current between the two, so no rename has hidden a fragment. Each fragment is visited once.
//
// After maxPassCount passes, only a fragment that was renamed past the walk in each of them is missed.
func (walk *walk) repeatPasses(runPass func() error) error {
	walk.visited = map[uint64]bool{}
	for range maxPassCount {
		previousVersions := walk.listedVersions
		walk.listedVersions = map[uint64]uint64{}
		if err := runPass(); err != nil || maps.Equal(walk.listedVersions, previousVersions) {
			return err
		}
	}
	return nil
}

// recordListing returns the entries of listing, without the files that an earlier pass has visited.
func (walk *walk) recordListing(listing session.View) []*pb.Entry {
	walk.mutex.Lock()
	defer walk.mutex.Unlock()
	if walk.listedVersions == nil {
		return listing.Entries
	}
	walk.listedVersions[listing.Inode.Id] = listing.Inode.DataVersion
	return slices.DeleteFunc(slices.Clone(listing.Entries), func(entry *pb.Entry) bool {
		return walk.visited[entry.Child] && !fragment.IsDirectory(entry.Child)
	})
}
