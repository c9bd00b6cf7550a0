package kernelcache

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
)

// The kernel must not store new permissions before the timeout of the old ones has ended (GetChangeDelay).
// A request whose result does not depend on that is answered at once, with a reply that the kernel ignores.
//
// The kernel also ignores a reply if it has stored another, or had a notification, since the request. A permission check then uses
// the inode's old mode. So a check gets new permissions only after the kernel was seen to have them (NeedsRefresh).

// Requester is the thread that waits for a LOOKUP or a GETATTR.
type Requester struct {
	Thread, UID, GID uint32
	// ReadCallKind tells the purpose of a GETATTR. It may be nil.
	ReadCallKind func() CallKind
	// Refresh, unless it is nil, makes the kernel store the permissions of attributes if the request may be a permission check that
	// needs that. It reports whether it has waited, which it does at most once.
	Refresh func(attributes *volume.Attributes, changeDelay time.Duration) (hasWaited bool)
}

// CallKind is the purpose of a GETATTR without a handle.
type CallKind int

// The reply to CallUnknown must be right for both of the others.
const (
	CallUnknown CallKind = iota
	CallStat
	CallPermissionCheck
)

// isEquivalent reports whether each permission check of requester has the same result under both.
func (old permissions) isEquivalent(current permissions, requester Requester) bool {
	const ownerBits, groupBits, otherBits, executeBits = 0o700, 0o070, 0o007, 0o111
	var unusedBits uint32
	switch {
	case requester.UID == old.uid:
		unusedBits = groupBits | otherBits
	case old.acl != current.acl: // An ACL mirrors the mode, so the other cases have either none, or the same bits.
		return false
	case requester.GID == old.gid:
		unusedBits = ownerBits | otherBits
	default: // The supplementary groups are unknown.
		unusedBits = ownerBits
	}
	// A privileged user may execute a file if anybody may.
	return old.uid == current.uid && old.gid == current.gid && (old.mode^current.mode)&^unusedBits == 0 &&
		(old.mode&executeBits == 0) == (current.mode&executeBits == 0)
}

// skipPermissions makes the kernel ignore the reply with attributes, and reports true, if requester does not need it stored.
// The kernel then also ignores the replies that are still withheld, so those need a refresh.
// New owners are always stored, because chmod and a removal from a sticky directory use them without a GETATTR.
// So is a higher link count from a LOOKUP, because the kernel subtracts the removal of that name, and refuses to link a file whose count is 0.
func (cache *Cache) skipPermissions(attributes *volume.Attributes, use SizeUse, requester Requester) bool {
	nodeIDs, current := cache.listNodeIDs(attributes.ID), getPermissions(attributes)
	if len(nodeIDs) != 1 || use != SizeUnused && use != SizeFromReply {
		return false
	}
	var maySkip, isEquivalent bool
	cache.updateNode(nodeIDs[0], func(node *node) {
		sent := &node.sent
		// A larger size would have to be raised (size.go).
		maySkip = sent.permissions.uid == current.uid && sent.permissions.gid == current.gid && getNow() >= sent.permissionsSettleAt &&
			getContentSerial(attributes).size <= sent.content.size && (sent.skipped == permissions{} || sent.skipped == current) &&
			(use != SizeUnused || sent.hasLinkCount(attributes))
		if isEquivalent = !sent.isUnconfirmed && sent.permissions.isEquivalent(current, requester); maySkip {
			sent.skipped = current
		}
	})
	// A permission check after a LOOKUP sends its own GETATTR.
	return maySkip && (use == SizeUnused || isEquivalent || requester.ReadCallKind != nil && requester.ReadCallKind() == CallStat) &&
		cache.checkNotification(cache.kernel.InvalidateAttributes(nodeIDs[0]))
}

// ListKernelGroups returns the group that the kernel was last sent for nodeID, if there is one.
func (cache *Cache) ListKernelGroups(nodeID uint64) (groups []uint32) {
	cache.updateNode(nodeID, func(node *node) {
		if node.sent.permissions != (permissions{}) {
			groups = []uint32{node.sent.permissions.gid}
		}
	})
	return groups
}

// IsSticky reports whether the mode that the kernel was last sent for nodeID has S_ISVTX.
func (cache *Cache) IsSticky(nodeID uint64) (isSticky bool) {
	cache.updateNode(nodeID, func(node *node) { isSticky = node.sent.permissions.mode&syscall.S_ISVTX != 0 })
	return isSticky
}

// hasSameModeAndOwners ignores the ACL, which the kernel does not take from a reply with attributes.
func (old permissions) hasSameModeAndOwners(current permissions) bool {
	return old.mode == current.mode && old.uid == current.uid && old.gid == current.gid
}

