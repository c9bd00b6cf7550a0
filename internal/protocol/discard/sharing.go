package discard

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxDeferredCount bounds the extents that a selection passes over because later entries have them too, and those of one
// round of countContents. Each selection audits them again while a write may wait.
const maxDeferredCount = 4096

// deferredEntry frees an extent only together with later entries.
type deferredEntry struct {
	Entry
	isSelected bool
}

// countContents sets candidate.contentCounts. A count is too low if a shard does not answer.
func (search *search) countContents(candidates []*candidate) {
	counts, list := map[fragment.ExtentID]uint32{}, new(pb.TrashExtents)
	for _, next := range candidates {
		if next.contentCounts = counts; !next.IsShared {
			continue
		}
		for _, extent := range next.freedExtents {
			if _, isListed := counts[fragment.GetExtentID(extent)]; !isListed && len(list.Extents) < maxDeferredCount {
				counts[fragment.GetExtentID(extent)], list.Extents = 0, append(list.Extents, extent)
			}
		}
	}
	if len(list.Extents) == 0 {
		return
	}
	requests := make([]*pb.TrashRequest, search.shardCount)
	for shard := range requests {
		requests[shard] = &pb.TrashRequest{Kind: &pb.TrashRequest_CountContents{CountContents: list}}
	}
	for _, reply := range search.callShards(requests) {
		for index, count := range reply.GetContentCounts()[:min(len(reply.GetContentCounts()), len(list.Extents))] {
			counts[fragment.GetExtentID(list.Extents[index])] += count
		}
	}
}
