package volume

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ls -l asks for the files of a listing one by one. The prefetcher brings those of a new directory, but not
// the ones that have changed or appeared since. See journal/path-leases.md.

// maxRefreshedCount bounds the files that one miss after a listing loads.
const maxRefreshedCount = 1024

// recentListing is the mount's latest listing.
type recentListing struct {
	directory uint64
	entries   []*pb.Entry
	listedAt  clock.Instant
	// isRepeated states that the previous listing was of the same directory.
	isRepeated  bool
	isRefreshed atomic.Bool
}

func (volume *Volume) recordRecentListing(directory uint64, entries []*pb.Entry) {
	previous := volume.recentListing.Load()
	volume.recentListing.Store(&recentListing{
		directory: directory, entries: entries, listedAt: clock.Now(), isRepeated: previous != nil && previous.directory == directory,
	})
}

// refreshListedFiles follows a stat of child. If that waited for another site just after
// a listing, it loads the attributes of the other files that would. It waits for them at most twice as long.
func (volume *Volume) refreshListedFiles(child session.View) {
	if child.MissedAt == 0 || child.OwnerSite == volume.GetSite() || fragment.IsDirectory(child.Inode.Id) {
		return
	}
	listing := volume.recentListing.Load()
	if listing == nil || child.MissedAt.Sub(listing.listedAt) > holder.ListingUseTimeout ||
		!slices.ContainsFunc(child.Inode.Links, func(link *pb.ParentLink) bool { return link.Directory == listing.directory }) || listing.isRefreshed.Swap(true) {
		return
	}
	ctx, finish := context.WithTimeout(volume.background, 2*clock.Now().Sub(child.MissedAt))
	go func() {
		defer finish()
		load := new(pb.Load)
		for _, entry := range listing.entries {
			file := entry.Child
			if fragment.IsDirectory(file) || fragment.GetShard(file) != fragment.GetShard(child.Inode.Id) || len(load.Fragments) == maxRefreshedCount {
				continue
			}
			retained, _ := volume.session.GetRetained(file)
			if _, isLeased := volume.session.Peek(file, session.Query{}); !isLeased && (retained != nil || listing.isRepeated) {
				load.Fragments = append(load.Fragments, file)
			}
		}
		_, _ = volume.session.Load(volume.background, load, pb.Class_CLASS_PREFETCH) // Each lookup reports its own failure.
	}()
	<-ctx.Done()
}
