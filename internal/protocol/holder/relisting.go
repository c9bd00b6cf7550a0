package holder

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// relistingTimeout is how long after a listing a miss of that directory predicts another one.
	relistingTimeout = 10 * time.Second
	// ListingUseTimeout is how long after a listing a miss of one of its files predicts a stat of all of them.
	ListingUseTimeout = time.Second
)

// listingRecord describes the latest listing of a directory in one shard. See journal/remote-listings.md.
type listingRecord struct {
	directory uint64
	thread    uint32
	listedAt  clock.Instant
	// isRepeated states that the previous listing was of the same directory.
	isRepeated bool
	// hasStats states that the thread of this listing, or of one that it repeats, went on to stat a file.
	hasStats bool
}

func (listing *listingRecord) recordListing(directory uint64, thread uint32, now clock.Instant) {
	isRepeated := directory == listing.directory && now.Sub(listing.listedAt) < relistingTimeout
	*listing = listingRecord{directory: directory, thread: thread, listedAt: now, isRepeated: isRepeated, hasStats: isRepeated && listing.hasStats}
}

// predictStats makes read, which is for a miss of id by thread, bring the attributes that "ls -l" will need next. retained is the
// last known inode of id, or nil.
func (listing *listingRecord) predictStats(read *pb.Read, id uint64, thread uint32, retained *pb.Inode, now clock.Instant) {
	age := now.Sub(listing.listedAt)
	followsListing := thread == listing.thread && age < ListingUseTimeout
	if fragment.IsDirectory(id) {
		isRelisting := id == listing.directory && age < relistingTimeout
		listing.hasStats = listing.hasStats || isRelisting && followsListing && len(read.Name) > 0
		if read.BringsAttributes = isRelisting && !read.IsWalk; isRelisting && listing.hasStats {
			read.ListedDirectory = id
		}
		return
	}
	// The owner checks the parent of an unknown file. The prefetcher brings the files of a first listing.
	isListed := slices.ContainsFunc(retained.GetLinks(), func(link *pb.ParentLink) bool { return link.Directory == listing.directory })
	if !read.Content && followsListing && (isListed || retained == nil && listing.isRepeated) {
		listing.hasStats, read.ListedDirectory = true, listing.directory
	}
}
