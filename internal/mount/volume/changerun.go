package volume

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const (
	// maxChangeGap separates two changes of one run. It allows for a few WAN round trips.
	maxChangeGap = 2 * time.Second
	// A run borrows from its minRemoteCount-th remote change on, which is about the cost of a loan.
	minRemoteCount = 3
	// A run may borrow entriesPerRemoteChange entries ahead for each remote change, about what moves in
	// that round trip, and entriesPerChange for each change. That bounds a wrong guess.
	entriesPerRemoteChange = 256
	entriesPerChange       = 4
	// maxLookahead is a few seconds of local changes, so that no loan expires before its use.
	maxLookahead = 4096
	// reborrowInterval separates the requests for a directory whose changes stay remote.
	reborrowInterval = time.Second
	maxRunRecords    = 1 << 15
)

// changeRun decides what a mount borrows for a series of metadata changes, such as those of "rm -r" or
// "chmod -R". It is safe for concurrent use. See journal/remote-tools.md.
type changeRun struct {
	mutex sync.Mutex
	runProgress
	records *simplelru.LRU[uint64, *runRecord]
}

// runProgress is reset when a run begins.
type runProgress struct {
	start, last              clock.Instant
	changeCount, remoteCount int
	// commonPath is the path, from the top, of the lowest directory that contains all remote changes.
	commonPath []uint64
	// scope is what the latest walk covers.
	scope loanScope
	// position is changeCount once everything that was borrowed has been changed.
	position int
	// loans is nil until the first request for one.
	loans *runLoans
}

// runRecord has the times at which a directory was listed, visited by a walk, and borrowed for a change in it.
type runRecord struct {
	listedAt, walkedAt, borrowedAt clock.Instant
	traversal                      traversalStep
}

// loanScope is the directory top with its files and, if isRecursive is set, everything below it.
type loanScope struct {
	top         uint64
	isRecursive bool
}

// loanPlan is the answer to one remote change.
type loanPlan struct {
	// runStart identifies the run.
	runStart clock.Instant
	// borrowsDirectory asks for the directory of the change, and the files that follow the changed one.
	borrowsDirectory bool
	// scope, if not zero, replaces the current walk.
	scope loanScope
}

func (run *changeRun) getRecordLocked(directory uint64) *runRecord {
	if run.records == nil {
		run.records, _ = simplelru.NewLRU[uint64, *runRecord](maxRunRecords, nil) // It fails only for a size below 1.
	}
	record, found := run.records.Get(directory)
	if !found {
		record = new(runRecord)
		run.records.Add(directory, record)
	}
	return record
}

func (run *changeRun) recordListing(directory uint64, now clock.Instant) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	run.getRecordLocked(directory).listedAt = now
}

// hasListedLocked reports whether directory was listed during the run, or on the way to its first change.
func (run *changeRun) hasListedLocked(directory uint64) bool {
	listedAt := run.getRecordLocked(directory).listedAt
	return listedAt != 0 && run.start.Sub(listedAt) <= maxChangeGap
}

// recordChange counts a change. If it was remote, path leads from below the root to its directory, which has entryCount entries.
//
// The scope is the highest directory that the run has listed and that its remote changes do not lie
// outside of, or the start of the traversal that led there. It is recursive once the run has also listed a directory below it.
func (run *changeRun) recordChange(path []uint64, entryCount uint64, now clock.Instant) (plan loanPlan) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if !run.isActiveLocked(now) {
		run.runProgress = runProgress{start: now}
	}
	if run.last, run.changeCount = now, run.changeCount+1; len(path) == 0 {
		return plan
	}
	if run.remoteCount++; run.remoteCount == 1 {
		run.commonPath = path
	}
	commonLength := 0
	for commonLength < min(len(path), len(run.commonPath)) && path[commonLength] == run.commonPath[commonLength] {
		commonLength++
	}
	if run.commonPath = path[:commonLength]; run.remoteCount < minRemoteCount {
		return plan
	}
	plan.runStart = run.start
	directory := path[len(path)-1]
	isAffordable := entryCount <= uint64(entriesPerRemoteChange*run.remoteCount) || run.hasListedLocked(directory)
	if record := run.getRecordLocked(directory); isAffordable && now.Sub(record.borrowedAt) >= reborrowInterval {
		record.borrowedAt, plan.borrowsDirectory = now, true
	}
	topIndex := run.findTraversalStartLocked(path, max(commonLength-1, 0))
	listed := slices.DeleteFunc(slices.Clone(path[topIndex:]), func(id uint64) bool { return !run.hasListedLocked(id) })
	if len(listed) == 0 {
		return plan
	}
	if scope := (loanScope{listed[0], len(listed) > 1}); scope.top != run.scope.top || scope.isRecursive && !run.scope.isRecursive {
		run.scope, plan.scope, run.position = scope, scope, max(run.position, run.changeCount)
	}
	return plan
}

func (run *changeRun) isActiveLocked(now clock.Instant) bool {
	return run.last != 0 && now.Sub(run.last) <= maxChangeGap
}

// isWalked reports whether a walk of this run has borrowed all files of directory.
func (run *changeRun) isWalked(directory uint64) bool {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	return run.getRecordLocked(directory).walkedAt >= run.start
}

func (run *changeRun) markWalked(directory uint64, now clock.Instant) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	run.getRecordLocked(directory).walkedAt = now
}

// reserveLookahead reports whether the walk of plan may borrow entryCount more entries now, and whether it continues at all.
func (run *changeRun) reserveLookahead(plan loanPlan, entryCount int, now clock.Instant) (isReserved, isCurrent bool) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if run.start != plan.runStart || run.scope != plan.scope || !run.isActiveLocked(now) {
		return false, false
	}
	if run.position-run.changeCount >= min(entriesPerRemoteChange*run.remoteCount+entriesPerChange*run.changeCount, maxLookahead) {
		return false, true
	}
	run.position += entryCount
	return true, true
}
