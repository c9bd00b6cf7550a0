package kernelcache

import (
	"context"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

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

func (*leasedFile) HasExclusiveLock(uint64) bool { return false }

// restoredFile is a leasedFile that counts its lookups.
type restoredFile struct {
	*leasedFile
	hasWriteLease bool
	lookups       chan struct{}
}

func (file *restoredFile) RetainWriteLease(uint64) bool { return file.hasWriteLease }

func (file *restoredFile) GetAttributes(context.Context, uint64) (volume.Attributes, error) {
	return file.buildAttributes(), nil
}

func (file *restoredFile) LookUpFile(uint64, func(uint64, uint32)) (uint64, error) {
	file.lookups <- struct{}{}
	return 0, syscall.EHOSTUNREACH
}

func TestSizeOfAFileWithStoresIsRestoredOnlyUnderTheWriteLease(t *testing.T) {
	for _, hasWriteLease := range []bool{false, true} {
		file := &restoredFile{openLeasedFile(100), hasWriteLease, make(chan struct{}, 2)}
		file.fillFirstPage(t, func() {})
		file.cache.SetBackend(file)
		file.cache.updateNode(file.id, func(node *node) {
			node.pages.storerCount, node.pages.restoration.appenderCount = 1, 1
			node.pages.handleEvent(coherence.MarkerSet{})
		})
		if file.cache.restoreSize(file.id); len(file.lookups) > 0 != hasWriteLease {
			t.Errorf("with hasWriteLease %t there were %d lookups, expected some only with it", hasWriteLease, len(file.lookups))
		}
	}
}

func (file *restoredFile) AcquireWriteLease(context.Context, uint64) error {
	file.hasWriteLease = true
	return nil
}

func TestStatWithANewModeLowersTheSizeOfAFileWithStoresUnderTheWriteLease(t *testing.T) {
	file := &restoredFile{openLeasedFile(100), false, make(chan struct{}, 2)}
	file.fillFirstPage(t, func() {})
	file.cache.SetBackend(file)
	file.cache.updateNode(file.id, func(node *node) {
		node.pages.storerCount = 1
		node.pages.handleEvent(coherence.MarkerSet{})
	})
	_, _ = file.cache.FetchAttributes(t.Context(), func() (volume.Attributes, error) { // It fails with the lookups.
		attributes := file.buildAttributes()
		attributes.Mode |= 0o600
		return attributes, nil
	}, SizeFromReply, Requester{})
	if len(file.lookups) == 0 || !file.hasWriteLease {
		t.Errorf("there were %d lookups with hasWriteLease %t, expected some with it", len(file.lookups), file.hasWriteLease)
	}
}
