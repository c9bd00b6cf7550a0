package kernelcache

import (
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
)

// stalledKernel has lost all leases. It reports each file that gets the marker, and blocks that until released is closed.
type stalledKernel struct {
	Notifier
	Backend
	raised   chan uint64
	released chan struct{}
}

func (stalledKernel) GetLeaseExpiry(uint64) clock.Instant        { return 0 }
func (stalledKernel) InvalidateAttributes(uint64) error          { return nil }
func (stalledKernel) InvalidatePages(uint64, int64, int64) error { return nil }

func (kernel stalledKernel) RaiseSize(file, _ uint64) error {
	select {
	case kernel.raised <- file:
	default:
	}
	<-kernel.released
	return nil
}

func TestFilesWhoseLeasesEndTogetherShareTimersAndAreRevokedConcurrently(t *testing.T) {
	const fileCount = maxBatchLength + 10
	kernel := stalledKernel{raised: make(chan uint64, fileCount), released: make(chan struct{})}
	defer close(kernel.released)
	cache, expiry, marks := New(kernel, slog.Default()), clock.Now().Add(lease.Duration), map[uint64]CoverMark{}
	cache.SetBackend(kernel)
	for index := range uint64(fileCount) {
		attributes := volume.Attributes{ID: fragment.NewID(1, 0, index+2, false), Mode: syscall.S_IFREG, Expiry: expiry}
		grant := cache.BeginGrant()
		grant.AddInode(1, &attributes)
		grant.Open(&attributes, HandleKind{})
		if marks[attributes.ID] = cache.MarkCover(attributes.ID); !cache.IsUnchangedSince(attributes.ID, marks[attributes.ID]) {
			t.Fatalf("file %d counts as changed at its mark", index)
		}
	}
	cache.leaseChecks.mutex.Lock()
	batchCount := len(cache.leaseChecks.batches)
	cache.leaseChecks.mutex.Unlock()
	if batchCount > 1 {
		t.Errorf("%d batches are open, expected 1", batchCount)
	}
	for count := range fileCount {
		select {
		case file := <-kernel.raised:
			if cache.IsUnchangedSince(file, marks[file]) {
				t.Fatalf("file %s counts as unchanged after its revocation", fragment.Format(file))
			}
		case <-time.After(time.Minute):
			t.Fatalf("%d files were revoked, expected %d", count, fileCount)
		}
	}
}
