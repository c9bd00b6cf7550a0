package prefetch

import (
	"cmp"
	"container/heap"
	"math"
	"math/bits"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// Content above smallContentLength is guessed only in a directory that is used with minContentProbability.
	smallContentLength    = 4 << 10
	minContentProbability = 1.0 / 16
	// A directory that is guessed brings listedFileBytes of its files, and at most speculativeEntryCount entries.
	listedFileBytes       = 128 << 10
	speculativeEntryCount = 2048
	// The last closedFileCount files above largeFileLength show whether only the starts of such files are read.
	largeFileLength = 2 << 20
	closedFileCount = 4
)

// candidate is a directory that may be listed, or whose cheapest pending file may be fetched.
type candidate struct {
	dir       *directory
	isListing bool
	// probability is that of the listing or of one file. mayFetchContent is false in a directory that is unlikely to be used.
	probability     float64
	mayFetchContent bool
	score           float64
}

// candidateHeap has the highest score first.
type candidateHeap []candidate

func (queue candidateHeap) Len() int           { return len(queue) }
func (queue candidateHeap) Less(i, j int) bool { return queue[i].score > queue[j].score }
func (queue candidateHeap) Swap(i, j int)      { queue[i], queue[j] = queue[j], queue[i] }
func (queue *candidateHeap) Push(added any)    { *queue = append(*queue, added.(candidate)) }
func (queue *candidateHeap) Pop() any {
	*queue = slices.Delete(*queue, len(*queue)-1, len(*queue)) // It clears the element, which would retain a discarded tree.
	return nil
}

// selectAccount returns the account that may pay for a guess at site, or nil. What the mount's own site has
// cached of another needs no credit for the WAN.
func (plan *planner) selectAccount(site uint32, isAbsent bool) *account {
	if site != plan.site {
		if budget := plan.getAccount(site); budget.hasCredit() {
			return budget
		}
	}
	if budget := plan.accounts[plan.site]; budget.hasCredit() && (site == plan.site || !isAbsent) {
		return budget
	}
	return nil
}

// planSpeculation requests the best candidates for which there is credit and room.
func (plan *planner) planSpeculation() {
	var maxStallBytes int64
	for _, budget := range plan.accounts {
		if budget != nil && budget.hasCredit() && (plan.hasRoom(budget, pb.Class_CLASS_PREFETCH) || plan.hasRoom(budget, pb.Class_CLASS_SPECULATIVE)) {
			maxStallBytes = max(maxStallBytes, budget.stallBytes)
		}
	}
	if maxStallBytes == 0 {
		return
	}
	plan.minProbability, plan.candidates = fileCost/float64(maxStallBytes), plan.candidates[:0]
	if maxStallBytes <= lanStallBytes {
		plan.minProbability = minLANProbability
	}
	for _, root := range plan.roots {
		plan.collectCandidates(root, 0)
	}
	heap.Init(&plan.candidates)
	for len(plan.candidates) > 0 {
		best := &plan.candidates[0]
		if plan.requestCandidate(best) && !best.isListing && plan.scoreFiles(best) {
			heap.Fix(&plan.candidates, 0)
		} else {
			heap.Pop(&plan.candidates)
		}
	}
}

// collectCandidates adds those of the subtree of dir. inherited is that of estimateChildren.
func (plan *planner) collectCandidates(dir *directory, inherited float64) {
	probability := inherited
	if dir.isVisited {
		probability = 1
	}
	if dir.isExhausted || probability < plan.minProbability {
		return
	}
	if !dir.isLoading && (dir.isVisited || !dir.hasFailed) && !plan.expandDirectory(dir) && !dir.hasFailed {
		if budget := plan.selectAccount(dir.site, dir.isAbsent); budget != nil {
			plan.addCandidate(candidate{dir: dir, isListing: true, probability: probability, score: budget.getScore(probability, dir.getListingCost())})
		}
	}
	children := plan.estimateChildren(dir, inherited, plan.now)
	if dir.isListed {
		if dir.lastOpened != nil {
			plan.observeSequence(dir.lastOpened)
		}
		files := candidate{dir: dir, probability: children.file, mayFetchContent: probability >= minContentProbability}
		if files.probability >= plan.minProbability && plan.scoreFiles(&files) {
			plan.addCandidate(files)
		}
	}
	isExhausted := dir.isListed && dir.pending.isEmpty()
	for _, child := range dir.subdirectories {
		if dir.mayEnter(child) && !plan.isWasted(child) {
			plan.collectCandidates(child, children.subdirectory)
		}
		isExhausted = isExhausted && child.isExhausted
	}
	dir.isExhausted = isExhausted
}

