package prefetch

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A scene that nobody has loaded has no working set, but its text files name most of one. While the applications wait for the WAN,
// the planner follows the paths in the text that they have read, and in the small files that those lead to. It replays what it finds.
const (
	// maxScannedLength bounds a file that is scanned, and maxQueuedScanCount the files that wait for a stall.
	maxScannedLength   = 4 << 20
	maxQueuedScanCount = 64
	// A referenced file of up to maxReferencedLength is fetched whole. Of a larger one, only a part may be read.
	maxReferencedLength = 4 << 20
	// maxReferenceDepth bounds the files and symbolic links between an application's file and a referenced one.
	maxReferenceDepth = 12
	// A prefix that matches more than maxPrefixMatchCount names is a sequence, of which a process may need only one.
	maxPrefixMatchCount = 32
	// maxMountPointDepth bounds the components of an absolute path that precede the root.
	maxMountPointDepth = 4
	// Guesses pause while minFollowedCount references are on their way.
	minFollowedCount = 16
	// While the link has room, each round adds earlyFileCount files without waiting for the walks of a lower depth.
	earlyFileCount = 16
	// referencedFileBytes of its files come with each directory on the way.
	referencedFileBytes = 64 << 10
	// referencedTreeBytes of the directories below it come to the site. The walks of a small subtree then need one round trip, not one for each level.
	referencedTreeBytes = 64 << 10
)

// queuedScan is a file that an application has read.
type queuedScan struct {
	inode  *pb.Inode
	readAt clock.Instant
}

// walk is a reference that is being resolved.
type walk struct {
	// components remain to be looked up in directory.
	directory  uint64
	components []string
	isPrefix   bool
	// fileDepth counts the files that have led here, and linkCount the symbolic links.
	fileDepth, linkCount int
}

// follower is the part of a replay whose set grows by the references that are found.
type follower struct {
	walks []walk
	// files have pages that wait for the walks of a lower fileDepth, which lead to what is needed earlier.
	files []*replayedMember
	// isFollowed has the files that have been scanned or queued.
	isFollowed map[uint64]bool
	// maxDepth is the highest fileDepth so far. isUnsorted states that the ranks of the replay's waiting pages may be out of order.
	maxDepth   int
	isUnsorted bool
	probes     probePredictor
}

// observeText queues the file of access if the application has read it to its end. Inline content is read at the open.
func (plan *planner) observeText(access *Access) {
	inode := access.Inode
	if inode == nil || inode.Mode&syscall.S_IFMT != syscall.S_IFREG || len(inode.Links) == 0 || inode.Size > maxScannedLength {
		return
	}
	hasReadEnd := access.Kind == KindRead && access.Offset+uint64(access.Length) == inode.Size && (access.Offset == 0 || access.IsSequential)
	if len(inode.Slices) > 0 && hasReadEnd || inode.InlineLength > 0 && access.Kind == KindOpen {
		if len(plan.scans) == maxQueuedScanCount { // The first files of a scene lead to most of the others.
			plan.scans = slices.DeleteFunc(plan.scans, func(scan queuedScan) bool { return plan.now.Sub(scan.readAt) > activeTimeout })
		}
		if len(plan.scans) < maxQueuedScanCount {
			plan.scans = append(plan.scans, queuedScan{omitXattrs(inode), plan.now})
		}
	}
}

// isRecorded reports whether a recorded set has the file id, and so knows better what it leads to and which of its pages are read.
func (plan *planner) isRecorded(id uint64) bool {
	return slices.ContainsFunc(plan.replays, func(running *replay) bool {
		return running.follower == nil && running.members[id] != nil && !running.members[id].isRenamed
	})
}

// getFollowingReplay returns the replay of the references, and starts one unless that is in use.
func (plan *planner) getFollowingReplay() *replay {
	if running := plan.findReplay(setKey{}); running != nil && plan.now.Sub(running.lastUse) < replayPause {
		return running
	}
	started := plan.addReplay(setKey{}, new(workingset.Set))
	started.follower = &follower{isFollowed: map[uint64]bool{}}
	for _, running := range plan.replays {
		started.follower.probes.addRecordedNames(running.set)
	}
	return started
}

// isFollowingReferences reports whether many references are on their way. Guesses would mostly name other files, and
// delay these at the nodes.
func (plan *planner) isFollowingReferences() bool {
	running := plan.findReplay(setKey{})
	if running == nil || plan.now.Sub(running.lastUse) >= activeTimeout || running.cursor < len(running.isUsed) && running.loadCount+len(running.waiting) == 0 {
		return false
	}
	return len(running.follower.walks)+len(running.waiting) >= minFollowedCount
}

