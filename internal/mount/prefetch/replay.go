package prefetch

import (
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
	maxLeadStalls     = 32
	minLeadStep       = 8 << 20
	// The lead of a recorded set grows from initialRampBytes at rampFactor times the link's rate, in steps of rampInterval. The requests of one
	// round reach the link in any order, so the first files would otherwise wait behind two round trips of later ones.
	initialRampBytes = 2 << 20
	rampFactor       = 4
	rampInterval     = 4 * time.Millisecond
	// A replay pauses after replayPause without a use of its set, and ends after replayTimeout without a use or a request in flight.
	replayPause    = 3 * time.Second
	replayTimeout  = 30 * time.Second
	maxReplayCount = 8
	// minRewindInterval separates the first two rewinds of a replay, and doubles with each further one.
	minRewindInterval = 250 * time.Millisecond
	// minLossDelay is the least time from the end of a request to a miss that shows its loss. The planner's time is that of its round's start.
	minLossDelay = 50 * time.Millisecond
	// The first forgivenStallCount stalls that a replay has not predicted earn no credit. A scene has changed a little since
	// its recording, and one stall's guesses would take as much of the link as the replay.
	forgivenStallCount = 2
	// Neither do the first forgivenMissCount such misses at the own site, and one more for each forgivenMissDivisor uses of the set.
	forgivenMissCount   = 32
	forgivenMissDivisor = 16
	// A replay fetches whole blocks once the applications have stalled on other pages of maxInexactCount units that it has
	// fetched. They read other tiles than the recorded ones, and those are often adjacent.
	maxInexactCount = 4
	// Up to maxInexactIndex of the first accesses get whole blocks, which may add maxInexactBytes to their pages. An application
	// makes them before the set has arrived, and so asks its site for those blocks.
	maxInexactIndex = 128
	maxInexactBytes = 16 << 20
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
	// accessed has the member of each access.
	accessed []*replayedMember
	// byName has the files, which a save may have replaced.
	byName map[setKey]*replayedMember
	// isUsed has an element for each access of the set. Those below cursor have been admitted.
	isUsed []bool
	cursor int
	// The members below memberCursor have been requested.
	memberCursor int
	reloads      memberReloads
	// unusedBytes is the cost of the admitted accesses that have not been used.
	unusedBytes        int64
	useCount           int
	startedAt, lastUse clock.Instant
	// waiting has the admitted accesses to pages that have not been requested, in order.
	waiting []int
	// mountBytes has been requested for the mount's memory and has not been used.
	mountBytes int64
	isInMount  []bool
	// finishedAt has, for each access, when its request ended, or 0.
	finishedAt []clock.Instant
	// queuePositions keeps the order of a recorded set's pages, which are requested in that of their members' arrival.
	queuePositions []int64
	// rewoundAt is the time of the last of rewindCount rewinds.
	rewoundAt        clock.Instant
	rewindCount      int
	hasRepeatedPages bool
	// isLocated has, for each access, whether it was requested with the recorded slices before the inode had arrived.
	isLocated []bool
	// loadCount is the number of members in flight, and rangeCount that of the requests for pages.
	loadCount, rangeCount int
	// inFlightAt is the latest round that has had one of those. An overloaded site can delay them, and so all uses, for a minute.
	inFlightAt clock.Instant
	// forgivenCount counts up to forgivenStallCount. inexact has the indices of up to maxInexactCount accesses.
	forgivenCount int
	inexact       []int
	// missCount counts the misses at the own site that no replay has predicted.
	missCount int
	// firstExactIndex is that of the first access for which only its pages are fetched.
	firstExactIndex int
	names           nameReplay
	// follower is nil for a recorded set.
	follower *follower
}

type replayedMember struct {
	*workingset.Member
	// inode is nil if the member is gone or being written.
	inode               *pb.Inode
	site                uint32
	isLoaded, isRenamed bool
	// hasRecordedPages states that the file had extents, and so probably has no inline content.
	hasRecordedPages bool
	// hasPages states that a follower fetches the whole file, which a walk with fileDepth has found.
	hasPages, isOpened bool
	fileDepth          int
}

func getAccessCost(access workingset.Access) int64 {
	if access.IsMember() {
		return fileCost + int64(access.Member.InlineLength)
	}
	return access.Pages.GetByteCount()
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
	plan.addReplay(key, set).firstExactIndex = getFirstExactIndex(set)
	plan.segments = nil
	plan.clearCredit() // The stalls so far were on the way to this set.
}

