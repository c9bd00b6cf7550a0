package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Site 2 still receives, so a revocation would reach it, and its renewal would not reach the owner.
func TestChangeOfAncestorInOneWayCutKeepsThePath(t *testing.T) {
	for _, change := range ancestorChanges {
		if change.name == "rename of the owned directory" {
			continue // That is a transaction with site 2.
		}
		t.Run(change.name, func(t *testing.T) {
			runScenario(t, func(sim *simulation) {
				sim.startCluster(topology{siteCount: 3, shardCount: 1, oneWayDelay: 20 * time.Millisecond})
				changer, walker := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
				show, sequence, shot, other := changer.createAncestors()
				sim.waitForSettlement()
				heal := cutOutboundLinks(sim.getSite(2))
				changer.runTask(func() {
					if reply := change.apply(changer, show, sequence, other); reply.Code != pb.Code_CODE_UNREACHABLE && change.name != "failed removal" {
						sim.reportViolation("the change returned %v, expected CODE_UNREACHABLE", reply)
					}
				})
				sim.runFor(5 * time.Second)
				walker.requireWalk(shot)
				heal()
				sim.waitForSettlement()
			})
		})
	}
}

// The read waits for a local mutation, which waits for the session of a dead mount.
func TestReadThatNeedsALeaseIsRefusedInTime(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		file, dead, changer, reader := started.sourceFile, started.mounts[1], sim.startMount(2, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		dead.runTask(func() { dead.readFragment(file, query{}) })
		heal := sim.network.cutSite(1)
		sim.loop.Schedule(2700*time.Millisecond, func() {
			dead.crashProcess()
			changer.startTask(func() { changer.setAttributes(file, &pb.SetAttributes{Mode: new(uint32(syscall.S_IRUSR))}) })
		})
		reader.checkDuration("the refusal", fragment.RefusalTimeout, func() {
			if _, failure := reader.readFragment(file, query{isUncached: true, needsLease: true}); failure.GetCode() != pb.Code_CODE_UNREACHABLE {
				sim.reportViolation("the read returned %v, expected CODE_UNREACHABLE", failure)
			}
		})
		heal()
		sim.waitForSettlement()
	})
}
