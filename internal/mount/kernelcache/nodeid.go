package kernelcache

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A node ID is the kernel's name for an inode. That of a file is its fragment ID.
//
// A directory has one node ID for each parent under which the kernel knows it: its fragment ID, and
// aliases, which are IDs with home site 0. The kernel keeps one dentry per directory inode, and a
// lookup under a new parent fails with ESTALE or ELOOP unless it can take the rename locks at once
// and move that dentry. So an alias is used where package fusefs has failed to move it. The root is known only by the alias rootNodeID.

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

// getNewestNode returns the node of the directory id that the kernel got last, or nil.
func (stripe *stripe) getNewestNode(id uint64) (nodeID uint64, newest *node) {
	if aliases := stripe.aliases[id]; len(aliases) > 0 {
		id = aliases[len(aliases)-1]
	}
	return id, stripe.nodes[id]
}

// FindMovedNode returns the newest node ID of id if that is a directory which the kernel has only under other parents, and otherwise 0.
func (cache *Cache) FindMovedNode(id, parentNodeID uint64) uint64 {
	if !fragment.IsDirectory(id) {
		return 0
	}
	stripe := cache.getStripe(id)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if nodeID, newest := stripe.getNewestNode(id); newest != nil && stripe.nodes[stripe.findNodeID(id, parentNodeID)] == nil {
		return nodeID
	}
	return 0
}

// AddIgnoredReference prepares a reply that moves the directory nodeID under a new parent, and whose attributes the kernel
// ignores. It reports false if no move is needed any more.
func (cache *Cache) AddIgnoredReference(nodeID, parentNodeID uint64) (isAdded bool) {
	cache.updateNode(nodeID, func(node *node) {
		if isAdded = node.parentNodeID != parentNodeID; isAdded {
			node.lookupCount++
		}
	})
	cache.checkNotification(cache.kernel.InvalidateAttributes(nodeID))
	return isAdded
}

// RecordRelocation records that the kernel has moved the dentry of the directory nodeID to a temporary name under a new parent.
func (cache *Cache) RecordRelocation(nodeID, parentNodeID uint64) {
	cache.updateNode(nodeID, func(node *node) { node.parentNodeID, node.followedName = parentNodeID, volume.Name{} })
	cache.dentries.deleteNode(nodeID)
}

// IsMisplaced reports whether the kernel has the directory nodeID under another name than that of attributes, and a
// lookup of that name would move it. After RecordFollowed, it is false for that name for contentionDuration.
func (cache *Cache) IsMisplaced(nodeID uint64, attributes *volume.Attributes) bool {
	link := attributes.Link
	if link == nil {
		return false
	}
	current := volume.Name{Directory: link.Directory, Name: string(link.Name)}
	if names := cache.dentries.listNames(nodeID); len(names) > 0 {
		if latest := names[len(names)-1]; current == (volume.Name{Directory: cache.GetFragmentID(latest.DirectoryNodeID), Name: latest.Name}) {
			return false
		}
	}
	stripe := cache.getStripe(nodeID)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	newestID, newest := stripe.getNewestNode(attributes.ID)
	return newest != nil && newestID == nodeID && (newest.followedName != current || getNow() > newest.followedAt.addDuration(contentionDuration))
}

// HasOtherParent reports whether ".." of the kernel's directory nodeID is not the fragment parent.
func (cache *Cache) HasOtherParent(nodeID, parent uint64) (isOther bool) {
	cache.updateNode(nodeID, func(node *node) {
		isOther = cache.GetFragmentID(node.parentNodeID) != parent && (node.parentNodeID != 0 || node.supersededIn != parent)
	})
	return isOther
}

// ListAliasedNodeIDs returns the node IDs that the kernel may have for the directory id, or nil if it has no alias.
func (cache *Cache) ListAliasedNodeIDs(id uint64) []uint64 {
	if nodeIDs := cache.listNodeIDs(id); len(nodeIDs) > 1 && id != cache.GetRoot() {
		return nodeIDs
	}
	return nil
}

