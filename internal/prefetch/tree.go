package prefetch

import (
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

// mode is a reason to fetch a subtree. It indexes the evidence and the progress of a directory.
type mode int

const (
	// bulkMode fetches everything, because whole directories are read.
	bulkMode mode = iota
	// scatterMode fetches small files, because single files of many directories are read.
	scatterMode
	// attributeMode fetches inodes, because the files of several directories are looked up but not opened.
	attributeMode
	modeCount
)

type progress uint8

const (
	notRequested progress = iota
	requested
	finished
)

type directory struct {
	id     uint64
	parent *directory
	// children has the listed subdirectories in name order, after those that were used before the listing.
	children []*directory
	// files is in name order. It is empty for a directory that the site owns.
	files   []*file
	listing progress
	// attemptCount is the number of requests for the listing that have ended.
	attemptCount int
	// openCount is the number of distinct files opened, and openedBytes the sum of their sizes.
	openCount   int
	openedBytes int64
	isEntered   bool
	// isVisited has the modes for which this directory counts in visitCounts.
	isVisited [modeCount]bool
	// visitCounts has the visited directories of the subtree. singleCounts has the branches, which are
	// the children and the directory itself, with exactly one of them.
	visitCounts, singleCounts [modeCount]int
	// cursors has the number of files, from firstFile on and wrapping around, that need no further request.
	cursors   [modeCount]int
	firstFile int
	// isExhausted has the modes in which the whole subtree needs no further request.
	isExhausted [modeCount]bool
}

type file struct {
	id uint64
	// inode is nil until a reply or an open has brought it.
	inode *pb.Inode
	// content is the progress of the inode and the inline content. A load in scatterMode may leave
	// it at notRequested with an inode.
	content progress
	// warmedEnd is the offset up to which the extents have been requested.
	warmedEnd uint64
	// readEnd is the end of the last read.
	readEnd uint64
	// prefixLength is what observeOpen returned.
	prefixLength uint64
	// creditedBytes is the part of the size that has earned credit.
	creditedBytes int64
	isOpened      bool
}

func (planner *planner) getFile(id uint64) *file {
	known := planner.files[id]
	if known == nil {
		known = &file{id: id}
		planner.files[id] = known
	}
	return known
}

// getDirectory returns the directory id, linked to the ancestors that the mount knows.
func (planner *planner) getDirectory(id uint64) *directory {
	if known := planner.directories[id]; known != nil {
		return known
	}
	added := &directory{id: id}
	planner.directories[id] = added
	// The subtrees of the root belong to unrelated users, so it is never part of the tree.
	if parentID := planner.getParent(id); parentID != 0 && parentID != fragment.RootID {
		if parent := planner.getDirectory(parentID); !parent.isBelow(added) {
			parent.addChild(added)
		}
	}
	return added
}

// isBelow keeps outdated parent links from forming a cycle.
func (dir *directory) isBelow(ancestor *directory) bool {
	for ; dir != nil; dir = dir.parent {
		if dir == ancestor {
			return true
		}
	}
	return false
}

func (dir *directory) addChild(child *directory) {
	child.parent, dir.children = dir, append(dir.children, child)
	for ; dir != nil; dir = dir.parent {
		dir.isExhausted = [modeCount]bool{}
	}
}

func (planner *planner) addEntries(dir *directory, entries []*pb.Entry, hasRemoteFiles bool) {
	for _, entry := range entries {
		if !fragment.IsDirectory(entry.Child) {
			if hasRemoteFiles {
				dir.files = append(dir.files, planner.getFile(entry.Child))
			}
		} else if planner.directories[entry.Child] == nil {
			planner.directories[entry.Child] = &directory{id: entry.Child}
			dir.addChild(planner.directories[entry.Child])
		}
	}
	for index, listed := range dir.files {
		if listed.isOpened {
			dir.firstFile = index // Sequences continue from where they began.
			break
		}
	}
}

// recordVisit counts dir as evidence for fetchMode, once.
func (dir *directory) recordVisit(fetchMode mode) {
	if dir.isVisited[fetchMode] {
		return
	}
	dir.isVisited[fetchMode] = true
	for branchCount := 1; dir != nil; dir = dir.parent {
		switch branchCount {
		case 1:
			dir.singleCounts[fetchMode]++
		case 2:
			dir.singleCounts[fetchMode]--
		}
		dir.visitCounts[fetchMode]++
		branchCount = dir.visitCounts[fetchMode]
	}
}

const (
	// minDiscoveryRate is the least share of visits that must have found a new branch.
	minDiscoveryRate = 0.125
	// minRefutingCount is the number of visits from which a directory overrules its parent's expectation.
	minRefutingCount = 4
	// maxCountedChildren bounds the work of one estimate.
	maxCountedChildren = 256
)

// expectsNewBranch reports whether the reader will probably enter a branch of dir that it has not
// visited. By the Good-Turing estimate, that probability is the share of visits that were the only
// one in their branch. It is 0 for a sequence of which one shot is read, and for a show of which one
// shot and the library are read. With too few visits the parent's answer holds.
func (dir *directory) expectsNewBranch(fetchMode mode, parentExpects bool) bool {
	if count := dir.visitCounts[fetchMode]; count < 2 || count < minRefutingCount && parentExpects {
		return parentExpects
	}
	// A directory with few children runs out of single visits because most of them have been found.
	visitedCount := 0
	for _, child := range dir.children[:min(len(dir.children), maxCountedChildren)] {
		visitedCount += min(child.visitCounts[fetchMode], 1)
	}
	if fetchMode == attributeMode { // An inode costs far less than the round trip that it may save.
		return parentExpects || visitedCount > 1
	}
	return float64(dir.singleCounts[fetchMode]) >= minDiscoveryRate*float64(dir.visitCounts[fetchMode]) ||
		visitedCount > 2 && 2*visitedCount >= len(dir.children)
}
