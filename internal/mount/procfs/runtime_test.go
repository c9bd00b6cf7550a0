package procfs

import (
	"os"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRunningThreadIsListedAndItsRunTimeAdvances(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	self := Thread(unix.Gettid())
	if siblings := Thread(os.Getpid()).ListSiblings(); !slices.Contains(siblings, self) {
		t.Errorf("the threads are %v, expected %d among them", siblings, self)
	}
	first, _ := self.ReadRunTime()
	for range 1_000_000 {
		if runTime, isRunnable := self.ReadRunTime(); isRunnable && runTime > first {
			return
		}
	}
	t.Errorf("the run time stays at %v", first)
}
