package prefetch

import (
	"math/rand/v2"
	"testing"
)

func TestPendingFilesReturnTheCheapestAndEvaluateOnlyChanges(t *testing.T) {
	const fileCount, stepCount = 300, 5000
	random := rand.New(rand.NewPCG(1, 2))
	var pending pendingFiles
	files, costs := make([]file, fileCount), map[*file]int64{}
	evaluationCount := 0
	getCost := func(target *file) int64 {
		evaluationCount++
		return costs[target]
	}
	for step := range stepCount {
		changeCount := random.IntN(4)
		for range changeCount {
			changed := &files[random.IntN(fileCount)]
			costs[changed] = random.Int64N(20)
			pending.addFile(changed)
		}
		var expectedCost int64
		for _, cost := range costs {
			if cost > 0 && (expectedCost == 0 || cost < expectedCost) {
				expectedCost = cost
			}
		}
		cheapest := pending.findCheapest(getCost)
		if costs[cheapest] != expectedCost || pending.isEmpty() != (expectedCost == 0) {
			t.Fatalf("step %d: cheapest cost = %d, isEmpty = %t, expected cost %d", step, costs[cheapest], pending.isEmpty(), expectedCost)
		}
		if random.IntN(2) == 0 {
			delete(costs, cheapest) // A fetch starts without a call of addFile.
		}
	}
	if maxCount := 5 * stepCount; evaluationCount > maxCount {
		t.Errorf("evaluationCount = %d, expected at most %d", evaluationCount, maxCount)
	}
}
