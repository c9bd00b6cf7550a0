package kernelcache

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// One system call can send many READ requests, one after the other. If each lost the lease to the next writer, the
// call would queue behind all writers as often. So once a READ has waited, recalls and this mount's writes let the
// following ones use its lease for as long as it has waited, and at most for fillTimeout.

// maxFillGap is the time that a thread gets between the reply to one READ and its next one.
const maxFillGap = 10 * time.Millisecond

func (pages *pageState) hasWaitingReaders() bool {
	if pages.lacksWriteLease() || pages.kernel.IsTruncationSent() { // They are queued behind the writer that would wait for them.
		return false
	}
	if pages.hasWaitingFills() || slices.ContainsFunc(pages.sizeRequests, func(request *sizeRequest) bool { return request.hasWriteLease }) {
		return true
	}
	return pages.priorityUntil != 0 && getNow() < pages.priorityUntil && (len(pages.fills) > 0 || getNow() < pages.getFillTime().addDuration(maxFillGap))
}

func (cache *Cache) hasWaitingReaders(file uint64) (isFound bool) {
	if cache.drainPhase.Load() >= drainPages { // They wait for the successor.
		return false
	}
	cache.updateNode(file, func(node *node) { isFound = node.pages.hasWaitingReaders() })
	return isFound
}

// serveWaitingReaders returns when file has no such readers or no lease, or after fillTimeout.
func (cache *Cache) serveWaitingReaders(file uint64) {
	deadline := getNow().addDuration(fillTimeout)
	for ; getNow() < deadline && cache.hasWaitingReaders(file) && cache.backend.GetLeaseExpiry(file).Sub(getLeaseTime()) > expiryMargin; sleepFor(time.Millisecond) {
		cache.updateNode(file, func(node *node) { node.pages.wakeFills(0) })
	}
}

// GetRecallWait implements volume.Invalidator.
func (cache *Cache) GetRecallWait(id uint64) (wait func()) {
	if fragment.IsDirectory(id) || !cache.hasWaitingReaders(id) {
		return nil
	}
	return func() { cache.serveWaitingReaders(id) }
}
