package protosim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// runLocalChangeInCut has site 2 change a directory that site 1 has leased, and then read a file of site 1, as
// one system call may. The directory's leader fails during the cut.
func (sim *simulation) runLocalChangeInCut() {
	sim.startCluster(topology{siteCount: 2 + sim.random.Uint32N(2), shardCount: 1})
	reader, user := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
	_, remoteFile := reader.createPopulated("source")
	directory, _ := user.createPopulated("target")
	sim.waitForSettlement()
	sim.runFor(sim.drawDuration(time.Second))
	reader.runTask(func() { reader.readFragment(directory, query{list: true}) })
	heal := drawElement(sim, []fault{cutSite, cutOutboundLinks, cutInboundLinks})(reader.site)
	var restart func()
	sim.loop.Schedule(sim.drawDuration(sim.drawMilliseconds(1000, 3500)), func() {
		restart = drawElement(sim, []func(*node) func(){crashNode, pauseNode})(user.site.groups[0].leader.node)
	})
	user.checkDuration("the change and the refusal", refusalLimit, func() {
		if user.createFragment(subject{directory, "b"}, syscall.S_IFDIR) == 0 {
			sim.reportViolation("mkdir in a directory of the site failed")
		}
		if _, failure := user.readFragment(remoteFile, query{isUncached: true}); failure.GetCode() != pb.Code_CODE_UNREACHABLE {
			sim.reportViolation("the read across the cut returned %v", failure)
		}
	})
	sim.runFor(refusalLimit)
	restart()
	heal()
	sim.waitForSettlement()
}

func TestFailoverInCutDelaysNoSystemCall(t *testing.T) {
	runInParallel(t, *seedCount, func(index uint64) error {
		if _, err := runSimulation(*firstSeed+index, getTraceOutput(), (*simulation).runLocalChangeInCut); err != nil {
			return fmt.Errorf("-seed %d: %w", *firstSeed+index, err)
		}
		return nil
	})
}

// The successor must not rely on a suspension that renewals have followed.
func TestFailoverAfterShortCutWaitsForRenewedLeases(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		owner, reader := started.mounts[0], started.mounts[1]
		heal := sim.network.cutSite(reader.site.number)
		sim.runFor(time.Second)
		heal()
		sim.runFor(5 * time.Second)
		reader.runTask(func() { reader.readFragment(started.source, query{list: true}) })
		heal = sim.network.cutSite(reader.site.number)
		restart := crashNode(owner.site.groups[0].leader.node)
		owner.runTask(func() { owner.createFragment(subject{started.source, "b"}, syscall.S_IFREG) }) // The model checks all caches.
		restart()
		heal()
		sim.waitForSettlement()
	})
}

// The successor relies on a logged suspension, so a leader that cannot log its end must renew nothing.
func TestLeaderThatCannotLogResumesNoRenewals(t *testing.T) {
	for cutDuration := time.Second; cutDuration < 3*time.Second; cutDuration += 50 * time.Millisecond {
		runScenario(t, func(sim *simulation) {
			started := newFixture(sim)
			owner, reader := started.mounts[0], started.mounts[1]
			reader.runTask(func() { reader.readFragment(started.source, query{list: true}) })
			heal := sim.network.cutSite(reader.site.number)
			sim.runFor(cutDuration)
			// The leader keeps its lease and its link to the other site for a moment, but commits nothing.
			leaderNode := owner.site.groups[0].leader.node
			owner.site.raft.IsolateNode(leaderNode.machine.Node)
			heal()
			sim.runFor(300 * time.Millisecond)
			heal = sim.network.cutSite(reader.site.number)
			restart := crashNode(leaderNode)
			owner.site.raft.HealLinks()
			owner.runTask(func() { owner.createFragment(subject{started.source, "b"}, syscall.S_IFREG) }) // The model checks all caches.
			restart()
			heal()
			sim.waitForSettlement()
		})
	}
}

// The read needs more than any contact carries. The leader at its site fails during the flapping.
func TestSuccessorContinuesTheSumOfOutages(t *testing.T) {
	const outageDuration, contactDuration = 1200 * time.Millisecond, 200 * time.Millisecond
	for failureTime := time.Second; failureTime < 3500*time.Millisecond; failureTime += 100 * time.Millisecond {
		runScenario(t, func(sim *simulation) {
			sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: 20 * time.Millisecond})
			owner, reader := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
			_, file := owner.createPopulated("directory")
			sim.waitForSettlement()
			sim.network.isDropped = func(message *pb.Message) bool { return message.GetRead() != nil && message.To.Site == 1 }
			var failure *pb.Reply
			var restart func()
			reader.startTask(func() { _, failure = reader.readFragment(file, query{}) })
			sim.loop.Schedule(failureTime, func() { restart = crashNode(reader.site.groups[0].leader.node) })
			for range refusalLimit / outageDuration {
				heal := sim.network.cutSite(2)
				sim.runFor(outageDuration)
				heal()
				sim.runFor(contactDuration)
			}
			if failure.GetCode() != pb.Code_CODE_UNREACHABLE {
				sim.reportViolation("with a failover at %v, the read has %v after %v of outages, expected a refusal", failureTime, failure, refusalLimit)
			}
			sim.network.isDropped = nil
			restart()
		})
	}
}
