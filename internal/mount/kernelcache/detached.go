package kernelcache

import (
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// A directory that a sealed tree has replaced keeps its entries while a process is in it. Each dentry below it
// keeps its inode, and so the space of the whole tree, so those dentries are recorded and dropped like sealed ones.

// listDescendants returns, for each of roots, the node IDs of its dentries at any depth.
func (table *dentryTable) listDescendants(roots []uint64) [][]uint64 {
	children := map[uint64][]uint64{}
	table.mutex.RLock()
	for name, nodeID := range table.nodeIDs {
		children[name.DirectoryNodeID] = append(children[name.DirectoryNodeID], nodeID)
	}
	table.mutex.RUnlock()
	descendants := make([][]uint64, len(roots))
	for index, root := range roots {
		for remaining := []uint64{root}; len(remaining) > 0; remaining = remaining[1:] {
			parent := remaining[0]
			descendants[index], remaining = append(descendants[index], children[parent]...), append(remaining, children[parent]...)
			delete(children, parent) // Outdated dentries can form a cycle.
		}
	}
	return descendants
}

// trackDetachedTrees starts to record the nodes below roots, which are node IDs of directories without a name.
func (cache *Cache) trackDetachedTrees(roots ...uint64) {
	roots = slices.DeleteFunc(roots, func(root uint64) bool {
		isNew := false
		cache.updateNode(root, func(node *node) {
			if isNew = node.detachedNodeIDs == nil; isNew {
				node.detachedRoot, node.detachedNodeIDs = root, map[uint64]struct{}{root: {}}
			}
		})
		return !isNew
	})
	if len(roots) == 0 {
		return
	}
	for index, descendants := range cache.dentries.listDescendants(roots) {
		for _, nodeID := range descendants {
			cache.addDetachedNode(roots[index], nodeID)
		}
	}
}

func (cache *Cache) addDetachedNode(root, nodeID uint64) {
	cache.updateNode(nodeID, func(node *node) { node.detachedRoot = root })
	cache.updateNode(root, func(node *node) {
		if node.detachedNodeIDs != nil {
			node.detachedNodeIDs[nodeID] = struct{}{}
		}
	})
}

// recordDetachedName records a reply about name, whose directory is below root. A root of 0 means that it is attached.
func (cache *Cache) recordDetachedName(root uint64, name Name, child uint64) {
	switch {
	case root == 0:
	case child == 0:
		cache.recordMissingName(name)
	default:
		cache.addDetachedNode(root, cache.dentries.getNodeID(name))
	}
}

// listTreeNodeIDs returns what the kernel may have of the sealed or detached tree of the directory id.
func (cache *Cache) listTreeNodeIDs(id uint64) (nodeIDs []uint64) {
	if fragment.IsSealed(id) {
		return cache.selectNodeIDs(func(member uint64) bool { return fragment.GetFragmentID(member) == id })
	}
	for _, root := range cache.listNodeIDs(id) {
		cache.updateNode(root, func(node *node) { nodeIDs = slices.AppendSeq(nodeIDs, maps.Keys(node.detachedNodeIDs)) })
	}
	return nodeIDs
}
