package store

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
)

// stallFirstDisk blocks all calls to /disk0 after skippedCount of them. isBlocked is closed at the first that blocks.
func stallFirstDisk(faulty *faultyFileSystem, skippedCount int) (isBlocked chan struct{}, endStall func()) {
	var mutex sync.Mutex
	isBlocked, isEnded := make(chan struct{}), make(chan struct{})
	block := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !strings.HasPrefix(operation.Path, "/disk0") {
			return nil
		}
		mutex.Lock()
		if skippedCount--; skippedCount == -1 {
			close(isBlocked)
		}
		shouldBlock := skippedCount < 0
		mutex.Unlock()
		if shouldBlock {
			<-isEnded
		}
		return nil
	})
	faulty.stall.Store(&block)
	return isBlocked, sync.OnceFunc(func() { close(isEnded) })
}

// runWithStallChecks checks the calls of the first disk from the close of isBlocked until work has returned.
func (test *diskTest) runWithStallChecks(isBlocked chan struct{}, work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	<-isBlocked
	for deadline := time.After(time.Minute); ; {
		select {
		case <-done:
			return
		case <-deadline:
			test.t.Fatal("a stalled disk blocks the work")
		case <-time.After(time.Millisecond):
			// The other disk is left out, since its calls may be slow on this time scale.
			if disk := test.slots[0].disk.Load(); disk.isOnline.Load() {
				test.checkCallAges(disk)
			}
		}
	}
}

func TestStallAtAnyCallOfAPutOrReclaimDelaysNoOtherDisk(t *testing.T) {
	t.Parallel()
	for skippedCount := range 24 {
		faulty := newFaultyFileSystem(vfs.NewMem())
		test := faulty.openStore(t)
		test.putRange(100, 110)
		isBlocked, endStall := stallFirstDisk(faulty, skippedCount)
		test.runWithStallChecks(isBlocked, func() {
			for sequence := range uint64(10) {
				if err := errors.Join(freeExtent(test.Store, 100+sequence), test.Reclaim(), test.putSequence(sequence)); err != nil {
					t.Errorf("after %d calls: %v", skippedCount, err)
				}
			}
		})
		for range stalledCallAge {
			test.checkCallAges(test.slots[0].disk.Load())
		}
		test.requireProblem(0, "has stalled")
		endStall()
		test.maintainDisks()
		test.requireProblem(0, "")
		test.requireLost(10, nil)
		requireError(t, test.Close(), nil)
	}
}

func TestOpenDoesWithoutAStalledDisk(t *testing.T) {
	t.Parallel()
	for skippedCount := 0; skippedCount < 16; skippedCount += 3 {
		faulty := newFaultyFileSystem(vfs.NewMem())
		test := faulty.openStore(t)
		test.putRange(0, 10)
		requireError(t, test.Close(), nil)
		_, endStall := stallFirstDisk(faulty, skippedCount)
		test.config.AttachTimeout = 10 * time.Millisecond
		test.Store = openStore(t, test.config)
		if test.ListDisks()[0].Problem == nil {
			t.Errorf("the disk is online although it has stalled after %d calls", skippedCount)
		}
		endStall()
		test.diskWorkers.Wait()
		test.maintainDisks()
		test.requireLost(10, nil)
		requireError(t, test.Close(), nil)
	}
}

func TestFailedDiskNeedsNoReplayUntilItReturns(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	test := newFaultyFileSystem(memory).openStore(t)
	defer func() { requireError(t, test.Close(), nil) }()
	requireUnreplayedAfterCrash := func(expected bool) {
		t.Helper()
		requireError(t, test.SyncIndex(), nil)
		crashed := memory.CrashClone(vfs.CrashCloneCfg{})
		requireError(t, crashed.Remove(crashed.PathJoin(test.config.Disks[0], labelFileName)), nil)
		restarted := newFaultyFileSystem(crashed).openStore(t)
		if restarted.HasUnreplayedDisks() != expected {
			t.Errorf("HasUnreplayedDisks is %v, expected %v", !expected, expected)
		}
		requireError(t, restarted.Close(), nil)
	}
	test.putRange(0, 10)
	requireUnreplayedAfterCrash(true)
	test.failDisk(test.slots[0].disk.Load(), errStalled)
	requireError(t, test.QueueOfflineReplicas(t.Context()), nil)
	requireUnreplayedAfterCrash(false)
	test.maintainDisks()
	test.putRange(10, 20)
	requireUnreplayedAfterCrash(true)
}

func TestStalledReadIsAbandoned(t *testing.T) {
	t.Parallel()
	faulty := newFaultyFileSystem(vfs.NewMem())
	test := faulty.openStore(t)
	sequence := test.putRange(0, 10)[0][0]
	isBlocked, endStall := stallFirstDisk(faulty, 0)
	test.runWithStallChecks(isBlocked, func() {
		err := test.RunRead(block.GetID(test.getRow(sequence).Claim.Extent), func() error { return test.readSequence(sequence) })
		if !errors.Is(err, ErrDiskOffline) {
			t.Errorf("the read returns %v, expected %v", err, ErrDiskOffline)
		}
	})
	endStall()
	requireError(t, test.Close(), nil)
}