func (plan *planner) addCandidate(added candidate) {
	if added.score > 0 {
		plan.candidates = append(plan.candidates, added)
	}
}

func (dir *directory) getListingCost() int64 {
	return directoryCost + int64(dir.inode.GetEntryCount())*entryBytes
}

// getFileCost returns the bytes that remain to be fetched of target, or 0.
func (plan *planner) getFileCost(target *file) int64 {
	switch {
	case target.isLoading:
		return 0
	case target.inode == nil:
		return fileCost
	case !target.hasContent:
		return fileCost + int64(target.inode.InlineLength)
	case len(target.inode.Slices) == 0 || target.isOpened || target.fetchedEnd >= plan.getExpectedEnd(target.inode) || plan.isReplayed(target.id):
		return 0
	}
	return fileCost + int64(plan.getExpectedEnd(target.inode)-target.fetchedEnd)
}

// scoreFiles sets the score of the cheapest pending file, and reports whether that is worth fetching.
func (plan *planner) scoreFiles(files *candidate) bool {
	dir := files.dir
	next := dir.pending.findCheapest(plan.getFileCost)
	if next == nil {
		return false
	}
	probability, cost := files.probability, plan.getFileCost(next)
	if next.inode != nil {
		probability *= plan.getReadShare()
	}
	budget := plan.selectAccount(next.site, dir.isAbsent)
	if budget == nil || !files.mayFetchContent && cost > fileCost+smallContentLength {
		return false
	}
	files.score = budget.getScore(probability, cost)
	return files.score > 0
}

// requestCandidate reports whether there was credit and room for best.
func (plan *planner) requestCandidate(best *candidate) bool {
	if best.isListing {
		return plan.requestListing(best.dir, best.probability)
	}
	if !plan.scoreFiles(best) { // Better candidates may have used up the credit.
		return false
	}
	maxContent := uint32(smallContentLength)
	if best.mayFetchContent {
		maxContent = fragment.MaxInlineLength
	}
	return plan.requestFile(best.dir.pending.findCheapest(plan.getFileCost), best.probability, maxContent, false)
}

// getLoadOptions returns the options for a guess about a fragment at site, or false if it must wait.
func (plan *planner) getLoadOptions(site uint32, isAbsent bool, probability float64) (loadOptions, bool) {
	options := loadOptions{budget: plan.selectAccount(site, isAbsent), class: getClass(probability)}
	if options.budget == nil || !plan.hasRoom(options.budget, options.class) {
		return options, false
	}
	options.avoidsWAN = !options.budget.isWAN
	return options, true
}

// loadNode requests target as a guess, and calls finish at the end.
func (plan *planner) loadNode(target *node, options loadOptions, byteCount int64, finish func()) {
	target.isLoading = true
	correctCharge := target.chargeRequest(options.budget, options.class, byteCount)
	plan.loadFragment(target.id, options, byteCount, func(wanShare float64) {
		target.isLoading = false
		correctCharge(wanShare)
		finish()
	})
}

// isAbsent reports whether a load of target has failed because it avoided the WAN. The site of a
// fragment that the mount has never had was a guess, and so is the new one.
func (plan *planner) isAbsent(target *node, options loadOptions) bool {
	if options.avoidsWAN && target.inode == nil && target.site == plan.site {
		if target.site = fragment.GetHome(target.id); target.site == plan.site {
			target.site = cmp.Or(plan.lastStalledSite, plan.site)
		}
	}
	return options.avoidsWAN && target.site != plan.site
}

