package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// thirdSiteTree is /a/a/a/a. Site 1 owns the root, show and sequence, and site 3 the shot and its file.
type thirdSiteTree struct {
	mounts                     []*mount
	show, sequence, shot, file uint64
}

func newThirdSiteTree(sim *simulation) *thirdSiteTree {
	sim.startCluster(topology{siteCount: 4, shardCount: 3, oneWayDelay: 40 * time.Millisecond})
	tree := new(thirdSiteTree)
	for _, site := range sim.sites {
		tree.mounts = append(tree.mounts, sim.startMount(site.number, largeCacheBytes))
	}
	owner := tree.mounts[0]
	owner.runTask(func() {
		tree.show = owner.createFragment(subject{fragment.RootID, "a"}, syscall.S_IFDIR)
		tree.sequence = owner.createFragment(subject{tree.show, "a"}, syscall.S_IFDIR)
		tree.shot = owner.createFragment(subject{tree.sequence, "a"}, syscall.S_IFDIR)
		tree.file = owner.createFragment(subject{tree.shot, "a"}, syscall.S_IFREG)
		owner.createFragment(subject{tree.sequence, "b"}, syscall.S_IFREG)
		owner.moveFragments(3, tree.shot, tree.file)
	})
	sim.waitForSettlement()
	return tree
}

// Site 2 has no pin, and then gets the shot without being able to pin its path.
func TestOutageHidesNoThirdSite(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		tree := newThirdSiteTree(sim)
		walker, heal := tree.mounts[1], sim.network.cutSite(1)
		sim.runFor(5 * time.Second)
		walker.requireWalk(tree.file)
		for _, name := range []string{"b", "missing"} {
			walker.runTask(func() {
				if _, failure := walker.readFragment(tree.sequence, query{name: name}); failure.GetCode() != pb.Code_CODE_UNREACHABLE {
					sim.reportViolation("the lookup of %q, which only its directory's owner knows, gave %v", name, failure)
				}
			})
		}
		walker.runTask(func() { walker.requestMove([]uint64{tree.shot}, 2, false) })
		sim.waitUntil("site 2 owns the shot", time.Minute, func() bool { return sim.findOwner(tree.shot) == 2 })
		for _, other := range tree.mounts[1:] {
			other.requireWalk(tree.file)
		}
		heal()
		sim.checkRecovery()
	})
}

// The queries are lost for as long as the failover of a paused gateway can take.
func TestPinsOfPeersOutlastAFailover(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		tree := newThirdSiteTree(sim)
		heal := sim.network.cutSite(1)
		sim.runFor(5 * time.Second)
		failoverEnd := sim.loop.GetElapsedTime() + 1800*time.Millisecond
		sim.network.isDropped = func(message *pb.Message) bool {
			return message.GetFindChildren() != nil && sim.loop.GetElapsedTime() < failoverEnd
		}
		tree.mounts[1].requireWalk(tree.file)
		heal()
		sim.checkRecovery()
	})
}

// Site 2 cannot reach site 1, which goes on changing the path together with site 3. The model checks each answer.
func TestPinsOfPeersServeNoStaleName(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		tree, isRunning := newThirdSiteTree(sim), true
		owner, walker := tree.mounts[0], tree.mounts[1]
		sim.network.isDropped = func(message *pb.Message) bool { return message.From.Site+message.To.Site == 3 }
		sim.runFor(5 * time.Second)
		walker.startTask(func() {
			for isRunning {
				walker.readFragment(tree.sequence, query{isWalk: true})
				walker.readFragment(drawElement(sim, []uint64{tree.show, tree.sequence}), query{name: drawElement(sim, []string{"a", "c"}), isWalk: true})
				walker.scheduler.Sleep(10 * time.Millisecond)
			}
		})
		owner.runTask(func() {
			for turn, names := 0, []string{"a", "c"}; turn < 12; turn++ {
				for _, directory := range []uint64{tree.show, tree.sequence} {
					owner.renameEntry(subject{directory, names[turn%2]}, subject{directory, names[1-turn%2]}, false)
				}
				owner.setAttributes(tree.sequence, &pb.SetAttributes{Mode: new(uint32(0o700 + turn))})
				owner.scheduler.Sleep(sim.drawDuration(4 * time.Second))
			}
		})
		if isRunning = false; sim.counts["pinned read"] == 0 {
			sim.reportViolation("no read was answered from a pin")
		}
		sim.network.isDropped = nil
		sim.checkRecovery()
	})
}
