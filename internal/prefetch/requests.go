package prefetch

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

const (
	// maxListedBelow is the number of directories that entering one lists.
	maxListedBelow     = 128
	maxListingAttempts = 4
	// expectedListingBytes and expectedFileBytes stand in for sizes that are not known yet.
	expectedListingBytes = 16 << 10
	expectedFileBytes    = 4 << 10
	inodeBytes           = 160
	// One request loads at most maxLoadBytes or maxLoadCount files, or warms maxWarmBytes of one file.
	maxLoadBytes = 512 << 10
	maxLoadCount = 512
	maxWarmBytes = 2 << 20
)

// request is one unit of work. It lists a directory, loads files or warms a range of one file.
type request struct {
	directory  *directory
	files      []*file
	maxContent uint32
	inode      *pb.Inode
	start, end uint64
	// class is the WAN priority of a range, and selects the part of the window for every request.
	class pb.Class
	// expectedBytes is what the request was charged.
	expectedBytes int64
	startedAt     clock.Instant
}

// round collects the requests of one call of planRequests.
type round struct {
	*planner
	now      clock.Instant
	requests []*request
	class    pb.Class
	// getBudget returns what the current kind of request may still spend.
	getBudget func() int64
}

// planRequests returns the requests to start now. Each must be passed to finishRequest.
func (planner *planner) planRequests(now clock.Instant) []*request {
	defer planner.recordRound()
	if !planner.isActive(now) {
		return nil
	}
	planner.updatePartLength()
	current := &round{planner: planner, now: now, class: pb.Class_CLASS_PREFETCH, getBudget: func() int64 { return planner.getBudget(nearAllowance) }}
	if !planner.isSiteWarm {
		planner.entered = removeDone(planner.entered, current.listBelow)
	}
	planner.reading = removeDone(planner.reading, func(dir *directory) bool {
		current.getBudget = func() int64 { return planner.getBudget(nearAllowance + dir.getSmallFileCredit()) }
		return current.fetchFiles(dir, bulkMode)
	})
	current.class, current.getBudget = pb.Class_CLASS_SPECULATIVE, func() int64 { return planner.getBudget(farAllowance) }
	for _, root := range slices.Backward(planner.roots) {
		current.fetchSubtree(root, bulkMode, false)
	}
	if planner.isSiteWarm {
		return current.requests
	}
	current.class, current.getBudget = pb.Class_CLASS_PREFETCH, planner.getScatterBudget
	for _, root := range slices.Backward(planner.roots) {
		current.fetchSubtree(root, scatterMode, false)
	}
	for _, root := range slices.Backward(planner.roots) {
		current.getBudget = func() int64 { return planner.getAttributeBudget(root) }
		current.fetchSubtree(root, attributeMode, false)
	}
	return current.requests
}

// removeDone calls advance for the directories of recent, last first, and removes those for which it returns true.
func removeDone(recent []*directory, advance func(*directory) bool) []*directory {
	for index := len(recent) - 1; index >= 0; index-- {
		if advance(recent[index]) {
			recent = slices.Delete(recent, index, index+1)
		}
	}
	return recent
}

func (current *round) canRequest() bool {
	return current.getBudget() > 0 && current.hasRoom(current.class)
}

func (current *round) addRequest(added *request) {
	added.startedAt, added.class = current.now, current.class
	current.spentBytes += added.expectedBytes
	current.recordStart(added.class, added.expectedBytes)
	current.requests = append(current.requests, added)
}

// ensureListing reports whether dir is listed, and otherwise requests that if possible. In scatterMode
// the small files come with the listing, which saves a round trip and a second copy of their inodes.
func (current *round) ensureListing(dir *directory, fetchMode mode) bool {
	if dir.listing == notRequested && current.canRequest() {
		dir.listing = requested
		listing := &request{directory: dir, maxContent: fragment.MaxListedContent, expectedBytes: expectedListingBytes}
		if fetchMode == scatterMode {
			listing.maxContent, listing.expectedBytes = maxSmallLength, fragment.ListedFileBytes/2
		}
		current.addRequest(listing)
	}
	return dir.listing == finished
}

// listBelow lists the nearest directories below top and reports whether that is done.
func (current *round) listBelow(top *directory) bool {
	isDone := true
	for queue, index := []*directory{top}, 0; index < len(queue); index++ {
		isDone = current.ensureListing(queue[index], attributeMode) && isDone
		children := queue[index].children
		queue = append(queue, children[:min(len(children), maxListedBelow-len(queue))]...)
	}
	return isDone
}

