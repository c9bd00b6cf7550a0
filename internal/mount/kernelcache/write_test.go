package kernelcache

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// leasedFile is the kernel and the backend of one open file that has a lease.
type leasedFile struct {
	Notifier
	Backend
	cache     *Cache
	id        uint64
	size      atomic.Uint64
	dropCount atomic.Int64
}

func openLeasedFile(size uint64) *leasedFile {
	file := &leasedFile{id: fragment.NewID(1, 0, 1, false)}
	file.size.Store(size)
	file.cache = New(file, slog.Default())
	file.cache.SetBackend(file)
	grant, attributes := file.cache.BeginGrant(), file.buildAttributes()
	grant.AddInode(1, &attributes)
	grant.Open(&attributes, HandleKind{})
	return file
}

func (file *leasedFile) buildAttributes() volume.Attributes {
	return volume.Attributes{ID: file.id, Mode: syscall.S_IFREG, Size: file.size.Load(), Expiry: file.GetLeaseExpiry(file.id)}
}

func (*leasedFile) GetLeaseExpiry(uint64) clock.Instant { return clock.Now().Add(time.Hour) }

func (*leasedFile) InvalidateAttributes(uint64) error { return nil }

func (file *leasedFile) InvalidatePages(uint64, int64, int64) error {
	file.dropCount.Add(1)
	return nil
}

// fillFirstPage calls afterRead after each read, and returns the length of the reply.
func (file *leasedFile) fillFirstPage(t *testing.T, afterRead func()) int {
	t.Helper()
	length, err := file.cache.FillPages(t.Context(), file.id, 0, func(context.Context, []byte, uint64) (int, volume.Attributes, error) {
		attributes := file.buildAttributes()
		afterRead()
		return int(attributes.Size), attributes, nil
	}, func() {}, nil, make([]byte, 4096), 0)
	if err != nil {
		t.Error(err)
	}
	return length
}

func TestPaddedPageIsOutOfUseBeforeAnAppendTakesEffect(t *testing.T) {
	file := openLeasedFile(100)
	file.fillFirstPage(t, func() {})
	start := time.Now()
	file.cache.BeginWrite(file.id, 0, 100, 10, true).PrepareWrite()
	if count, elapsed := file.dropCount.Load(), time.Since(start); count == 0 || elapsed < settleDuration {
		t.Errorf("the append may proceed after %d drops and %v, expected a drop and %v", count, elapsed, settleDuration)
	}
}

func TestOverwrittenPageIsNotCachedWhileTheWriteTakesEffect(t *testing.T) {
	file := openLeasedFile(4096)
	file.fillFirstPage(t, func() {})
	write := file.cache.BeginWrite(file.id, 0, 0, 100, false)
	if write.PrepareWrite(); file.dropCount.Load() == 0 {
		t.Error("the write may take effect with the old page cached, expected a drop")
	}
	var isFinishing atomic.Bool
	time.AfterFunc(settleDuration, func() {
		isFinishing.Store(true)
		write.Finish(0, 100)
	})
	if file.fillFirstPage(t, func() {}); !isFinishing.Load() {
		t.Error("the page was filled during the write, expected that to wait")
	}
}

func TestShortReadThatOverlapsAnAppendIsRepeated(t *testing.T) {
	file := openLeasedFile(100)
	length := file.fillFirstPage(t, func() {
		if file.size.Load() == 100 {
			write := file.cache.BeginWrite(file.id, 0, 100, 10, true)
			write.PrepareWrite()
			file.size.Store(110)
			time.AfterFunc(settleDuration, func() { write.Finish(100, 10) })
		}
	})
	if length != 110 {
		t.Errorf("the page has %d bytes and padding, expected 110", length)
	}
}

// expiringFile is a leasedFile that has no lease when a READ arrives.
type expiringFile struct {
	*leasedFile
	callCount int
}

func (file *expiringFile) GetLeaseExpiry(id uint64) clock.Instant {
	if file.callCount++; file.callCount == 1 {
		return 0
	}
	return file.leasedFile.GetLeaseExpiry(id)
}

