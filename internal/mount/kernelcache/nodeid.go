package kernelcache

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// A node ID is the kernel's name for an inode. That of a file is its fragment ID.
//
// A directory has one node ID for each parent under which the kernel knows it: its fragment ID, and
// aliases, which are IDs with home site 0. The kernel keeps one dentry per directory inode, and a
// lookup under a new parent fails with ESTALE or ELOOP unless it can take the rename locks at once
// and move that dentry. The root is known only by the alias FUSE_ROOT_ID.

func isAlias(nodeID uint64) bool { return fragment.GetHome(nodeID) == 0 }

// Name is a name in the directory that the kernel knows by DirectoryNodeID.
type Name struct {
	DirectoryNodeID uint64
	Name            string
}

// GetFragmentID returns the fragment that nodeID stands for, or 0 for an alias that was forgotten.
func (cache *Cache) GetFragmentID(nodeID uint64) uint64 {
	if !isAlias(nodeID) {
		return nodeID
	}
	target, _ := cache.aliasTargets.Load(nodeID)
	id, _ := target.(uint64)
	return id
}

// MoveDirectory records that the kernel moves its dentry of directory from one parent to another.
func (cache *Cache) MoveDirectory(directory, sourceNodeID, targetNodeID uint64) {
	stripe := cache.getStripe(directory)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if outdated := stripe.nodes[stripe.findNodeID(directory, targetNodeID)]; outdated != nil {
		outdated.parentNodeID = 0
	}
	if moved := stripe.nodes[stripe.findNodeID(directory, sourceNodeID)]; moved != nil {
		moved.parentNodeID = targetNodeID
	}
}

// listNodeIDs returns all that the kernel may have for id.
func (cache *Cache) listNodeIDs(id uint64) []uint64 {
	stripe := cache.getStripe(id)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	return append([]uint64{id}, stripe.aliases[id]...)
}

// findNodeID returns the node ID of id under a parent, or 0 if that must be a new alias. The caller
// holds the lock of stripe, as for the functions below.
func (stripe *stripe) findNodeID(id, parentNodeID uint64) uint64 {
	for _, alias := range stripe.aliases[id] {
		if stripe.nodes[alias].parentNodeID == parentNodeID {
			return alias
		}
	}
	if node := stripe.nodes[id]; node == nil || node.parentNodeID == parentNodeID || !fragment.IsDirectory(id) {
		return id
	}
	return 0
}

func (cache *Cache) insertNode(stripe *stripe, id, nodeID uint64, inserted *node) {
	if stripe.nodes == nil {
		stripe.nodes, stripe.aliases = map[uint64]*node{}, map[uint64][]uint64{}
	}
	if stripe.nodes[nodeID] = inserted; isAlias(nodeID) {
		cache.aliasTargets.Store(nodeID, id)
		stripe.aliases[id] = append(stripe.aliases[id], nodeID)
	}
}

func (cache *Cache) deleteNode(stripe *stripe, nodeID uint64) {
	cache.dentries.deleteNode(nodeID)
	if delete(stripe.nodes, nodeID); isAlias(nodeID) {
		id := cache.GetFragmentID(nodeID)
		cache.aliasTargets.Delete(nodeID)
		stripe.aliases[id] = slices.DeleteFunc(stripe.aliases[id], func(alias uint64) bool { return alias == nodeID })
		if len(stripe.aliases[id]) == 0 {
			delete(stripe.aliases, id)
		}
	}
}
