package fsck

import (
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxSalvagedExtentCount bounds one step to 1 GiB.
const maxSalvagedExtentCount = 64

// salvageTree makes site, which owns the sealed root, keep the tree's extents of the removed sites that a remaining
// site still stores or caches. Only the manifest lists them. The tree stays incomplete if any is missing.
// A tree with a complete copy is in no danger yet, so site fetches those extents in the background.
func (recovery *Recovery) salvageTree(ctx context.Context, site uint32, root uint64) error {
	owner := siteShard{site, fragment.GetShard(root)}
	page, err := recovery.readShard(ctx, owner, &pb.FsckRead{Keys: []*pb.FsckKey{{Fragment: root, IncludesManifest: true}}})
	if err != nil {
		return err
	}
	inode := &pb.Inode{Id: root, Seal: page.Records[0].Seal}
	if !state.NeedsSalvage(inode, recovery.removedSites) {
		return nil
	}
	tree, err := sealedtree.Load(inode, func(extents []*pb.Extent) ([]byte, error) { return recovery.readManifest(ctx, owner, extents) })
	var extents []*pb.Extent
	if err == nil {
		extents, err = tree.ListExtents()
	}
	if errors.Is(err, syscall.EIO) {
		return nil // No file can be read without the manifest.
	} else if err != nil {
		return err
	}
	if isComplete, err := recovery.salvageExtents(ctx, site, root, extents, !state.LacksExtents(inode.Seal, recovery.removedSites)); !isComplete || err != nil {
		return err
	}
	_, err = recovery.runStep(ctx, owner, &pb.Recover{Step: &pb.Recover_SalvagedRoot{SalvagedRoot: root}})
	return err
}

// readManifest fails with EIO if no site has one of extents.
func (recovery *Recovery) readManifest(ctx context.Context, target siteShard, extents []*pb.Extent) (data []byte, err error) {
	for _, extent := range extents {
		page, err := recovery.readShard(ctx, target, &pb.FsckRead{ManifestExtent: extent})
		if err != nil {
			return nil, err
		}
		if len(page.Data) == 0 {
			return nil, syscall.EIO
		}
		data = append(data, page.Data...)
	}
	return data, nil
}

// salvageExtents reports whether site now keeps for root each of extents that was at a removed site.
func (recovery *Recovery) salvageExtents(ctx context.Context, site uint32, root uint64, extents []*pb.Extent, isDeferred bool) (isComplete bool, err error) {
	byShard := map[uint32][]*pb.Reference{}
	for _, extent := range extents {
		// The shard rejects the reference of an invalid manifest.
		if shard := fragment.GetShard(extent.ClaimFile) % recovery.client.GetConfig().ShardCount; recovery.removedSites&(1<<extent.Site) != 0 {
			byShard[shard] = append(byShard[shard], &pb.Reference{Extent: extent, Holder: root})
		}
	}
	isComplete = true
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		for batch := range slices.Chunk(byShard[shard], maxSalvagedExtentCount) {
			reply, err := recovery.runStep(ctx, siteShard{site, shard}, &pb.Recover{Step: &pb.Recover_Salvage{Salvage: &pb.AddReferences{References: batch, IsDeferred: isDeferred}}})
			if err != nil {
				return false, err
			}
			isComplete = isComplete && !slices.Contains(reply.IsRepaired, false)
		}
	}
	return isComplete, nil
}