func TestRepeatedPageFaultIsRefusedWithoutARequestUntilTheFileHasALease(t *testing.T) {
	for hasLease, expectedCount := range map[bool]int{false: refusalCycle, true: 2 * refusalCycle} {
		file, requestCount := openLeasedFile(100), 0
		for range 2 * refusalCycle {
			if !hasLease {
				file.cache.SetBackend(&expiringFile{leasedFile: file})
			}
			_, err := file.cache.FillPages(t.Context(), file.id, 1, func(context.Context, []byte, uint64) (int, volume.Attributes, error) {
				requestCount++
				return 0, volume.Attributes{}, syscall.EHOSTUNREACH
			}, func() {}, nil, make([]byte, 4096), 0)
			if !errors.Is(err, syscall.EHOSTUNREACH) {
				t.Errorf("the READ returned %v, expected EHOSTUNREACH", err)
			}
		}
		if requestCount != expectedCount {
			t.Errorf("with hasLease %t, %d of %d READs made a request, expected %d", hasLease, requestCount, 2*refusalCycle, expectedCount)
		}
	}
}

// Lowering the size would wait for the timeout of the attributes.
func TestAppendAtAnOutdatedSizeNeedsLoweringOnlyAfterATruncation(t *testing.T) {
	const kernelSize, length = 100, 10
	for trueSize, expected := range map[uint64]bool{150: false, 50: true} {
		file := openLeasedFile(kernelSize)
		grant, attributes := file.cache.BeginGrant(), file.buildAttributes()
		grant.Open(&attributes, HandleKind{NeedsNoLease: true})
		file.cache.Release(file.id, HandleKind{})
		file.cache.BeginWrite(file.id, 0, kernelSize, length, true).Finish(trueSize, length)
		file.cache.updateNode(file.id, func(node *node) {
			if actual := node.pages.kernel.MayExceed(trueSize + length); actual != expected {
				t.Errorf("after an append at %d, mayExceed is %t, expected %t", trueSize, actual, expected)
			}
		})
	}
}

// LookUpFile fails as it does while the permissions of the root cannot be checked.
func (*leasedFile) LookUpFile(uint64, func(uint64, uint32)) (uint64, error) {
	return 0, syscall.EHOSTUNREACH
}

func TestShortReadIsRefusedIfTheRootIsUnreachable(t *testing.T) {
	file := openLeasedFile(100)
	file.cache.updateNode(file.id, func(node *node) { node.pages.handleEvent(coherence.MarkerSet{}) })
	attributes := file.buildAttributes()
	if err := file.cache.lowerSize(t.Context(), &attributes, 0, func() {}); volume.GetErrno(err) != syscall.EHOSTUNREACH {
		t.Errorf("lowering the size returned %v, expected EHOSTUNREACH as the errno", err)
	}
}

func TestSizeIsRaisedBeforeAStatWhileTheKernelDelaysThat(t *testing.T) {
	for _, isDelayed := range []bool{false, true} {
		file := openLeasedFile(100)
		write := file.cache.BeginWrite(file.id, 0, 100, 10, true)
		write.IsRaiseDelayed = isDelayed
		write.Finish(100, 10)
		file.size.Store(110)
		file.cache.updateNode(file.id, func(node *node) {
			if actual := node.mustRaiseSize(new(file.buildAttributes()), SizeFromReply); actual != isDelayed {
				t.Errorf("with IsRaiseDelayed %t, mustRaiseSize is %t, expected the same", isDelayed, actual)
			}
		})
	}
}

func TestPreviousSizeStaysReadableUnlessTheWriteIsCommitted(t *testing.T) {
	file := openLeasedFile(100)
	write := file.cache.BeginWrite(file.id, 0, 100, 10, true)
	write.NeedsCommit, write.IsRaiseDelayed = true, true
	if write.Finish(100, 10); !file.cache.MayHaveReadSize(file.id, 100) {
		t.Error("MayHaveReadSize(100) is false before RecordCommit, expected true")
	}
	if write.RecordCommit(); file.cache.MayHaveReadSize(file.id, 100) {
		t.Error("MayHaveReadSize(100) is true after RecordCommit, expected false")
	}
}

func TestWriteWaitsForALookupDuringARecall(t *testing.T) {
	file := openLeasedFile(100)
	file.cache.updateNode(file.id, func(node *node) {
		node.pages.recalledExpiry, node.pages.expiry, node.pages.size.pendingLookupCount = node.pages.expiry, 0, 1
	})
	start := time.Now()
	time.AfterFunc(settleDuration, func() { file.cache.updateNode(file.id, func(node *node) { node.pages.size.pendingLookupCount = 0 }) })
	if file.cache.BeginWrite(file.id, 0, 100, 10, true).PrepareWrite(); time.Since(start) < settleDuration {
		t.Error("the append may take effect during the lookup, expected it to wait")
	}
}
