// Package discard selects the trash entries that a node gives up when it lacks space. See journal/trash-space.md.
//
// Invariants of a selection:
//   - Each entry frees space on the node: rows of a shard that it has, or an extent on an online disk that only the trash keeps.
//   - It is empty unless the trash can end the lack, and has no entry beyond those that do.
//   - Each entry is of the user whose trash is then the largest, and the first of that user by pb.DiscardClass and time.
//     An entry that frees its space only in a few seconds keeps its turn, so that no later one goes instead.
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
}

// userKey has the fields of a pb.TrashUsage.
type userKey struct{ site, uid uint32 }

// user is one with entries that may be of use.
type user struct {
	userKey
	// byteCount is the size of its trash at the site, without the selected entries.
	byteCount uint64
	queue     *queue
}

// Select returns the entries whose discard meets demand. It changes nothing.
func (selector *Selector) Select(node Node, demand Demand) Selection {
	search := &search{Selector: selector, node: node, demand: demand, isCounted: map[fragment.ExtentID]bool{}}
	users := search.listUsers()
	var entries []Entry
	for byteCount := uint64(0); byteCount < demand.ByteCount && len(entries) < maxSelectedCount; {
		if len(users) == 0 {
			return Selection{IsIncomplete: search.isIncomplete}
		}
		largest := slices.MaxFunc(users, func(a, b *user) int { return cmp.Compare(a.byteCount, b.byteCount) })
		next := search.takeNextCandidate(largest)
		if next == nil {
			users = slices.DeleteFunc(users, func(other *user) bool { return other == largest })
			continue
		}
		largest.byteCount -= min(largest.byteCount, demand.sumBytes(next.ExtentBytes, next.RowBytes))
		if entry := search.countCandidate(next, largest.queue.queueKey); entry.ByteCount > 0 {
			entries, byteCount = append(entries, entry), byteCount+entry.ByteCount
		}
	}
	return Selection{entries, search.isIncomplete}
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
	requests, byteCounts, totalBytes := make([]*pb.TrashRequest, search.shardCount), map[userKey]uint64{}, uint64(0)
	for shard := range requests {
		requests[shard] = &pb.TrashRequest{Kind: &pb.TrashRequest_ListUsage{ListUsage: true}}
	}
	for _, reply := range search.callShards(requests) {
		for _, usage := range reply.GetUsage() {
			byteCounts[userKey{usage.Site, usage.Uid}] += search.demand.sumBytes(usage.ExtentBytes, usage.RowBytes)
			totalBytes += search.demand.sumBytes(usage.MaxExtentBytes, usage.RowBytes)
		}
	}
	if totalBytes < search.demand.ByteCount {
		return nil
	}
	for _, key := range slices.SortedFunc(maps.Keys(byteCounts), func(a, b userKey) int { return cmp.Or(cmp.Compare(a.site, b.site), cmp.Compare(a.uid, b.uid)) }) {
		if key.site == 0 || search.demand.HasExtents {
			users = append(users, &user{userKey: key, byteCount: byteCounts[key]})
		}
	}
	return users
}

// takeNextCandidate returns the next entry of owner that is of use to the node, or nil.
func (search *search) takeNextCandidate(owner *user) *candidate {
	if owner.queue == nil {
		owner.queue = search.newQueue(owner.userKey, pb.DiscardClass_DISCARD_CLASS_SUPERSEDED)
	}
	for {
		if next := owner.queue.takeCandidate(); next != nil || owner.queue.class == pb.DiscardClass_DISCARD_CLASS_WITHOUT_CONTENT {
			return next
		}
		owner.queue = search.newQueue(owner.userKey, owner.queue.class+1)
	}
}

// countCandidate counts each extent once in a selection, because several entries can have it.
func (search *search) countCandidate(next *candidate, key queueKey) Entry {
	entry := Entry{
		Site: key.site, Shard: next.shard, Number: next.Number, Class: key.class,
		ByteCount: next.freedRowBytes, IsHeld: next.isHeld, Extents: next.freedExtents, KeepsOrphan: next.KeepsOrphan,
	}
	for _, extent := range next.freedExtents {
		if id := fragment.GetExtentID(extent); !search.isCounted[id] {
			search.isCounted[id], entry.ByteCount = true, entry.ByteCount+uint64(extent.Length)
		}
	}
	return entry
}
