package kernelcache

import (
	"context"
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// Nothing in a sealed tree changes, so the kernel keeps its attributes, names, missing names, listings and pages
// without a timeout or a lease. The name of its root belongs to an ordinary directory, and can change. So the root's attributes
// get a timeout only under a lease: their GETATTR precedes each step to "..", and lets the mount move the dentry first.

func (cache *Cache) isSealedName(name Name) bool {
	return fragment.IsSealed(cache.GetFragmentID(name.DirectoryNodeID))
}

// recordMissingName records a negative dentry of a sealed or detached directory. The kernel does not report its eviction.
func (cache *Cache) recordMissingName(name Name) {
	cache.updateNode(name.DirectoryNodeID, func(directory *node) {
		if directory.missingNames == nil || len(directory.missingNames) >= maxNameCount {
			directory.missingNames = map[string]struct{}{}
		}
		directory.missingNames[name.Name] = struct{}{}
	})
}

// dropTreeNames removes the dentries below root, which has no name any more, unless a file of its tree is open. Each
// keeps the root's inode, and so the tree's space. Dropping the root's own dentry has reached only those unused at that time.
func (cache *Cache) dropTreeNames(ctx context.Context, root uint64) {
	nodeIDs := cache.listTreeNodeIDs(root)
	if slices.ContainsFunc(nodeIDs, cache.IsOpen) {
		return
	}
	for _, nodeID := range nodeIDs {
		var missingNames []string
		cache.updateNode(nodeID, func(node *node) { missingNames = slices.Collect(maps.Keys(node.missingNames)) })
		for _, name := range missingNames {
			if cache.dropDentry(ctx, Name{nodeID, name}, 0) {
				cache.updateNode(nodeID, func(node *node) { delete(node.missingNames, name) })
			}
		}
		cache.dropDentries(ctx, nodeID)
	}
}
