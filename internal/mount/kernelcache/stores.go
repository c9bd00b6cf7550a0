package kernelcache

import "math"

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
