package kernelcache

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
)

// Grant gives the timeouts of one reply. It must begin before the volume call whose results it is
// given, and must not be used across a wait.
type Grant struct {
	cache             *Cache
	invalidationCount uint64
	// now and leaseNow are read at the first timeout.
	now      instant
	leaseNow clock.Instant
	// The attributes of nodeIDs, and names, were given a timeout.
	nodeIDs []uint64
	names   []Name
	// isInodeKnown states that the kernel may have had the inode of the latest AddInode already.
	isInodeKnown bool
	// isAdmitted states that FetchAttributes has prepared the kernel for the attributes, and isIgnored that it will not store them.
	isAdmitted, isIgnored bool
	// isSizeLookup states that the reply is that of Backend.LookUpFile. The holder of the inode's lock can be waiting for a READ
	// that needs it, so no state that only this lock ends may make the kernel ignore it.
	isSizeLookup bool
	// mustKeepSize states that KeepSize must change the reply.
	mustKeepSize bool
	// mayAcquire states that admitAttributes may ask for the write lease.
	mayAcquire bool
	sizeReader *sizeReader
	// receiver is that of SetReceiver, or 0. sizeStore is nil unless that thread may store a new size of a file.
	receiver  procfs.Thread
	sizeStore *LockedCall
	// isSizeImposed states that the kernel cannot ignore the reply.
	isSizeImposed bool
	// showsLinkCount states that the reply may be the result of a stat(2). readCallKind is that of its Requester.
	showsLinkCount bool
	readCallKind   func() CallKind
}

// BeginGrant returns a Grant. A copy that has given no timeout is an independent Grant.
func (cache *Cache) BeginGrant() Grant {
	return Grant{cache: cache, invalidationCount: cache.invalidationCount.Load()}
}

// AddInode records that the reply gives the kernel a reference to an inode in a directory, which it
// returns with Forget. The results are the inode's node ID and the timeout of its attributes.
func (grant *Grant) AddInode(directoryNodeID uint64, attributes *volume.Attributes) (uint64, time.Duration) {
	stripe := grant.cache.getStripe(attributes.ID)
	stripe.mutex.Lock()
	nodeID := stripe.findNodeID(attributes.ID, directoryNodeID)
	if nodeID == 0 {
		nodeID = fragment.NewID(0, 0, grant.cache.aliasCount.Add(1), true)
	}
	if stripe.nodes[nodeID] == nil {
		grant.cache.insertNode(stripe, attributes.ID, nodeID, &node{pages: pageState{kernel: coherence.NewFile(attributes.Size)}})
	}
	grant.isInodeKnown = stripe.nodes[nodeID].lookupCount > 0
	if known := stripe.nodes[nodeID]; known.openCount > 0 && !grant.isAdmitted { // The kernel applies the reply to a creation even after a later write.
		known.pages.handleEvent(coherence.CreationAnswered{})
	}
	stripe.nodes[nodeID].lookupCount++
	stripe.nodes[nodeID].parentNodeID = directoryNodeID
	stripe.mutex.Unlock()
	return nodeID, grant.AddAttributes(nodeID, attributes)
}

// AddAttributes records that the reply carries the attributes of nodeID, and returns their timeout. It can raise their link count.
func (grant *Grant) AddAttributes(nodeID uint64, attributes *volume.Attributes) (timeout time.Duration) {
	if attributes.IsSealed && !fragment.IsSealedRoot(attributes.ID) && nodeID != grant.cache.rootNodeID {
		return UnlimitedTimeout
	}
	var overtaken *pendingUnlink
	grant.cache.updateNode(nodeID, func(node *node) {
		if overtaken = grant.findOvertakenUnlink(&node.sent, attributes); overtaken != nil {
			return
		}
		grant.recordRepliedSize(nodeID, &node.pages, attributes)
		if !grant.recordSize(nodeID, &node.pages, attributes.Size) {
			return
		}
		// A timeout on a file that other mounts keep changing would delay each change.
		isContended := node.contendedUntil != 0 && !fragment.IsDirectory(attributes.ID) && getNow() < node.contendedUntil
		delaysRestoration := node.pages.mayNeedExactSize()
		node.sent.recordReply(attributes, grant.orderPermissions(&node.sent, attributes))
		if isContended || delaysRestoration || node.pages.mayHaveStores() || grant.cache.isChanging(&node.sent) {
			return
		}
		if node.acl.differsFrom(attributes.ACL) { // The next permission check must drop it.
			go grant.cache.InvalidateACLs(nodeID)
			return
		}
		if node.kept.isOutdated(attributes) { // The next path walk must reach AdmitWalk.
			return
		}
		if timeout = grant.extendValidity(grant.cache.getStripe(nodeID), &node.attributes, attributes.Expiry, maxAttributeValidity); timeout > 0 {
			grant.nodeIDs, node.sent.expiry = append(grant.nodeIDs, nodeID), max(node.sent.expiry, node.attributes.expiry)
		}
	})
	if overtaken != nil {
		grant.orderAfterUnlink(nodeID, overtaken, attributes)
		return grant.AddAttributes(nodeID, attributes)
	}
	return timeout
}

// GetDeadline returns the time by which the reply must be written. If it is written later, Revoke
// must follow. hasTimeouts is false if there is no deadline.
func (grant *Grant) GetDeadline() (deadline time.Time, hasTimeouts bool) {
	return processStart.Add(time.Duration(grant.now) + ReplyMargin/2), len(grant.nodeIDs)+len(grant.names) > 0
}

// Revoke invalidates all that was given a timeout, whatever the record says about it by now.
func (grant *Grant) Revoke() {
	cache := grant.cache
	for _, nodeID := range grant.nodeIDs {
		now := getNow()
		cache.updateNode(nodeID, func(node *node) { node.attributes = validity{now, now.addDuration(lease.Duration)} })
		cache.invalidateAttributes(nodeID)
	}
	cache.revokeNames(grant.names)
}

// extendValidity returns the timeout for leaseExpiry, and adds it to current. The caller holds the lock of stripe.
func (grant *Grant) extendValidity(stripe *stripe, current *validity, leaseExpiry clock.Instant, maxValidity time.Duration) time.Duration {
	if leaseExpiry == 0 || stripe.lastInvalidation > grant.invalidationCount || grant.cache.isDisabled.Load() || grant.cache.drainPhase.Load() != 0 {
		return 0
	}
	if grant.leaseNow == 0 {
		grant.now = getNow()
		grant.leaseNow = getLeaseTime()
	}
	remaining := min(clock.GetTimerDuration(leaseExpiry.Sub(grant.leaseNow)), maxValidity)
	if remaining <= ReplyMargin {
		return 0
	}
	*current = validity{grantedAt: getNow(), expiry: max(current.expiry, grant.now.addDuration(remaining))}
	return remaining - ReplyMargin
}
