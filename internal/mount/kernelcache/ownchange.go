package kernelcache

import "github.com/guhl-pictures/roamfs/internal/mount/volume"

// A change of attributes withholds their timeouts until the kernel has stored it. The kernel always stores the reply to a
// SETATTR, and then ignores the replies to earlier requests. "chmod -R" would otherwise send two GETATTR requests for each file.

// ownChange is the latest reply to a SETATTR of a directory.
type ownChange struct {
	thread uint32
	// The settleTime of reply equals contentSettlesAt until another reply has other attributes.
	reply revalidation
}

// RecordOwnChange follows Grant.AddAttributes for the reply to caller's SETATTR of the directory nodeID.
func (cache *Cache) RecordOwnChange(nodeID uint64, attributes *volume.Attributes, caller Caller) {
	cache.updateNode(nodeID, func(node *node) {
		if sent := &node.sent; !sent.differsFrom(attributes) {
			sent.ownChange = ownChange{caller.Thread, revalidation{caller.Request, sent.contentSettlesAt}}
		}
	})
}

// isChanging reports whether a reply must have no timeout, because the kernel may be storing a change.
func (cache *Cache) isChanging(sent *sentAttributes) bool {
	if sent.contentSettlesAt == 0 || getNow() >= sent.contentSettlesAt {
		return false
	}
	own := sent.ownChange
	return own.reply.settleTime != sent.contentSettlesAt || !cache.isProcessed(own.thread, own.reply)
}
