package protosim

import (
	"fmt"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// countWalkMisses checks the permissions of the directory three times, and returns how many checks took a request.
func (directory *changingDirectory) countWalkMisses(walker *mount) uint64 {
	_, initialCount := walker.session.GetCacheCounts()
	walker.runTask(func() {
		for range 3 {
			walker.readFragment(directory.id, query{isWalk: true})
		}
	})
	_, missCount := walker.session.GetCacheCounts()
	return missCount - initialCount
}

// startLister returns a mount at site that has listed the directory, and has only the lease on its path.
func (directory *changingDirectory) startLister(site uint32) *mount {
	sim := directory.sim
	lister := sim.startMount(site, largeCacheBytes)
	lister.runTask(func() { lister.readFragment(directory.id, query{list: true}) })
	for range 3 {
		directory.addName()
		directory.countWalkMisses(lister)
	}
	directory.addName()
	if missCount := directory.countWalkMisses(lister); missCount > 1 {
		sim.reportViolation("%d of 3 walks at site %d took a request after a change of an entry, expected at most 1", missCount, site)
	}
	return lister
}

func TestMountsPathLeaseEndsBeforeThePermissionsChange(t *testing.T) {
	changeMode := func(directory *changingDirectory, changer *mount) {
		changer.runTask(func() { changer.setAttributes(directory.id, &pb.SetAttributes{Mode: new(uint32(0o700))}) })
	}
	for name, change := range map[string]func(directory *changingDirectory, lister *mount){
		"at the owner":      func(d *changingDirectory, _ *mount) { changeMode(d, d.writer) },
		"at the other site": func(d *changingDirectory, _ *mount) { changeMode(d, d.reader) },
		"by the lister":     changeMode,
		"after a move": func(d *changingDirectory, _ *mount) {
			d.writer.runTask(func() { d.writer.moveFragments(2, d.id) })
			changeMode(d, d.reader)
		},
		"after a failover that the lister misses": func(d *changingDirectory, lister *mount) {
			d.sim.runFor(2 * time.Second) // The leader logs the summary of its leases.
			lister.isIsolated = true
			group := lister.site.groups[fragment.GetShard(d.id)]
			crashNode(lister.site.nodes[group.getLeaderNode()-1])
			d.sim.runFor(100 * time.Millisecond)
			changeMode(d, d.writer)
			lister.startTask(func() { lister.readFragment(d.id, query{isWalk: true}) }) // It takes the refresh, so the next walks try the lease.
			d.sim.loop.Schedule(10*time.Millisecond, func() { lister.isIsolated = false })
		},
	} {
		for _, site := range []uint32{1, 2} {
			t.Run(fmt.Sprint(name, " for site ", site), func(t *testing.T) {
				runScenario(t, func(sim *simulation) {
					directory := sim.startChangingDirectory()
					lister := directory.startLister(site)
					change(directory, lister)
					directory.countWalkMisses(lister)
				})
			})
		}
	}
}
