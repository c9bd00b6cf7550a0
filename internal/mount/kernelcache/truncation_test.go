package kernelcache

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// truncatedFile is a leasedFile whose mount truncates it to 10 bytes during the first drop of its pages.
type truncatedFile struct {
	*leasedFile
	truncation sync.Once
	raisedSize atomic.Uint64
}

func (*truncatedFile) InvalidateAttributes(uint64) error { return nil }

func (file *truncatedFile) InvalidatePages(uint64, int64, int64) error {
	file.truncation.Do(func() {
		file.cache.BeginTruncation(file.id, 10)
		file.size.Store(10)
		file.cache.FinishTruncation(file.id)
	})
	return nil
}

func (file *truncatedFile) RaiseSize(_, size uint64) error {
	file.raisedSize.Store(size)
	return nil
}

func TestOlderAttributesDoNotUndoATruncation(t *testing.T) {
	file := &truncatedFile{leasedFile: openLeasedFile(100)}
	file.fillFirstPage(t, func() {})
	file.cache.kernel = file
	_, err := file.cache.FetchAttributes(t.Context(), func() (volume.Attributes, error) {
		attributes := file.buildAttributes()
		attributes.DataVersion++ // The pages are outdated.
		return attributes, nil
	}, SizeFromKernel, Requester{})
	if err != nil || file.size.Load() != 10 || file.raisedSize.Load() > 10 {
		t.Errorf("the file has size %d, the kernel's was raised to %d and the error is %v, expected 10, no raise and nil", file.size.Load(), file.raisedSize.Load(), err)
	}
}

// During fallocate(2) the kernel ignores each lower size, so neither it nor the mount may wait for a READ of the last page.
func TestExtensionOfAContendedFileLeavesTheMarker(t *testing.T) {
	file := &truncatedFile{leasedFile: openLeasedFile(100)}
	file.truncation.Do(func() {})
	file.fillFirstPage(t, func() {})
	file.cache.kernel = file
	file.cache.updateNode(file.id, func(node *node) {
		node.contendedUntil, node.pages.size.decreasedAt = getNow().addDuration(contentionDuration), getNow()
	})
	if file.cache.BeginExtension(file.id, new(LockedCall)).FinishExtension(200); file.raisedSize.Load() != SizeMarker {
		t.Errorf("the kernel's size was raised to %d, expected the marker", file.raisedSize.Load())
	}
}
