package kernelcache

import (
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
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
		node.contendedUntil = getNow().addDuration(contentionDuration)
		node.pages.handleEvent(coherence.MarkerSet{})
		node.pages.handleEvent(coherence.ReplyPrepared{Size: 100, IsRevocable: true})
	})
	if file.cache.BeginExtension(file.id, 200, new(LockedCall)).FinishExtension(200); file.raisedSize.Load() != SizeMarker {
		t.Errorf("the kernel's size was raised to %d, expected the marker", file.raisedSize.Load())
	}
}

// The probe of the next truncation waits for the recall, the recall for the previous truncation, and that one for the READ.
func TestProbeDoesNotHoldAReadThatARecallWaitsFor(t *testing.T) {
	for _, isRecallBlocked := range []bool{false, true} {
		pages := pageState{storerCount: 1, fillsHeldUntil: math.MaxInt64, isFinishingLookups: true, isResizeBlocked: isRecallBlocked}
		if isHeld := pages.areFillsHeld(); isHeld == isRecallBlocked {
			t.Errorf("with isResizeBlocked %t, areFillsHeld returned %t", isRecallBlocked, isHeld)
		}
	}
}

func TestTruncationWaitsForALookupOfTheOldSize(t *testing.T) {
	file := openLeasedFile(100)
	file.cache.updateNode(file.id, func(node *node) { node.pages.size.lookups = []*sizeLookup{{size: 100}} })
	start := time.Now()
	file.cache.BeginTruncation(file.id, 200)
	if err := file.cache.RequireCleanPages(file.id); err != nil || time.Since(start) < fillTimeout {
		t.Errorf("RequireCleanPages returned %v after %v, expected nil after %v", err, time.Since(start), fillTimeout)
	}
}

// notifiedFile is a leasedFile that calls onRaise during each notification of a size.
type notifiedFile struct {
	*leasedFile
	onRaise func()
}

func (file notifiedFile) RaiseSize(uint64, uint64) error {
	file.onRaise()
	return nil
}

func TestTruncationWaitsForANotificationOfTheOldSize(t *testing.T) {
	file := openLeasedFile(100)
	var elapsed time.Duration
	file.cache.kernel = notifiedFile{file, func() {
		start := time.Now()
		file.cache.MarkAfterTruncation(file.id, new(LockedCall), 10)
		elapsed = time.Since(start)
	}}
	file.cache.BeginTruncation(file.id, 10)
	if file.cache.raiseSize(new(file.buildAttributes()), SizeFromReply, func(*coherence.File) bool { return false }); elapsed < ReplyMargin {
		t.Errorf("the truncation may be answered after %v, expected %v", elapsed, ReplyMargin)
	}
}

func TestStatThatATruncationHasOvertakenIsRepeated(t *testing.T) {
	file := &stalledFile{leasedFile: openLeasedFile(100)}
	file.cache.kernel = file
	_, err := file.cache.FetchAttributes(t.Context(), func() (volume.Attributes, error) {
		attributes := file.buildAttributes()
		if file.size.Swap(10) != 10 {
			file.cache.BeginTruncation(file.id, 10)
			file.cache.MarkAfterTruncation(file.id, new(LockedCall), 10)
			file.cache.FinishTruncation(file.id)
		}
		return attributes, nil
	}, SizeFromReply, Requester{})
	if kernelSize := file.kernelSize.Load(); err != nil || kernelSize > 10 {
		t.Errorf("the kernel's size was raised to %d with error %v, expected at most 10 and nil", kernelSize, err)
	}
}

func TestReadThatIsOlderThanALookupIsRepeated(t *testing.T) {
	file := openLeasedFile(100)
	file.cache.backend = &stalledFile{leasedFile: file}
	length := file.fillFirstPage(t, func() {
		if file.size.Swap(10) != 10 {
			file.cache.DropPages(file.id)
			file.cache.updateNode(file.id, func(node *node) { node.pages.size.lookups = []*sizeLookup{{size: 10}} })
		}
	})
	if length != 10 {
		t.Errorf("the page has %d bytes, expected 10", length)
	}
}