// planScans scans the queued files, once the applications wait for the WAN and no recorded set can arrive.
func (plan *planner) planScans() {
	if plan.lastWANStall == 0 || plan.now.Sub(plan.lastWANStall) > activeTimeout || plan.storeCount > 0 || plan.isPaused() {
		return
	}
	// A recorded file waits until its set has proved to be incomplete.
	isIncomplete := slices.ContainsFunc(plan.replays, func(running *replay) bool {
		return running.follower == nil && running.forgivenCount == forgivenStallCount
	})
	fileDepth := 1
	if running := plan.findReplay(setKey{}); running != nil { // The applications have overtaken the walks, which come first.
		fileDepth = min(max(running.follower.maxDepth, 1), maxReferenceDepth/2)
	}
	plan.scans = slices.DeleteFunc(plan.scans, func(scan queuedScan) bool {
		// Inline content that is too long to come with its directory arrives a round trip after the open.
		hasContent := len(scan.inode.Slices) > 0 || plan.view.GetCached(scan.inode.Id).HasData
		isExpired, isDue := plan.now.Sub(scan.readAt) > activeTimeout, hasContent && (isIncomplete || !plan.isRecorded(scan.inode.Id))
		if isDue && !isExpired {
			plan.scanFile(plan.getFollowingReplay(), scan.inode, fileDepth)
		}
		return isDue || isExpired
	})
}

func (plan *planner) scanFile(running *replay, file *pb.Inode, fileDepth int) {
	if running.follower.isFollowed[file.Id] {
		return
	}
	running.follower.isFollowed[file.Id] = true
	directory := file.Links[0].Directory
	if len(file.Slices) == 0 {
		plan.addWalks(running, directory, scanReferences(plan.view.GetCached(file.Id).Content), fileDepth)
		return
	}
	added := &request{scanned: file}
	added.callbacks = append(added.callbacks, func(float64) { plan.addWalks(running, directory, added.references, fileDepth) })
	plan.addRequest(added)
}

func (plan *planner) addWalks(running *replay, directory uint64, references []reference, fileDepth int) {
	for _, found := range references {
		added := walk{directory: directory, isPrefix: found.isPrefix, fileDepth: fileDepth}
		if plan.prependPath(&added, found.path) && uint64(len(running.follower.walks)) < plan.maxNodeCount/8 {
			running.follower.walks, running.follower.maxDepth = append(running.follower.walks, added), max(running.follower.maxDepth, fileDepth)
		}
	}
}

// prependPath makes current continue with path, and reports false if that is outside the file system. An absolute path
// is taken to enter it at the first component that the root has, since it may have been written on another machine.
func (plan *planner) prependPath(current *walk, path string) bool {
	components := slices.DeleteFunc(strings.Split(path, "/"), func(name string) bool { return name == "" || name == "." })
	if strings.HasPrefix(path, "/") {
		index := slices.IndexFunc(components[:min(len(components), maxMountPointDepth+1)], func(name string) bool {
			return plan.view.GetCachedChild(fragment.RootID, name) != 0
		})
		if index < 0 {
			return false
		}
		current.directory, components = fragment.RootID, components[index:]
	}
	current.components = append(components, current.components...)
	return true
}

// getRank orders the pages of a follower's members. The rest of a file that an application has opened comes first.
func (member *replayedMember) getRank() int {
	if member.isOpened {
		return 0
	}
	return member.fileDepth
}

// followReferences advances the walks as far as the mount has their fragments, and adds those that it lacks to the set.
func (plan *planner) followReferences(running *replay) {
	state, minDepth := running.follower, math.MaxInt
	var waiting []walk
	for len(state.walks) > 0 { // A walk can add others.
		current := state.walks[0]
		state.walks = state.walks[1:]
		if !plan.advanceWalk(running, &current) {
			waiting, minDepth = append(waiting, current), min(minDepth, current.fileDepth)
		}
	}
	state.walks = waiting
	slices.SortStableFunc(state.files, func(a, b *replayedMember) int { return a.getRank() - b.getRank() })
	count := 0
	if len(running.waiting) == 0 && running.cursor == len(running.isUsed) { // The link has room.
		count = min(len(state.files), earlyFileCount)
	}
	for count < len(state.files) && state.files[count].getRank() <= minDepth {
		count++
	}
	for _, file := range state.files[:count] {
		for unitIndex, pages := range workingset.IterateUnits(0, int(file.inode.GetSize())) {
			running.set.AddPages(file.Member, unitIndex, pages)
		}
	}
	state.files, state.isUnsorted = state.files[count:], state.isUnsorted || count > 0
	running.addAccesses(plan.maxNodeCount)
}

