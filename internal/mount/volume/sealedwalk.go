package volume

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// checkMovable explains why a sealed root cannot be moved or held.
func checkMovable(subtree Subtree) error {
	if fragment.IsSealed(subtree.Root) {
		return fmt.Errorf("a sealed tree does not move, but can have copies at other sites: %w", syscall.EROFS)
	}
	return nil
}

// processSealed passes ids and the nodes below them to walk.visitSealed, with the grant of their root.
func (walk *walk) processSealed(ctx context.Context, root *pb.Grant, ids ...uint64) error {
	if walk.visitSealed == nil {
		if walk.destinationSite != 0 && !isOwnedAndStoredAt(root, walk.destinationSite) {
			walk.countSkippedTree(root.Inode.Id)
		}
		return nil
	}
	tree, err := walk.volume.loadTree(ctx, root.Inode.Id)
	for remaining := ids; len(remaining) > 0 && err == nil; remaining = remaining[1:] {
		var node *sealedtree.Node
		if node, err = tree.GetNode(remaining[0]); err != nil {
			break
		}
		grant := &pb.Grant{Inode: node.Inode, OwnerSite: root.OwnerSite, IsPinned: root.IsPinned}
		if len(walk.addToTotals([]*pb.Grant{grant})) == 0 {
			continue
		}
		if err = walk.checkPermission(grant.Inode); err == nil {
			err = walk.visitSealed(ctx, grant, root.Inode.Seal)
		}
		if walk.isListed != nil && !walk.isListed(node.Inode) {
			continue
		}
		for _, entry := range node.Entries {
			remaining = append(remaining, entry.Child)
		}
	}
	return err
}

// addSealedBytes is addStoredBytes for a node of a sealed tree, whose complete copies count too.
// Only lost bytes count for a removed site.
func (volume *Volume) addSealedBytes(bytesBySite map[uint32]uint64, grant *pb.Grant, seal *pb.Seal) {
	own := map[uint32]uint64{}
	addStoredBytes(own, grant)
	var sum uint64
	// skippedSites are covered by the complete copies.
	skippedSites, removedSites := seal.GetCompleteSites(), volume.config.Connection.GetConfig().GetRemovedSiteMask()
	if skippedSites&^removedSites != 0 {
		skippedSites |= removedSites
	}
	for site, byteCount := range own {
		if seal.GetSalvagedSites()&(1<<site) != 0 {
			site = grant.OwnerSite
		}
		if sum += byteCount; skippedSites&(1<<site) == 0 {
			bytesBySite[site] += byteCount
		}
	}
	for _, site := range fragment.ListSites(seal.GetCompleteSites()) {
		bytesBySite[site] += sum
	}
}

// isOwnedAndStoredAt reports whether site owns the sealed tree of root and stores all its extents.
func isOwnedAndStoredAt(root *pb.Grant, site uint32) bool {
	seal := root.Inode.Seal
	isForeign := func(share *pb.SealShare) bool { return share.Site != site && seal.SalvagedSites&(1<<share.Site) == 0 }
	return root.OwnerSite == site && (seal.GetCompleteSites()&(1<<site) != 0 || !slices.ContainsFunc(seal.GetShares(), isForeign))
}

// countSkippedTree counts root once in all passes.
func (walk *walk) countSkippedTree(root uint64) {
	walk.mutex.Lock()
	if !walk.visited[root] {
		walk.visited[root] = true
		walk.progress.SkippedSealedTrees++
	}
	walk.mutex.Unlock()
	walk.markDone(0, 0)
}
