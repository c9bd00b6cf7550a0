package sealedtree

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// listForeignExtents returns those of extents that name another site.
func listForeignExtents(extents []*pb.Extent, site uint32) []*pb.Extent {
	return slices.DeleteFunc(slices.Clone(extents), func(extent *pb.Extent) bool { return extent.Site == site })
}

// countMissingBytes returns the bytes that site must receive to keep extents for root. It needs format.Version5.
func countMissingBytes(cluster Cluster, extents []*pb.Extent, root uint64, site uint32) (uint64, error) {
	var byteCount atomic.Uint64
	batches := batchReferences(listForeignExtents(extents, site), root, site)
	err := cluster.RunAll(len(batches), maxConcurrentReferences, func(index int) error {
		batches[index].IsQuery = true
		reply, err := callReferences(cluster, batches[index].References[0].Extent.ClaimFile, batches[index])
		byteCount.Add(reply.GetTree().GetPendingBytes())
		return err
	})
	return byteCount.Load(), err
}

// checkSpace fails with ENOSPC if site cannot receive those of extents that it lacks. It reserves nothing.
func checkSpace(cluster Cluster, extents []*pb.Extent, root uint64, site uint32) (err error) {
	check := &pb.AddReferences{Site: site}
	for _, extent := range listForeignExtents(extents, site) {
		check.RequiredBytes += uint64(extent.Length)
	}
	if check.RequiredBytes == 0 || !cluster.IsFormatActive(format.Version5) {
		return nil
	}
	// The exact count takes a request for each batch of extents, so the upper bound is tried first.
	if err := sendReferences(cluster, root, check.CloneVT()); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	if check.RequiredBytes, err = countMissingBytes(cluster, extents, root, site); err != nil {
		return err
	}
	return sendReferences(cluster, root, check)
}
