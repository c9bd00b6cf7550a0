package volume

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// RestoreTarget is the directory that the caller of UnsealForRestore will rename the unsealed tree into.
type RestoreTarget struct {
	Directory uint64
	// IsMerged is true if Directory corresponds to the tree's top directory, and gets only the names that it lacks, recursively.
	IsMerged bool
	// Overwrites is true if the tree's names also replace those of Directory, unless both are directories.
	Overwrites bool
}

// UnsealForRestore is Unseal that gives each subtree which a held directory of target will get the hold and the owner of that directory.
func (volume *Volume) UnsealForRestore(ctx context.Context, caller *pb.Credentials, name Name, target RestoreTarget, report func(Progress)) error {
	cluster := &treeCluster{volume: volume, ctx: ctx, report: report}
	return volume.replaceSealedTree(ctx, caller, name, func(caller *pb.Credentials, root uint64) error {
		subtrees, err := volume.listHeldSubtrees(ctx, caller, root, target)
		if err != nil {
			return err
		}
		holdSites := map[uint64]uint32{}
		for _, subtree := range subtrees {
			holdSites[subtree.node] = subtree.holdSite
		}
		created, err := sealedtree.Unseal(cluster, caller, name.Directory, name.Name, root, holdSites)
		if err != nil {
			return err
		}
		return cluster.moveHeldSubtrees(subtrees, created)
	})
}

// moveHeldSubtrees serves one destination at a time, because subtrees with different owners can share a hard link.
func (cluster *treeCluster) moveHeldSubtrees(subtrees []heldSubtree, created []uint64) error {
	rootsByOwner := map[uint32][]uint64{}
	for _, subtree := range subtrees {
		rootsByOwner[subtree.ownerSite] = append(rootsByOwner[subtree.ownerSite], created[fragment.GetSealedIndex(subtree.node)])
	}
	delete(rootsByOwner, cluster.GetSite())
	for site, roots := range rootsByOwner {
		err := cluster.RunAll(len(roots), maxWalkConcurrency, func(index int) error {
			return cluster.volume.movePermittedTree(cluster.ctx, Subtree{Root: roots[index]}, site, true)
		})
		if err != nil {
			return fmt.Errorf("move the restored files to the owner of their held directory: %w", err)
		}
	}
	return nil
}

// unsealWithLocalHold gives the new tree the hold of name.Directory if this site, which will own the tree, owns that directory.
func (cluster *treeCluster) unsealWithLocalHold(caller *pb.Credentials, name Name, root uint64) error {
	parent, err := cluster.volume.inspectFragment(cluster.ctx, name.Directory)
	if err != nil {
		return err
	}
	holdSites := map[uint64]uint32{}
	if parent.OwnerSite == cluster.GetSite() {
		holdSites[root] = parent.Inode.HoldSite
	}
	_, err = sealedtree.Unseal(cluster, caller, name.Directory, name.Name, root, holdSites)
	return err
}

// heldSubtree is a node of a sealed tree, with the hold and the owner of the directory that it is restored into.
type heldSubtree struct {
	node                uint64
	holdSite, ownerSite uint32
}

// listHeldSubtrees returns those subtrees of the sealed directory source that a restore to target adds to a held directory.
func (volume *Volume) listHeldSubtrees(ctx context.Context, caller *pb.Credentials, source uint64, target RestoreTarget) (subtrees []heldSubtree, err error) {
	grant, err := volume.inspectFragment(ctx, target.Directory)
	if err != nil || !permission.IsGranted(volume.getEffectiveCaller(caller), permission.Search, permission.GetAttributes(grant.Inode)) {
		return nil, err
	}
	addSubtree := func(node uint64) {
		if grant.Inode.HoldSite != 0 {
			subtrees = append(subtrees, heldSubtree{node, grant.Inode.HoldSite, grant.OwnerSite})
		}
	}
	if !target.IsMerged {
		addSubtree(source)
		return subtrees, nil
	}
	sourceListing, err := volume.readListing(ctx, source, session.Query{IsExact: true})
	if err != nil {
		return nil, err
	}
	targetListing, err := volume.readListing(ctx, target.Directory, session.Query{IsExact: true})
	if err != nil {
		return nil, err
	}
	childByName := map[string]uint64{}
	for _, entry := range targetListing.Entries {
		childByName[string(entry.Name)] = entry.Child
	}
	for _, entry := range sourceListing.Entries {
		switch existing := childByName[string(entry.Name)]; {
		case existing == 0, target.Overwrites && !fragment.IsDirectory(existing):
			addSubtree(entry.Child)
		case fragment.IsDirectory(entry.Child) && fragment.IsDirectory(existing) && !fragment.IsSealed(existing):
			descendants, err := volume.listHeldSubtrees(ctx, caller, entry.Child, RestoreTarget{Directory: existing, IsMerged: true, Overwrites: target.Overwrites})
			if errors.Is(err, syscall.ESTALE) {
				addSubtree(entry.Child)
			} else if err != nil {
				return nil, err
			}
			subtrees = append(subtrees, descendants...)
		}
	}
	return subtrees, nil
}
