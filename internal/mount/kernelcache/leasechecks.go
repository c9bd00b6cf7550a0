package kernelcache

import (
	"sync"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// The leases of one shard and owner end together, so the checks of many open files are due at one instant. They share a
// timer, because a goroutine for each costs more than its check. See journal/idle-descriptors.md.

// maxBatchLength bounds the time by which the other checks of its batch delay a revocation, to about a millisecond.
const maxBatchLength = 256

type batchKey struct {
	checkAt clock.Instant
	// writtenFile is 0 unless the batch is that of one file with a writable handle, whose check can wait for a write.
	writtenFile uint64
}

// leaseChecks has the batches that can take more files. The zero value is empty.
type leaseChecks struct {
	mutex   sync.Mutex
	batches map[batchKey]*[]uint64
}

// scheduleLeaseCheck has checkLease run for file, no later than pages.checkAt. It requires the stripe's lock.
func (cache *Cache) scheduleLeaseCheck(file uint64, pages *pageState, now clock.Instant) {
	checks, key := &cache.leaseChecks, batchKey{checkAt: pages.checkAt}
	if pages.writerCount > 0 {
		key.writtenFile = file
	}
	checks.mutex.Lock()
	defer checks.mutex.Unlock()
	batch := checks.batches[key]
	if batch == nil || len(*batch) == maxBatchLength {
		if checks.batches == nil {
			checks.batches = map[batchKey]*[]uint64{}
		}
		batch = new([]uint64)
		checks.batches[key] = batch
		startTimer(clock.GetTimerDuration(key.checkAt.Sub(now)), func() { cache.runLeaseChecks(key, batch) })
	}
	*batch = append(*batch, file)
}

func (cache *Cache) runLeaseChecks(key batchKey, batch *[]uint64) {
	checks := &cache.leaseChecks
	checks.mutex.Lock()
	if checks.batches[key] == batch {
		delete(checks.batches, key)
	}
	checks.mutex.Unlock()
	for _, file := range *batch {
		if mustRevoke := cache.checkLease(file, key.checkAt); mustRevoke {
			go cache.revokeFile(file)
		}
	}
}

// CoverMark is the time at which an open file was covered. The zero value is none.
type CoverMark uint64

// MarkCover returns the present as a CoverMark if the inode nodeID is a covered file, and otherwise 0.
func (cache *Cache) MarkCover(nodeID uint64) (mark CoverMark) {
	cache.updateNode(nodeID, func(node *node) {
		if node.pages.userCount > 0 && node.pages.expiry != 0 {
			mark = CoverMark(cache.invalidationCount.Load() + 1)
		}
	})
	return mark
}

// IsUnchangedSince reports whether nodeID has had no recall, revocation or mutation since mark. It does not read the
// state of the file, which is in no processor cache if that is idle.
func (cache *Cache) IsUnchangedSince(nodeID uint64, mark CoverMark) bool {
	stripe := cache.getStripe(nodeID)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	return stripe.lastInvalidation < uint64(mark)
}
