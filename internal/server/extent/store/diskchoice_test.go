package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
)

// TestFewTriplesOfDisksShareAnExtent fills 40 nodes of 12 disks to 85%, with 2,048 extent groups on random nodes.
func TestFewTriplesOfDisksShareAnExtent(t *testing.T) {
	t.Parallel()
	const nodeCount, diskCount, groupCount, extentCount = 40, 12, 2048, 500_000
	const diskCapacity = 3 * extentCount / (nodeCount * diskCount) * 100 / 85
	random, groupNodes := rand.New(rand.NewPCG(1, 0)), make([][]int, groupCount)
	for first := 0; first < groupCount; first += nodeCount / 3 {
		order := random.Perm(nodeCount)
		for group := first; group < min(groupCount, first+nodeCount/3); group++ {
			groupNodes[group] = slices.Sorted(slices.Values(order[3*(group-first):][:3]))
		}
	}
	usedCounts, triples := make([]int64, nodeCount*diskCount), map[[3]int]bool{}
	for sequence := range uint64(extentCount) {
		id := block.ID{Mount: 1, Sequence: sequence}
		var triple [3]int
		for position, node := range groupNodes[id.GetShard(groupCount)] {
			bestScore := -1.0
			for disk := node * diskCount; disk < (node+1)*diskCount; disk++ {
				if score := computeDiskScore(getUnit(id, 256), uint32(disk), diskCapacity-usedCounts[disk]); score > bestScore {
					triple[position], bestScore = disk, score
				}
			}
			usedCounts[triple[position]]++
		}
		triples[triple] = true
	}
	const totalDiskCount = nodeCount * diskCount
	lossPercent := 100 * float64(len(triples)) / (totalDiskCount * (totalDiskCount - 1) * (totalDiskCount - 2) / 6)
	fullestPercent := 100 * slices.Max(usedCounts) / diskCapacity
	t.Logf("%.2f%% of the triples share an extent, and the disks are %d%% to %d%% full", lossPercent, 100*slices.Min(usedCounts)/diskCapacity, fullestPercent)
	if lossPercent > 0.2 || fullestPercent > 95 {
		t.Error("expected at most 0.2% of the triples, and no disk over 95%")
	}
}
