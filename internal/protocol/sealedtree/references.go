package sealedtree

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	referenceBatchLength    = 512
	maxConcurrentReferences = 32
)

// assignExtentSites gives each extent of the walked tree the one site that will keep it for the tree. That is the root's
// site if any source has the extent there, and never a removed one.
func (build *builder) assignExtentSites() error {
	remainingSites, keepers, sites := getSiteMask(build.cluster), map[uint64]uint32{}, map[fragment.ExtentID]uint32{}
	for _, node := range build.nodes {
		for _, extent := range listNodeExtents(node.SealedNode) {
			site, source, id := extent.Site, fragment.GetFragmentID(node.source), fragment.GetExtentID(extent)
			switch isRemoved := remainingSites&(1<<site) == 0; {
			case build.options.isStaged():
				if !isRemoved {
					build.extentOrigins[id] = site
				}
				site, node.hasRemovedExtents = fragment.GetHome(build.draft), node.hasRemovedExtents || isRemoved
			case isRemoved:
				if node.hasRemovedExtents = true; keepers[source] == 0 {
					keeper, err := build.findKeeper(source, remainingSites)
					if keepers[source] = keeper; err != nil {
						return fmt.Errorf("%q: %w", build.formatPath(node), err)
					}
				}
				site = keepers[source]
			}
			if sites[id] == 0 || site == fragment.GetHome(build.draft) {
				sites[id] = site
			}
		}
	}
	for _, node := range build.nodes {
		for _, extent := range listNodeExtents(node.SealedNode) {
			extent.Site, extent.IsLost = sites[fragment.GetExtentID(extent)], false
		}
	}
	return nil
}

// findKeeper returns the site that should have the extents which the fragment source had at removed sites, so that none is copied.
func (build *builder) findKeeper(source uint64, remainingSites uint32) (site uint32, err error) {
	home := fragment.GetHome(build.draft)
	if !fragment.IsSealed(source) {
		return home, nil
	}
	root, ownerSite, err := inspectRoot(build.cluster, source)
	completeSites := fragment.ListSites(root.GetSeal().GetCompleteSites() & remainingSites)
	if slices.Contains(completeSites, home) {
		return home, nil
	}
	return append(completeSites, ownerSite)[0], err
}

// findLostFile returns an error that names a file whose extents cannot be staged, or nil. Without searchesAll, it tries
// only the files with extents of a removed site.
func (build *builder) findLostFile(searchesAll bool) error {
	nodes := slices.DeleteFunc(slices.Clone(build.nodes), func(node *builtNode) bool {
		return !node.hasRemovedExtents && (!searchesAll || len(node.Inode.Slices) == 0)
	})
	return build.cluster.RunAll(len(nodes), maxConcurrentReferences, func(index int) error {
		switch err := addReferences(build.cluster, batchReferences(listNodeExtents(nodes[index].SealedNode), build.draft, 0)); {
		case err == nil || build.recordLostFile(nodes[index], err):
			return nil
		case nodes[index].hasRemovedExtents:
			return fmt.Errorf("%q had bytes at a removed site; if \"roamfs fsck --repair\" lists it or its sealed tree as incomplete, replace or remove that: %w", build.formatPath(nodes[index]), err)
		default:
			return fmt.Errorf("%q: %w", build.formatPath(nodes[index]), err)
		}
	})
}

// batchReferences groups the references of root by shard. They are for copySite or, if that is 0, for the sites of their extents.
func batchReferences(extents []*pb.Extent, root uint64, copySite uint32) (batches []*pb.AddReferences) {
	open := map[shardAddress]*pb.AddReferences{}
	for _, extent := range extents {
		address := shardAddress{cmp.Or(copySite, extent.Site), fragment.GetShard(extent.ClaimFile)}
		batch := open[address]
		if batch == nil || len(batch.References) == referenceBatchLength {
			batch = &pb.AddReferences{Site: address.site, IsDeferred: copySite != 0}
			open[address], batches = batch, append(batches, batch)
		}
		batch.References = append(batch.References, &pb.Reference{Extent: extent, Holder: root})
	}
	return batches
}

func addReferences(cluster Cluster, batches []*pb.AddReferences) error {
	return cluster.RunAll(len(batches), maxConcurrentReferences, func(index int) error {
		return sendReferences(cluster, batches[index].References[0].Extent.ClaimFile, batches[index])
	})
}

// sendReferences sends batch to the shard of the fragment id.
func sendReferences(cluster Cluster, id uint64, batch *pb.AddReferences) error {
	_, err := callReferences(cluster, id, batch)
	return err
}

func callReferences(cluster Cluster, id uint64, batch *pb.AddReferences) (*pb.Reply, error) {
	return callTree(cluster, id, pb.Class_CLASS_DEMAND, &pb.TreeRequest{Kind: &pb.TreeRequest_AddReferences{AddReferences: batch}})
}