// IsSuperseded reports whether the kernel has the directory nodeID outside the fragment parent, and another node ID for it inside.
// No lookup of its name moves that dentry any more.
func (cache *Cache) IsSuperseded(nodeID, parent uint64) bool {
	nodeIDs := cache.listNodeIDs(cache.GetFragmentID(nodeID))
	return len(nodeIDs) > 1 && cache.HasOtherParent(nodeID, parent) && slices.ContainsFunc(nodeIDs, func(other uint64) (isInside bool) {
		cache.updateNode(other, func(node *node) { isInside = cache.GetFragmentID(node.parentNodeID) == parent })
		return isInside
	})
}

// RecordSuperseded records that the kernel has moved the dentry of a superseded nodeID to a temporary name in the fragment parent.
func (cache *Cache) RecordSuperseded(nodeID, parent uint64) {
	cache.updateNode(nodeID, func(node *node) { node.parentNodeID, node.supersededIn = 0, parent })
	cache.dentries.deleteNode(nodeID)
}

// TransferName makes the next lookup of the directory nodeID resolve to supersededID, if that has a temporary name beside it.
func (cache *Cache) TransferName(nodeID, supersededID uint64) {
	stripe := cache.getStripe(nodeID)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	named, superseded := stripe.nodes[nodeID], stripe.nodes[supersededID]
	if named != nil && superseded != nil && named.parentNodeID != 0 && superseded.parentNodeID == 0 && superseded.supersededIn == cache.GetFragmentID(named.parentNodeID) {
		superseded.parentNodeID, named.parentNodeID, named.supersededIn = named.parentNodeID, 0, 0
	}
}

// RecordFollowed records an attempt to move the directory nodeID to the name link.
func (cache *Cache) RecordFollowed(nodeID uint64, link *pb.ParentLink) {
	cache.updateNode(nodeID, func(node *node) {
		node.followedName, node.followedAt = volume.Name{Directory: link.Directory, Name: string(link.Name)}, getNow()
	})
}

// TakeDirectoryRecall reports whether a directory that the kernel has was recalled since the previous call.
func (cache *Cache) TakeDirectoryRecall() bool { return cache.hasDirectoryRecall.Swap(false) }

// AddAncestors adds to isListed the node IDs of directories, and those that the kernel has above them.
func (cache *Cache) AddAncestors(directories []uint64, isListed map[uint64]bool) {
	isVisited := map[uint64]bool{0: true, cache.rootNodeID: true}
	for _, id := range directories {
		for _, nodeID := range cache.listNodeIDs(id) {
			for !isVisited[nodeID] {
				var parentNodeID uint64
				isVisited[nodeID] = true
				cache.updateNode(nodeID, func(node *node) { isListed[nodeID], parentNodeID = true, node.parentNodeID })
				nodeID = parentNodeID
			}
		}
	}
}

// Ancestor is a directory, with the name under which the kernel has it. That is empty if it is unknown.
type Ancestor struct {
	NodeID uint64
	Name   string
}

// ListAncestors returns the directory nodeID and those that the kernel has above it, without the root.
func (cache *Cache) ListAncestors(nodeID uint64) (ancestors []Ancestor) {
	for nodeID != 0 && nodeID != cache.rootNodeID && len(ancestors) < fragment.MaxAncestorCount {
		ancestor := Ancestor{NodeID: nodeID}
		if names := cache.dentries.listNames(nodeID); len(names) > 0 {
			ancestor.Name = names[len(names)-1].Name
		}
		ancestors, nodeID = append(ancestors, ancestor), 0
		cache.updateNode(ancestor.NodeID, func(node *node) { nodeID = node.parentNodeID })
	}
	return ancestors
}

// HasValidAncestors reports whether the attributes of the directories above nodeID have a timeout, which a move would have ended.
func (cache *Cache) HasValidAncestors(nodeID uint64) bool {
	for count, now := 0, getNow(); nodeID != cache.rootNodeID; count++ {
		var parentNodeID uint64
		cache.updateNode(nodeID, func(node *node) {
			if count == 0 || node.attributes.expiry > now {
				parentNodeID = node.parentNodeID
			}
		})
		if nodeID = parentNodeID; fragment.IsSealed(nodeID) { // No rename has such a target.
			return true
		} else if nodeID == 0 || count == fragment.MaxAncestorCount {
			return false
		}
	}
	return true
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
