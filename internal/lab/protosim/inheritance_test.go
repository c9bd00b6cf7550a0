package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Invariant: a new entry has what its directory passes on at the instant when the entry appears.

// Another site's mkdir is a transaction of several round trips, at each point of which the directory gets another group.
func TestNewDirectoryInheritsWhatItsParentHasAtTheCommit(t *testing.T) {
	const oldGroup, newGroup = 10, 20
	for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 10 * time.Millisecond {
		runScenario(t, func(sim *simulation) {
			sim.startCluster(topology{siteCount: 2, shardCount: 2, oneWayDelay: 30 * time.Millisecond})
			for _, node := range sim.listNodes() {
				sim.requireSuccess(node.formats.RecordActive(format.Latest))
			}
			local, remote := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
			var parent, child uint64
			local.runTask(func() {
				parent = local.createFragment(subject{fragment.RootID, "show"}, syscall.S_IFDIR)
				local.setAttributes(parent, &pb.SetAttributes{Mode: new(uint32(syscall.S_ISGID | 0o755)), Gid: new(uint32(oldGroup))})
			})
			remote.startTask(func() { child = remote.createFragment(subject{parent, "shot"}, syscall.S_IFDIR) })
			sim.runFor(delay)
			var hasAppeared bool
			local.runTask(func() {
				local.setAttributes(parent, &pb.SetAttributes{Gid: new(uint32(newGroup))})
				hasAppeared = sim.listStored()[parent].EntryCount > 0
			})
			sim.waitUntil("the mkdir has been applied", 10*time.Second, func() bool { return sim.listStored()[child] != nil })
			if gid := sim.listStored()[child].Gid; !hasAppeared && gid != newGroup {
				sim.reportViolation("a directory that appeared after a change of its parent at %v has the group %d, expected %d", delay, gid, newGroup)
			}
		})
	}
}
