package kernelcache

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// blockingBackend has no lease, and blocks holds and restorations until released is closed.
type blockingBackend struct {
	*leasedFile
	released                    chan struct{}
	holdCount, restorationCount atomic.Int64
}

func (*blockingBackend) GetLeaseExpiry(uint64) clock.Instant { return 0 }

func (backend *blockingBackend) UseInode(uint64, func() bool, func(func() (uint64, error))) error {
	backend.holdCount.Add(1)
	<-backend.released
	return syscall.ENOENT
}

func (backend *blockingBackend) PrefetchReadLease(_ context.Context, _ uint64, urgency volume.LeaseUrgency) error {
	if urgency != volume.OverrideWithholding {
		backend.restorationCount.Add(1)
	}
	<-backend.released
	return syscall.EBUSY
}

func TestRecallOfManyAppendersStartsBoundedWorkAndDoesNotWaitForASlot(t *testing.T) {
	backend := &blockingBackend{leasedFile: openLeasedFile(0), released: make(chan struct{})}
	cache, files := backend.cache, make([]uint64, 4*slotCount)
	cache.SetBackend(backend)
	defer cache.isDisabled.Store(true)
	for index := range files {
		files[index] = fragment.NewID(1, 0, uint64(index)+2, false)
		grant := cache.BeginGrant()
		grant.AddInode(1, &volume.Attributes{ID: files[index], Mode: syscall.S_IFREG})
		cache.updateNode(files[index], func(node *node) { node.pages.restoration.appenderCount = 1 })
	}
	waitUntil := func(condition func() bool) {
		for deadline := time.Now().Add(10 * time.Second); !condition() && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
	}
	cache.InvalidateFragments(files)
	waitUntil(func() bool { return min(backend.holdCount.Load(), backend.restorationCount.Load()) >= slotCount })
	if holdCount, restorationCount := backend.holdCount.Load(), backend.restorationCount.Load(); holdCount != slotCount || restorationCount != slotCount {
		t.Errorf("%d holds and %d restorations are in progress, expected %d of each", holdCount, restorationCount, slotCount)
	}
	close(backend.released)
	isDrained := func() bool {
		return len(cache.slots.holds) == 0 && backend.restorationCount.Load() >= int64(len(files))
	}
	if waitUntil(isDrained); !isDrained() {
		t.Errorf("%d holds have a slot after %d restorations, expected 0 after %d", len(cache.slots.holds), backend.restorationCount.Load(), len(files))
	}
}
