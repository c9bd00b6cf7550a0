package prefetch

import (
	"slices"
	"time"
)

const (
	// The unvisited subtrees of a directory are pruned when the applications have gone on for pruneTimeout without entering one.
	pruneTimeout  = 10 * time.Second
	pruneInterval = time.Second
	// Guessed listings stop when the unvisited nodes reach 1/unvisitedDivisor of planner.maxNodeCount.
	unvisitedDivisor = 2
)

func (known *tree) countUnvisited() uint64 {
	return uint64(max(len(known.files)+len(known.directories)-known.fileVisitCount-known.directoryVisitCount, 0))
}

// rejectListing removes the listing of dir, for which the tree has no room, and its files from the mount.
func (plan *planner) rejectListing(dir *directory) {
	for _, entry := range plan.view.GetCached(dir.id).Entries {
		plan.dropGuess(entry.Child)
	}
	plan.dropGuess(dir.id)
}

// hasRoomForListing reports whether the mount can keep another listing of an unvisited directory, besides those in flight.
func (plan *planner) hasRoomForListing() bool {
	return float64(plan.countUnvisited())+float64(plan.pendingListingCount)*plan.meanEntryCount < float64(plan.maxNodeCount/unvisitedDivisor)
}

// pruneTree frees the memory of wrong guesses, and keeps them from being repeated. Until the applications have had time to
// enter them, the other shots of a show look like the other assets of a library. The site keeps what was fetched.
func (plan *planner) pruneTree() {
	if plan.now.Sub(plan.prunedAt) < pruneInterval {
		return
	}
	plan.prunedAt = plan.now
	for _, dir := range plan.directories {
		if !dir.isVisited || dir.isPruned || plan.now.Sub(dir.lastDiscovery) < pruneTimeout {
			continue
		}
		dir.isPruned = true
		for _, child := range dir.subdirectories {
			if !child.isVisited && child.isListed {
				plan.wasted[child.id] = struct{}{}
				plan.discardChildren(child)
			}
		}
	}
}

func (known *tree) isWasted(dir *directory) bool {
	_, isWasted := known.wasted[dir.id]
	return isWasted
}

// discardEvidence starts a new tree, which knows only what the last ones have wasted.
func (plan *planner) discardEvidence() {
	wasted := plan.wasted
	plan.evidence = evidence{tree: newTree(plan.view)}
	if uint64(len(wasted)) < plan.maxNodeCount {
		plan.wasted = wasted
	}
}

// discardChildren removes all nodes below the unvisited dir from the tree and from the mount.
func (plan *planner) discardChildren(dir *directory) {
	for _, child := range dir.subdirectories {
		plan.discardChildren(child)
		delete(plan.directories, child.id)
	}
	for _, child := range dir.files {
		plan.dropGuess(child.id)
		delete(plan.files, child.id)
	}
	if dir.isListed {
		plan.dropGuess(dir.id)
	}
	dir.subdirectories, dir.files, dir.pending, dir.isListed, dir.knownSince = nil, nil, pendingFiles{}, false, 0
	dir.markUnexhausted()
}

func (plan *planner) dropGuess(id uint64) {
	if !slices.ContainsFunc(plan.replays, func(running *replay) bool { return running.members[id] != nil }) {
		plan.view.DropGuess(id)
	}
}
