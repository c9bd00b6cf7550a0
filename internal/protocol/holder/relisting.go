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

// isFollowedBy reports whether a call of thread at now continues the listing.
func (listing *listingRecord) isFollowedBy(thread uint32, now clock.Instant) bool {
	return thread == listing.thread && now.Sub(listing.listedAt) < ListingUseTimeout
}

// containsFile reports whether inode, which may be nil, is a file of the listed directory.
func (listing *listingRecord) containsFile(inode *pb.Inode) bool {
	return !fragment.IsDirectory(inode.GetId()) &&
		slices.ContainsFunc(inode.GetLinks(), func(link *pb.ParentLink) bool { return link.Directory == listing.directory })
}

// recordCachedStat records that a lease has answered thread's read of inode, which may be nil.
func (listing *listingRecord) recordCachedStat(inode *pb.Inode, thread uint32, now clock.Instant) {
	listing.hasStats = listing.hasStats || listing.isFollowedBy(thread, now) && listing.containsFile(inode)
}

// predictStats makes read, which is for a miss of id by thread, bring the attributes that "ls -l" will need next. retained is the
// last known inode of id, or nil.
func (listing *listingRecord) predictStats(read *pb.Read, id uint64, thread uint32, retained *pb.Inode, now clock.Instant) {
	followsListing := listing.isFollowedBy(thread, now)
	if fragment.IsDirectory(id) {
		read.LeasesPath = read.IsWalk && id == listing.directory
		isRelisting := id == listing.directory && now.Sub(listing.listedAt) < relistingTimeout
		listing.hasStats = listing.hasStats || isRelisting && followsListing && len(read.Name) > 0
		if read.BringsAttributes = isRelisting && !read.IsWalk; isRelisting && listing.hasStats {
			read.ListedDirectory = id
		}
		return
	}
	// The owner checks the parent of an unknown file. The prefetcher brings the files of a first listing.
	if !read.Content && followsListing && (listing.containsFile(retained) || retained == nil && listing.isRepeated) {
		listing.hasStats, read.ListedDirectory = true, listing.directory
	}
}
