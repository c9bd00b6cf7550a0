package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func TestCompactionWaitsForAMappingButNotForGood(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 1, shardCount: 1})
		mapper := sim.startMount(1, largeCacheBytes)
		var file uint64
		mapper.runTask(func() {
			file = mapper.createFragment(subject{fragment.RootID, "mapped"}, syscall.S_IFREG)
			granted, _ := mapper.acquireWriteLease(file, false)
			mapper.isMapping = true // The lease was acquired for a write, so only the commit reports the pages.
			pending := &buffer{file: file, fence: granted.inode.Writer.Fence}
			for len(pending.writes) == 0 || pending.change.Slices[len(pending.writes)-1].Extent.Length == tokenLength {
				mapper.addWrite(pending, write{}, false)
			}
			mapper.commitBuffer(pending, false)
		})
		for _, step := range []struct {
			duration   time.Duration
			isExpected bool
		}{{9 * time.Minute, false}, {2 * time.Minute, true}} {
			sim.runFor(step.duration)
			isCompacted, isRecalled := sim.counts["compaction"] > 0, mapper.getWriteLease(file).recalledFence != 0
			if isCompacted != step.isExpected || isRecalled != step.isExpected {
				sim.reportViolation("after %v more, isCompacted is %t and isRecalled %t, expected %t", step.duration, isCompacted, isRecalled, step.isExpected)
			}
		}
	})
}

func TestAutomaticMoveWaitsForAMapping(t *testing.T) {
	for isMapping, expectedSite := range map[bool]uint32{false: 2, true: 1} {
		runPlacementScenario(t, func(fixture *placementFixture) {
			far, file := fixture.far, fixture.files[1]
			far.isMapping = isMapping
			far.runTask(func() {
				granted, _ := far.acquireWriteLease(file, false)
				for range 20 {
					pending := &buffer{file: file, fence: granted.inode.Writer.Fence}
					far.addWrite(pending, write{}, true)
					far.commitBuffer(pending, false)
				}
			})
			fixture.runFor(5 * time.Second)
			if site := fixture.findOwner(file); site != expectedSite {
				fixture.reportViolation("with isMapping %t, site %d owns the file, expected site %d", isMapping, site, expectedSite)
			}
		})
	}
}
