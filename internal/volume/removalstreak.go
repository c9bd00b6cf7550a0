package volume

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/placement"
)

const (
	// maxRemovalGap separates the starts of two removals of one streak. It allows for a few WAN round trips.
	maxRemovalGap = 2 * time.Second
	// leadingFileCount removals in the order of a listing mean that the directory is being emptied.
	leadingFileCount = 3
	// With fewer entries, a round trip for each is as fast as a move.
	minMovedEntryCount = 8
	// maxRemovalRecords bounds removalStreak.records.
	maxRemovalRecords = 1 << 15
)

// removalStreak recognises recursive removals in a mount's listings and removals. A streak is a series
// of removals at most maxRemovalGap apart. It is safe for concurrent use.
type removalStreak struct {
	mutex       sync.Mutex
	start, last clock.Instant
	// removedCount counts the removals of the streak.
	removedCount int
	// hasDirectory and hasRemote state that the streak has removed a directory, and a remote fragment.
	hasDirectory, hasRemote bool
	records                 *simplelru.LRU[uint64, *removalRecord]
}

// removalRecord describes a directory that was listed, or from which an entry was removed.
type removalRecord struct {
	listedAt clock.Instant
	// leadingFiles has the first files of the listing that have not been removed, while no other one has.
	leadingFiles []uint64
	// expectedAt is when the directory was claimed, and lastRmdir when it last lost a subdirectory.
	expectedAt, lastRmdir clock.Instant
	// isWalked states that a removalWalk covers the subdirectories.
	isWalked bool
}

func (streak *removalStreak) getRecordLocked(directory uint64) *removalRecord {
	if streak.records == nil {
		streak.records, _ = simplelru.NewLRU[uint64, *removalRecord](maxRemovalRecords, nil) // It fails only for a size below 1.
	}
	record, found := streak.records.Get(directory)
	if !found {
		record = new(removalRecord)
		streak.records.Add(directory, record)
	}
	return record
}

// recordListing reports whether parent is being removed: the streak has listed it, has removed one of
// its subdirectories, and now lists another. It does so once.
func (streak *removalStreak) recordListing(directory, parent uint64, entries []*pb.Entry, now clock.Instant) (isParentRemoved bool) {
	var leadingFiles []uint64
	for index := 0; index < len(entries) && len(leadingFiles) < leadingFileCount; index++ {
		if child := entries[index].Child; !fragment.IsDirectory(child) {
			leadingFiles = append(leadingFiles, child)
		}
	}
	streak.mutex.Lock()
	defer streak.mutex.Unlock()
	record := streak.getRecordLocked(directory)
	if record.listedAt, record.leadingFiles = now, leadingFiles; !streak.isActiveLocked(now) {
		record.isWalked = false
		return false
	}
	above := streak.getRecordLocked(parent)
	isParentRemoved = streak.hasRemote && !above.isWalked && above.lastRmdir >= streak.start && streak.hasListedLocked(above)
	above.isWalked = above.isWalked || isParentRemoved
	return isParentRemoved
}

// hasListedLocked reports whether record was listed during the streak, or on the way to its first removal.
func (streak *removalStreak) hasListedLocked(record *removalRecord) bool {
	return record.listedAt != 0 && streak.start.Sub(record.listedAt) <= maxRemovalGap
}

// recordRemoval reports whether directory is being emptied: its first files are removed in the order of
// a recent listing, or a streak with a directory has lasted as long as a demand must.
func (streak *removalStreak) recordRemoval(directory, child uint64, isRemote bool, now clock.Instant) (isEmptied bool) {
	streak.mutex.Lock()
	defer streak.mutex.Unlock()
	if !streak.isActiveLocked(now) {
		streak.start, streak.removedCount, streak.hasDirectory, streak.hasRemote = now, 0, false, false
	}
	streak.last, streak.removedCount, streak.hasRemote = now, streak.removedCount+1, streak.hasRemote || isRemote
	record := streak.getRecordLocked(directory)
	switch {
	case fragment.IsDirectory(child):
		streak.hasDirectory, record.lastRmdir = true, now
		return false
	case len(record.leadingFiles) > 0 && record.leadingFiles[0] == child && streak.hasListedLocked(record):
		record.leadingFiles = record.leadingFiles[1:]
		isEmptied = len(record.leadingFiles) == 0
	default:
		record.leadingFiles = nil
	}
	return isEmptied || streak.hasDirectory && now.Sub(streak.start) >= placement.BaseDwell
}

// claimDirectory reports whether this is the streak's first claim of directory. isWalked states that the
// caller covers its subdirectories too.
func (streak *removalStreak) claimDirectory(directory uint64, isWalked bool, now clock.Instant) (isFirst bool) {
	streak.mutex.Lock()
	defer streak.mutex.Unlock()
	record := streak.getRecordLocked(directory)
	isFirst = record.expectedAt < streak.start
	record.expectedAt, record.isWalked = now, record.isWalked || isWalked
	return isFirst
}

func (streak *removalStreak) isActiveLocked(now clock.Instant) bool {
	return streak.last != 0 && now.Sub(streak.last) <= maxRemovalGap
}

// getProgress returns the start of the streak, which is 0 if it has ended, and its number of removals.
func (streak *removalStreak) getProgress(now clock.Instant) (start clock.Instant, removedCount int) {
	streak.mutex.Lock()
	defer streak.mutex.Unlock()
	if !streak.isActiveLocked(now) {
		return 0, 0
	}
	return streak.start, streak.removedCount
}
