package treeusage

import (
	"maps"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Source reads the rows of one shard.
type Source interface {
	// GetDirectTotals sums the owned fragments whose first link is in directory.
	GetDirectTotals(directory uint64) state.Totals
	// GetOwnedOrPinned returns the inode of a directory of this shard, or nil if the site neither owns nor pins it.
	GetOwnedOrPinned(directory uint64) *pb.Inode
}

// directoryState describes a directory of this shard that has a total or a quota.
type directoryState struct {
	// parent, unless it is 0, has passedTotals in Rollup.childTotals.
	parent       uint64
	passedTotals state.Totals
	exceeded     LimitSet
}

// Rollup is the part of one shard's leader in the sums of its site. It is not safe for concurrent use.
type Rollup struct {
	shard       uint32
	incarnation *pb.Incarnation
	source      Source
	links       []link
	// isStarted states that all direct totals have been processed once. An earlier stream would erase those of the previous leader.
	isStarted bool
	// changesTakenAt is the time of the last AddChanges, or the start.
	changesTakenAt  clock.Instant
	hasDirectTotals bool
	pending         pendingQueue

	// totals sums the incoming values of this shard's directories.
	totals      state.TotalsMap
	directories map[uint64]directoryState
	// childTotals sums, and children lists, this shard's elements of directories by their parent.
	childTotals state.TotalsMap
	children    map[uint64]map[uint64]struct{}
	// unresolved has the directories with a total that wait for a pin, which names their parent.
	unresolved map[uint64]clock.Instant
	// removed has the latest arguments of RecordRemoval.
	removed *simplelru.LRU[uint64, struct{}]
	quotas  map[uint64]*quotaState
}

// NewRollup returns the state of a leader that starts at now.
func NewRollup(shard, shardCount uint32, term uint64, source Source, now clock.Instant) *Rollup {
	rollup := &Rollup{
		shard: shard, incarnation: &pb.Incarnation{Term: term, StartNs: int64(now)}, source: source, links: make([]link, shardCount), changesTakenAt: now,
		totals: state.TotalsMap{}, directories: map[uint64]directoryState{}, childTotals: state.TotalsMap{},
		children: map[uint64]map[uint64]struct{}{}, unresolved: map[uint64]clock.Instant{}, quotas: map[uint64]*quotaState{},
	}
	const maxRemovedCount = 4096
	rollup.removed, _ = simplelru.NewLRU[uint64, struct{}](maxRemovedCount, nil) // Only a size below 1 fails.
	for index := range rollup.links {
		rollup.links[index].sentOrigin = noChange
	}
	return rollup
}

// AddChanges takes the result of state.DirectTotals.TakeChanges at now.
func (rollup *Rollup) AddChanges(directories []uint64, now clock.Instant) {
	for _, directory := range directories {
		rollup.pending.addDirectory(directory, rollup.changesTakenAt)
	}
	rollup.changesTakenAt, rollup.hasDirectTotals = now, true
}

// HasWork reports whether ProcessChanges has something to do.
func (rollup *Rollup) HasWork() bool { return !rollup.isStarted || !rollup.pending.isEmpty() }

// ProcessChanges updates up to maxCount directories, and reports whether more are left.
func (rollup *Rollup) ProcessChanges(maxCount int, now clock.Instant) (hasMore bool) {
	if !rollup.hasDirectTotals {
		return false
	}
	for ; maxCount > 0 && !rollup.pending.isEmpty(); maxCount-- {
		directory, origin := rollup.pending.takeFirst()
		owner := fragment.GetShard(directory)
		sent := rollup.links[owner].outgoing[directory]
		sent.totals = rollup.source.GetDirectTotals(directory).Add(rollup.childTotals[directory])
		rollup.sendValue(owner, directory, sent, origin)
		if owner == rollup.shard {
			rollup.updateDirectory(directory, origin)
		}
	}
	if !rollup.isStarted && rollup.pending.isEmpty() {
		rollup.isStarted = true
		for shard := range rollup.links {
			if uint32(shard) != rollup.shard {
				rollup.links[shard].restartStream(now)
			}
		}
	}
	return !rollup.pending.isEmpty()
}

func (rollup *Rollup) sendValue(shard uint32, directory uint64, sent value, origin clock.Instant) {
	link := &rollup.links[shard]
	if link.outgoing[directory] == sent {
		return
	}
	storeValue(&link.outgoing, directory, sent)
	if shard == rollup.shard {
		rollup.receiveValue(link, directory, sent, origin)
	} else {
		link.unsent.addDirectory(directory, origin)
	}
}

func (rollup *Rollup) receiveValue(link *link, directory uint64, received value, origin clock.Instant) {
	previous := link.incoming[directory]
	storeValue(&link.incoming, directory, received)
	if received.totals != previous.totals {
		rollup.totals.AddTotals(directory, received.totals.Add(previous.totals.Negate()))
		rollup.pending.addDirectory(directory, origin)
	}
	if received.exceeded != previous.exceeded {
		for _, child := range slices.Sorted(maps.Keys(rollup.children[directory])) {
			rollup.pending.addDirectory(child, origin)
		}
	}
}

func getParent(inode *pb.Inode) uint64 {
	if len(inode.GetLinks()) == 0 {
		return 0
	}
	return inode.Links[0].Directory
}

// updateDirectory passes the total of a directory of this shard to its parent, and its exceeded limits to its contributors.
// It uses no revoked pin: the parents of different times could form a cycle, in which totals would grow without end.
func (rollup *Rollup) updateDirectory(directory uint64, origin clock.Instant) {
	inode, previous := rollup.source.GetOwnedOrPinned(directory), rollup.directories[directory]
	current := directoryState{parent: getParent(inode), passedTotals: rollup.totals[directory]}
	if _, isWaiting := rollup.unresolved[directory]; inode != nil || current.passedTotals.IsZero() {
		origin = findOldestOf(rollup.unresolved, directory, origin)
		delete(rollup.unresolved, directory)
	} else if rollup.removed.Contains(directory) {
		rollup.unresolved[directory] = noChange
	} else if !isWaiting {
		rollup.unresolved[directory] = origin
	}
	if inode != nil {
		rollup.removed.Remove(directory)
	}
	rollup.updateQuota(directory, inode)
	if current.passedTotals.IsZero() {
		current = directoryState{}
		delete(rollup.directories, directory)
	} else {
		current.exceeded = rollup.GetExceededLimits(inode)
		rollup.directories[directory] = current
	}
	if current.parent != previous.parent || current.passedTotals != previous.passedTotals {
		rollup.removeChild(directory, previous, origin)
		rollup.addChild(directory, current, origin)
	}
	if current.exceeded|previous.exceeded != 0 {
		rollup.sendExceededLimits(directory, current.exceeded, origin)
	}
}

func findOldestOf(origins map[uint64]clock.Instant, directory uint64, limit clock.Instant) clock.Instant {
	if origin, isFound := origins[directory]; isFound {
		return min(origin, limit)
	}
	return limit
}

func (rollup *Rollup) removeChild(directory uint64, child directoryState, origin clock.Instant) {
	if child.parent == 0 {
		return
	}
	rollup.childTotals.AddTotals(child.parent, child.passedTotals.Negate())
	rollup.pending.addDirectory(child.parent, origin)
	if delete(rollup.children[child.parent], directory); len(rollup.children[child.parent]) == 0 {
		delete(rollup.children, child.parent)
	}
}

func (rollup *Rollup) addChild(directory uint64, child directoryState, origin clock.Instant) {
	if child.parent == 0 {
		return
	}
	rollup.childTotals.AddTotals(child.parent, child.passedTotals)
	rollup.pending.addDirectory(child.parent, origin)
	if rollup.children[child.parent] == nil {
		rollup.children[child.parent] = map[uint64]struct{}{}
	}
	rollup.children[child.parent][directory] = struct{}{}
}

func (rollup *Rollup) sendExceededLimits(directory uint64, exceeded LimitSet, origin clock.Instant) {
	for shard := range rollup.links {
		link := &rollup.links[shard]
		sent := link.outgoing[directory]
		if sent.exceeded = exceeded; link.incoming[directory].totals.IsZero() {
			sent.exceeded = 0
		}
		rollup.sendValue(uint32(shard), directory, sent, origin)
	}
}

// RecordRemoval states that directory, which is in this shard, has no parent and will get no pin. Its total then delays no other.
func (rollup *Rollup) RecordRemoval(directory uint64) {
	rollup.removed.Add(directory, struct{}{}) // Its total may be yet to arrive.
	if _, isWaiting := rollup.unresolved[directory]; isWaiting {
		rollup.unresolved[directory] = noChange
	}
}

// GetTotals returns what the site owns below a directory of this shard.
func (rollup *Rollup) GetTotals(directory uint64) state.Totals { return rollup.totals[directory] }

// IsComplete reports whether this leader has counted its rows, and has heard from all shards.
func (rollup *Rollup) IsComplete() bool {
	for shard := range rollup.links {
		if uint32(shard) != rollup.shard && !rollup.links[shard].isComplete {
			return false
		}
	}
	return rollup.isStarted
}

// GetOldestChange returns the time of the oldest change that this shard may not have passed on.
func (rollup *Rollup) GetOldestChange() clock.Instant {
	oldest := findOldest(rollup.unresolved, findOldest(rollup.pending.origins, rollup.changesTakenAt))
	for index := range rollup.links {
		link := &rollup.links[index]
		oldest = findOldest(link.unsent.origins, min(oldest, link.sentOrigin))
	}
	return oldest
}
