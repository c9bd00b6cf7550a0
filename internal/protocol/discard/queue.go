package discard

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The candidates that one round of requests asks all shards for double from minRoundLength to maxRoundLength.
const minRoundLength, maxRoundLength = 32, 4096

// queueKey identifies the entries of one user and class, for one kind of Demand.
type queueKey struct {
	userKey
	class               pb.DiscardClass
	hasExtents, hasRows bool
}

// queue merges the candidates of all shards by time.
type queue struct {
	queueKey
	search      *search
	shards      []shardQueue
	roundLength uint32
}

type shardQueue struct {
	// candidates has the received ones that are of use. lastNumber is that of the last received one.
	candidates []*candidate
	lastNumber uint64
	// hasUseful states that candidates has had an element.
	hasUseful, isExhausted bool
}

// candidate is an entry with what it frees on the node.
type candidate struct {
	*pb.DiscardCandidate
	shard         uint32
	freedExtents  []*pb.Extent
	freedRowBytes uint64
	isHeld        bool
	// contentCounts has the number of entries with each of freedExtents, if that is known.
	contentCounts map[fragment.ExtentID]uint32
}

func (search *search) newQueue(owner userKey, class pb.DiscardClass) *queue {
	key := queueKey{owner, class, search.demand.HasExtents, search.demand.HasRows}
	if search.skippedNumbers[key] == nil {
		search.skippedNumbers[key] = make([]uint64, search.shardCount)
	}
	created := &queue{key, search, make([]shardQueue, search.shardCount), minRoundLength}
	for shard, number := range search.skippedNumbers[key] {
		created.shards[shard] = shardQueue{lastNumber: number, isExhausted: !key.hasExtents && !search.node.HasReplica(uint32(shard))}
	}
	return created
}

func (shard shardQueue) needsCandidates() bool {
	return len(shard.candidates) == 0 && !shard.isExhausted
}

// takeCandidate returns the oldest remaining one, or nil.
func (queue *queue) takeCandidate() *candidate {
	for slices.ContainsFunc(queue.shards, shardQueue.needsCandidates) {
		queue.fetchCandidates()
	}
	var oldest *shardQueue
	for index := range queue.shards {
		if shard := &queue.shards[index]; len(shard.candidates) > 0 && (oldest == nil || shard.candidates[0].TimeNs < oldest.candidates[0].TimeNs) {
			oldest = shard
		}
	}
	if oldest == nil {
		return nil
	}
	taken := oldest.candidates[0]
	oldest.candidates = oldest.candidates[1:]
	return taken
}

// fetchCandidates asks each shard that has less than a page, so that they do not run out one after the other.
func (queue *queue) fetchCandidates() {
	search := queue.search
	requests, pageLength := make([]*pb.TrashRequest, search.shardCount), max(2, queue.roundLength/search.shardCount)
	queue.roundLength = min(2*queue.roundLength, maxRoundLength)
	for index, shard := range queue.shards {
		if !shard.isExhausted && len(shard.candidates) < int(pageLength) {
			requests[index] = &pb.TrashRequest{Kind: &pb.TrashRequest_ListCandidates{ListCandidates: &pb.ListDiscardCandidates{
				Site: queue.site, Uid: queue.uid, Class: queue.class, After: shard.lastNumber, MaxCount: pageLength,
				RequiresExtents: !queue.hasRows || !search.node.HasReplica(uint32(index)),
			}}}
		}
	}
	var received []*candidate
	for index, reply := range search.callShards(requests) {
		if requests[index] != nil {
			queue.shards[index].isExhausted = !reply.GetHasMore()
		}
		for _, described := range reply.GetCandidates() {
			received = append(received, &candidate{DiscardCandidate: described, shard: uint32(index)})
		}
	}
	if search.inspectCandidates(received); search.deferred != nil {
		search.countContents(received)
	}
	for _, next := range received {
		shard := &queue.shards[next.shard]
		if shard.lastNumber = next.Number; len(next.freedExtents) > 0 || next.freedRowBytes > 0 {
			shard.candidates, shard.hasUseful = append(shard.candidates, next), true
		} else if !shard.hasUseful {
			search.skippedNumbers[queue.queueKey][next.shard] = next.Number
		}
	}
}

// inspectCandidates sets what each of candidates frees.
func (search *search) inspectCandidates(candidates []*candidate) {
	var extents []*pb.Extent
	for _, next := range candidates {
		if search.demand.HasExtents {
			extents = append(extents, next.Extents...)
		}
	}
	states := search.node.InspectExtents(extents)
	for _, next := range candidates {
		// An entry with extents stays for those, even if its few rows are on the same disk.
		if !search.demand.HasExtents || len(next.Extents) == 0 {
			if search.demand.HasRows && search.node.HasReplica(next.shard) {
				next.freedRowBytes, next.isHeld = next.RowBytes, next.AreRowsHeld
			}
			continue
		}
		for index, extent := range next.Extents {
			if isHeld := states[index] == ExtentKept && next.IsRecent; isHeld || states[index] == ExtentFreeable {
				next.freedExtents, next.isHeld = append(next.freedExtents, extent), next.isHeld || isHeld
			}
		}
		states = states[len(next.Extents):]
	}
}
