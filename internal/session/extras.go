package session

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

const (
	// maxExtraBytes bounds what one miss brings besides its own fragment: 16 ms of a 1 Gbit/s link.
	maxExtraBytes = 2 << 20
	// maxPendingExtraBytes bounds that for all requests in flight on a Connection. Heartbeats and probes
	// queue behind the replies, so more than a second of them could get a live mount refused or fenced.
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

// buildReadLocked returns the request for a miss. The first miss of a directory brings its files,
// and repeated misses of its files bring the siblings that follow them by name.
func (shard *shard) buildReadLocked(id uint64, query Query, now clock.Instant) *pb.Read {
	read := &pb.Read{
		Name: []byte(query.Name), List: query.List, Content: query.Content, Uncached: query.Uncached,
		KnownDataVersion: shard.cache.GetKnownDataVersion(id),
	}
	if query.IsExact || query.Uncached {
		return read
	}
	maxBudget := min(maxExtraBytes, shard.session.cacheBytes/extraCacheDivisor)
	// Content takes most of the time of a walk. A wrong guess must not cost a round trip to another site.
	isMetadataOnly := shard.session.isReadingOnlyMetadata(now)
	if isMetadataOnly && fragment.GetHome(id) == shard.session.address.Site {
		read.MaxExtraContent = 1 // 0 means no limit.
	}
	retained, _ := shard.cache.GetRetained(id)
	if fragment.IsDirectory(id) {
		if retained == nil {
			read.ExtraBytes = uint32(maxBudget)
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
	start, _ := searchEntries(entries, link.Name)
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
