package watchdog

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const (
	testNodeID, testMarker = 7, 1 << 60
	testExpiry             = clock.Instant(time.Hour)
)

// fakeKernel has the pages of one file. A notification blocks at a locked page until unlock is closed.
type fakeKernel struct {
	mutex sync.Mutex
	// isLocked has the cached pages.
	isLocked map[int64]bool
	unlock   chan struct{}
	size     uint64
}

func (*fakeKernel) InvalidateAttributes(uint64) error { return nil }

func (kernel *fakeKernel) InvalidatePages(_ uint64, offset, length int64) error {
	kernel.mutex.Lock()
	defer kernel.mutex.Unlock()
	for page := offset / int64(os.Getpagesize()); page < min((offset+length)/int64(os.Getpagesize()), 1000); page++ {
		if kernel.isLocked[page] {
			kernel.mutex.Unlock()
			<-kernel.unlock
			kernel.mutex.Lock()
		}
		delete(kernel.isLocked, page)
	}
	return nil
}

func (kernel *fakeKernel) RaiseSize(_, size uint64) error {
	kernel.mutex.Lock()
	defer kernel.mutex.Unlock()
	kernel.size = size
	return nil
}

// expectState lets the watchdog run for the time from its claim to the end of the lease.
func (kernel *fakeKernel) expectState(t *testing.T, pageCount int, size uint64) {
	t.Helper()
	time.Sleep(claimMargin)
	kernel.mutex.Lock()
	defer kernel.mutex.Unlock()
	if len(kernel.isLocked) != pageCount || kernel.size != size {
		t.Errorf("the kernel has %d pages and size %d, expected %d and %d", len(kernel.isLocked), kernel.size, pageCount, size)
	}
}

// runWithArmedFile gives test a file of 1,000 pages whose lease ends at testExpiry.
func runWithArmedFile(t *testing.T, test func(*testing.T, *Table, *Slot, *watcher, *fakeKernel)) {
	synctest.Test(t, func(t *testing.T) {
		table, err := newTable(testMarker, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer table.file.Close()
		slot, kernel := new(Slot), &fakeKernel{isLocked: map[int64]bool{}, unlock: make(chan struct{})}
		for page := range int64(1000) {
			kernel.isLocked[page] = false
		}
		table.Arm(slot, testNodeID, testExpiry)
		watcher := &watcher{memory: table.memory, dropper: newDropper(kernel, func() bool { return false }), relay: idleRelay{}}
		test(t, table, slot, watcher, kernel)
		watcher.revocations.Wait()
	})
}

func TestFileIsRevokedOnlyAtTheEndOfItsLatestLease(t *testing.T) {
	runWithArmedFile(t, func(t *testing.T, table *Table, slot *Slot, watcher *watcher, kernel *fakeKernel) {
		renewed := testExpiry.Add(time.Second)
		table.Arm(slot, testNodeID, renewed)
		deadline := watcher.claimSlots(testExpiry)
		if deadline != renewed.Add(-claimMargin) {
			t.Errorf("the next deadline is %v before the expiry, expected %v", renewed.Sub(deadline), claimMargin)
		}
		kernel.expectState(t, 1000, 0)
		watcher.claimSlots(deadline)
		kernel.expectState(t, 0, testMarker)
		if table.Arm(slot, testNodeID, 2*testExpiry) || !slot.IsClaimed() || slot.RecordPadding(1) || !slot.IsRaised() || !table.Disarm(slot) {
			t.Error("the slot does not report the revocation")
		}
		if !table.Arm(slot, testNodeID, 2*testExpiry) || table.memory.usedCount.Load() != 1 {
			t.Error("the disarmed slot was not reused")
		}
	})
}

func TestLockedPageDelaysOnlyItselfAndIfPaddedTheSize(t *testing.T) {
	for lastLockedPage, expectedSize := range map[int64]uint64{998: testMarker, 999: 0} {
		runWithArmedFile(t, func(t *testing.T, _ *Table, slot *Slot, watcher *watcher, kernel *fakeKernel) {
			for _, page := range []int64{0, 1, 2, 17, 500, lastLockedPage} {
				kernel.isLocked[page] = true
			}
			slot.RecordPadding(uint64(999*os.Getpagesize() + 1))
			watcher.claimSlots(testExpiry)
			kernel.expectState(t, 6, expectedSize)
			close(kernel.unlock)
			kernel.expectState(t, 0, testMarker)
		})
	}
}

func TestSizeIsNotRaisedAfterDisarm(t *testing.T) {
	runWithArmedFile(t, func(t *testing.T, table *Table, slot *Slot, watcher *watcher, kernel *fakeKernel) {
		watcher.claimSlots(testExpiry)
		time.Sleep(settleDuration / 2)
		if table.Disarm(slot) {
			t.Error("Disarm reports a raised size")
		}
		table.Arm(slot, testNodeID+1, 2*testExpiry)
		kernel.expectState(t, 0, 0)
	})
}

func BenchmarkArmAndDisarm(b *testing.B) {
	table, err := newTable(testMarker, nil)
	if err != nil {
		b.Fatal(err)
	}
	for slot := new(Slot); b.Loop(); {
		table.Arm(slot, testNodeID, testExpiry)
		table.Disarm(slot)
	}
}

func TestDisarmKillsAWatchdogThatStallsWhileRaising(t *testing.T) {
	runWithArmedFile(t, func(t *testing.T, table *Table, slot *Slot, _ *watcher, _ *fakeKernel) {
		isKilled := false
		table.killWatchdog = func() { isKilled = true }
		slot.shared.state.Store(makeClaim(testExpiry, phaseRaising))
		if isRaised := table.Disarm(slot); !isRaised || !isKilled {
			t.Errorf("isRaised is %t and isKilled is %t, expected both", isRaised, isKilled)
		}
	})
}

// idleRelay knows no request.
type idleRelay struct{}

func (idleRelay) RelayRequests(func() bool) {}

func (idleRelay) CancelReplies(uint64) {}

func (idleRelay) FindPageRead(uint64, uint64) uint64 { return 0 }

func TestDropUsesFewThreadsUntilTheWriteBacksEnd(t *testing.T) {
	runWithArmedFile(t, func(t *testing.T, _ *Table, _ *Slot, _ *watcher, kernel *fakeKernel) {
		var isWritingBack atomic.Bool
		isWritingBack.Store(true)
		for page := range int64(500) {
			kernel.isLocked[2*page] = true
		}
		defer close(kernel.unlock)
		dropper := newDropper(kernel, isWritingBack.Load)
		go dropper.dropPages(testNodeID, 0)
		if time.Sleep(claimMargin); len(dropper.partThreads) > 2*maxWritingThreadCount {
			t.Errorf("%d notifications are in progress, expected about %d", len(dropper.partThreads), maxWritingThreadCount)
		}
		isWritingBack.Store(false)
		kernel.expectState(t, 500, 0)
	})
}
