package kernelcache

import (
	"context"
	"maps"
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/volume"
)

// nameTimeout is how long a recall tries to invalidate names one by one before it increments the
// kernel's epoch, which costs the mount its page cache.
const nameTimeout = 20 * time.Millisecond

type nameRecord struct {
	validity
	isDirectory bool
	// isSuperseded states that a later LOOKUP was answered without a timeout. The kernel may
	// process the two replies in either order, so a recall still invalidates the name.
	isSuperseded bool
}

// getSettleTime returns the time by which the kernel has processed the reply. Until then, the reply
// to a revalidation can undo a notification that only expires the name.
func (record nameRecord) getSettleTime() instant { return record.grantedAt.addDuration(ReplyMargin) }

// AddLocker adjusts the number of requests in progress that may hold the kernel's lock of directory.
func (cache *Cache) AddLocker(directory uint64, delta int32) {
	cache.getStripe(directory).lockerCount.Add(delta)
}

// BeginMutation stops timeouts in the directories of names. It reports whether the kernel may hold
// one of names with a timeout, which PrepareMutation can remove only at a high cost. A new LOOKUP
// of the name removes it cheaply.
func (cache *Cache) BeginMutation(names ...volume.Name) (isCached bool) {
	return cache.markMutated(names) > getNow()
}

// markMutated returns the latest expiry of names.
func (cache *Cache) markMutated(names []volume.Name) (expiry instant) {
	for _, name := range names {
		cache.rejectGrants(cache.getStripe(name.Directory))
		for _, nodeID := range cache.listNodeIDs(name.Directory) {
			cache.updateNode(nodeID, func(directory *node) {
				directory.contendedUntil = getNow().addDuration(contentionDuration)
				if record := directory.names[name.Name]; !record.isSuperseded {
					expiry = max(expiry, record.expiry)
				}
			})
		}
	}
	return expiry
}

// MoveName records that a rename has given the dentry of source, with any timeout, the name target.
func (cache *Cache) MoveName(source, target Name) {
	var moved nameRecord
	cache.updateNode(source.DirectoryNodeID, func(directory *node) { moved = directory.names[source.Name] })
	cache.updateNode(target.DirectoryNodeID, func(directory *node) {
		if moved.expiry > max(getNow(), directory.names[target.Name].expiry) && directory.reserveName() {
			directory.names[target.Name] = moved
		}
	})
}

// invalidateDirectory returns once the kernel uses no name of nodeID that has a timeout now.
func (cache *Cache) invalidateDirectory(nodeID uint64) {
	var names map[string]nameRecord
	var listedAt instant
	cache.updateNode(nodeID, func(node *node) {
		now := getNow()
		maps.DeleteFunc(node.names, func(_ string, record nameRecord) bool { return record.expiry <= now })
		names, listedAt = maps.Clone(node.names), node.listedAt
	})
	if len(names) > 0 {
		cache.invalidateNames(nodeID, names, listedAt)
	}
	// The records are deleted last, so that a concurrent invalidation does not return early.
	cache.updateNode(nodeID, func(node *node) {
		maps.DeleteFunc(node.names, func(name string, record nameRecord) bool { return record.validity == names[name].validity })
		if len(node.names) == 0 {
			node.names = nil
		}
	})
}

func (cache *Cache) invalidateNames(nodeID uint64, names map[string]nameRecord, listedAt instant) {
	var expiry, settleTime instant
	for _, record := range names {
		if expiry = max(expiry, record.expiry); record.isDirectory {
			settleTime = max(settleTime, record.getSettleTime())
		}
	}
	ctx, finish := context.WithTimeout(context.Background(), expiry.getRemainingTime())
	defer finish()
	go func() {
		if waitUntil(ctx, settleTime) && cache.notifyNames(ctx, nodeID, names) {
			finish()
		}
	}()
	if cache.kernel.HasEpoch() {
		fallbackTime := getNow().addDuration(nameTimeout)
		if settleTime > fallbackTime {
			fallbackTime = 0
		}
		if listedAt != 0 { // The kernel reads its epoch for a READDIRPLUS only after the reply.
			fallbackTime = max(fallbackTime, listedAt.addDuration(ReplyMargin))
		}
		if !waitUntil(ctx, fallbackTime) || cache.checkNotification(cache.kernel.IncrementEpoch()) {
			return
		}
	}
	<-ctx.Done()
}

// notifyNames reports whether it invalidated all names. A settled name is only expired, which keeps
// its pages and the working directories below it.
func (cache *Cache) notifyNames(ctx context.Context, nodeID uint64, names map[string]nameRecord) bool {
	// A thread that blocks on the lock cannot be killed, and would keep the process from exiting.
	for cache.getStripe(nodeID).lockerCount.Load() > 0 {
		if !waitUntil(ctx, getNow().addDuration(retryInterval)) {
			return false
		}
	}
	for name, record := range names {
		if ctx.Err() != nil || !cache.checkNotification(cache.kernel.InvalidateName(nodeID, name, record.getSettleTime() <= getNow())) {
			return false
		}
	}
	return true
}

// waitUntil returns false if ctx ends before moment.
func waitUntil(ctx context.Context, moment instant) bool {
	return clock.SleepFor(ctx, moment.getRemainingTime()) == nil
}
