package node

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent"
)

// trashRequestTimeout outlasts an election. A shard that takes longer keeps its trash until the next discard.
const trashRequestTimeout = 2 * time.Second

func (node *Node) getTrashRetention() time.Duration { return node.getConfig().TrashRetention.Duration }

func (node *Node) sumTrashBytes() (byteCount uint64) {
	for shard := range node.replicas {
		if replica := node.replicas[shard].Load(); replica != nil {
			byteCount += replica.trashBytes.Load()
		}
	}
	return byteCount
}

// callTrash sends the request of each shard, unless that is nil. The reply of a shard that fails is nil.
func (node *Node) callTrash(ctx context.Context, newRequest func(shard int) *pb.TrashRequest) []*pb.TrashReply {
	replies := make([]*pb.TrashReply, len(node.replicas))
	var calls sync.WaitGroup
	for shard := range replies {
		if request := newRequest(shard); request != nil {
			request.Site = node.site
			calls.Go(func() {
				message := &pb.Message{Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Trash{Trash: request}}
				reply, _ := node.auditor.callShard(ctx, uint32(shard), message, trashRequestTimeout)
				replies[shard] = reply.GetTrash()
			})
		}
	}
	calls.Wait()
	return replies
}

// siteTrash implements extent.Trash.
type siteTrash struct{ node *Node }

// MayHaveEntries also covers the entries from before the trash was turned off.
func (trash siteTrash) MayHaveEntries() bool {
	hasEntries := trash.node.getTrashRetention() != 0 || trash.node.sumTrashBytes() > 0
	for _, report := range trash.node.space.reports.Range {
		hasEntries = hasEntries || report.(capacityReport).capacity.GetTrashBytes() > 0
	}
	return hasEntries
}

func (trash siteTrash) SelectOldest(ctx context.Context, byteCount uint64) extent.TrashSelection {
	return selectOldestTrash(trash.node.callTrash(ctx, func(int) *pb.TrashRequest {
		return &pb.TrashRequest{Kind: &pb.TrashRequest_ListOldest{ListOldest: byteCount}}
	}), byteCount)
}

func (trash siteTrash) Discard(ctx context.Context, selection extent.TrashSelection) (claims []*pb.ExtentClaim) {
	for _, reply := range trash.node.callTrash(ctx, func(shard int) *pb.TrashRequest {
		if selection.LastNumbers[shard] == 0 {
			return nil
		}
		return &pb.TrashRequest{Kind: &pb.TrashRequest_DiscardThrough{DiscardThrough: selection.LastNumbers[shard]}}
	}) {
		for _, discarded := range reply.GetExtents() {
			claims = append(claims, &pb.ExtentClaim{Extent: discarded, File: discarded.ClaimFile})
		}
	}
	return claims
}

// selectOldestTrash merges the oldest entries of all shards until they have byteCount bytes. It stops at the end of a list
// that has more, because the rest of that list may be older than the next entry of another.
func selectOldestTrash(oldest []*pb.TrashReply, byteCount uint64) (selection extent.TrashSelection) {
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
	selection.LastNumbers = make([]uint64, len(oldest))
	for _, next := range candidates {
		if selection.IsHeld = next.isLast && oldest[next.shard].IsLastHeld; selection.IsHeld {
			break
		}
		selection.LastNumbers[next.shard] = next.Key.Number
		if selection.ByteCount += fragment.GetTrashEntryBytes(next.TrashEntry); selection.ByteCount >= byteCount || next.isLast {
			break
		}
	}
	return selection
}
