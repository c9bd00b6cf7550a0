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
)

// directoryAhead loads the directories that a walk will probably enter next from the site into the
// mount; package prefetch brings them to the site. A walk is a series of misses of directories, with many
// opens or with listings between them. Only a miss loads anything, and only below the common ancestor of
// that miss and the previous one. journal/direct-reads.md has the measurements.
type directoryAhead struct {
	credit atomic.Int32
	// mutex is held while directories are loaded, and guards the other fields.
	mutex        sync.Mutex
	lastMiss     uint64
	lastMissTime clock.Instant
}

// addCredit rarely writes once the credit is full, so that concurrent opens share the cache line.
func (ahead *directoryAhead) addCredit(amount int32) {
	if ahead.credit.Load() < maxAheadCount*directoryCost {
		ahead.credit.Add(amount)
	}
}

// recordDirectoryMiss follows a lookup that waited for missed, a directory. It never blocks.
func (volume *Volume) recordDirectoryMiss(missed session.View) {
	ahead, directory, now := &volume.ahead, missed.Inode.Id, clock.Now()
	if !ahead.mutex.TryLock() {
		return
	}
	previous, count := ahead.lastMiss, min(int(ahead.credit.Swap(0))/directoryCost, maxAheadCount)
	isWalk := count > 0 && now.Sub(ahead.lastMissTime) < walkTimeout && (!volume.isRemote(missed) || volume.isSiteWarm(now))
	if ahead.lastMiss, ahead.lastMissTime = directory, now; !isWalk {
		ahead.mutex.Unlock()
		return
	}
	go func() {
		defer ahead.mutex.Unlock()
		volume.loadDirectoriesAhead(volume.listAncestorsUntilCommon(directory, previous), count)
	}()
}

func (volume *Volume) isSiteWarm(now clock.Instant) bool {
	lastRemoteFetch := volume.session.GetLastRemoteFetch()
	return lastRemoteFetch == 0 || now.Sub(lastRemoteFetch) > siteWarmDelay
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
				if view, _, err := volume.readAttributes(volume.background, directory, session.Query{}); err != nil || view.Horizon == 0 {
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
