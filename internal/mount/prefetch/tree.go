package prefetch

import (
	"math"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxTreeDepth ends a walk along cached parent links, which may be outdated and form a cycle.
	maxTreeDepth = 256
	// Before there is evidence, a visit is expected to use this many files or subdirectories of a directory.
	minFileFanout         = 3
	minSubdirectoryFanout = 2
)

// node is what the tree knows about a directory or file.
type node struct {
	id uint64
	// inode is nil until the mount has had it. Until then, site is a guess.
	inode *pb.Inode
	site  uint32
	// knownSince is the roundTime at which the tree first found a file's inode or a directory's listing in the mount, or 0.
	knownSince clock.Instant
	isVisited  bool
	isLoading  bool
	debt
}

// omitXattrs returns an inode to keep. The predictor is bounded by its number of nodes, which says nothing about their extended attributes.
func omitXattrs(inode *pb.Inode) *pb.Inode {
	if len(inode.GetXattrs()) > 0 {
		inode = inode.CloneVT()
		inode.Xattrs = nil
	}
	return inode
}

type directory struct {
	node
	parent         *directory
	subdirectories []*directory
	files          []*file
	// pending has the files of which something remains to be fetched.
	pending  pendingFiles
	isListed bool
	// hasFailed ends the attempts to list it. isAbsent states that the site lacks some of it.
	hasFailed, isAbsent bool
	// isExhausted states that nothing in the subtree remains to be fetched.
	isExhausted bool

	// visitCount is the number of visited directories below this one. ordinalSum adds up the visitCount
	// at the first visit of each subdirectory.
	visitCount, ordinalSum              int
	visitedSubdirectories, visitedFiles int
	// visitedHomes has a bit for the home site of each visited subdirectory.
	visitedHomes uint32
	lastVisit    clock.Instant
	// lastDiscovery is the latest first visit of the directory or a subdirectory. isPruned states that pruneTree has run since.
	lastDiscovery clock.Instant
	isPruned      bool
	// sequences has the files by the pattern of their names, once one of them has been opened.
	sequences map[string]*sequence
	// missCount counts its misses that were no WAN stalls.
	missCount int
	// lastOpened waits for the listing.
	lastOpened *file
}

type file struct {
	node
	parent *directory
	name   []byte
	// hasContent states that the mount has had the inline content. Extents are requested up to fetchedEnd.
	hasContent bool
	fetchedEnd uint64
	// unlikelyCount is the number of its ranges in flight in CLASS_SPECULATIVE. isPromoted states that they were requested again.
	unlikelyCount int
	isPromoted    bool
	// window is what the latest stall of a sequential reader has requested.
	window   uint64
	isOpened bool
	pendingState
	// segments has the parts of the file that have been requested because of a miss in them.
	segments map[uint64]struct{}
}

// tree has the directories and files near those that the applications have used lately.
type tree struct {
	view View
	// roundTime is when the last round of requests began.
	roundTime   clock.Instant
	directories map[uint64]*directory
	files       map[uint64]*file
	// roots has the directories without a known parent.
	roots []*directory
	// These count the visits, and the directories that had a visit of such a child.
	fileVisitCount, fileParentCount           int
	directoryVisitCount, directoryParentCount int
	openCount                                 int
	// meanEntryCount is a moving average over the latest listings.
	meanEntryCount float64
	// wasted has the directories that pruneTree has emptied. No guess enters them until the applications enter one
	// of the same parent. It outlasts the tree.
	wasted map[uint64]struct{}
}

func newTree(view View) tree {
	return tree{view: view, directories: map[uint64]*directory{}, files: map[uint64]*file{}, wasted: map[uint64]struct{}{}}
}

// getDirectory returns the node of id, and adds it and its ancestors if they are new.
func (known *tree) getDirectory(id uint64, depth int) *directory {
	if existing := known.directories[id]; existing != nil {
		return existing
	}
	var parent *directory
	if parentID := known.view.GetParent(id); parentID != 0 && depth < maxTreeDepth {
		if parent = known.getDirectory(parentID, depth+1); known.directories[id] != nil {
			return known.directories[id]
		}
	}
	return known.addDirectory(id, parent)
}

