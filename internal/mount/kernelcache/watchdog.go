package kernelcache

import (
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/watchdog"
)

// A covered file has a slot in the watchdog's table until it is revoked or has no users. If this process misses
// the deadline, the watchdog revokes the file. It then cannot be covered until the overdue checkLease has revoked it too.

// A lease that covers a file leaves the watchdog enough time.
const _ = uint64(expiryMargin - watchdog.MinLeaseTime)

// SetWatchdog must precede the first request.
func (cache *Cache) SetWatchdog(table *watchdog.Table) { cache.watchdog = table }

// armWatchdog returns false if the watchdog is revoking file. It requires the stripe's lock.
func (cache *Cache) armWatchdog(file uint64, pages *pageState, expiry clock.Instant) bool {
	isArmed := cache.watchdog.Arm(&pages.watchdogSlot, file, expiry)
	if pages.mayHaveStores() {
		pages.watchdogSlot.RecordStores()
	}
	return isArmed && (!pages.kernel.HasPaddedPage() || pages.watchdogSlot.RecordPadding(pages.kernel.GetPaddedSize()))
}

// disarmWatchdog requires the stripe's lock.
func (cache *Cache) disarmWatchdog(file uint64, node *node) {
	if cache.watchdog.Disarm(&node.pages.watchdogSlot) && !node.pages.kernel.IsMarked() {
		cache.recordMarker(file, node)
	}
}

// adoptWatchdogMarker precedes a request that the kernel may have derived from a marker which the watchdog has set.
// It requires the stripe's lock.
func (cache *Cache) adoptWatchdogMarker(file uint64, node *node) {
	if node.pages.watchdogSlot.IsRaised() && !node.pages.kernel.IsMarked() {
		cache.recordMarker(file, node)
	}
}