func (plan *planner) requestListing(dir *directory, probability float64) bool {
	options, mayRequest := plan.getLoadOptions(dir.site, dir.isAbsent, probability)
	if !mayRequest || !dir.isVisited && !plan.hasRoomForListing() {
		return false
	}
	options.listedFileBytes, options.maxEntries = listedFileBytes, speculativeEntryCount
	if plan.openCount > 0 {
		options.maxContent = smallContentLength
	}
	wasKnown := dir.inode != nil
	if wasKnown {
		options.maxEntries = uint32(min(2*max(dir.inode.EntryCount, speculativeEntryCount), plan.maxNodeCount))
	}
	plan.pendingListingCount++
	plan.loadNode(&dir.node, options, dir.getListingCost()-directoryCost+2*fileCost, func() {
		if plan.pendingListingCount--; !dir.isVisited && plan.countUnvisited() >= plan.maxNodeCount/unvisitedDivisor {
			plan.rejectListing(dir) // The listings were longer than expected.
			return
		}
		if isListed := plan.expandDirectory(dir); !isListed && plan.isAbsent(&dir.node, options) {
			dir.isAbsent = true
		} else if !isListed {
			dir.hasFailed = wasKnown || dir.inode == nil
		}
	})
	return true
}

// requestFile requests the next part of target, which is used with probability, and reports whether there was
// credit and room for that.
func (plan *planner) requestFile(target *file, probability float64, maxContent uint32, isForMount bool) bool {
	if target.inode == nil || !target.hasContent {
		plan.refreshFile(target)
	}
	contentProbability := probability * plan.getReadShare()
	options, mayRequest := plan.getLoadOptions(target.site, target.parent.isAbsent, contentProbability)
	if cost := plan.getFileCost(target); cost == 0 || !mayRequest {
		return cost == 0
	}
	if target.inode != nil && target.hasContent {
		if options.avoidsWAN && target.site != plan.site || plan.awaitedAsk != nil && options.budget.isWAN {
			return false
		}
		end := min(target.fetchedEnd+maxRangeBytes, plan.getExpectedEnd(target.inode))
		plan.requestRange(target, Range{target.fetchedEnd, end}, options.budget, contentProbability, isForMount || options.avoidsWAN)
		target.fetchedEnd = end
		return true
	}
	byteCount, hadInode := plan.getFileCost(target), target.inode != nil
	if options.maxContent = fragment.MaxInlineLength; !hadInode {
		// Powers of 4 keep the batches large.
		affordable := uint32(min(contentProbability*float64(options.budget.stallBytes), float64(maxContent)))
		options.maxContent = 1 << (max(bits.Len32(affordable)-1, 0) &^ 1)
		byteCount += min(int64(options.maxContent), plan.meanInlineLength)
	}
	plan.loadNode(&target.node, options, byteCount, func() {
		plan.refreshFile(target)
		switch {
		case target.hasContent || target.inode != nil && !hadInode:
			plan.meanInlineLength += (int64(target.inode.InlineLength) - plan.meanInlineLength) / 16
		case plan.isAbsent(&target.node, options):
			target.parent.isAbsent = true
		default:
			target.isLoading = true // It is being written or has gone, so it is not tried again.
		}
		target.markPending()
	})
	return true
}

// requestRange requests bytes of target as a guess.
func (plan *planner) requestRange(target *file, part Range, budget *account, probability float64, isForMount bool) {
	byteCount := int64(part.End - part.Start)
	added := &request{file: target.inode, ranges: []Range{part}, isForMount: isForMount, budget: budget, class: getClass(probability)}
	plan.loadRanges(added, byteCount, target.chargeRequest(budget, added.class, byteCount))
	if added.class == pb.Class_CLASS_SPECULATIVE {
		target.unlikelyCount++
		added.callbacks = append(added.callbacks, func(float64) { target.unlikelyCount-- })
	}
}

// observeClose records how far a large file was read from its start.
func (plan *planner) observeClose(inode *pb.Inode, readEnd uint64) {
	previous := plan.getPrefixLength()
	if 2*readEnd >= inode.Size {
		readEnd = math.MaxUint64
	}
	plan.readEnds = append(plan.readEnds[max(len(plan.readEnds)+1-closedFileCount, 0):], readEnd)
	if plan.getPrefixLength() > previous {
		for _, known := range plan.files {
			if known.inode.GetSize() > largeFileLength {
				known.markPending()
			}
		}
	}
}

// getPrefixLength returns how much of a large file is expected to be read.
func (plan *planner) getPrefixLength() uint64 {
	if len(plan.readEnds) < closedFileCount/2 {
		return math.MaxUint64
	}
	return slices.Max(plan.readEnds)
}

// getExpectedEnd returns up to where a file is expected to be read.
func (plan *planner) getExpectedEnd(inode *pb.Inode) uint64 {
	if inode.Size <= largeFileLength {
		return inode.Size
	}
	return min(inode.Size, plan.getPrefixLength())
}
