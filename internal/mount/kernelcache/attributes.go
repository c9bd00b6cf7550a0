package kernelcache

import (
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

// sentAttributes describes the latest attributes of an inode that the kernel was sent.
type sentAttributes struct {
	permissions permissions
	content     contentSerial
	// linkCount is that of a file. The kernel lowers its own count at an unlink, and refuses to link a file whose count is 0.
	linkCount uint32
	// unlinkedUntil is the time by which the kernel has done that for the latest unlink.
	unlinkedUntil instant
	// repliedLinkCount is the count in the latest reply. unlink is nil unless it may still be in progress.
	repliedLinkCount uint32
	unlink           *pendingUnlink
	// skipped, unless it is zero, was in a later reply that the kernel ignored, or stored because it had just evicted the inode.
	skipped permissions
	newest  permissionsOrder
	// isUnconfirmed states that the mode or an owner has changed, and the kernel may have ignored each reply with that.
	isUnconfirmed bool
	// isUnproven is the same, except that a failed refresh does not clear it.
	isUnproven bool
	// The kernel may still be applying a change of those until these times.
	permissionsSettleAt, contentSettlesAt instant
	ownChange                             ownChange
	// expiry is the end of all timeouts that were given. recalledExpiry is its value at the latest recall.
	expiry, recalledExpiry instant
}

// permissions are the attributes that the kernel reads from its inode, and not from a reply, to check access.
type permissions struct {
	mode, uid, gid uint32
	acl            permission.ACL
}

// contentSerial differs after any change of a file. It is zero for a directory.
type contentSerial struct {
	size    uint64
	ctimeNs int64
}

func getPermissions(attributes *volume.Attributes) permissions {
	return permissions{attributes.Mode, attributes.UID, attributes.GID, attributes.ACL}
}

func getContentSerial(attributes *volume.Attributes) contentSerial {
	if fragment.IsDirectory(attributes.ID) {
		return contentSerial{}
	}
	return contentSerial{attributes.Size, attributes.CtimeNs}
}

func (sent *sentAttributes) differsFrom(attributes *volume.Attributes) bool {
	isFirst := sent.permissions.mode == 0
	return !isFirst && (sent.permissions != getPermissions(attributes) || sent.content != getContentSerial(attributes))
}

// recordReply keeps the recorded permissions if isOutdated, so that a permission check gets no ACL that precedes its attributes.
func (sent *sentAttributes) recordReply(attributes *volume.Attributes, isOutdated bool) {
	if sent.skipped != (permissions{}) {
		sent.skipped, sent.permissionsSettleAt = permissions{}, getNow().addDuration(ReplyMargin)
	}
	if sent.differsFrom(attributes) {
		if sent.contentSettlesAt = getNow().addDuration(ReplyMargin); sent.permissions != getPermissions(attributes) {
			sent.permissionsSettleAt = sent.contentSettlesAt
			sent.isUnconfirmed = sent.isUnconfirmed || !sent.permissions.hasSameModeAndOwners(getPermissions(attributes))
			sent.isUnproven = sent.isUnproven || sent.isUnconfirmed
		}
	}
	if !isOutdated {
		sent.permissions = getPermissions(attributes)
	}
	sent.content, sent.linkCount = getContentSerial(attributes), attributes.LinkCount
	if sent.repliedLinkCount = attributes.LinkCount; sent.mayBeUnlinking() { // The kernel may store this count first.
		sent.linkCount -= min(sent.linkCount, 1)
	}
}

// GetChangeDelay returns how long a reply with attributes must be withheld. The kernel marks an inode's
// attributes as valid before it stores them and their timeout. A stat(2) in between takes the old ones
// from the cache if the previous timeout, which no notification resets, has not ended.
func (cache *Cache) GetChangeDelay(attributes *volume.Attributes) (delay time.Duration) {
	for _, nodeID := range cache.listNodeIDs(attributes.ID) {
		cache.updateNode(nodeID, func(node *node) {
			if sent := &node.sent; sent.recalledExpiry != 0 && sent.differsFrom(attributes) {
				delay = max(delay, sent.recalledExpiry.getRemainingTime())
			}
		})
	}
	return delay
}

// hasPermissions reports whether the kernel's inode has the permissions of attributes, and a link count that is not too low.
func (sent *sentAttributes) hasPermissions(attributes *volume.Attributes) bool {
	return sent.permissions == getPermissions(attributes) && sent.skipped == permissions{} && getNow() >= sent.permissionsSettleAt &&
		sent.hasLinkCount(attributes)
}

func (sent *sentAttributes) hasLinkCount(attributes *volume.Attributes) bool {
	return sent.linkCount >= attributes.LinkCount || fragment.IsDirectory(attributes.ID)
}

// mayLackPermissions reports whether the permissions of attributes are new to the kernel, or were in a reply that it may have just ignored.
func (sent *sentAttributes) mayLackPermissions(attributes *volume.Attributes) bool {
	return sent.permissions != getPermissions(attributes) || sent.skipped != permissions{} || sent.hasUnsettledPermissions()
}

func (sent *sentAttributes) hasUnsettledPermissions() bool {
	return sent.isUnconfirmed && getNow() < sent.permissionsSettleAt
}

// mayBeUnlinking reports whether the kernel may still subtract an unlink from the link count.
func (sent *sentAttributes) mayBeUnlinking() bool {
	return getNow() < sent.unlinkedUntil || sent.unlink != nil && !sent.unlink.call.hasEnded.Load()
}

// BeginUnlink precedes the removal of a name of id, which may be 0. A count from then on may lack that name before the kernel subtracts it.
// Unless the result is nil, its RecordReply must follow.
func (cache *Cache) BeginUnlink(id uint64, thread uint32) (call *LockedCall) {
	cache.updateNode(id, func(node *node) {
		node.pages.handleEvent(coherence.LockedRequestReceived{})
		node.sent.unlinkedUntil = getNow().addDuration(contentionDuration)
		if node.sent.repliedLinkCount > 1 && !fragment.IsDirectory(id) {
			call = &LockedCall{thread: procfs.Thread(thread)}
			node.sent.unlink = &pendingUnlink{call: call, linkCount: node.sent.repliedLinkCount, isRegular: node.sent.permissions.mode&syscall.S_IFMT == syscall.S_IFREG}
		}
	})
	return call
}

// pendingUnlink is a call that removes one of the linkCount names of a file.
type pendingUnlink struct {
	call      *LockedCall
	linkCount uint32
	// isRegular states that Backend.UseInode can take the file's lock. For any other type, only the thread's progress shows the end of call.
	isRegular bool
	// hasNewPermissions states that a reply during call has had permissions that the kernel may lack.
	hasNewPermissions bool
}

// findOvertakenUnlink returns the unlink whose name the link count of attributes lacks, if the kernel may store that before it subtracts the name.
func (grant *Grant) findOvertakenUnlink(sent *sentAttributes, attributes *volume.Attributes) *pendingUnlink {
	if unlink := sent.unlink; unlink != nil && attributes.LinkCount < unlink.linkCount && !grant.isIgnored && !grant.isSizeLookup {
		return unlink
	}
	return nil
}

// orderAfterUnlink keeps the kernel from subtracting unlink twice, after which it would refuse to link the file. A reply whose
// caller cannot see the link count gets the former one. That of a stat(2) is ignored, as the subtraction would have it be.
// Only a reply with new permissions for an unknown call is stored as it is, because a permission check must not miss those.
func (grant *Grant) orderAfterUnlink(file uint64, unlink *pendingUnlink, attributes *volume.Attributes) {
	switch grant.chooseUnlinkOrder(file, unlink, attributes) {
	case storeLinkCount:
		grant.cache.updateNode(file, func(node *node) {
			if node.sent.unlink == unlink {
				node.sent.unlink = nil
			}
		})
	case keepLinkCount:
		attributes.LinkCount, attributes.Expiry = unlink.linkCount, 0
	case ignoreLinkCount:
		grant.cache.updateNode(file, func(node *node) {
			if current := getPermissions(attributes); node.sent.permissions != current {
				node.sent.skipped = current
			}
		})
		grant.ignoreReply(file)
	}
}

// unlinkOrder is the treatment of a reply whose link count lacks the name of a pendingUnlink.
type unlinkOrder int

const (
	storeLinkCount unlinkOrder = iota
	keepLinkCount
	ignoreLinkCount
)

func (grant *Grant) chooseUnlinkOrder(file uint64, unlink *pendingUnlink, attributes *volume.Attributes) unlinkOrder {
	var hasNewPermissions bool
	grant.cache.updateNode(file, func(node *node) {
		// The kernel can have ignored the earlier replies with them, and the unlink can wait for the end of a cut.
		unlink.hasNewPermissions = unlink.hasNewPermissions || node.sent.mayLackPermissions(attributes)
		hasNewPermissions = unlink.hasNewPermissions
	})
	switch {
	case grant.cache.checkUnlinkEnd(file, unlink, !hasNewPermissions):
		return storeLinkCount
	case !grant.showsLinkCount:
		return keepLinkCount
	case !hasNewPermissions:
		return ignoreLinkCount
	case grant.readCallKind == nil:
		return storeLinkCount
	}
	return unlinkOrders[grant.readCallKind()]
}

var unlinkOrders = map[CallKind]unlinkOrder{CallUnknown: storeLinkCount, CallPermissionCheck: keepLinkCount, CallStat: ignoreLinkCount}

// checkUnlinkEnd reports whether the kernel is known to have subtracted unlink. It does that under the inode's lock, so taking
// the lock proves it. That runs in the background, because the caller of the reply can hold the lock. It makes the kernel
// ignore the outstanding replies, so mayTakeLock must be false while one of those may have new permissions.
func (cache *Cache) checkUnlinkEnd(file uint64, unlink *pendingUnlink, mayTakeLock bool) bool {
	call := unlink.call
	if !unlink.isRegular {
		return !call.isStalled()
	} else if call.checkEnd() {
		return true
	}
	if mayTakeLock {
		call.lockWait.Do(func() { go cache.waitForUnlink(file, call) })
	}
	return false
}

// waitForUnlink records the end of call. A mount that cannot reach its own root has no other sign of that than the reply.
func (cache *Cache) waitForUnlink(file uint64, call *LockedCall) {
	for _, isTaken := cache.takeInodeLock(file); !isTaken && !call.isReplied.Load(); {
		sleepFor(threadPollInterval)
	}
	call.hasEnded.Store(true)
}

// RecordUnlink records that the kernel lowers its link count of id, which may be 0.
func (cache *Cache) RecordUnlink(id uint64) {
	cache.updateNode(id, func(node *node) {
		node.sent.linkCount -= min(node.sent.linkCount, 1)
		node.sent.unlinkedUntil = getNow().addDuration(contentionDuration)
	})
}

// KeepLinkCount returns the link count for the reply to Backend.LookUpFile, which no application sees. The kernel can store
// it before it subtracts an unlink that count lacks already. The additional link takes the place of orderAfterUnlink.
func (cache *Cache) KeepLinkCount(id uint64, count uint32) (kernelCount uint32) {
	kernelCount = count
	cache.updateNode(id, func(node *node) {
		if count > 0 && (node.sent.linkCount > count || node.sent.mayBeUnlinking()) {
			kernelCount++
		}
	})
	return kernelCount
}
