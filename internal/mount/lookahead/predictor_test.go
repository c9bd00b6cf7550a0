package lookahead

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
)

// probeNames makes thread look up the numbers from first to last, and returns those that it has missed itself. Workers take each prediction at once.
func probeNames(thread *history, directory uint64, first, last int) (missed []int, predictedCount int) {
	cached := map[string]bool{}
	for number := first; number <= last; number++ {
		name := fmt.Sprintf("v2.%04d.tx", number)
		if cached[name] {
			continue
		}
		missed = append(missed, number)
		names, parsed := workingset.ParseName(name)
		if predicted := thread.recordMissingName(series{directory, names}, parsed); predicted != nil {
			for name, isLeft := predicted.takeName(); isLeft; name, isLeft = predicted.takeName() {
				cached[name] = true
			}
		}
	}
	return missed, len(cached)
}

func TestEachRunAfterTheFirstIsPredicted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var thread history
		last := rapid.IntRange(1000, 9000).Draw(t, "last")
		for directory := range uint64(5) {
			first := last - rapid.IntRange(minRunLength+1, maxPredictedCount).Draw(t, "length")
			missed, _ := probeNames(&thread, directory, first, last)
			if expected := []int{first, first + 1, first + 2, last}; directory > 0 && !slices.Equal(missed, expected) {
				t.Fatalf("run %d missed %v, expected %v", directory, missed, expected)
			}
		}
	})
}

func TestAWrongPredictionIsBoundedAndNotRepeated(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var thread history
		last := rapid.IntRange(minRunLength+1, 2000).Draw(t, "last")
		probeNames(&thread, 1, 1, last)
		if _, predictedCount := probeNames(&thread, 2, 1, 5); predictedCount > maxPredictedCount {
			t.Fatalf("%d names were predicted, the limit is %d", predictedCount, maxPredictedCount)
		}
		if _, predictedCount := probeNames(&thread, 3, 1, 5); predictedCount != 0 {
			t.Fatalf("%d names were predicted after a short run, expected none", predictedCount)
		}
	})
}
