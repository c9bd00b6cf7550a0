package volume

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const (
	// maxChangeGap separates two changes of one streak. It allows for a few WAN round trips.
	maxChangeGap = 2 * time.Second
	// A streak borrows from its minRemoteCount-th remote change on, which is about the cost of a loan.
	minRemoteCount = 3
	// A streak may borrow entriesPerRemoteChange entries ahead for each remote change, about what moves in
	// that round trip, and entriesPerChange for each change. That bounds a wrong guess.
	entriesPerRemoteChange = 256
	entriesPerChange       = 4
	// maxLookahead is a few seconds of local changes, so that no loan expires before its use.
	maxLookahead = 4096
	// reborrowInterval separates the requests for a directory whose changes stay remote.
	reborrowInterval = time.Second
	maxStreakRecords = 1 << 15
)

// changeStreak decides what a mount borrows for a series of metadata changes, such as those of "rm -r" or
// "chmod -R". It is safe for concurrent use. See journal/remote-tools.md.
type changeStreak struct {
	mutex sync.Mutex
	streakProgress
	records *simplelru.LRU[uint64, *streakRecord]
}

// streakProgress is reset when a streak begins.
type streakProgress struct {
	start, last              clock.Instant
	changeCount, remoteCount int
	// commonPath is the path, from the top, of the lowest directory that contains all remote changes.
	commonPath []uint64
	// scope is what the latest walk covers.
	scope loanScope
	// position is changeCount once everything that was borrowed has been changed.
	position int
}

// streakRecord has the times at which a directory was listed, visited by a walk, and borrowed for a change in it.
type streakRecord struct{ listedAt, walkedAt, borrowedAt clock.Instant }

// loanScope is the directory top with its files and, if isRecursive is set, everything below it.
type loanScope struct {
	top         uint64
	isRecursive bool
}

// loanPlan is the answer to one remote change.
type loanPlan struct {
	// streakStart identifies the streak.
	streakStart clock.Instant
	// borrowsDirectory asks for the directory of the change, and the files that follow the changed one.
	borrowsDirectory bool
	// scope, if not zero, replaces the current walk.
	scope loanScope
}

func (streak *changeStreak) getRecordLocked(directory uint64) *streakRecord {
	if streak.records == nil {
		streak.records, _ = simplelru.NewLRU[uint64, *streakRecord](maxStreakRecords, nil) // It fails only for a size below 1.
	}
	record, found := streak.records.Get(directory)
	if !found {
		record = new(streakRecord)
		streak.records.Add(directory, record)
	}
	return record
}

func (streak *changeStreak) recordListing(directory uint64, now clock.Instant) {
	streak.mutex.Lock()
	defer streak.mutex.Unlock()
	streak.getRecordLocked(directory).listedAt = now
}

// hasListedLocked reports whether directory was listed during the streak, or on the way to its first change.
func (streak *changeStreak) hasListedLocked(directory uint64) bool {
	listedAt := streak.getRecordLocked(directory).listedAt
	return listedAt != 0 && streak.start.Sub(listedAt) <= maxChangeGap
}

// recordChange counts a change. If it was remote, path leads from below the root to its directory, which has entryCount entries.
//
// The scope is the highest directory that the streak has listed and that its remote changes do not lie
// outside of. It is recursive once the streak has also listed a directory below it.
func (streak *changeStreak) recordChange(path []uint64, entryCount uint64, now clock.Instant) (plan loanPlan) {
	streak.mutex.Lock()
	defer streak.mutex.Unlock()
	if !streak.isActiveLocked(now) {
		streak.streakProgress = streakProgress{start: now}
	}
	if streak.last, streak.changeCount = now, streak.changeCount+1; len(path) == 0 {
		return plan
	}
	if streak.remoteCount++; streak.remoteCount == 1 {
		streak.commonPath = path
	}
	commonLength := 0
	for commonLength < min(len(path), len(streak.commonPath)) && path[commonLength] == streak.commonPath[commonLength] {
		commonLength++
	}
	if streak.commonPath = path[:commonLength]; streak.remoteCount < minRemoteCount {
		return plan
	}
	plan.streakStart = streak.start
	directory := path[len(path)-1]
	isAffordable := entryCount <= uint64(entriesPerRemoteChange*streak.remoteCount) || streak.hasListedLocked(directory)
	if record := streak.getRecordLocked(directory); isAffordable && now.Sub(record.borrowedAt) >= reborrowInterval {
		record.borrowedAt, plan.borrowsDirectory = now, true
	}
	listed := slices.DeleteFunc(slices.Clone(path[max(commonLength-1, 0):]), func(id uint64) bool { return !streak.hasListedLocked(id) })
	if len(listed) == 0 {
		return plan
	}
	if scope := (loanScope{listed[0], len(listed) > 1}); scope.top != streak.scope.top || scope.isRecursive && !streak.scope.isRecursive {
		streak.scope, plan.scope, streak.position = scope, scope, max(streak.position, streak.changeCount)
	}
	return plan
}

func (streak *changeStreak) isActiveLocked(now clock.Instant) bool {
	return streak.last != 0 && now.Sub(streak.last) <= maxChangeGap
}

// isActive reports whether the streak that began at start continues.
func (streak *changeStreak) isActive(start, now clock.Instant) bool {
	streak.mutex.Lock()
	defer streak.mutex.Unlock()
	return streak.start == start && streak.isActiveLocked(now)
}

// isWalked reports whether a walk of this streak has borrowed all files of directory.
func (streak *changeStreak) isWalked(directory uint64) bool {
	streak.mutex.Lock()
	defer streak.mutex.Unlock()
	return streak.getRecordLocked(directory).walkedAt >= streak.start
}

func (streak *changeStreak) markWalked(directory uint64, now clock.Instant) {
	streak.mutex.Lock()
	defer streak.mutex.Unlock()
	streak.getRecordLocked(directory).walkedAt = now
}

// reserveLookahead reports whether the walk of plan may borrow entryCount more entries now, and whether it continues at all.
func (streak *changeStreak) reserveLookahead(plan loanPlan, entryCount int, now clock.Instant) (isReserved, isCurrent bool) {
	streak.mutex.Lock()
	defer streak.mutex.Unlock()
	if streak.start != plan.streakStart || streak.scope != plan.scope || !streak.isActiveLocked(now) {
		return false, false
	}
	if streak.position-streak.changeCount >= min(entriesPerRemoteChange*streak.remoteCount+entriesPerChange*streak.changeCount, maxLookahead) {
		return false, true
	}
	streak.position += entryCount
	return true, true
}
