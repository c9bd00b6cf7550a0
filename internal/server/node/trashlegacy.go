package node

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/discard"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Until format 5 is active, a leader may be able to discard only its oldest entries, and a node cannot tell what those free.

func (node *Node) selectLegacyTrash(ctx context.Context, demand discard.Demand) discard.Selection {
	requests := make([]*pb.TrashRequest, len(node.replicas))
	for shard := range requests {
		requests[shard] = &pb.TrashRequest{Kind: &pb.TrashRequest_ListOldest{ListOldest: demand.ByteCount}}
	}
	return selectOldestTrash(node.callTrash(ctx, requests), demand.ByteCount)
}

func buildLegacyRequests(entries []discard.Entry, shardCount uint32) []*pb.TrashRequest {
	requests := make([]*pb.TrashRequest, shardCount)
	for _, entry := range entries {
		requests[entry.Shard] = &pb.TrashRequest{Kind: &pb.TrashRequest_DiscardThrough{DiscardThrough: entry.Number}}
	}
	return requests
}

// selectOldestTrash merges the oldest entries of all shards until they have byteCount bytes, and selects none if all have less.
// It stops at the end of a list that has more, because the rest of that list may be older than the next entry of another.
func selectOldestTrash(oldest []*pb.TrashReply, byteCount uint64) (selection discard.Selection) {
	type candidate struct {
		*pb.TrashEntry
		shard int
		// timeNs never decreases within a shard, whose entries are discarded in the order of their numbers.
		timeNs int64
		isLast bool
	}
	var candidates []candidate
	for shard, reply := range oldest {
		timeNs := int64(math.MinInt64)
		for index, entry := range reply.GetEntries() {
			timeNs = max(timeNs, entry.TimeNs)
			candidates = append(candidates, candidate{entry, shard, timeNs, reply.HasMore && index == len(reply.Entries)-1})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.timeNs, b.timeNs) })
	var selectedBytes uint64
	for _, next := range candidates {
		entry := discard.Entry{Shard: uint32(next.shard), Number: next.Key.Number, ByteCount: fragment.GetTrashEntryBytes(next.TrashEntry), IsHeld: next.isLast && oldest[next.shard].IsLastHeld}
		selection.Entries = append(selection.Entries, entry)
		if selectedBytes += entry.ByteCount; selectedBytes >= byteCount || next.isLast {
			return selection
		}
	}
	return discard.Selection{}
}
