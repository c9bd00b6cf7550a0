package cli

import "testing"

func TestBlockCacheFollowsMemoryWithinLimits(t *testing.T) {
	for _, test := range []struct {
		flagMiB       uint32
		memoryBytes   uint64
		expectedBytes int
	}{{0, 0, 256 << 20}, {0, 4 << 30, 256 << 20}, {0, 64 << 30, 2 << 30}, {0, 1 << 40, 4 << 30}, {16, 64 << 30, 16 << 20}} {
		if actual := chooseBlockCacheBytes(test.flagMiB, test.memoryBytes); actual != test.expectedBytes {
			t.Errorf("got %d bytes for %+v", actual, test)
		}
	}
	if getMemoryBytes() == 0 {
		t.Error("the memory of this machine is unknown")
	}
}
