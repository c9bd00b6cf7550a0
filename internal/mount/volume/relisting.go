package volume

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/listing"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ls -l asks for the files of a listing one by one. The prefetcher brings those of a new directory, but not
// the ones that have changed or appeared since, or whose leases were recalled. See journal/remote-listings.md.

const (
	// The first miss after a listing loads up to firstWindowLength files that the mount has seen before. Misses that follow the
	// listing's order then load windowGrowthFactor times as many as the previous one, up to maxWindowLength.
	firstWindowLength  = 1024
	windowGrowthFactor = 8
	maxWindowLength    = 16 * 1024
	// unorderedMissCount misses in any order count as one in the listing's order.
	unorderedMissCount = 4
	// scanTimeout is how long after one miss the next one continues the scan.
	scanTimeout = 10 * time.Second
	// maxConcurrentLoads bounds the requests of one window.
	maxConcurrentLoads = 16
)

// recentListing is the mount's latest listing.
type recentListing struct {
	directory uint64
	entries   []*pb.Entry
	// isRepeated states that the previous listing was of the same directory.
	isRepeated bool

	mutex sync.Mutex
	// deadline ends the scan. lastIndex is the entry of its latest miss, and windowLength the limit of its latest load, or 0.
	deadline                clock.Instant
	lastIndex, windowLength int
	missCount               int
	isLoading               bool
}

func (volume *Volume) recordRecentListing(directory uint64, entries []*pb.Entry) {
	previous := volume.recentListing.Load()
	volume.recentListing.Store(&recentListing{
		directory: directory, entries: entries, deadline: clock.Now().Add(holder.ListingUseTimeout), isRepeated: previous != nil && previous.directory == directory,
	})
}

// findListedEntry returns the entry of name in the latest listing, if the directory has no lease and that of its child proves it, or nil.
func (volume *Volume) findListedEntry(name Name) *pb.Entry {
	recent := volume.recentListing.Load()
	if recent == nil || recent.directory != name.Directory {
		return nil
	}
	if index, isListed := listing.SearchEntries(recent.entries, name.Name); isListed && volume.session.ProvesEntry(name.Directory, recent.entries[index]) {
		return recent.entries[index]
	}
	return nil
}

// findFile returns the index of an entry for file, which may be -1 if that is newer than the listing.
func (recent *recentListing) findFile(file *pb.Inode) (index int, isInDirectory bool) {
	for _, link := range file.Links {
		if link.Directory == recent.directory {
			if index, isListed := listing.SearchEntries(recent.entries, string(link.Name)); isListed {
				return index, true
			}
			isInDirectory = true
		}
	}
	return -1, isInDirectory
}

// listUnleasedFiles returns up to limit files of shard without a lease, from the entry start on and then from the first one.
func (volume *Volume) listUnleasedFiles(entries []*pb.Entry, start int, shard uint32, limit int, needsRetained bool) (files []uint64) {
	for offset := 0; offset < min(len(entries), 4*maxWindowLength) && len(files) < limit; offset++ {
		file := entries[(start+offset)%len(entries)].Child
		if fragment.IsDirectory(file) || fragment.GetShard(file) != shard {
			continue
		}
		if _, isLeased := volume.session.PeekWithoutUse(file, session.Query{}); isLeased {
			continue
		}
		if retained, _ := volume.session.GetRetained(file); retained != nil || !needsRetained {
			files = append(files, file)
		}
	}
	return files
}

// planWindow returns the files to load after a miss of child, if that is part of a scan of the listing. finishLoad must follow a non-empty result.
func (volume *Volume) planWindow(recent *recentListing, child session.View) []uint64 {
	index, isInDirectory := recent.findFile(child.Inode)
	recent.mutex.Lock()
	defer recent.mutex.Unlock()
	if !isInDirectory || child.MissedAt > recent.deadline || recent.isLoading {
		return nil
	}
	isFirst, isRemote, shard := recent.windowLength == 0, child.OwnerSite != volume.GetSite(), fragment.GetShard(child.Inode.Id)
	// The files in between have needed no request, or cannot have a lease.
	isInOrder := !isFirst && index > recent.lastIndex && len(volume.listUnleasedFiles(recent.entries[recent.lastIndex+1:index], 0, shard, 1, false)) == 0
	recent.missCount++
	recent.deadline, recent.lastIndex = clock.Now().Add(scanTimeout), max(index, 0)
	switch {
	case isFirst:
		recent.windowLength = firstWindowLength
		if !isRemote {
			return nil
		}
	case !isInOrder && recent.missCount < unorderedMissCount:
		return nil
	case isRemote:
		recent.windowLength = min(recent.windowLength*windowGrowthFactor, maxWindowLength)
	}
	files := volume.listUnleasedFiles(recent.entries, index+1, shard, recent.windowLength, isFirst && !recent.isRepeated)
	recent.missCount, recent.isLoading = 0, len(files) > 0
	return files
}

func (recent *recentListing) finishLoad() {
	recent.mutex.Lock()
	defer recent.mutex.Unlock()
	recent.isLoading = false
}

// refreshListedFiles follows a stat of child. If that waited for a request during a scan of the latest listing,
// it loads the attributes of the next files that would. It waits for the first of them at most twice as long.
func (volume *Volume) refreshListedFiles(child session.View) {
	recent := volume.recentListing.Load()
	if child.MissedAt == 0 || recent == nil || fragment.IsDirectory(child.Inode.Id) {
		return
	}
	files := volume.planWindow(recent, child)
	if len(files) == 0 {
		return
	}
	ctx, finishFirst := context.WithTimeout(volume.background, 2*clock.Now().Sub(child.MissedAt))
	go func() {
		defer recent.finishLoad()
		var loads errgroup.Group
		loads.SetLimit(maxConcurrentLoads)
		for batch := range slices.Chunk(files, lease.MaxLoadCount) {
			loads.Go(func() error {
				_, _ = volume.session.Load(volume.background, &pb.Load{Fragments: batch}, pb.Class_CLASS_PREFETCH) // Each lookup reports its own failure.
				if batch[0] == files[0] {
					finishFirst()
				}
				return nil
			})
		}
		_ = loads.Wait()
	}()
	<-ctx.Done()
}