// getFirstExactIndex depends only on set, so that the machines of a site ask for the same excerpts.
func getFirstExactIndex(set *workingset.Set) (index int) {
	for addedBytes := int64(0); index < min(len(set.Accesses), maxInexactIndex) && addedBytes < maxInexactBytes; index++ {
		pages := set.Accesses[index].Pages
		addedBytes += pages.GetBlockByteCount() - pages.GetByteCount()
	}
	return index
}

// addReplay also ends the replay of the references, which either is the one that has paused or knows less than a recorded set.
func (plan *planner) addReplay(key setKey, set *workingset.Set) *replay {
	started := &replay{
		key: key, set: set, startedAt: plan.now, lastUse: plan.now,
		members: map[uint64]*replayedMember{}, states: map[*workingset.Member]*replayedMember{}, byName: map[setKey]*replayedMember{},
	}
	started.addAccesses(plan.maxNodeCount)
	plan.replays = slices.DeleteFunc(plan.replays, func(running *replay) bool { return running.follower != nil })
	plan.replays = append(plan.replays[max(len(plan.replays)+1-maxReplayCount, 0):], started)
	return started
}

// addAccesses takes over the new ones among the first maxCount accesses of the set.
func (running *replay) addAccesses(maxCount uint64) {
	for _, access := range running.set.Accesses[len(running.isUsed):min(uint64(len(running.set.Accesses)), maxCount)] {
		running.isUsed, running.isInMount, running.isLocated = append(running.isUsed, false), append(running.isInMount, false), append(running.isLocated, false)
		running.finishedAt, running.queuePositions = append(running.finishedAt, 0), append(running.queuePositions, 0)
		if member := access.Member; access.IsMember() {
			state := &replayedMember{Member: member, site: fragment.GetHome(member.ID)}
			running.members[member.ID], running.states[member] = state, state
			if member.Name != "" {
				running.byName[setKey{member.Parent, member.Name}] = state
			}
		} else {
			running.states[member].hasRecordedPages = true
		}
		running.accessed = append(running.accessed, running.states[access.Member])
	}
}

// findMember returns the member that access has used, or nil.
func (running *replay) findMember(access *Access) *replayedMember {
	if access.Inode == nil {
		return running.members[access.Directory]
	}
	if member := running.members[access.Inode.Id]; member != nil || len(access.Inode.Links) == 0 {
		return member
	}
	return running.byName[setKey{access.Inode.Links[0].Directory, string(access.Inode.Links[0].Name)}]
}

// observeReplays reports whether a running replay has predicted access, and whether one of a recorded set has.
func (plan *planner) observeReplays(access *Access) (isPredicted, isRecorded bool) {
	for _, running := range plan.replays {
		member := running.findMember(access)
		if member == nil {
			continue
		}
		if running.follower != nil && !member.isOpened && (access.Kind == KindOpen || access.Kind == KindRead) {
			member.isOpened, running.follower.isUnsorted = true, running.follower.isUnsorted || member.hasPages
		}
		if running.follower != nil && plan.nameReplayer != nil && access.Inode == nil {
			running.follower.probes.observeFailedLookup(access.Directory, plan.nameReplayer)
		}
		if running.follower == nil && member.inode == nil && access.Inode != nil { // The application was faster than the Load, or that has failed.
			member.inode, member.site = omitXattrs(access.Inode), access.Site
		}
		isCovered := plan.markUsed(running, member, access, 0, nil)
		if access.Kind == KindRead && len(access.Inode.Slices) > 0 {
			for unitIndex, pages := range workingset.IterateUnits(access.Offset, access.Length) {
				isCovered = plan.markUsed(running, member, access, unitIndex, pages) && isCovered
			}
		}
		isPredicted, isRecorded = isPredicted || isCovered, isRecorded || isCovered && running.follower == nil
	}
	return isPredicted, isRecorded
}

// forgiveStall reports whether a stall on the WAN that no replay has predicted is one of the first of a replay in use.
func (plan *planner) forgiveStall() bool {
	for _, running := range plan.replays {
		if running.forgivenCount < forgivenStallCount && running.useCount > 0 && plan.now.Sub(running.lastUse) < activeTimeout {
			running.forgivenCount++
			return true
		}
	}
	return false
}

