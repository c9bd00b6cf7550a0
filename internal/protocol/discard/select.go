// Package discard selects the trash entries that a node gives up when it lacks space. See journal/trash-space.md.
//
// Invariants of a selection:
//   - Each entry frees space on the node: rows of a shard that it has, or an extent on an online disk that only the trash keeps.
//     The entries that share an extent are selected together, at the turn of the last, unless maxDeferredCount precede that.
//   - It is empty unless the trash can end the lack, and has no entry beyond those that do.
//   - Each entry is of the user whose trash is then the largest, and the first of that user by pb.DiscardClass and time.
//     An entry that frees its space only in a few seconds keeps its turn, so that no later one goes instead.
//     For its entries without content, which have the paths of those that stay, only the user's rows on the node count.
package discard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxSelectedCount bounds the memory of a selection. One that reaches it counts as sufficient.
const maxSelectedCount = 1 << 16

// ExtentState is what the discard of all entries with an extent would do on a node.
type ExtentState int

// The values of ExtentState.
const (
	// ExtentAbsent is on no online disk of the node.
	ExtentAbsent ExtentState = iota
	// ExtentKept is used outside the trash, or its owner gives no answer.
	ExtentKept
	ExtentFreeable
)

// Node is the node that lacks space.
type Node interface {
	// CallShards sends the request of each shard of the site, unless that is nil. The reply of a shard that fails is nil.
	CallShards(requests []*pb.TrashRequest) []*pb.TrashReply
	// HasReplica reports whether the node stores the rows of shard.
	HasReplica(shard uint32) bool
	// InspectExtents returns the state of each of extents.
	InspectExtents(extents []*pb.Extent) []ExtentState
}

// Demand is a lack of space on a disk that has extents, rows or both.
type Demand struct {
	ByteCount           uint64
	HasExtents, HasRows bool
	// IsOptional states that no write waits for it.
	IsOptional bool
}

// Entry is a selected trash entry.
type Entry struct {
	// Site is 0 unless the entry is at another one.
	Site, Shard uint32
	Number      uint64
	Class       pb.DiscardClass
	// ByteCount is what it frees on the node. IsHeld states that it would free that only in a few seconds.
	ByteCount uint64
	IsHeld    bool
	// Extents has those that it frees there.
	Extents []*pb.Extent
	// KeepsOrphan is that of its pb.DiscardCandidate.
	KeepsOrphan bool
}

// Selection is the result of Selector.Select.
type Selection struct {
	// Entries is in the order of the discard. It is empty if the trash cannot meet the demand.
	Entries []Entry
	// IsIncomplete states that a shard has not answered.
	IsIncomplete bool
}

// ListDueEntries returns the entries to discard now if byteCount bytes are lacking.
func (selection Selection) ListDueEntries(byteCount uint64) (due []Entry) {
	var coveredBytes uint64
	for _, entry := range selection.Entries {
		if coveredBytes >= byteCount {
			break
		}
		if coveredBytes += entry.ByteCount; !entry.IsHeld {
			due = append(due, entry)
		}
	}
	return due
}

// BuildRequests returns the argument of Node.CallShards that discards entries.
func BuildRequests(entries []Entry, shardCount uint32) []*pb.TrashRequest {
	requests := make([]*pb.TrashRequest, shardCount)
	for _, entry := range entries {
		if requests[entry.Shard] == nil {
			requests[entry.Shard] = &pb.TrashRequest{Kind: &pb.TrashRequest_Discard{Discard: new(pb.DiscardTrash)}}
		}
		request := requests[entry.Shard]
		switch command := request.GetDiscard(); {
		case entry.Site != 0:
			request.ForeignDiscards = append(request.ForeignDiscards, &pb.TrashKey{Site: entry.Site, Number: entry.Number})
		case entry.Class == pb.DiscardClass_DISCARD_CLASS_SUPERSEDED:
			command.Numbers = append(command.Numbers, entry.Number)
		case entry.Class == pb.DiscardClass_DISCARD_CLASS_LAST_VERSION:
			command.Emptied = append(command.Emptied, entry.Number)
		default:
			command.Forgotten = append(command.Forgotten, entry.Number)
		}
	}
	return requests
}

