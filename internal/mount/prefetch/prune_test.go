package prefetch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func TestUnusedShotsLeaveTheMountAndAreNotGuessedAgain(t *testing.T) {
	t.Parallel()
	const shotCount, usedShotCount, fileCount = 24, 3, 1000
	fs, random := newFileSystem(), rand.New(rand.NewPCG(7, 0))
	getPath := func(shot, index int) string { return fmt.Sprintf("show/shot%d/%d/file%d", shot, index%10, index) }
	for index := range shotCount * fileCount {
		fs.addFile(getPath(index/fileCount, index%fileCount), 1<<10)
	}
	sim := newModel(fs)
	sim.plan = newPlanner(sim, Config{Site: ownSite, MetadataCacheBytes: 32 << 20, BlockCacheBytes: 32 << 20})
	readFor := func(duration time.Duration) {
		for end := sim.now.Add(duration); sim.now < end; {
			sim.runProcess(1, 1, []operation{{getPath(random.IntN(usedShotCount), random.IntN(fileCount)), wholeFile, 20 * tick}})
		}
	}
	readFor(pruneTimeout / 2)
	requireAtMost(t, "the number of cached fragments at the start", len(sim.hasData), int(sim.plan.maxNodeCount))
	readFor(pruneTimeout)
	requireAtMost(t, "the number of cached fragments", len(sim.hasData), usedShotCount*fileCount*11/10)
	wanBytes := sim.wanBytes
	clear(sim.hasData)
	readFor(2 * pruneTimeout)
	requireAtMost(t, "the WAN traffic after the loss of all leases", sim.wanBytes-wanBytes, 2*usedShotCount*fileCount*(1<<10+grantLength))
	for _, popped := range sim.plan.candidates[:cap(sim.plan.candidates)] {
		if popped.dir != nil {
			t.Fatal("the array of candidates retains a directory between two rounds")
		}
	}
}
