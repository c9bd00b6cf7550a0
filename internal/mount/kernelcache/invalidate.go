package kernelcache

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// maxWaitCount limits the directories and open files that one invalidation waits for concurrently.
const maxWaitCount = 256

var _ volume.Invalidator = (*Cache)(nil)

// InvalidateFragments implements volume.Invalidator. The pages of a file that is not open are kept,
// because the next open compares their data version.
func (cache *Cache) InvalidateFragments(fragments []uint64) {
	var waits errgroup.Group
	waits.SetLimit(maxWaitCount)
	for _, id := range fragments {
		if fragment.IsSealed(id) && !fragment.IsSealedRoot(id) {
			continue
		}
		cache.invalidateRootBelow(id)
		cache.rejectGrants(cache.getStripe(id))
		for _, nodeID := range cache.listNodeIDs(id) {
			cache.invalidateNode(nodeID, &waits)
		}
	}
	_ = waits.Wait()
}

// invalidateNode leaves the steps that may wait to waits.
func (cache *Cache) invalidateNode(nodeID uint64, waits *errgroup.Group) {
	var hasNames, hasUsers, hasAppenders bool
	cache.updateNode(nodeID, func(node *node) {
		node.contendedUntil, hasNames = getNow().addDuration(contentionDuration), node.needsExpiration()
		node.sent.recalledExpiry = node.sent.expiry
		if fragment.IsDirectory(cache.GetFragmentID(nodeID)) {
			cache.hasDirectoryRecall.Store(true)
		}
		node.pages.handleEvent(coherence.BufferDoubted{})
		node.pages.recallCount, hasUsers = cache.invalidationCount.Add(1), node.pages.userCount > 0
		hasAppenders = node.pages.recordAppenderRecall()
		cache.outdateSize(nodeID, &node.pages)
	})
	cache.InvalidateACLs(nodeID)
	if names := cache.listCachedNames(nodeID); len(names) > 0 {
		waits.Go(func() error { cache.expireOwnNames(names); return nil })
	}
	if hasUsers {
		waits.Go(func() error { cache.recallFile(nodeID, true); return nil })
		return
	}
	cache.invalidateAttributes(nodeID)
	if hasAppenders {
		waits.Go(func() error { cache.holdAppends(nodeID, (*pageState).admitHold, settleDuration); return nil })
	}
	if hasNames {
		waits.Go(func() error { cache.invalidateDirectory(nodeID); return nil })
	}
}

// InvalidateShard implements volume.Invalidator.
func (cache *Cache) InvalidateShard(shard uint32) {
	cache.invalidateMatching(func(id uint64) bool { return fragment.GetShard(id) == shard })
}

// PrepareMutation implements volume.Invalidator. The kernel holds locks for the mutating request,
// so it sends only notifications that need none. BeginWrite and the kernel handle changed bytes.
func (cache *Cache) PrepareMutation(fragments []uint64, names []volume.Name) {
	for _, id := range fragments {
		cache.invalidateRootBelow(id)
		cache.rejectGrants(cache.getStripe(id))
		for _, nodeID := range cache.listNodeIDs(id) {
			cache.invalidateAttributes(nodeID)
			cache.InvalidateACLs(nodeID)
		}
		cache.PublishSize(id, 0)
	}
	for _, nodeID := range cache.markMutated(names) {
		cache.blockDirectory(nodeID)
	}
}

// Disable invalidates everything and gives no more timeouts, so that the leases can be released.
func (cache *Cache) Disable() {
	cache.isDisabled.Store(true)
	cache.invalidateAll()
}

func (cache *Cache) invalidateAll() { cache.invalidateMatching(func(uint64) bool { return true }) }

func (cache *Cache) invalidateMatching(matches func(id uint64) bool) {
	for index := range cache.stripes {
		cache.rejectGrants(&cache.stripes[index])
	}
	fragments := cache.selectNodeIDs(matches)
	for index, nodeID := range fragments {
		fragments[index] = cache.GetFragmentID(nodeID)
	}
	for id := range cache.rootAncestors.Range {
		if matches(id.(uint64)) {
			cache.invalidateRootBelow(id.(uint64))
		}
	}
	cache.InvalidateFragments(fragments)
}

// selectNodeIDs returns all that the kernel may have for the matching fragments.
func (cache *Cache) selectNodeIDs(matches func(id uint64) bool) (nodeIDs []uint64) {
	for index := range cache.stripes {
		stripe := &cache.stripes[index]
		stripe.mutex.Lock()
		for nodeID := range stripe.nodes {
			if matches(cache.GetFragmentID(nodeID)) {
				nodeIDs = append(nodeIDs, nodeID)
			}
		}
		stripe.mutex.Unlock()
	}
	return nodeIDs
}

// rejectGrants keeps each Grant that has begun from giving further timeouts in stripe.
func (cache *Cache) rejectGrants(stripe *stripe) {
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	stripe.lastInvalidation = cache.invalidationCount.Add(1)
}

// invalidateAttributes repeats the notification while the kernel lacks the inode: the reply that
// creates it is then unprocessed, or its FORGET is queued.
func (cache *Cache) invalidateAttributes(nodeID uint64) {
	for {
		var granted validity
		cache.updateNode(nodeID, func(node *node) { granted = node.attributes })
		if granted.expiry == 0 || granted.expiry <= getNow() {
			return
		}
		switch err := cache.kernel.InvalidateAttributes(nodeID); {
		case errors.Is(err, syscall.ENOENT) && !cache.isDisabled.Load():
			time.Sleep(retryInterval)
			continue
		case !cache.checkNotification(err) && !cache.isDisabled.Load():
			time.Sleep(granted.expiry.getRemainingTime())
		}
		cache.updateNode(nodeID, func(node *node) {
			if node.attributes == granted {
				node.attributes = validity{}
			}
		})
		return
	}
}
