package kernelcache

import (
	"math"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// The kernel writes no dirty page back before LSEEK, GETATTR or SETATTR, and a written page stays cached.

// MayHaveStores reports whether a shared mapping of file may have stores that the volume lacks.
func (cache *Cache) MayHaveStores(file uint64) (isPossible bool) {
	cache.updateNode(file, func(node *node) { isPossible = node.pages.mayHaveStores() })
	return isPossible
}

func (pages *pageState) mayHaveStores() bool { return pages.storerCount > 0 && pages.filledAt != 0 }

// RecordWriteBack records that pages of file have bytes that are not saved.
func (cache *Cache) RecordWriteBack(file uint64) {
	cache.updateNode(file, func(node *node) { node.pages.version.isBuffered = true })
}

// outdateUnsavedPages makes the next open drop pages whose unsaved bytes may have been discarded, which changes no data version.
func (pages *pageState) outdateUnsavedPages() {
	if pages.version.isBuffered {
		pages.version.committed = math.MaxUint64
	}
}

// recallFile is revokeFile for a recall.
func (cache *Cache) recallFile(file uint64) {
	pages := cache.updatePages(file, func(node *node) {
		if node.openCount > 0 {
			node.pages.recallingCount++
		}
	})
	if cache.revokeFile(file); pages != nil {
		cache.updateNode(file, func(*node) { pages.recallingCount-- })
	}
}

// IsDropUrgent reports whether a drop of the pages of file must not wait until their stores are applied. That needs the write
// lease, which waits for a recall and for a write of this mount. Any other drop does wait, so that munmap(2) publishes the stores.
func (cache *Cache) IsDropUrgent(file uint64) (isUrgent bool) {
	cache.updateNode(file, func(node *node) { isUrgent = node.pages.recallingCount+node.pages.writeCount > 0 })
	return isUrgent || cache.backend.GetLeaseExpiry(file).Sub(clock.Now()) <= expiryMargin
}
