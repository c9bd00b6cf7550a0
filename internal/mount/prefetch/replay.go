package prefetch

import (
	"math/bits"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// A replay may have initialLeadStalls of unused bytes. Each use of the set has saved a stall and allows one more,
	// up to maxLeadStalls. On a short link a stall counts as minLeadStep.
	initialLeadStalls = 2
	maxLeadStalls     = 16
	minLeadStep       = 8 << 20
	// A replay pauses after replayPause without a use of its set, and ends after replayTimeout.
	replayPause    = 3 * time.Second
	replayTimeout  = 30 * time.Second
	maxReplayCount = 8
	// minRewindInterval separates the first two rewinds of a replay, and doubles with each further one.
	minRewindInterval = 250 * time.Millisecond
)

// setKey is where a working set is stored.
type setKey struct {
	directory uint64
	name      string
}

// replay fetches a working set ahead of the applications that use it.
type replay struct {
	key setKey
	set *workingset.Set
	// members is indexed by the current ID.
	members map[uint64]*replayedMember
	states  map[*workingset.Member]*replayedMember
	// isUsed has an element for each access of the set. Those below cursor have been admitted.
	isUsed []bool
	cursor int
	// unusedBytes is the cost of the admitted accesses that have not been used.
	unusedBytes int64
	useCount    int
	lastUse     clock.Instant
	// waiting has the admitted accesses to blocks that have not been requested, in order.
	waiting []int
	// mountBytes has been requested for the mount's memory and has not been used.
	mountBytes int64
	isInMount  []bool
	// finishedAt has, for each access, when its request ended, or 0.
	finishedAt []clock.Instant
	// rewoundAt is the time of the last of rewindCount rewinds.
	rewoundAt   clock.Instant
	rewindCount int
}

type replayedMember struct {
	*workingset.Member
	// inode is nil if the member is gone or being written.
	inode               *pb.Inode
	site                uint32
	isLoaded, isRenamed bool
}

func getAccessCost(access workingset.Access) int64 {
	if access.Blocks == 0 {
		return fileCost + int64(access.Member.InlineLength)
	}
	return int64(bits.OnesCount16(access.Blocks)) * workingset.BlockLength
}

func (plan *planner) findReplay(key setKey) *replay {
	if index := slices.IndexFunc(plan.replays, func(running *replay) bool { return running.key == key }); index >= 0 {
		return plan.replays[index]
	}
	return nil
}

// startReplay begins to fetch set.
func (plan *planner) startReplay(key setKey, set *workingset.Set) {
	if plan.findReplay(key) != nil {
		return
	}
	count := min(uint64(len(set.Accesses)), plan.maxNodeCount)
	started := &replay{
		key: key, set: set, members: map[uint64]*replayedMember{}, states: map[*workingset.Member]*replayedMember{},
		isUsed: make([]bool, count), isInMount: make([]bool, count), finishedAt: make([]clock.Instant, count), lastUse: plan.now,
	}
	for _, access := range set.Accesses[:count] {
		if member := access.Member; access.Blocks == 0 {
			state := &replayedMember{Member: member, site: fragment.GetHome(member.ID)}
			started.members[member.ID], started.states[member] = state, state
		}
	}
	plan.replays = append(plan.replays[max(len(plan.replays)+1-maxReplayCount, 0):], started)
	plan.segments = nil
	plan.clearCredit() // The stalls so far were on the way to this set.
}

// observeReplays reports whether a running replay has predicted access.
func (plan *planner) observeReplays(access *Access) (isPredicted bool) {
	id := access.Directory
	if access.Inode != nil {
		id = access.Inode.Id
	}
	for _, running := range plan.replays {
		member := running.members[id]
		if member == nil {
			continue
		}
		isCovered := plan.markUsed(running, member, access, 0, 0)
		if access.Kind == KindRead && len(access.Inode.Slices) > 0 {
			for unitIndex, blocks := range workingset.IterateUnits(access.Offset, access.Length) {
				isCovered = plan.markUsed(running, member, access, unitIndex, blocks) && isCovered
			}
		}
		isPredicted = isPredicted || isCovered
	}
	return isPredicted
}

// markUsed reports whether the set has the blocks of member or, without blocks, member itself.
func (plan *planner) markUsed(running *replay, member *replayedMember, used *Access, unitIndex uint64, blocks uint16) bool {
	index, found := running.set.FindAccess(member.Member, unitIndex, blocks)
	if !found || index >= len(running.isUsed) {
		return false
	}
	access := running.set.Accesses[index]
	if running.lastUse = plan.now; !running.isUsed[index] {
		running.isUsed[index] = true
		running.useCount++
		if index < running.cursor {
			running.unusedBytes -= getAccessCost(access)
		}
		if running.isInMount[index] {
			running.mountBytes -= getAccessCost(access)
		}
	}
	isCovered := blocks&^access.Blocks == 0
	// A read of extents misses their blocks, not the member. Blocks that were copied only to the site cost a short miss.
	isMissed := used.MissedAt != 0 && (blocks != 0) == (used.Kind == KindRead && len(used.Inode.Slices) > 0)
	if finishedAt := running.finishedAt[index]; isCovered && isMissed && finishedAt != 0 && finishedAt <= used.MissedAt {
		if budget := plan.getAccount(used.MissedSite); blocks == 0 || budget.isWAN && used.time.Sub(used.MissedAt) >= budget.roundTrip/2 {
			running.rewindCursor(plan.now)
		}
	}
	return isCovered
}

