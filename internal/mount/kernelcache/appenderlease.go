package kernelcache

import "github.com/guhl-pictures/roamfs/internal/mount/volume"

// Each lease that an appender takes from a writer costs that writer a recall. A file without users never has the marker, so its old
// size only outdates the position of one append. An idle appender of such a file therefore waits until the writer releases by itself.

// hasIdleAppender reports whether more than maxHoldCount recalls have followed this mount's latest write, or open with O_APPEND.
func (pages *pageState) hasIdleAppender() bool {
	return pages.userCount == 0 && pages.restoration.idleRecallCount > maxHoldCount
}

// recordAppenderRecall counts a recall, and reports whether the file has an appender that is not idle.
func (pages *pageState) recordAppenderRecall() bool {
	pages.restoration.idleRecallCount++
	return pages.restoration.appenderCount > 0 && !pages.hasIdleAppender()
}

// getRestorationUrgency returns the urgency of a restoration's request for a lease.
func (pages *pageState) getRestorationUrgency() volume.LeaseUrgency {
	if pages.hasIdleAppender() {
		return volume.YieldToWriter
	}
	return volume.RequestRelease
}

// getHoldUrgency returns the urgency of a hold's first request for a lease. A file with users needs the turn of AcquireReadLease:
// if the next change follows the grant at once, an append can begin at the marker (journal/append-hold-costs.md).
func (cache *Cache) getHoldUrgency(file uint64) volume.LeaseUrgency {
	var hasUsers bool
	if cache.updateNode(file, func(node *node) { hasUsers = node.pages.userCount > 0 }); hasUsers {
		return volume.RequestRelease
	}
	return volume.OverrideWithholding
}
