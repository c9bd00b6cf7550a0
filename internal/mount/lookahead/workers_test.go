package lookahead

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
)

func TestLookupsStopAtAnExistingNameAndAtASymbolicLink(t *testing.T) {
	root := t.TempDir()
	for _, err := range []error{
		os.Mkdir(filepath.Join(root, "empty"), 0o755), os.Symlink("empty", filepath.Join(root, "link")), os.WriteFile(filepath.Join(root, "frame.50"), nil, 0o644),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	// A cancelled prediction has -1 after its next name, and an untouched one has all its names.
	for path, expectedUntaken := range map[string]int64{"empty": 11, ".": -1, "link": -1, "..": 90} {
		predicted := &prediction{series: series{Series: workingset.Series{Prefix: "frame.", DigitCount: 2}}}
		predicted.untaken.Store(90)
		predicted.reached.Store(10)
		new(workerThread).lookUpNames(root, path, predicted.iterateNames)
		if actual := predicted.untaken.Load(); actual != expectedUntaken {
			t.Errorf("in %q the lookups ended at %d, expected %d", path, actual, expectedUntaken)
		}
	}
}

func TestSaturatedMachineDelaysReplaysAndDropsOtherTasks(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(minAssumedCoreCount))
	root := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		var idleCount, startCount atomic.Int32
		workers := NewWorkers(Mount{
			UseOwnMount:         func(use func(string) error) error { startCount.Add(1); return use(root) },
			CountIdleProcessors: func() int { return int(idleCount.Load()) },
			HasOpenFile:         func() bool { return true },
		})
		workers.LookUpNames(1, ".", workingset.AddName(nil, workingset.Series{Prefix: "name"}, 0))
		workers.startWindow([]uint64{1})
		for _, prefix := range []string{"first", "second"} {
			for number := range 2 * minRunLength {
				workers.RecordMissingName(1, 1, fmt.Sprintf("%s.%04d", prefix, number), true)
			}
		}
		time.Sleep(maxRetryCount / 2 * retryInterval)
		if count, taskCount := startCount.Load(), len(workers.windows)+len(workers.predictions); count != 0 || taskCount != 0 {
			t.Errorf("a saturated machine has started %d workers and queued %d windows and predictions, expected none", count, taskCount)
		}
		idleCount.Store(1)
		time.Sleep(retryInterval + 2*workerLifetime)
		if count := startCount.Load(); count != 1 || len(workers.replays) != 0 {
			t.Errorf("an idle processor has started %d workers and left %d replays, expected 1 and 0", count, len(workers.replays))
		}
		idleCount.Store(0)
		workers.LookUpNames(1, ".", nil)
		time.Sleep((maxRetryCount + 1) * retryInterval)
		idleCount.Store(1)
		if time.Sleep(time.Minute); startCount.Load() != 1 {
			t.Error("a replay has started after the end of a long saturation, expected none")
		}
	})
}

func TestOverdueReplayRunsOnlyWhileAFileIsOpen(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(minAssumedCoreCount))
	root := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		var idleCount, startCount atomic.Int32
		var hasOpenFile atomic.Bool
		workers := NewWorkers(Mount{
			UseOwnMount:         func(use func(string) error) error { startCount.Add(1); return use(root) },
			GetCachedPath:       func(uint64) (string, bool) { return "", false },
			CountIdleProcessors: func() int { return int(idleCount.Load()) },
			HasOpenFile:         hasOpenFile.Load,
		})
		expectState := func(step string, expectedStartCount int32, expectedReplayCount int) {
			time.Sleep(4 * workerLifetime)
			if count := startCount.Load(); count != expectedStartCount || len(workers.replays) != expectedReplayCount {
				t.Errorf("%s: %d workers have started and %d replays wait, expected %d and %d", step, count, len(workers.replays), expectedStartCount, expectedReplayCount)
			}
		}
		workers.LookUpNames(1, ".", nil)
		time.Sleep(overdueRetryCount*retryInterval + time.Millisecond) // No later step coincides with a retry.
		idleCount.Store(1)
		expectState("after the saturation", 0, 1)
		workers.startWindow([]uint64{1})
		expectState("after a window", 1, 1)
		hasOpenFile.Store(true)
		expectState("with an open file", 2, 0)
		hasOpenFile.Store(false)
		workers.LookUpNames(1, ".", nil)
		expectState("after a replay without a delay", 3, 0)
	})
}

func TestDelayedReplayIsOvertakenOnceAllItsNamesAreRecorded(t *testing.T) {
	workers, replayed := new(Workers), &replayedDirectory{id: 1}
	names := []string{"tile.1001.tx", "tile.1100.tx"}
	for _, name := range names {
		series, number := workingset.ParseName(name)
		replayed.blocks = workingset.AddName(replayed.blocks, series, number)
	}
	workers.retryCount.Store(1)
	for index, name := range names {
		workers.RecordMissingName(1, replayed.id, name, true)
		if actual, expected := workers.isOvertaken(replayed), index == len(names)-1; actual != expected {
			t.Errorf("isOvertaken() = %t after the lookup of %q, expected %t", actual, name, expected)
		}
	}
	if workers.retryCount.Store(0); workers.isOvertaken(replayed) {
		t.Error("a replay without a delay is overtaken, although the kernel may have lost its names")
	}
}

// The sample still has both workers after the end of their tasks.
func TestWorkersDoNotCountTheirOwnLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workers := &Workers{mount: Mount{CountIdleProcessors: func() int { return -1 }}}
		workers.runningCount.Store(2)
		if workers.runTask(func() {}); workers.isSaturated() {
			t.Error("the machine is saturated at the end of a task, expected one idle processor")
		}
		if time.Sleep(maxSampleAge); !workers.isSaturated() {
			t.Error("workers without a task are still subtracted from the load")
		}
	})
}
