package kernelcache

import "testing"

func TestDiscardedStoresOfAClosedFileAreDroppedAtItsNextOpen(t *testing.T) {
	file := openLeasedFile(100)
	file.fillFirstPage(t, func() {})
	file.cache.RecordWriteBack(file.id)
	file.cache.Release(file.id, HandleKind{})
	file.cache.InvalidateFragments([]uint64{file.id})
	grant, attributes := file.cache.BeginGrant(), file.buildAttributes()
	attributes.IsBuffered = true
	if grant.Open(&attributes, HandleKind{}); file.dropCount.Load() == 0 {
		t.Error("the open kept the pages, expected a drop")
	}
}

func (*leasedFile) RetainWriteLease(uint64) bool { return true }
