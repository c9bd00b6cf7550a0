package prefetch

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Each round costs a Load for each shard that it touches, so a replay of a recorded set requests its members in few rounds.
// See journal/replay-requests.md.
const (
	// The first round has only the first firstRoundAccessCount accesses, which thus reach the link first.
	firstRoundAccessCount = 128
	// A later one has the members that the link carries in memberRoundDuration, or lanMemberRoundBytes of them.
	memberRoundDuration = 150 * time.Millisecond
	lanMemberRoundBytes = 16 << 20
	// The pages between them count with 1/pageCostDivisor, so that a set of large files gets its members shortly before those.
	pageCostDivisor = 32
	// A busy site's Load can lack a member whose lease it is about to get. Such members are requested again up to maxRetryCount
	// times, after a delay that doubles from minRetryDelay.
	maxRetryCount = 4
	minRetryDelay = 100 * time.Millisecond
)

// memberReloads has the indices of the accesses whose members a replay requests again.
type memberReloads struct {
	// queued are due. failed become so at retryAt.
	queued, failed []int
	retryAt        clock.Instant
	retryCount     int
}

func (reloads *memberReloads) addFailure(index int, now clock.Instant) {
	if len(reloads.failed) == 0 {
		reloads.retryAt = now.Add(minRetryDelay << reloads.retryCount)
	}
	if reloads.retryCount < maxRetryCount {
		reloads.failed = append(reloads.failed, index)
	}
}

func (running *replay) queueAllReloads() {
	for index, access := range running.set.Accesses[:running.memberCursor] {
		if access.IsMember() {
			running.reloads.queued = append(running.reloads.queued, index)
		}
	}
}

// reloadMembers requests those of the due members that the mount lacks and that are not in flight.
func (plan *planner) reloadMembers(running *replay) {
	reloads := &running.reloads
	if len(reloads.failed) > 0 && plan.now >= reloads.retryAt {
		reloads.queued, reloads.failed, reloads.retryCount = append(reloads.queued, reloads.failed...), nil, reloads.retryCount+1
	}
	for ; len(reloads.queued) > 0 && plan.inFlightCount < maxRequestCount; reloads.queued = reloads.queued[1:] {
		if index := reloads.queued[0]; running.accessed[index].isLoaded {
			running.accessed[index].isLoaded, running.finishedAt[index] = false, 0
			plan.loadMember(running, index)
		}
	}
}

// isRemoved reports whether the mount has the listing of the file's directory, and that lacks its name.
func (plan *planner) isRemoved(member *replayedMember) bool {
	return member.Name != "" && plan.view.GetCachedChild(member.Parent, member.Name) == 0 && plan.view.GetCached(member.Parent).HasData
}

// admitMembers requests the member at the cursor, and those that share its round.
func (plan *planner) admitMembers(running *replay) {
	var remainingBytes int64
	if running.follower == nil && running.cursor >= firstRoundAccessCount {
		if remainingBytes = int64(plan.getMaxWANRate() * memberRoundDuration.Seconds()); remainingBytes == 0 {
			remainingBytes = lanMemberRoundBytes
		}
	}
	for running.memberCursor = running.cursor; running.memberCursor < len(running.isUsed) && remainingBytes >= 0 && plan.inFlightCount < maxRequestCount; running.memberCursor++ {
		if access := running.set.Accesses[running.memberCursor]; access.IsMember() {
			remainingBytes -= getAccessCost(access)
			plan.loadMember(running, running.memberCursor)
		} else {
			remainingBytes -= getAccessCost(access) / pageCostDivisor
		}
	}
}

// loadMember requests the member of the access at index unless the mount has it, or a replay has it in flight.
func (plan *planner) loadMember(running *replay, index int) {
	member := running.accessed[index]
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
	options := loadOptions{budget: plan.getAccount(member.site), class: pb.Class_CLASS_PREFETCH, isReplayed: true, maxEntries: uint32(min(plan.maxNodeCount, fragment.MaxEntryCount))}
	if member.InlineLength > 0 || member.hasRecordedPages || fragment.IsDirectory(member.ID) { // Equal options share a Load.
		options.maxContent = fragment.MaxInlineLength
	}
	if running.follower != nil && fragment.IsDirectory(member.ID) {
		options.listedFileBytes, options.pushedBytes = referencedFileBytes, referencedTreeBytes
	}
	running.loadCount++
	id, load := member.ID, plan.memberLoads[member.ID]
	callback := func(float64) {
		if running.loadCount--; plan.memberLoads[id] == load {
			delete(plan.memberLoads, id)
		}
		isComplete := refreshMember()
		if finishLoad(); !isComplete && member.isLoaded && running.follower == nil && !plan.isRemoved(member) {
			running.reloads.addFailure(index, plan.now)
		}
	}
	if load != nil && !load.isFinished && load.load.MaxContent >= options.maxContent {
		load.callbacks = append(load.callbacks, callback)
		return
	}
	load = plan.loadFragment(id, options, fileCost+int64(member.InlineLength), callback)
	plan.memberLoads[id] = load
}
