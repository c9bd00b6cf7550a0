package volume

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/session"
)

const (
	// Loading one directory ahead costs directoryCost of credit, which first opens and listings earn.
	directoryCost   = 16
	firstOpenCredit = 1
	listingCredit   = 2 * directoryCost
	// maxAheadCount limits the directories that one miss loads ahead.
	maxAheadCount = 16
	// maxAheadScan limits the entries that one search for them examines.
	maxAheadScan = 16 << 10
	// walkTimeout is the longest time between two misses of one walk.
	walkTimeout = 500 * time.Millisecond
	// A site probably has the directories of another site if no read has needed that for siteWarmDelay.
	siteWarmDelay = 10 * time.Second
	// The first return to a directory earns returnCredit, for a miss within maxScatterGap of the previous one.
	returnCredit  = 8 * directoryCost
	maxScatterGap = 20 * time.Millisecond
	// scatterWarmDelay is siteWarmDelay for such frequent misses.
	scatterWarmDelay = 50 * time.Millisecond
)

// directoryAhead loads the directories that a walk will probably enter next from the site into the
// mount; package prefetch brings them to the site. A walk is a series of misses of directories, with many
// opens, listings or returns to known directories between them. Only a miss loads anything, and only below the common ancestor of
// that miss and the previous one. journal/direct-reads.md has the measurements.
type directoryAhead struct {
	credit, scatterCredit atomic.Int32
	// lastDirectory is that of the last first open, or 0 after a miss of a directory.
	lastDirectory atomic.Uint64
	// mutex is held while directories are loaded, and guards the other fields.
	mutex        sync.Mutex
	lastMiss     uint64
	lastMissTime clock.Instant
	// loadedEntryCount sums the entries of the directories that this walk has loaded ahead.
	loadedEntryCount atomic.Uint64
}

// addCredit rarely writes once the credit is full, so that concurrent opens share the cache line.
func (ahead *directoryAhead) addCredit(amount int32) {
	if ahead.credit.Load() < maxAheadCount*directoryCost {
		ahead.credit.Add(amount)
	}
}

// recordFirstOpen earns credit for the first open of a file in directory. Scattered opens return to a
// directory of the mount about as often as they would use one that is loaded ahead, so they earn nothing
// in a tree of which they use only a small share. See journal/prefetch.md.
func (volume *Volume) recordFirstOpen(directory uint64) {
	ahead := &volume.ahead
	ahead.addCredit(firstOpenCredit)
	if previous := ahead.lastDirectory.Swap(directory); previous != 0 && previous != directory && !volume.usage.markOpened(directory) {
		ahead.scatterCredit.Add(returnCredit)
	}
}

// takeAheadCount needs ahead.mutex. It returns the number of directories that a miss may load, and resets the credit.
func (volume *Volume) takeAheadCount(isRemote bool, now clock.Instant) int {
	ahead := &volume.ahead
	credit, scatterCredit, gap := ahead.credit.Swap(0), ahead.scatterCredit.Swap(0), now.Sub(ahead.lastMissTime)
	if gap >= walkTimeout {
		ahead.loadedEntryCount.Store(0)
		return 0
	}
	if isRemote && !volume.isSiteWarm(now, siteWarmDelay) {
		credit = 0
	}
	isCacheFull := ahead.loadedEntryCount.Load() >= uint64(volume.config.MetadataCacheBytes/cacheBytesPerRecentFile)
	if gap > maxScatterGap || isCacheFull || isRemote && !volume.isSiteWarm(now, scatterWarmDelay) {
		scatterCredit = 0
	}
	return min(int(credit+scatterCredit)/directoryCost, maxAheadCount)
}

// recordDirectoryMiss follows a lookup that waited for missed, a directory. It never blocks.
func (volume *Volume) recordDirectoryMiss(missed session.View) {
	ahead, directory, now := &volume.ahead, missed.Inode.Id, clock.Now()
	if ahead.lastDirectory.Store(0); !ahead.mutex.TryLock() {
		return
	}
	previous, count := ahead.lastMiss, volume.takeAheadCount(volume.isRemote(missed), now)
	if ahead.lastMiss, ahead.lastMissTime = directory, now; count <= 0 {
		ahead.mutex.Unlock()
		return
	}
	go func() {
		defer ahead.mutex.Unlock()
		volume.loadDirectoriesAhead(volume.listAncestorsUntilCommon(directory, previous), count)
	}()
}

func (volume *Volume) isSiteWarm(now clock.Instant, delay time.Duration) bool {
	lastRemoteFetch := volume.session.GetLastRemoteFetch()
	return lastRemoteFetch == 0 || now.Sub(lastRemoteFetch) > delay
}

// listKnownAncestors returns directory and its known ancestors below the root, nearest first.
func (volume *Volume) listKnownAncestors(directory uint64) (ancestors []uint64) {
	for directory != 0 && directory != fragment.RootID && len(ancestors) < session.MaxPathDepth {
		ancestors = append(ancestors, directory)
		directory = prefetchSource{volume}.GetParent(directory)
	}
	return ancestors
}

// listAncestorsUntilCommon cuts the ancestors of directory after the first that other has too. It
// returns nil if that is the root.
func (volume *Volume) listAncestorsUntilCommon(directory, other uint64) []uint64 {
	ancestors, others := volume.listKnownAncestors(directory), volume.listKnownAncestors(other)
	return ancestors[:slices.IndexFunc(ancestors, func(id uint64) bool { return slices.Contains(others, id) })+1]
}

// loadDirectoriesAhead loads up to count directories below scopes, concurrently for each level. It
// stops once the site had to ask another site, or a directory came without a lease. A failure is
// reported by the lookup that needs the directory.
func (volume *Volume) loadDirectoriesAhead(scopes []uint64, count int) {
	var mustStop atomic.Bool
	for start := clock.Now(); count > 0 && !mustStop.Load() && volume.session.GetLastRemoteFetch() < start; {
		search := directorySearch{session: volume.session, maxCount: count}
		for index, scope := range scopes {
			search.visitDirectory(scope, scopes[max(index-1, 0)])
		}
		if len(search.found) == 0 {
			return
		}
		var group sync.WaitGroup
		for _, directory := range search.found {
			group.Go(func() {
				view, _, err := volume.readAttributes(volume.background, directory, session.Query{})
				if volume.ahead.loadedEntryCount.Add(view.Inode.GetEntryCount()); err != nil || view.Horizon == 0 {
					mustStop.Store(true)
				}
			})
		}
		group.Wait()
		count -= len(search.found)
	}
}

// directorySearch finds directories that the mount does not know in the listings that it has.
type directorySearch struct {
	session             *session.Session
	found               []uint64
	maxCount, scanCount int
}

// visitDirectory searches depth first, except below skipped. It stays among the directories that were
// created at the same site as their parent, because the others probably belong to another site.
func (search *directorySearch) visitDirectory(directory, skipped uint64) {
	listing, _ := search.session.Peek(directory, session.Query{List: true})
	for _, entry := range listing.Entries {
		if search.scanCount++; search.scanCount > maxAheadScan || len(search.found) == search.maxCount {
			return
		}
		if !fragment.IsDirectory(entry.Child) || entry.Child == skipped || fragment.GetHome(entry.Child) != fragment.GetHome(directory) {
			continue
		}
		if known, ownerSite := search.session.GetRetained(entry.Child); known == nil {
			search.found = append(search.found, entry.Child)
		} else if known.SubdirectoryCount > 0 && ownerSite == listing.OwnerSite {
			search.visitDirectory(entry.Child, 0)
		}
	}
}