func (known *tree) addDirectory(id uint64, parent *directory) *directory {
	added := &directory{node: newNode(id, parent), parent: parent}
	if known.directories[id] = added; parent == nil {
		known.roots = append(known.roots, added)
	} else {
		parent.subdirectories = append(parent.subdirectories, added)
		parent.markUnexhausted()
	}
	return added
}

// newNode expects a child at its parent's site if they were created at the same one, and otherwise at its home.
func newNode(id uint64, parent *directory) node {
	if parent != nil && fragment.GetHome(id) == fragment.GetHome(parent.id) {
		return node{id: id, site: parent.site}
	}
	return node{id: id, site: fragment.GetHome(id)}
}

func (known *tree) getFile(id uint64, parent *directory, name []byte) *file {
	existing := known.files[id]
	if existing == nil {
		existing = &file{node: newNode(id, parent), parent: parent, name: name}
		known.files[id], parent.files = existing, append(parent.files, existing)
		existing.markPending()
	}
	return existing
}

func (dir *directory) markUnexhausted() {
	for ; dir != nil && dir.isExhausted; dir = dir.parent {
		dir.isExhausted = false
	}
}

func (candidate *file) markPending() {
	candidate.parent.pending.addFile(candidate)
	candidate.parent.markUnexhausted()
}

// refreshNode takes over what the mount has of target, and returns that.
func (known *tree) refreshNode(target *node) Cached {
	cached := known.view.GetCached(target.id)
	if cached.Inode != nil {
		target.inode, target.site = omitXattrs(cached.Inode), cached.Site
	}
	if target.knownSince == 0 && (cached.HasData || cached.Inode != nil && !fragment.IsDirectory(target.id)) {
		target.knownSince = known.roundTime
	}
	return cached
}

// wasLost reports whether id, which an application has missed, was in the mount before a time and has not been opened or entered yet.
func (known *tree) wasLost(id uint64, before clock.Instant) bool {
	var missed node
	if dir := known.directories[id]; dir != nil && !dir.isVisited {
		missed = dir.node
	} else if candidate := known.files[id]; candidate != nil && !candidate.isOpened {
		missed = candidate.node
	}
	return !missed.isLoading && missed.knownSince != 0 && missed.knownSince < before
}

// forgetLoads makes all that has not been opened a candidate again, and keeps the visits. What the mount still has is not requested.
func (known *tree) forgetLoads() {
	for _, dir := range known.directories {
		dir.isListed, dir.isExhausted, dir.hasFailed, dir.knownSince = false, false, false, 0
	}
	for _, candidate := range known.files {
		if !candidate.isOpened {
			candidate.inode, candidate.hasContent, candidate.knownSince = nil, false, 0
			candidate.markPending()
		}
	}
}

func (known *tree) refreshFile(target *file) {
	target.hasContent = known.refreshNode(&target.node).HasData || target.hasContent
}

// expandDirectory adds the children of dir if the mount has its listing, and reports whether it is listed.
func (known *tree) expandDirectory(dir *directory) bool {
	if dir.isListed || known.directories[dir.id] != dir { // A listing can arrive after its directory has been discarded.
		return dir.isListed
	}
	cached := known.refreshNode(&dir.node)
	if dir.isListed = cached.HasData; !dir.isListed {
		return false
	}
	known.meanEntryCount += (float64(len(cached.Entries)) - known.meanEntryCount) / 8
	for _, entry := range cached.Entries {
		if !fragment.IsDirectory(entry.Child) {
			known.refreshFile(known.getFile(entry.Child, dir, entry.Name))
		} else if known.directories[entry.Child] == nil {
			known.addDirectory(entry.Child, dir)
		}
	}
	return true
}

