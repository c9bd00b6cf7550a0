package session

import (
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

const (
	// maxExtraBytes bounds what one miss brings besides its own fragment: 16 ms of a 1 Gbit/s link.
	maxExtraBytes = 2 << 20
	// maxPendingExtraBytes bounds that for all requests in flight on a Connection. Other replies and
	// recalls queue behind them.
	maxPendingExtraBytes = 128 << 20
	// extraCacheDivisor keeps one miss from evicting more than this fraction of a small cache.
	extraCacheDivisor = 64
	// firstSiblingBytes is the budget of the second miss in a row among the files of one directory.
	// Each further miss doubles it.
	firstSiblingBytes = 64 << 10
	// siblingBytes is the budget that justifies asking for one sibling.
	siblingBytes = 4 << 10
	// maxSiblingScan bounds the entries that one miss examines.
	maxSiblingScan = 2048
	// streakTimeout is the longest time between two misses of one streak.
	streakTimeout = time.Second
	// A mount is busy for busyDuration after minBusyMisses misses, each within maxBusyGap of the
	// previous one. Any other mount spends too little time on misses to gain from more extras.
	minBusyMisses = 8
	maxBusyGap    = 20 * time.Millisecond
	busyDuration  = 2 * time.Second
	// entriesPerLookup entries of a listing cost about as much as one request for a name.
	entriesPerLookup = 128
	// cacheBytesPerListedEntry keeps one listing below a quarter of the cache.
	cacheBytesPerListedEntry = 1 << 10
)

// missStreak follows consecutive misses among the files of one directory.
type missStreak struct {
	directory uint64
	lastMiss  clock.Instant
	budget    int
}

// recordMiss returns the budget for siblings. It is 0 for an isolated miss.
func (streak *missStreak) recordMiss(directory uint64, now clock.Instant, maxBudget int) int {
	if directory == streak.directory && now.Sub(streak.lastMiss) < streakTimeout {
		streak.budget = min(max(2*streak.budget, firstSiblingBytes), maxBudget)
	} else {
		streak.directory, streak.budget = directory, 0
	}
	streak.lastMiss = now
	return streak.budget
}

// missRate follows the misses in all shards. Concurrent calls may miscount, which only shifts a guess.
type missRate struct {
	// lastMiss and busyUntil are clock.Instant values.
	lastMiss, busyUntil, missCount atomic.Int64
}

func (rate *missRate) recordMiss(now clock.Instant) {
	if now.Sub(clock.Instant(rate.lastMiss.Swap(int64(now)))) > maxBusyGap {
		rate.missCount.Store(0)
	}
	if rate.missCount.Add(1) >= minBusyMisses {
		rate.busyUntil.Store(int64(now.Add(busyDuration)))
	}
}

func (rate *missRate) isBusy(now clock.Instant) bool { return int64(now) < rate.busyUntil.Load() }

// lookupStreak counts consecutive misses of names in one directory that is too large to come whole.
type lookupStreak struct {
	directory, missCount uint64
}

// recordMiss reports whether the misses have cost as much as the listing of directory would.
func (streak *lookupStreak) recordMiss(directory *pb.Inode) (isListingDue bool) {
	if streak.directory != directory.Id {
		*streak = lookupStreak{directory: directory.Id}
	}
	streak.missCount++
	if isListingDue = streak.missCount*entriesPerLookup >= directory.EntryCount; isListingDue {
		streak.missCount = 0
	}
	return isListingDue
}

// buildReadLocked returns the request for a miss. The first miss of a directory brings its files to the
// site, and to the mount if that is busy. Repeated misses of its names bring its listing,
// and repeated misses of its files the siblings that follow them by name.
func (shard *shard) buildReadLocked(id uint64, query Query, now clock.Instant) *pb.Read {
	read := &pb.Read{
		Name: []byte(query.Name), List: query.List, Content: query.Content, Uncached: query.Uncached,
		KnownDataVersion: shard.cache.GetKnownDataVersion(id), NeedsLease: query.NeedsLease,
		IsWalk: query.IsWalk, IsLocalOnly: query.IsLocalOnly,
	}
	if query.IsExact || query.Uncached {
		return read
	}
	shard.session.missRate.recordMiss(now)
	maxBudget := min(maxExtraBytes, shard.session.cacheBytes/extraCacheDivisor)
	// Content takes most of the time of a walk. A wrong guess must not cost a round trip to another site.
	isMetadataOnly := shard.session.isReadingOnlyMetadata(now)
	if isMetadataOnly && fragment.GetHome(id) == shard.session.address.Site {
		read.MaxExtraContent = 1 // 0 means no limit.
	}
	retained, _ := shard.cache.GetRetained(id)
	if fragment.IsDirectory(id) {
		switch {
		case retained == nil && shard.session.missRate.isBusy(now):
			read.ExtraBytes = uint32(maxBudget)
		case retained == nil:
			read.SiteExtraBytes = uint32(maxBudget)
		case query.Name != "" && shard.fetches.lookups.recordMiss(retained):
			read.MaxListing = uint32(min(2*retained.EntryCount, uint64(shard.session.cacheBytes/cacheBytesPerListedEntry)))
		}
		return read
	}
	read.Content, read.IsContentOptional = true, isMetadataOnly && !query.Content
	link := query.Link
	if links := retained.GetLinks(); link.Directory == 0 && len(links) > 0 {
		link = Link{links[0].Directory, string(links[0].Name)}
	}
	budget := shard.fetches.misses.recordMiss(link.Directory, now, maxBudget)
	if read.Extras = shard.listMissingSiblingsLocked(id, link, budget/siblingBytes, now); len(read.Extras) > 0 {
		read.ExtraBytes = uint32(budget)
	}
	return read
}

// reserveExtras charges the extras of read to extraBudget, or removes them.
func (connection *Connection) reserveExtras(read *pb.Read) {
	if !connection.extraBudget.TryAcquire(int64(read.ExtraBytes)) {
		read.Extras, read.ExtraBytes = nil, 0
	}
}

func (session *Session) isReadingOnlyMetadata(now clock.Instant) bool {
	return now.Sub(clock.Instant(session.lastContentRead.Load())) > streakTimeout
}

// recordContentRead rarely writes, so that concurrent reads share the cache line.
func (session *Session) recordContentRead(now clock.Instant) {
	if now.Sub(clock.Instant(session.lastContentRead.Load())) > streakTimeout/10 {
		session.lastContentRead.Store(int64(now))
	}
}

func (shard *shard) listMissingSiblingsLocked(file uint64, link Link, maxCount int, now clock.Instant) []uint64 {
	if maxCount == 0 {
		return nil
	}
	entries, _ := shard.cache.ListEntries(link.Directory, now)
	start, _ := SearchEntries(entries, link.Name)
	var siblings []uint64
	needsContent := !shard.session.isReadingOnlyMetadata(now)
	for step := 0; step < min(len(entries), maxSiblingScan) && len(siblings) < maxCount; step++ {
		sibling := entries[(start+step)%len(entries)].Child
		if sibling == file || fragment.IsDirectory(sibling) || fragment.GetShard(sibling) != shard.number ||
			shard.fetches.running[fetchKey{id: sibling}] != nil {
			continue
		}
		var view View
		view.Inode, _, view.Horizon = shard.cache.GetKeptInode(sibling, now)
		// A request would replace the lease that a buffering writer relies on.
		if view.Inode.GetWriter() == nil && !shard.completeViewLocked(&view, needsContent) {
			siblings = append(siblings, sibling)
		}
	}
	return siblings
}
