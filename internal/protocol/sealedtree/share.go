package sealedtree

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ShareExtents makes the sites of the extents of shared keep them for file, until its write lease with fence has ended without
// their commit. Each extent has a claim_file. It fails if one has been freed, and moves no bytes otherwise.
func ShareExtents(cluster Cluster, shared []*pb.Slice, file, fence uint64) error {
	batches := batchReferences(fragment.ListReplicatedExtents(shared), file, 0)
	for _, batch := range batches {
		for _, reference := range batch.References {
			reference.Fence = fence
		}
	}
	return addReferences(cluster, batches)
}
