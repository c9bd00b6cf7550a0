package sealedtree

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ShareExtents makes site keep the extents of shared for file, until its write lease with fence has ended without their
// commit. Each extent has a claim_file. It copies only those that site lacks, and fails if one has been freed.
func ShareExtents(cluster Cluster, shared []*pb.Slice, file, fence uint64, site uint32) error {
	batches := batchReferences(fragment.ListExtents(shared), file, site)
	for _, batch := range batches {
		batch.IsDeferred = false
		for _, reference := range batch.References {
			reference.Fence = fence
		}
	}
	return addReferences(cluster, batches)
}
