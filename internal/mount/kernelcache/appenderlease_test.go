package kernelcache

import (
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

func TestIdleAppenderYieldsToTheWriterUntilItsNextWrite(t *testing.T) {
	file := &foreignWriterFile{leasedFile: openLeasedFile(100), prefetchErr: syscall.EBUSY}
	file.cache.SetBackend(file)
	expectAfterRecalls := func(recallCount int, expected volume.LeaseUrgency) {
		t.Helper()
		var mayHold bool
		file.cache.updateNode(file.id, func(node *node) {
			node.pages.userCount, node.pages.restoration.appenderCount, node.pages.restoration.isOutdated = 0, 1, true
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
