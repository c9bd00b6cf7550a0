package procfs

import (
	"runtime"
	"testing"
)

func TestSaturationComparesRunnableThreadsWithProcessors(t *testing.T) {
	for load, expected := range map[string]bool{"99.00 99.00 99.00 7/900 12\n": false, "0.00 0.00 0.00 8/900 12\n": true, "": false} {
		if actual := isSaturated(load, 8); actual != expected {
			t.Errorf("isSaturated(%q, 8) = %t, expected %t", load, actual, expected)
		}
	}
	if count := countProcessors(); count < runtime.NumCPU() {
		t.Errorf("countProcessors() = %d, expected at least the %d that this process may use", count, runtime.NumCPU())
	}
}
