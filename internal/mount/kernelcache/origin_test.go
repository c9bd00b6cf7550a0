package kernelcache

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
)

func TestOriginIsTheOldestUntilItsPagesAreDropped(t *testing.T) {
	var list originList
	expectVersion := func(expected uint64) {
		t.Helper()
		if actual := list.getOldestOrigin().DataVersion; actual != expected {
			t.Errorf("the origin has the data version %d, expected %d", actual, expected)
		}
	}
	list.recordFill(filebuffer.PageOrigin{DataVersion: 3}, 1)
	list.recordFill(filebuffer.PageOrigin{DataVersion: 2}, 1)
	firstDrop := list.beginDrop()
	list.recordFill(filebuffer.PageOrigin{DataVersion: 4}, 1)
	secondDrop := list.beginDrop()
	list.recordFill(filebuffer.PageOrigin{DataVersion: 5}, 1)
	expectVersion(2)
	list.finishDrop(firstDrop)
	expectVersion(4)
	list.finishDrop(secondDrop)
	expectVersion(5)
}

// unrenewedFile is a leasedFile whose lease is never renewed.
type unrenewedFile struct {
	*leasedFile
	expiry        clock.Instant
	writeBackTime chan clock.Instant
}

func (file *unrenewedFile) GetLeaseExpiry(uint64) clock.Instant { return file.expiry }

func (file *unrenewedFile) WriteBackUntil(<-chan struct{}) { file.writeBackTime <- clock.Now() }

func (*unrenewedFile) RaiseSize(uint64, uint64) error { return nil }

func TestLargeMappingIsWrittenBackInBatchesAndEarly(t *testing.T) {
	file := &unrenewedFile{openLeasedFile(100), clock.Now().Add(2 * time.Second), make(chan clock.Instant, 2)}
	file.cache.SetBackend(file)
	file.cache.kernel = file
	file.cache.updateNode(file.id, func(node *node) {
		pages := &node.pages
		pages.storerCount, pages.expiry = 1, 0
		pages.handleEvent(coherence.PagesFilled{})
		pages.origins.recordFill(filebuffer.PageOrigin{DataVersion: 1}, largeMappingLength+1)
		file.cache.extendCover(file.id, pages, file.expiry, file.cache.invalidationCount.Load())
	})
	select {
	case startTime := <-file.writeBackTime:
		if remaining := file.expiry.Sub(startTime); remaining <= expiryMargin {
			t.Errorf("the write-back began %v before the end of the lease, expected more than %v", remaining, expiryMargin)
		}
	case <-time.After(10 * time.Second):
		t.Error("no write-back was started")
	}
}

func TestWriteDropsItsPagesWhileAnotherDropHasNotEnded(t *testing.T) {
	file := openLeasedFile(1 << 20)
	file.cache.updateNode(file.id, func(node *node) {
		node.pages.origins.recordFill(filebuffer.PageOrigin{DataVersion: 1}, 1)
		node.pages.origins.beginDrop() // That has cleared mayExist.
	})
	dropCount := file.dropCount.Load()
	file.cache.BeginWrite(file.id, 0, 0, 1, false).Finish(0, 1)
	if file.dropCount.Load() == dropCount {
		t.Error("the write has finished without a drop, so a dirty page can still revert it")
	}
}
