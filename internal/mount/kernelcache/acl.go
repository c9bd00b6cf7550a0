package kernelcache

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

// The kernel keeps an inode's ACLs without a timeout. It drops them before it asks for the attributes, at each notification about
// those, and when that notification overtakes their reply. It keeps them if the attributes come with the LOOKUP of a new dentry. So:
//   - A recall or an own mutation notifies the kernel if it may have an ACL, even if the attributes have expired.
//   - Attributes get no timeout while the kernel may have another access ACL than theirs.
//   - One check can cache an old ACL again while another waits for its attributes. So that reply follows a notification (DropOtherACLs).

// sentACL describes the ACLs of an inode that the kernel was sent since the latest InvalidateACLs.
type sentACL struct {
	// replyCount never decreases, so that a delayed InvalidateACLs detects each later reply. It equals invalidatedCount if the kernel has none.
	replyCount, invalidatedCount uint64
	// access has the distinct access ACLs. A second one is rare, and ends with the next attributes.
	access []permission.ACL
}

// BeginACLReply must precede the read of an ACL of nodeID for the kernel, so that no recall misses the reply.
func (cache *Cache) BeginACLReply(nodeID uint64) {
	cache.updateNode(nodeID, func(node *node) { node.acl.replyCount++ })
}

// RecordACL records that the reply has the access ACL acl, which may be empty.
func (cache *Cache) RecordACL(nodeID uint64, acl permission.ACL) {
	isOutdated := false
	cache.updateNode(nodeID, func(node *node) {
		if !slices.Contains(node.acl.access, acl) {
			node.acl.access = append(node.acl.access, acl)
		}
		node.acl.replyCount++
		isOutdated = node.sent.permissions.mode != 0 && node.sent.permissions.acl != acl // Other attributes have overtaken the reply.
	})
	if isOutdated {
		cache.InvalidateACLs(nodeID)
	}
}

// GetSentACL returns the access ACL of the attributes that the kernel was last sent for nodeID.
func (cache *Cache) GetSentACL(nodeID uint64) (acl permission.ACL) {
	cache.updateNode(nodeID, func(node *node) { acl = node.sent.permissions.acl })
	return acl
}

// InvalidateACLs makes the kernel drop the ACLs of nodeID, and those of the replies in progress.
func (cache *Cache) InvalidateACLs(nodeID uint64) {
	var sent sentACL
	cache.updateNode(nodeID, func(node *node) { sent = node.acl })
	if !sent.mayBeCached() || !cache.checkNotification(cache.kernel.InvalidateAttributes(nodeID)) {
		return
	}
	cache.updateNode(nodeID, func(node *node) {
		if node.acl.replyCount == sent.replyCount {
			node.acl = sentACL{replyCount: sent.replyCount, invalidatedCount: sent.replyCount}
		}
	})
}

// DropOtherACLs must follow Grant.AddAttributes and precede the reply, if that may be for a permission check of nodeID.
func (cache *Cache) DropOtherACLs(nodeID uint64) {
	var hasOther bool
	cache.updateNode(nodeID, func(node *node) { hasOther = node.acl.differsFrom(node.sent.permissions.acl) })
	if hasOther {
		cache.InvalidateACLs(nodeID)
	}
}

// mayBeCached reports whether the kernel may have an ACL.
func (sent *sentACL) mayBeCached() bool { return sent.replyCount != sent.invalidatedCount }

// differsFrom reports whether the kernel may have another access ACL than current.
func (sent *sentACL) differsFrom(current permission.ACL) bool {
	return slices.ContainsFunc(sent.access, func(acl permission.ACL) bool { return acl != current })
}