// NeedsRefresh reports whether the kernel's inode nodeID may lack the mode or the owners of attributes, and may store them by now.
// changeDelay is the result of GetChangeDelay.
func (cache *Cache) NeedsRefresh(nodeID uint64, attributes *volume.Attributes, changeDelay time.Duration) (needsRefresh bool) {
	cache.updateNode(nodeID, func(node *node) {
		if sent := &node.sent; sent.permissions.hasSameModeAndOwners(getPermissions(attributes)) {
			needsRefresh = sent.isUnconfirmed
		} else {
			needsRefresh = sent.permissions.mode != 0 && changeDelay <= 0
		}
	})
	return needsRefresh
}

// ConfirmPermissions records that the kernel has stored the mode and the owners of attributes in nodeID.
func (cache *Cache) ConfirmPermissions(nodeID uint64, attributes *volume.Attributes) {
	cache.FinishRefresh(nodeID, attributes, true)
}

// FinishRefresh is ConfirmPermissions if isStored. Otherwise it records that the kernel cannot be made to store them.
func (cache *Cache) FinishRefresh(nodeID uint64, attributes *volume.Attributes, isStored bool) {
	cache.updateNode(nodeID, func(node *node) {
		if sent := &node.sent; sent.permissions.hasSameModeAndOwners(getPermissions(attributes)) {
			sent.isUnconfirmed, sent.isUnproven = false, sent.isUnproven && !isStored
		}
	})
}

// MayLackPermissions reports whether the kernel's inode nodeID may have another mode or other owners than attributes.
func (cache *Cache) MayLackPermissions(nodeID uint64, attributes *volume.Attributes) (mayLack bool) {
	cache.updateNode(nodeID, func(node *node) {
		sent := &node.sent
		mayLack = sent.isUnproven || sent.permissions.mode != 0 && !sent.permissions.hasSameModeAndOwners(getPermissions(attributes))
	})
	return mayLack
}

// orderPermissions reports whether attributes has older permissions than an earlier reply, which it can only if they were read at the
// same time. Otherwise it makes them the newest. The caller holds the stripe's lock.
func (grant *Grant) orderPermissions(sent *sentAttributes, attributes *volume.Attributes) (isOutdated bool) {
	isDifferent := sent.permissions != getPermissions(attributes)
	if isDifferent && grant.invalidationCount < sent.newest.invalidationCount && attributes.CtimeNs < sent.newest.ctimeNs {
		return true
	}
	if isDifferent && sent.permissions.mode != 0 {
		sent.newest = permissionsOrder{grant.cache.invalidationCount.Add(1), attributes.CtimeNs}
	}
	return false
}

// permissionsOrder describes the first reply with changed permissions.
type permissionsOrder struct {
	// A Grant that has begun at invalidationCount or later has the same permissions or newer ones.
	invalidationCount uint64
	ctimeNs           int64
}

// HasOtherOwners reports whether the kernel was last sent another user or group for nodeID than those of attributes.
func (cache *Cache) HasOtherOwners(nodeID uint64, attributes *volume.Attributes) (isDifferent bool) {
	cache.updateNode(nodeID, func(node *node) {
		sent := node.sent.permissions
		isDifferent = sent != permissions{} && (sent.uid != attributes.UID || sent.gid != attributes.GID)
	})
	return isDifferent
}

// expireOwnNames makes the next use of a path through names send a LOOKUP, whose reply has the owners that the kernel checks
// a chmod against. It does not wait long for the lock of a directory, since a delay can only cause a false refusal.
func (cache *Cache) expireOwnNames(names []Name) {
	ctx, finish := context.WithTimeout(context.Background(), lease.Duration)
	go func() {
		defer finish()
		for _, name := range names {
			if cache.waitForUnlock(ctx, name.DirectoryNodeID, func() {}) {
				cache.checkNotification(cache.kernel.InvalidateName(name.DirectoryNodeID, name.Name, true))
			}
		}
	}()
	isLocked := func(name Name) bool { return cache.HasLocker(name.DirectoryNodeID) }
	for deadline := getNow().addDuration(ReplyMargin); getNow() < deadline; {
		if clock.SleepFor(ctx, expirationTimeout) != nil || slices.ContainsFunc(names, isLocked) {
			return
		}
	}
}

// listCachedNames returns the names of nodeID that have a timeout which the kernel can expire.
func (cache *Cache) listCachedNames(nodeID uint64) []Name {
	return slices.DeleteFunc(cache.dentries.listNames(nodeID), func(name Name) bool {
		isCached := false
		cache.updateNode(name.DirectoryNodeID, func(directory *node) {
			isCached = directory.expiration == nil && directory.names[name.Name].expiry > getNow()
		})
		return !isCached || !cache.kernel.CanExpireNames()
	})
}