// Selector remembers which entries have been of no use to its node, and passes over them in later selections. In a large site,
// those are most. Its owner replaces it from time to time, since they may become useful.
type Selector struct {
	shardCount uint32
	// skippedNumbers has, for each shard, the number up to which no entry of a queue has been of use.
	skippedNumbers map[queueKey][]uint64
}

// NewSelector returns a Selector that passes over nothing.
func NewSelector(shardCount uint32) *Selector {
	return &Selector{shardCount, map[queueKey][]uint64{}}
}

// search is one call of Select.
type search struct {
	*Selector
	node         Node
	demand       Demand
	isIncomplete bool
	// isCounted has the extents of the entries that are selected so far.
	isCounted map[fragment.ExtentID]bool
	// deferred has the entries of each extent that a later entry has too. It is nil if the search ignores that.
	// deferredCount counts those whose extent is not counted yet.
	deferred      map[fragment.ExtentID][]*deferredEntry
	deferredCount int
}

// userKey has the fields of a pb.TrashUsage.
type userKey struct{ site, uid uint32 }

// user is one with entries that may be of use.
type user struct {
	userKey
	// byteCount is the size of its trash at the site, without the selected entries.
	byteCount uint64
	// extentBytes is the part of that in extents, and localRowBytes the size of the rows that the node stores.
	extentBytes, localRowBytes uint64
	queue                      *queue
}

// Select returns the entries whose discard meets demand. It changes nothing.
func (selector *Selector) Select(node Node, demand Demand) Selection {
	exact := &search{Selector: selector, node: node, demand: demand, deferred: map[fragment.ExtentID][]*deferredEntry{}}
	if selection := exact.selectEntries(); len(selection.Entries) > 0 || exact.deferredCount == 0 {
		return selection
	}
	// An entry that shares an extent was out of reach. The discard of the earlier ones brings its turn.
	return (&search{Selector: selector, node: node, demand: demand}).selectEntries()
}

func (search *search) selectEntries() Selection {
	search.isCounted = map[fragment.ExtentID]bool{}
	demand, users := search.demand, search.listUsers()
	var entries []Entry
	for byteCount := uint64(0); byteCount < demand.ByteCount && len(entries) < maxSelectedCount; {
		if len(users) == 0 || search.deferredCount > maxDeferredCount {
			return Selection{IsIncomplete: search.isIncomplete}
		}
		largest := slices.MaxFunc(users, func(a, b *user) int { return cmp.Compare(a.byteCount, b.byteCount) })
		next := largest.queue.takeCandidate()
		if next == nil {
			if !search.startNextClass(largest) {
				users = slices.DeleteFunc(users, func(other *user) bool { return other == largest })
			}
			continue
		}
		largest.subtractCandidate(next, demand)
		for _, entry := range search.countCandidate(next, largest.queue.queueKey) {
			entries, byteCount = append(entries, entry), byteCount+entry.ByteCount
		}
	}
	return Selection{entries, search.isIncomplete}
}

func (owner *user) subtractCandidate(next *candidate, demand Demand) {
	owner.byteCount -= min(owner.byteCount, demand.sumBytes(next.ExtentBytes, next.RowBytes))
	owner.extentBytes -= min(owner.extentBytes, next.ExtentBytes)
	owner.localRowBytes -= min(owner.localRowBytes, next.freedRowBytes)
}

func (demand Demand) sumBytes(extentBytes, rowBytes uint64) (byteCount uint64) {
	if demand.HasExtents {
		byteCount += extentBytes
	}
	if demand.HasRows {
		byteCount += rowBytes
	}
	return byteCount
}