// sortWaitingPages lets the pages of a follower that were found late pass those of a higher rank.
func (running *replay) sortWaitingPages() {
	if running.follower == nil || !running.follower.isUnsorted {
		return
	}
	running.follower.isUnsorted = running.cursor < len(running.isUsed)
	getRank := func(index int) int { return running.accessed[index].getRank() }
	slices.SortStableFunc(running.waiting, func(a, b int) int { return getRank(a) - getRank(b) })
}

// getReferencedMember returns the member for template, and what the mount has of it. isPending reports that more is on its way.
func (plan *planner) getReferencedMember(running *replay, template workingset.Member) (member *replayedMember, cached Cached, isPending bool) {
	if member = running.members[template.ID]; member == nil && uint64(len(running.set.Accesses)) < plan.maxNodeCount/4 {
		running.set.AddMember(template)
		running.addAccesses(plan.maxNodeCount)
		member = running.members[template.ID]
	} else if member != nil && !member.isLoaded {
		return member, Cached{}, true
	}
	if member != nil {
		cached = plan.view.GetCached(template.ID)
	}
	return member, cached, member != nil && !member.isLoaded && !cached.HasData
}

// advanceWalk reports whether current has ended.
func (plan *planner) advanceWalk(running *replay, current *walk) (hasEnded bool) {
	for len(current.components) > 0 && current.directory != 0 {
		_, listed, isPending := plan.getReferencedMember(running, workingset.Member{ID: current.directory})
		if !listed.HasData {
			return !isPending
		}
		name, isLast := current.components[0], len(current.components) == 1
		child := plan.view.GetCachedChild(current.directory, name)
		switch {
		case name == "..":
			current.directory, current.components = plan.view.GetParent(current.directory), current.components[1:]
		case isLast && current.isPrefix:
			running.follower.addMatches(*current, listed.Entries)
			return true
		case fragment.IsDirectory(child):
			current.directory, current.components = child, current.components[1:]
		case child == 0 || isLast && (running.follower.isFollowed[child] || plan.isRecorded(child)):
			return true
		default:
			// Any inline length makes the replay ask for the content.
			member, cached, isPending := plan.getReferencedMember(running, workingset.Member{ID: child, Parent: current.directory, Name: name, InlineLength: 1})
			if !cached.HasData {
				return !isPending
			}
			if !plan.enterFile(running, current, member, cached) {
				return true
			}
		}
	}
	return true
}

// enterFile takes the next component of current, which is no directory, and reports whether the walk goes on.
func (plan *planner) enterFile(running *replay, current *walk, member *replayedMember, cached Cached) bool {
	state, fileType := running.follower, cached.Inode.Mode&syscall.S_IFMT
	current.components = current.components[1:]
	switch {
	case current.fileDepth+current.linkCount > maxReferenceDepth:
	case fileType == syscall.S_IFLNK:
		current.linkCount++
		return plan.prependPath(current, string(cached.Content))
	case fileType != syscall.S_IFREG || len(current.components) > 0:
	case len(cached.Inode.Slices) == 0:
		state.isFollowed[member.ID] = true
		plan.addWalks(running, current.directory, scanReferences(cached.Content), current.fileDepth+1)
	case cached.Inode.Size <= maxReferencedLength && !member.hasPages && cached.Site != plan.site:
		member.hasPages, member.inode, member.fileDepth = true, omitXattrs(cached.Inode), current.fileDepth
		if known := plan.files[member.ID]; known != nil && known.isOpened { // The application was faster than the walk.
			member.isOpened = true
		}
		state.files = append(state.files, member)
	}
	return false
}

// addMatches adds a walk for each of entries that starts with the last component of prefix.
func (state *follower) addMatches(prefix walk, entries []*pb.Entry) {
	start := []byte(prefix.components[0])
	first, _ := slices.BinarySearchFunc(entries, start, func(entry *pb.Entry, name []byte) int { return bytes.Compare(entry.Name, name) })
	end := first
	for end < len(entries) && bytes.HasPrefix(entries[end].Name, start) {
		if end++; end-first > maxPrefixMatchCount {
			return
		}
	}
	if end > first {
		state.probes.addPrefix(prefix.directory, prefix.components[0])
	}
	for _, entry := range entries[first:end] {
		prefix.components, prefix.isPrefix = []string{string(entry.Name)}, false
		state.walks = append(state.walks, prefix)
	}
}
