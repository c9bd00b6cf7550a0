package kernelcache

import "github.com/guhl-pictures/roamfs/internal/mount/volume"

// Each lease that an appender takes from a writer costs that writer a recall. The size that it gets lasts only until the writer's
// next append, and a wrong one affects only the position of one append. An idle appender therefore waits until the writer releases by itself.

// hasIdleAppender reports whether more than maxHoldCount recalls have followed this mount's latest write, or open with O_APPEND.
func (pages *pageState) hasIdleAppender() bool {
	return pages.restoration.idleRecallCount > maxHoldCount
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