// forgiveMiss reports whether a miss at the own site that no replay has predicted is an exception to a recorded set that is in use.
func (plan *planner) forgiveMiss(missedAt clock.Instant) (isForgiven bool) {
	for _, running := range plan.replays {
		if running.follower == nil && missedAt.Sub(max(running.lastUse, running.inFlightAt)) < activeTimeout {
			running.missCount++
			isForgiven = isForgiven || running.missCount <= forgivenMissCount+running.useCount/forgivenMissDivisor
		}
	}
	return isForgiven
}

// isReplayed reports whether a replay knows which pages of the file id are read, so that the others need no guess.
func (plan *planner) isReplayed(id uint64) bool {
	return slices.ContainsFunc(plan.replays, func(running *replay) bool {
		member := running.members[id]
		return member != nil && running.isExact() && (running.follower == nil || member.hasPages)
	})
}

func (running *replay) isExact() bool { return len(running.inexact) < maxInexactCount }

// markUsed reports whether the set has the pages of member or, without pages, member itself.
func (plan *planner) markUsed(running *replay, member *replayedMember, used *Access, unitIndex uint64, pages workingset.Pages) bool {
	index, found := running.set.FindAccess(member.Member, unitIndex, pages)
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
	if !access.Pages.Contains(pages) {
		if running.isExact() && used.isWANStall && !slices.Contains(running.inexact, index) {
			if running.inexact = append(running.inexact, index); !running.isExact() {
				plan.rewindCursor(running, true)
			}
		}
		return false
	}
	// A read of extents misses their pages, not the member. Pages that were copied only to the site cost a short miss.
	isMissed := used.MissedAt != 0 && access.IsMember() != (used.Kind == KindRead && len(used.Inode.Slices) > 0)
	// A lost member of the own site costs one round trip there. After a failover, a whole farm would admit its sets again for those.
	finishedAt := running.finishedAt[index]
	isLost := isMissed && finishedAt != 0 && finishedAt.Add(minLossDelay) <= used.MissedAt
	if isLost && (access.IsMember() && plan.getAccount(used.MissedSite).isWAN || used.isWANStall) {
		plan.rewindCursor(running, !access.IsMember() || running.follower != nil)
	}
	// References that are never used can exhaust the lead, and the guesses must then take over.
	return running.follower == nil || index < running.cursor
}

// rewindCursor admits the set again, after an application has missed what had been requested. A failed request or a
// new leader loses many members at once, and each would cost a round trip. What is still cached costs no transfer.
// Pages need no lease, so they are repeated only with includesPages.
func (plan *planner) rewindCursor(running *replay, includesPages bool) {
	if plan.now.Sub(running.rewoundAt) < minRewindInterval<<running.rewindCount/2 {
		return
	}
	plan.counters.RewindCount.Add(1)
	running.rewoundAt, running.rewindCount = plan.now, running.rewindCount+1
	running.reloads.queued = nil
	if !includesPages {
		running.queueAllReloads()
		return
	}
	running.cursor, running.memberCursor, running.unusedBytes, running.mountBytes, running.waiting = 0, 0, 0, 0, nil
	running.hasRepeatedPages = true
	clear(running.isInMount)
	clear(running.isLocated)
	clear(running.finishedAt)
	for _, member := range running.states {
		member.isLoaded = false
	}
}

func (plan *planner) planReplays() {
	plan.isRamping = false
	plan.replays = slices.DeleteFunc(plan.replays, func(running *replay) bool {
		if running.loadCount+running.rangeCount > 0 {
			running.inFlightAt = plan.now
		}
		return plan.now.Sub(max(running.lastUse, running.inFlightAt)) > replayTimeout
	})
	for _, running := range slices.Backward(plan.replays) {
		if plan.now.Sub(running.lastUse) < replayPause && !plan.isPaused() {
			if running.follower != nil {
				plan.followReferences(running)
			}
			plan.reloadMembers(running)
			plan.admitAccesses(running)
			plan.replayMissingNames(running)
			running.sortWaitingPages()
			running.waiting = slices.DeleteFunc(running.waiting, func(index int) bool { return plan.requestPages(running, index) })
		}
	}
}