// visitDirectory records a use of dir, and of the path to it.
func (known *tree) visitDirectory(dir *directory, now clock.Instant) {
	if parent := dir.parent; !dir.isVisited && parent != nil {
		known.visitDirectory(parent, now)
		known.directoryVisitCount++
		dir.lastDiscovery, parent.lastDiscovery, parent.isPruned = now, now, false
		if known.isWasted(dir) {
			for _, sibling := range parent.subdirectories {
				delete(known.wasted, sibling.id)
			}
		}
		if parent.visitedSubdirectories++; parent.visitedSubdirectories == 1 {
			known.directoryParentCount++
		}
		parent.ordinalSum, parent.visitedHomes = parent.ordinalSum+parent.visitCount, parent.visitedHomes|1<<fragment.GetHome(dir.id)
		for ancestor := parent; ancestor != nil; ancestor = ancestor.parent {
			ancestor.visitCount++
		}
	}
	dir.isVisited = true
	dir.refundBytes(math.MaxInt64)
	for ; dir != nil && dir.lastVisit != now; dir = dir.parent {
		dir.lastVisit = now
	}
}

// visitFile records a lookup or an open of visited.
func (known *tree) visitFile(visited *file, now clock.Instant) {
	known.visitDirectory(visited.parent, now)
	if visited.isVisited {
		return
	}
	visited.isVisited = true
	known.fileVisitCount++
	if visited.parent.visitedFiles++; visited.parent.visitedFiles == 1 {
		known.fileParentCount++
	}
}

// getReadShare estimates how likely a file that is looked up is also read. It is 0 for find, du and rm.
func (known *tree) getReadShare() float64 {
	return min(2*float64(known.openCount)/float64(known.fileVisitCount+1), 1)
}

// estimate is the probability that each unvisited child of a directory will be used.
type estimate struct{ file, subdirectory float64 }

// estimateChildren returns the estimate for dir. inherited is the probability that an unvisited sibling of dir is used.
//
// Applications are expected to go on for as long as they have run, and so to find as many new children of a directory as they
// have found lately: all files so far, and the subdirectories that were found late (a Good-Turing estimate).
// Besides, any directory may be used anew like the average one.
func (known *tree) estimateChildren(dir *directory, inherited float64, now clock.Instant) estimate {
	fileFanout := max(2*float64(known.fileVisitCount)/float64(known.fileParentCount+1), minFileFanout)
	subdirectoryFanout := max(2*float64(known.directoryVisitCount)/float64(known.directoryParentCount+1), minSubdirectoryFanout)
	getShare := func(expectedCount float64, remainingCount int) float64 {
		return min(expectedCount/float64(max(remainingCount, 1)), 1)
	}
	result := estimate{inherited * getShare(fileFanout, len(dir.files)), inherited * getShare(subdirectoryFanout, len(dir.subdirectories))}
	if !dir.isVisited {
		return result
	}
	recency, visitCount := 1/(1+now.Sub(dir.lastVisit).Seconds()), float64(dir.visitCount+1)
	newFiles := max(float64(dir.visitedFiles), (fileFanout-float64(dir.visitedFiles))/(visitCount*visitCount))
	newSubdirectories := (2*float64(dir.ordinalSum) + subdirectoryFanout/visitCount*min(float64(known.fileParentCount+1)/visitCount, 1)) / visitCount
	return estimate{
		max(result.file, recency*getShare(newFiles, len(dir.files)-dir.visitedFiles)),
		max(result.subdirectory, recency*getShare(newSubdirectories, len(dir.subdirectories)-dir.visitedSubdirectories)),
	}
}

// mayEnter reports whether a guess may enter child. The subtrees of the root belong to unrelated users, and one that
// another site has created is probably its work in progress, whose next saves would have to recall a guess's leases.
func (dir *directory) mayEnter(child *directory) bool {
	return child.isVisited || dir.id != fragment.RootID && (dir.visitedHomes == 0 || dir.visitedHomes&(1<<fragment.GetHome(child.id)) != 0)
}
