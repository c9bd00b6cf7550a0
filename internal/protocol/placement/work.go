package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// MaxWorkGap is the longest pause between two changes in a tree that continues the work on it.
	MaxWorkGap = 3 * time.Second
	// Work is sustained once minSubjectCount different fragments have waited for minWait in all. A save
	// involves two, its directory and the replaced file. After longWait, one more than that is enough.
	minSubjectCount  = 5
	minWait          = 250 * time.Millisecond
	saveSubjectCount = 2
	longWait         = 1200 * time.Millisecond
	// Work needs the other files once it has changed minFileCount that existed before.
	minFileCount = 2
	// Work has spread over a tree once it has waited in minBranchCount of its branches, the trees of its subdirectories.
	// The top is no branch: a program that copies or removes one branch changes the top too.
	minBranchCount = 3
	// A branch counts for maxSpreadTime from its first wait. One that takes longer repays a takeover of its own.
	maxSpreadTime = 6 * time.Second
	// After minSweepLength changes, a second branch is enough, and the work is expected at any depth.
	minSweepLength = 32
	// maxListingAge is the longest time from the listing of a directory to the first wait of the traversal that began with it.
	maxListingAge = 5 * time.Second
	// maxInitialWait is what a new scope inherits from the waits that led to it. Most of those were in a branch that is done.
	maxInitialWait = 600 * time.Millisecond
	// aheadFragmentRate, in fragments per second of waiting, is a little less than a link moves in a round trip of 150 ms.
	aheadFragmentRate = 1000

	maxWorkRecordCount = 1 << 13
)

// UnlimitedDepth is the Scope.Depth of a whole tree.
const UnlimitedDepth = math.MaxInt

// Change is one change that a mount has made.
type Change struct {
	// Path leads from a child of the root to the changed directory, or to that of File.
	Path []uint64
	// File is 0 unless the change needed a file that the work has not created itself.
	File uint64
	// Wait is the time that the change has waited for the WAN, or 0 if its site owned what it needed.
	Wait time.Duration
}

// Scope is the tree that a mount's work is expected to change.
type Scope struct {
	Top uint64
	// Depth is the number of levels of subdirectories.
	Depth int
	// NeedsFiles is false while the work only adds entries, for which it needs only directories.
	NeedsFiles bool
	// Wait sums the waits since the work has spread over the tree.
	Wait time.Duration
}

// GetFragmentLimit returns how many fragments may have been taken and not yet changed. It grows faster
// than the wait: work that keeps missing what was taken ahead of it has no order, and needs the whole tree.
func (scope Scope) GetFragmentLimit() int {
	return int(aheadFragmentRate * scope.Wait.Seconds() * max(scope.Wait.Seconds(), 1))
}

// Listing describes the latest listing of a directory.
type Listing struct {
	// Thread is 0 if it is unknown.
	Thread uint32
	// Starts has the subdirectories with which a traversal begins: the first, the last, and that with the lowest inode number.
	Starts [3]uint64
	Time   clock.Instant
}

// NewListing describes the listing of entries by thread.
func NewListing(thread uint32, entries []*pb.Entry, now clock.Instant) Listing {
	var first, last, lowest uint64
	for _, entry := range entries {
		if id := entry.Child; fragment.IsDirectory(id) {
			first, last, lowest = cmp.Or(first, id), id, min(cmp.Or(lowest, id), id)
		}
	}
	return Listing{thread, [...]uint64{first, last, lowest}, now}
}

// WorkTracker finds the trees that the changes of one mount are spreading over. See journal/takeover.md.
type WorkTracker struct {
	trees    *simplelru.LRU[treeKey, *treeWork]
	listings *simplelru.LRU[uint64, Listing]
}

// treeKey selects the changes in the directory top or, with isBelow, also those below it.
type treeKey struct {
	top     uint64
	isBelow bool
}

// treeWork describes such changes since their last pause of MaxWorkGap.
type treeWork struct {
	top               uint64
	start, lastChange clock.Instant
	changeCount       int
	// The other fields count only the changes that have waited.
	wait            time.Duration
	subjects, files boundedSet
	// branches has the work in the latest of them.
	branches []*treeWork
	depth    int
	// isTraversed states that one thread has listed its way from the directory to a change, each time into one of
	// Listing.Starts. Such a thread has the rest of the tree ahead of it.
	isTraversed bool
	// hasOtherLister states that a thread has listed a branch, but not the directory. It was given that branch, and will not leave it.
	hasOtherLister bool
	// isScope is set once the work is sustained and has spread over the tree.
	isScope bool
}

// boundedSet keeps its first minSubjectCount elements.
type boundedSet []uint64

