package kernelcache

import (
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

func TestIdleAppenderYieldsToTheWriterUntilItsNextWrite(t *testing.T) {
	checkIdleAppender(t, 0)
	checkIdleAppender(t, 1)
}

func checkIdleAppender(t *testing.T, userCount int) {
	file := &foreignWriterFile{leasedFile: openLeasedFile(100), prefetchErr: syscall.EBUSY}
	file.cache.SetBackend(file)
	expectAfterRecalls := func(recallCount int, expected volume.LeaseUrgency) {
		t.Helper()
		var mayHold bool
		file.cache.updateNode(file.id, func(node *node) {
			node.pages.userCount, node.pages.restoration.appenderCount, node.pages.restoration.isOutdated = userCount, 1, true
			node.pages.handleEvent(coherence.MarkerSet{})
			for range recallCount {
				mayHold = node.pages.recordAppenderRecall()
			}
		})
		if file.cache.restoreSize(file.id); file.urgency != expected || mayHold != (expected == volume.RequestRelease) {
			t.Errorf("after %d more recalls, urgency is %d and mayHold is %v, expected urgency %d", recallCount, file.urgency, mayHold, expected)
		}
	}
	expectAfterRecalls(maxHoldCount, volume.RequestRelease)
	expectAfterRecalls(1, volume.YieldToWriter)
	file.cache.BeginWrite(file.id, 0, 100, 10, true).Finish(100, 10)
	expectAfterRecalls(1, volume.RequestRelease)
}

// heldFile is a file that records whether it has a hold when it gets the marker.
type heldFile struct {
	*foreignWriterFile
	hasHoldAtMarker bool
}

func (*heldFile) UseInode(uint64, func() bool, func(func() (uint64, error))) error {
	return syscall.ENOENT
}

func (*heldFile) HasExclusiveLock(uint64) bool { return false }

func (file *heldFile) RaiseSize(uint64, uint64) error {
	file.cache.updateNode(file.id, func(node *node) { file.hasHoldAtMarker = node.pages.restoration.holds.current != nil })
	return nil
}

// An append that began between the marker and the hold would have the marker as its position.
func TestHoldPrecedesTheMarkerWithoutAFileLock(t *testing.T) {
	file := &heldFile{foreignWriterFile: &foreignWriterFile{leasedFile: openLeasedFile(100), prefetchErr: syscall.EBUSY}}
	file.cache.kernel, file.cache.backend = file, file
	defer file.cache.isDisabled.Store(true)
	file.cache.updateNode(file.id, func(node *node) { node.pages.restoration.appenderCount = 1 })
	if file.cache.InvalidateFragments([]uint64{file.id}); !file.hasHoldAtMarker {
		t.Error("the marker was set without a hold, expected one")
	}
}
