package prefetch

import (
	"time"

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
)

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
		refreshMember()
		finishLoad()
	}
	if load != nil && !load.isFinished && load.load.MaxContent >= options.maxContent {
		load.callbacks = append(load.callbacks, callback)
		return
	}
	load = plan.loadFragment(id, options, fileCost+int64(member.InlineLength), callback)
	plan.memberLoads[id] = load
}