func (set *boundedSet) addElement(element uint64) {
	if len(*set) < minSubjectCount && element != 0 && !slices.Contains(*set, element) {
		*set = append(*set, element)
	}
}

// NewWorkTracker returns a tracker without records.
func NewWorkTracker() *WorkTracker {
	trees, _ := simplelru.NewLRU[treeKey, *treeWork](maxWorkRecordCount, nil) // Both fail only for a size below 1.
	listings, _ := simplelru.NewLRU[uint64, Listing](maxWorkRecordCount, nil)
	return &WorkTracker{trees, listings}
}

// RecordListing replaces the listing of directory.
func (tracker *WorkTracker) RecordListing(directory uint64, listing Listing) {
	tracker.listings.Add(directory, listing)
}

// RecordChange returns the widest tree around change that sustained work has spread over, or false.
func (tracker *WorkTracker) RecordChange(change Change, now clock.Instant) (scope Scope, isSustained bool) {
	last := len(change.Path) - 1
	if last < 0 {
		return Scope{}, false
	}
	if work := tracker.addChange(treeKey{top: change.Path[last]}, change, last, now); work != nil && work.updateScope(true) {
		scope, isSustained = work.getScope(), true
	}
	isTraversed, below, branchWork := true, Listing{}, (*treeWork)(nil)
	for index, directory := range slices.Backward(change.Path) {
		work := tracker.addChange(treeKey{directory, true}, change, index, now)
		if work == nil {
			continue
		}
		listing := tracker.getRecentListing(directory, now)
		if index < last {
			branch := change.Path[index+1]
			isSameThread := listing.Thread != 0 && listing.Thread == below.Thread
			isTraversed = isTraversed && isSameThread && slices.Contains(listing.Starts[:], branch)
			work.isTraversed = work.isTraversed || isTraversed
			work.hasOtherLister = work.hasOtherLister || below.Thread != 0 && !isSameThread
			work.addBranch(branchWork, now)
		}
		if below, branchWork = listing, work; work.updateScope(work.isSpread()) {
			scope, isSustained = work.getScope(), true
		}
	}
	return scope, isSustained
}

// getRecentListing returns the zero value if there is none. Work below a listing keeps it recent.
func (tracker *WorkTracker) getRecentListing(directory uint64, now clock.Instant) Listing {
	listing, found := tracker.listings.Get(directory)
	if !found || now.Sub(listing.Time) > maxListingAge {
		return Listing{}
	}
	listing.Time = now
	tracker.listings.Add(directory, listing)
	return listing
}

// addChange adds change to the work of key, whose top is change.Path[index]. It returns nil unless change has waited.
func (tracker *WorkTracker) addChange(key treeKey, change Change, index int, now clock.Instant) *treeWork {
	work, found := tracker.trees.Get(key)
	if !found || now.Sub(work.lastChange) > MaxWorkGap {
		if change.Wait == 0 {
			return nil
		}
		work = &treeWork{top: key.top, start: now}
		tracker.trees.Add(key, work)
	}
	if work.lastChange, work.changeCount = now, work.changeCount+1; change.Wait == 0 {
		return nil
	}
	last := len(change.Path) - 1
	work.wait, work.depth = work.wait+change.Wait, max(work.depth, last-index)
	work.subjects.addElement(change.Path[last])
	work.subjects.addElement(change.File)
	work.files.addElement(change.File)
	return work
}

func (work *treeWork) addBranch(branch *treeWork, now clock.Instant) {
	work.branches = slices.DeleteFunc(work.branches, func(other *treeWork) bool { return other.top == branch.top || now.Sub(other.start) > maxSpreadTime })
	work.branches = append(work.branches[max(len(work.branches)+1-minBranchCount, 0):], branch)
}

// updateScope returns isScope.
func (work *treeWork) updateScope(isSpread bool) bool {
	isSustained := len(work.subjects) >= minSubjectCount && work.wait >= minWait || len(work.subjects) > saveSubjectCount && work.wait >= longWait
	if !work.isScope && isSpread && isSustained {
		work.isScope, work.wait = true, min(work.wait, maxInitialWait)
	}
	return work.isScope
}

func (work *treeWork) isSpread() bool {
	isSweep := len(work.branches) > 1 && work.changeCount >= minSweepLength && !work.hasOtherLister
	return work.isTraversed || isSweep || len(work.branches) >= minBranchCount
}

func (work *treeWork) getScope() Scope {
	scope := Scope{Top: work.top, Depth: work.depth, NeedsFiles: len(work.files) >= minFileCount, Wait: work.wait}
	if work.isTraversed && len(work.files) > 0 {
		scope.NeedsFiles = true
	}
	if work.isTraversed || work.depth > 0 && work.changeCount >= minSweepLength {
		scope.Depth = UnlimitedDepth
	}
	return scope
}
