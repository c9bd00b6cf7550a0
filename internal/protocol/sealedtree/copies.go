package sealedtree

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ErrSingleSite refuses a copy.
var ErrSingleSite = fmt.Errorf("a copy needs a second site, and the cluster has only one: %w", syscall.EINVAL)

// AddCopies starts copies of the sealed tree root at the sites in the bit set siteMask, and at another site if the
// tree would not be at two otherwise.
func AddCopies(cluster Cluster, caller *pb.Credentials, root uint64, siteMask uint32) error {
	if siteMask == 0 {
		_, err := loadPermittedTree(cluster, caller, root)
		return err
	}
	return addCopies(cluster, caller, root, siteMask, false)
}

// loadExtents returns the extents of root, if caller may unseal it.
func loadExtents(cluster Cluster, caller *pb.Credentials, root uint64) ([]*pb.Extent, error) {
	tree, err := loadPermittedTree(cluster, caller, root)
	if err != nil {
		return nil, err
	}
	return tree.ListExtents()
}

// addCopies is AddCopies. With checksSpace, it starts no copy unless each fits.
func addCopies(cluster Cluster, caller *pb.Credentials, root uint64, siteMask uint32, checksSpace bool) error {
	extents, err := loadExtents(cluster, caller, root)
	if err != nil {
		return err
	}
	inode, ownerSite, err := inspectRoot(cluster, root)
	if err != nil {
		return err
	}
	remainingSites := getSiteMask(cluster)
	if state.LacksExtents(inode.Seal, ^remainingSites) {
		return fmt.Errorf("the tree lacks bytes of a removed site, so no copy can be complete; \"roamfs fsck --repair\" searches for them: %w", syscall.EIO)
	}
	existingSites := inode.Seal.CopySites & remainingSites
	copySites, err := chooseCopySites(cluster, existingSites|siteMask, ownerSite, extents)
	if err != nil {
		return err
	}
	// A copy is complete when it has no pending reference, so all must exist before it is recorded.
	siteMask |= copySites &^ existingSites
	for _, site := range fragment.ListSites(siteMask) {
		if checksSpace {
			if err := checkSpace(cluster, extents, root, site); err != nil {
				return err
			}
		}
	}
	if err := startCopies(cluster, extents, root, siteMask); err != nil {
		return err
	}
	change := &pb.Operation{Fragment: root, Kind: &pb.Operation_SetCopies{SetCopies: &pb.SetCopies{CopySites: siteMask}}}
	_, err = cluster.Mutate(&pb.Mutation{Credentials: caller, Kind: &pb.Mutation_Update{Update: change}})
	return err
}

// AdvanceCopies returns the bytes that the copies of root still lack. At 0 they are durable, and their paths pinned.
func AdvanceCopies(cluster Cluster, root uint64) (pendingBytes uint64, err error) {
	reply, err := callTree(cluster, root, pb.Class_CLASS_DEMAND, &pb.TreeRequest{Kind: &pb.TreeRequest_AdvanceCopies{AdvanceCopies: true}})
	return reply.GetTree().GetPendingBytes(), err
}

func getSiteMask(cluster Cluster) (siteMask uint32) {
	for _, site := range cluster.ListSites() {
		siteMask |= 1 << site
	}
	return siteMask
}

// chooseCopySites returns the bit set requested, plus the site that a tree with any copy needs so that its root
// and each of extents are at two sites.
func chooseCopySites(cluster Cluster, requested, ownerSite uint32, extents []*pb.Extent) (uint32, error) {
	otherSites := getSiteMask(cluster) &^ requested
	switch {
	case bits.OnesCount32(requested) != 1:
		return requested, nil
	case requested != 1<<ownerSite:
		if slices.ContainsFunc(extents, func(extent *pb.Extent) bool { return otherSites&(1<<extent.Site) == 0 }) {
			requested |= 1 << ownerSite
		}
		return requested, nil
	case otherSites == 0:
		return 0, ErrSingleSite
	}
	// The site that has the most bytes needs the shortest transfer. Of equal ones, the first is chosen.
	byteCounts := map[uint32]uint64{}
	for _, share := range countShares(extents) {
		byteCounts[share.Site] = share.ByteCount
	}
	return requested | 1<<slices.MaxFunc(fragment.ListSites(otherSites), func(a, b uint32) int { return cmp.Compare(byteCounts[a], byteCounts[b]) }), nil
}

// startCopies makes each site of siteMask copy those of extents that it lacks. It first checks that all of them answer,
// because a site keeps what it has been asked for as long as root exists.
func startCopies(cluster Cluster, extents []*pb.Extent, root uint64, siteMask uint32) error {
	sites := fragment.ListSites(siteMask)
	if err := cluster.RunAll(len(sites), len(sites), func(index int) error { return sendReferences(cluster, root, &pb.AddReferences{Site: sites[index]}) }); err != nil {
		return err
	}
	var batches []*pb.AddReferences
	for _, site := range sites {
		batches = append(batches, batchReferences(listForeignExtents(extents, site), root, site)...)
	}
	return addReferences(cluster, batches)
}
