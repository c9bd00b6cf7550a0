package kernelcache

import (
	"context"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// foreignWriterFile is a leasedFile whose write lease another mount holds.
type foreignWriterFile struct {
	*leasedFile
	prefetchErr error
	readCount   int
	urgency     volume.LeaseUrgency
}

func (*foreignWriterFile) GetLeaseExpiry(uint64) clock.Instant { return 0 }

func (file *foreignWriterFile) PrefetchReadLease(_ context.Context, _ uint64, urgency volume.LeaseUrgency) error {
	file.urgency = urgency
	return file.prefetchErr
}

func (file *foreignWriterFile) GetAttributes(context.Context, uint64) (volume.Attributes, error) {
	file.readCount++
	return volume.Attributes{}, nil
}

func TestRestorationSendsNoReadThatCanFenceAWriter(t *testing.T) {
	for _, prefetchErr := range []error{syscall.EBUSY, nil} {
		file := &foreignWriterFile{leasedFile: openLeasedFile(100), prefetchErr: prefetchErr}
		file.cache.SetBackend(file)
		file.cache.updateNode(file.id, func(node *node) {
			node.pages.handleEvent(coherence.MarkerSet{})
			node.pages.restoration.appenderCount = 1
		})
		if file.cache.restoreSize(file.id); file.readCount != 0 {
			t.Errorf("GetAttributes was called %d times after the result %v, expected 0", file.readCount, prefetchErr)
		}
	}
}
