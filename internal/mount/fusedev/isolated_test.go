package fusedev

import (
	"os"
	"sync"
	"testing"
	"time"
)

func countThreads(t *testing.T) int {
	t.Helper()
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		t.Error(err)
	}
	return len(threads)
}

func TestQueuedOwnCallsHaveNoThreadAndStartedOnesHaveNoLimit(t *testing.T) {
	const callCount = 300
	file, err := os.Open(os.DevNull)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	device, initialCount := &Device{file: file, descriptor: int(file.Fd())}, countThreads(t)
	var started, finished sync.WaitGroup
	started.Add(callCount)
	device.mountClone.mutex.Lock()
	for range callCount {
		finished.Go(func() {
			if err := device.UseOwnMount(func(string) error { started.Done(); started.Wait(); return nil }); err != nil {
				t.Error(err)
				started.Done()
			}
		})
	}
	time.Sleep(200 * time.Millisecond)
	if addedCount := countThreads(t) - initialCount; addedCount > callCount/3 {
		t.Errorf("%d queued calls added %d threads, expected at most %d", callCount, addedCount, callCount/3)
	}
	device.mountClone.mutex.Unlock()
	finished.Wait()
}
