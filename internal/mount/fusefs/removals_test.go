package fusefs

import (
	"testing"
	"time"
)

func TestOnlyConsecutiveRemovalsOfOneThreadAreARun(t *testing.T) {
	const remover, other = 7, 8
	var run removalRun
	now := time.Unix(1000, 0)
	for index := range minRemovalCount {
		if run.isRemoving(remover, now) {
			t.Fatalf("isRemoving = true after %d removals, expected false", index)
		}
		run.recordRemoval(remover, now, now.Add(time.Second))
		now = now.Add(time.Second)
	}
	if isRemover, isOther := run.isRemoving(remover, now), run.isRemoving(other, now); !isRemover || isOther {
		t.Errorf("isRemoving = %t for the remover and %t for another thread, expected true and false", isRemover, isOther)
	}
	if run.isRemoving(remover, now.Add(2*maxRemovalGap)) {
		t.Error("isRemoving = true after a pause, expected false")
	}
}
