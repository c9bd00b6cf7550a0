package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

// A release leaves a pin at the source. Each rename revokes it, and must not thereby keep it in use.
func TestRenamesDoNotKeepUnusedPin(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: 10 * time.Millisecond})
		creator, renamer := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		var parent uint64
		creator.runTask(func() {
			parent = creator.createFragment(subject{fragment.RootID, "a"}, syscall.S_IFDIR)
			creator.moveFragments(2, parent, creator.createFragment(subject{parent, "a"}, syscall.S_IFDIR))
		})
		from, to := subject{parent, "a"}, subject{parent, "b"}
		renameDirectory := func() {
			renamer.runTask(func() {
				if reply := renamer.renameEntry(from, to, false); reply.Code != pb.Code_CODE_OK {
					sim.reportViolation("rename of a directory that the site owns with all its content: %v", reply)
				}
			})
			from, to = to, from
		}
		for range 20 {
			renameDirectory()
			sim.runFor(100 * time.Millisecond)
		}
		heal := sim.network.cutSite(1)
		renameDirectory()
		heal()
		sim.checkRecovery()
	})
}
