package procfs

import (
	"math"
	"runtime"
	"testing"
)

func TestSaturationComparesRunnableThreadsWithProcessors(t *testing.T) {
	for load, expected := range map[string]int{"99.00 99.00 99.00 7/900 12\n": 1, "0.00 0.00 0.00 8/900 12\n": 0, "": math.MaxInt32} {
		if actual := parseIdleCount(load, 8); actual != expected {
			t.Errorf("parseIdleCount(%q, 8) = %d, expected %d", load, actual, expected)
		}
	}
	if idleCount := new(LoadMonitor).CountIdleProcessors(); idleCount >= countProcessors() {
		t.Errorf("CountIdleProcessors() = %d, expected less than %d, because this thread runs", idleCount, countProcessors())
	}
	if count := countProcessors(); count < runtime.NumCPU() {
		t.Errorf("countProcessors() = %d, expected at least the %d that this process may use", count, runtime.NumCPU())
	}
}