// admitAccesses advances the cursor as far as the lead allows. The members do not wait for the window, because
// the requests for their pages depend on them.
func (plan *planner) admitAccesses(running *replay) {
	maxUnusedBytes, isRamping := plan.getLead(running)
	end := len(running.isUsed)
	if running.follower == nil && running.cursor == 0 && running.rewindCount == 0 {
		end, isRamping = min(end, firstRoundAccessCount), true
	}
	for ; running.cursor < end && running.unusedBytes < maxUnusedBytes && plan.inFlightCount < maxRequestCount; running.cursor++ {
		access := running.set.Accesses[running.cursor]
		if !running.isUsed[running.cursor] {
			running.unusedBytes += getAccessCost(access)
		}
		if access.IsMember() && running.cursor >= running.memberCursor {
			plan.admitMembers(running)
		} else if !access.IsMember() && (!running.isUsed[running.cursor] || !running.hasRepeatedPages) {
			if running.waiting = append(running.waiting, running.cursor); running.follower == nil {
				running.queuePositions[running.cursor] = plan.view.ReserveQueuePosition(getAccessCost(access))
			}
		}
	}
	plan.isRamping = plan.isRamping || isRamping && running.cursor < len(running.isUsed)
}

// getLead returns the bytes by which running may be ahead of the applications, and whether time alone will raise that.
func (plan *planner) getLead(running *replay) (byteCount int64, isRamping bool) {
	step, maxRate := int64(minLeadStep), plan.getMaxWANRate()
	for _, budget := range plan.accounts {
		if budget != nil && budget.isWAN {
			step = max(step, budget.stallBytes)
		}
	}
	byteCount = step * int64(min(initialLeadStalls+running.useCount, maxLeadStalls))
	rampBytes := initialRampBytes + int64(rampFactor*maxRate*plan.now.Sub(running.startedAt).Seconds())
	if running.follower == nil && maxRate > 0 && rampBytes < byteCount {
		return rampBytes, true
	}
	return byteCount, false
}

// getMaxWANRate returns the bytes per second of the fastest link that the applications have used, or 0.
func (plan *planner) getMaxWANRate() (maxRate float64) {
	for _, budget := range plan.accounts {
		if budget != nil && budget.isWAN {
			maxRate = max(maxRate, float64(budget.stallBytes)/budget.roundTrip.Seconds())
		}
	}
	return maxRate
}

// requestPages reports whether the access at index needs nothing more.
func (plan *planner) requestPages(running *replay, index int) bool {
	member := running.accessed[index]
	switch isPending := !member.isLoaded && (member.inode == nil || running.follower != nil); {
	case isPending && len(member.Slices) > 0 && !running.isLocated[index]:
		// Extents are immutable, so outdated slices cost only their bytes.
		last := member.Slices[len(member.Slices)-1]
		running.isLocated[index] = plan.requestAccess(running, index, &pb.Inode{Id: member.ID, Slices: member.Slices, Size: fragment.GetSliceEnd(last)}, last.Extent.Site)
		return false
	case isPending:
		return false
	case member.inode == nil && running.follower == nil:
		return false // A later Load or an application may still find it.
	case member.inode == nil:
		running.finishedAt[index] = plan.now
		return true
	case running.isLocated[index] && member.HasSlices(member.inode.Slices):
		return true
	default:
		return plan.requestAccess(running, index, member.inode, member.site)
	}
}

// requestAccess requests the pages of the access at index from site, and reports whether there was room for that.
func (plan *planner) requestAccess(running *replay, index int, inode *pb.Inode, site uint32) bool {
	budget := plan.accounts[min(site, fragment.MaxSite)]
	if budget == nil {
		budget = plan.getAccount(site)
	}
	// The members are needed first, and share the link's queue with the pages. One stall of those keeps the link busy.
	if !plan.hasRoom(budget, pb.Class_CLASS_PREFETCH) || running.loadCount > 0 && budget.likelyBytes >= max(budget.stallBytes, minWindow) {
		return false
	}
	access := running.set.Accesses[index]
	added := &request{file: inode, budget: budget, class: pb.Class_CLASS_PREFETCH, isReplayed: true, isExact: running.isExact() && running.follower == nil && index >= running.firstExactIndex}
	added.queuePosition = running.queuePositions[index]
	var byteCount int64
	for start, end := range access.IterateRanges() {
		if end = min(end, inode.Size); start < end {
			added.ranges, byteCount = append(added.ranges, Range{start, end}), byteCount+int64(end-start)
		}
	}
	added.isForMount = running.isInMount[index] || running.mountBytes < plan.maxMountBytes
	if added.isForMount && !running.isUsed[index] && !running.isInMount[index] {
		running.isInMount[index], running.mountBytes = true, running.mountBytes+getAccessCost(access)
	}
	if running.finishedAt[index] = 0; byteCount > 0 {
		running.rangeCount++
		plan.loadRanges(added, byteCount, func(float64) {
			running.rangeCount--
			running.finishedAt[index] = plan.now
		})
	}
	return true
}