// fetchSubtree requests the branches of dir that the reader is expected to enter.
func (current *round) fetchSubtree(dir *directory, fetchMode mode, parentExpects bool) {
	if dir.isExhausted[fetchMode] || !current.canRequest() {
		return
	}
	isExpected := dir.expectsNewBranch(fetchMode, parentExpects)
	isExhausted := (isExpected || dir.isVisited[fetchMode] && fetchMode == bulkMode) && current.fetchFiles(dir, fetchMode)
	// Branches that the reader has entered are nearer than the others.
	for _, isVisited := range []bool{true, false} {
		for _, child := range dir.children {
			if (child.visitCounts[fetchMode] > 0) == isVisited && (isVisited || isExpected) {
				current.fetchSubtree(child, fetchMode, isExpected)
			}
		}
	}
	dir.isExhausted[fetchMode] = isExhausted && !slices.ContainsFunc(dir.children, func(child *directory) bool { return !child.isExhausted[fetchMode] })
}

// fetchFiles requests the files of dir and reports whether none needs a further request.
func (current *round) fetchFiles(dir *directory, fetchMode mode) bool {
	if !current.ensureListing(dir, fetchMode) {
		return false
	}
	if fetchMode == attributeMode {
		return current.fetchAttributes(dir)
	}
	load := &request{}
	if fetchMode == scatterMode {
		load.maxContent = maxSmallLength
	}
	cursor := &dir.cursors[fetchMode]
	for position := *cursor; position < len(dir.files) && current.canRequest(); position++ {
		next := dir.files[(dir.firstFile+position)%len(dir.files)]
		isDone := next.inode != nil && fetchMode == scatterMode && next.inode.Size > maxSmallLength
		if !isDone && next.content == notRequested {
			load = current.addToLoad(load, next)
		}
		if next.inode != nil && fetchMode == bulkMode {
			isDone = current.warmExtents(next)
		} else {
			isDone = isDone || fetchMode == scatterMode || next.content == finished
		}
		if isDone && position == *cursor {
			*cursor++
		}
	}
	if len(load.files) > 0 {
		current.addRequest(load)
	}
	return *cursor == len(dir.files)
}

// addToLoad adds next to load, or starts load and returns a new one with next.
func (current *round) addToLoad(load *request, next *file) *request {
	if len(load.files) > 0 && (len(load.files) == maxLoadCount || load.expectedBytes >= maxLoadBytes ||
		fragment.GetShard(load.files[0].id) != fragment.GetShard(next.id)) {
		current.addRequest(load)
		load = &request{maxContent: load.maxContent}
	}
	next.content, load.files = requested, append(load.files, next)
	if next.inode == nil {
		load.expectedBytes += expectedFileBytes
	} else {
		load.expectedBytes += inodeBytes + int64(next.inode.InlineLength)
	}
	return load
}

// warmExtents requests the extents of next and reports whether all have been requested.
func (current *round) warmExtents(next *file) bool {
	end := next.inode.Size
	if end > jumpDistance && current.partLength != 0 {
		end = min(end, current.partLength)
	}
	for next.warmedEnd < end {
		remaining := fragment.ClipSlices(next.inode.Slices, next.warmedEnd, end)
		if len(remaining) == 0 {
			break
		}
		if !current.canRequest() {
			return false
		}
		start := remaining[0].FileOffset
		next.warmedEnd = min(start+maxWarmBytes, end)
		current.addRequest(&request{inode: next.inode, start: start, end: next.warmedEnd, expectedBytes: int64(next.warmedEnd - start)})
	}
	return true
}

// finishRequest records the result of a request. reply answers a listing or a load, and is nil after a failure.
func (planner *planner) finishRequest(done *request, reply *pb.Reply, wanBytes int64, now clock.Instant) {
	planner.recordEnd(done.class, done.expectedBytes, wanBytes, done.startedAt, now)
	planner.spentBytes += wanBytes - done.expectedBytes
	if wanBytes > 0 {
		planner.lastTransfer = now
	}
	for _, loaded := range done.files {
		loaded.content = finished
	}
	for _, id := range reply.GetFragments() {
		planner.getFile(id).content = finished
	}
	grants := reply.GetGrants()
	for _, grant := range grants {
		if dir := done.directory; dir != nil && grant.Inode.Id == dir.id {
			planner.addEntries(dir, grant.Entries, grant.OwnerSite != planner.site || dir.openCount > 0)
			continue
		}
		loaded := planner.getFile(grant.Inode.Id)
		if loaded.inode = grant.Inode; grant.InlineContent != nil {
			loaded.content = finished
		} else if done.maxContent != 0 && done.directory == nil {
			loaded.content = notRequested
		}
	}
	if dir := done.directory; dir != nil {
		// A directory that was being changed, or whose lease had no horizon yet, may be listed later.
		if dir.listing, dir.attemptCount = finished, dir.attemptCount+1; len(grants) == 0 && dir.attemptCount < maxListingAttempts {
			dir.listing = notRequested
		}
	}
}