func (search *search) callShards(requests []*pb.TrashRequest) []*pb.TrashReply {
	replies := search.node.CallShards(requests)
	for shard, reply := range replies {
		search.isIncomplete = search.isIncomplete || requests[shard] != nil && reply == nil
	}
	return replies
}

// listUsers returns those with a trash, by uid. It returns none if all their entries would not meet the demand.
func (search *search) listUsers() (users []*user) {
	requests, usersByKey, totalBytes := make([]*pb.TrashRequest, search.shardCount), map[userKey]*user{}, uint64(0)
	for shard := range requests {
		requests[shard] = &pb.TrashRequest{Kind: &pb.TrashRequest_ListUsage{ListUsage: true}}
	}
	for shard, reply := range search.callShards(requests) {
		for _, usage := range reply.GetUsage() {
			key := userKey{usage.Site, usage.Uid}
			if usersByKey[key] == nil {
				usersByKey[key] = &user{userKey: key, queue: search.newQueue(key, pb.DiscardClass_DISCARD_CLASS_SUPERSEDED)}
			}
			owner := usersByKey[key]
			owner.byteCount += search.demand.sumBytes(usage.ExtentBytes, usage.RowBytes)
			if owner.extentBytes += usage.ExtentBytes; search.node.HasReplica(uint32(shard)) {
				owner.localRowBytes += usage.RowBytes
			}
			totalBytes += search.demand.sumBytes(usage.MaxExtentBytes, usage.RowBytes)
		}
	}
	if totalBytes < search.demand.ByteCount {
		return nil
	}
	for _, key := range slices.SortedFunc(maps.Keys(usersByKey), func(a, b userKey) int { return cmp.Or(cmp.Compare(a.site, b.site), cmp.Compare(a.uid, b.uid)) }) {
		if key.site == 0 || search.demand.HasExtents {
			users = append(users, usersByKey[key])
		}
	}
	return users
}

// startNextClass follows the last candidate of a class of owner. It returns false if owner has no further one.
func (search *search) startNextClass(owner *user) bool {
	switch owner.queue.class {
	case pb.DiscardClass_DISCARD_CLASS_WITHOUT_CONTENT:
		return false
	case pb.DiscardClass_DISCARD_CLASS_LAST_VERSION:
		// The extents that stay would lose their paths for fewer bytes than they have.
		if search.demand.IsOptional && search.demand.HasExtents && owner.extentBytes > owner.localRowBytes {
			return false
		}
		owner.byteCount = min(owner.byteCount, owner.localRowBytes)
	}
	owner.queue = search.newQueue(owner.userKey, owner.queue.class+1)
	return true
}

// countCandidate returns the entries that the selection gets with next: none, or next after the deferred ones that share an extent
// which it frees. It counts each extent once.
func (search *search) countCandidate(next *candidate, key queueKey) (entries []Entry) {
	current := &deferredEntry{Entry: Entry{
		Site: key.site, Shard: next.shard, Number: next.Number, Class: key.class,
		ByteCount: next.freedRowBytes, IsHeld: next.isHeld, Extents: next.freedExtents, KeepsOrphan: next.KeepsOrphan,
	}}
	for _, extent := range next.freedExtents {
		id := fragment.GetExtentID(extent)
		switch earlier := search.deferred[id]; {
		case search.isCounted[id]:
		case len(earlier)+1 < int(next.contentCounts[id]):
			search.deferred[id], search.deferredCount = append(earlier, current), search.deferredCount+1
		default:
			search.isCounted[id], current.ByteCount = true, current.ByteCount+uint64(extent.Length)
			search.deferredCount -= len(earlier)
			for _, other := range earlier {
				if !other.isSelected {
					other.isSelected, entries = true, append(entries, other.Entry)
				}
			}
		}
	}
	if current.isSelected = current.ByteCount > 0; current.isSelected {
		entries = append(entries, current.Entry)
	}
	return entries
}