// rewindCursor admits the set again, after an application has missed what had been requested. A failed request or a
// new leader loses many members at once, and each would cost a round trip. What is still cached costs no transfer.
func (running *replay) rewindCursor(now clock.Instant) {
	if now.Sub(running.rewoundAt) < minRewindInterval<<running.rewindCount/2 {
		return
	}
	running.rewoundAt, running.rewindCount = now, running.rewindCount+1
	running.cursor, running.unusedBytes, running.mountBytes, running.waiting = 0, 0, 0, nil
	clear(running.isInMount)
	clear(running.finishedAt)
	for _, member := range running.states {
		member.isLoaded = false
	}
}

func (plan *planner) planReplays() {
	plan.replays = slices.DeleteFunc(plan.replays, func(running *replay) bool { return plan.now.Sub(running.lastUse) > replayTimeout })
	for _, running := range slices.Backward(plan.replays) {
		if plan.now.Sub(running.lastUse) < replayPause && !plan.isPaused() {
			plan.admitAccesses(running)
			running.waiting = slices.DeleteFunc(running.waiting, func(index int) bool { return plan.requestBlocks(running, index) })
		}
	}
}

// admitAccesses advances the cursor as far as the lead allows. The members do not wait for the window, because
// the requests for their blocks depend on them.
func (plan *planner) admitAccesses(running *replay) {
	step := int64(minLeadStep)
	for _, budget := range plan.accounts {
		if budget != nil {
			step = max(step, budget.stallBytes)
		}
	}
	maxUnusedBytes := step * int64(min(initialLeadStalls+running.useCount, maxLeadStalls))
	for ; running.cursor < len(running.isUsed) && running.unusedBytes < maxUnusedBytes && plan.inFlightCount < maxRequestCount; running.cursor++ {
		access := running.set.Accesses[running.cursor]
		if !running.isUsed[running.cursor] {
			running.unusedBytes += getAccessCost(access)
		}
		if access.Blocks == 0 {
			plan.loadMember(running, running.cursor)
		} else if !running.isUsed[running.cursor] || running.rewindCount == 0 {
			running.waiting = append(running.waiting, running.cursor)
		}
	}
}

// loadMember requests the member of the access at index unless the mount has it.
func (plan *planner) loadMember(running *replay, index int) {
	member := running.states[running.set.Accesses[index].Member]
	refreshMember := func() (isComplete bool) {
		cached := plan.view.GetCached(member.ID)
		if member.inode = omitXattrs(cached.Inode); cached.Inode != nil {
			member.site = cached.Site
		}
		return cached.HasData || cached.Inode != nil && !fragment.IsDirectory(member.ID) && member.InlineLength == 0
	}
	finishLoad := func() {
		member.isLoaded, running.finishedAt[index] = true, plan.now
		// A save has replaced the file. Its directory came earlier in the set.
		if current := plan.view.GetCachedChild(member.Parent, member.Name); current != 0 && current != member.ID && !member.isRenamed && !fragment.IsDirectory(current) {
			delete(running.members, member.ID)
			member.ID, member.isLoaded, member.isRenamed, running.members[current] = current, false, true, member
			running.finishedAt[index] = 0
			plan.loadMember(running, index)
		}
	}
	if refreshMember() {
		finishLoad()
		return
	}
	options := loadOptions{budget: plan.getAccount(member.site), class: pb.Class_CLASS_PREFETCH, maxEntries: uint32(min(plan.maxNodeCount, fragment.MaxEntryCount))}
	if member.InlineLength > 0 || fragment.IsDirectory(member.ID) {
		options.maxContent = fragment.MaxInlineLength
	}
	plan.loadFragment(member.ID, options, fileCost+int64(member.InlineLength), func(float64) {
		refreshMember()
		finishLoad()
	})
}

// requestBlocks reports whether the access at index needs nothing more.
func (plan *planner) requestBlocks(running *replay, index int) bool {
	access := running.set.Accesses[index]
	member := running.states[access.Member]
	if !member.isLoaded {
		return false
	}
	finishRequest := func(float64) { running.finishedAt[index] = plan.now }
	if member.inode == nil {
		finishRequest(0)
		return true
	}
	added := &request{file: member.inode, budget: plan.accounts[member.site], class: pb.Class_CLASS_PREFETCH}
	if added.budget == nil {
		added.budget = plan.getAccount(member.site)
	}
	if !plan.hasRoom(added.budget, added.class) {
		return false
	}
	var byteCount int64
	for start, end := range access.IterateRanges() {
		if end = min(end, member.inode.Size); start < end {
			added.ranges, byteCount = append(added.ranges, Range{start, end}), byteCount+int64(end-start)
		}
	}
	added.isForMount = running.mountBytes < plan.maxMountBytes
	if added.isForMount && !running.isUsed[index] {
		running.isInMount[index], running.mountBytes = true, running.mountBytes+getAccessCost(access)
	}
	if byteCount > 0 {
		plan.loadRanges(added, byteCount, finishRequest)
	}
	return true
}
