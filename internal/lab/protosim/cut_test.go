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

// startOwnDirectories creates /sequence/shot/old and /trash. Site 1 owns the root and sequence, and site 2 the rest.
func (sim *simulation) startOwnDirectories(shardCount uint32) (remote, local *mount, shot, old, trash uint64) {
	sim.startCluster(topology{siteCount: 2, shardCount: shardCount, oneWayDelay: 20 * time.Millisecond})
	remote, local = sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
	remote.runTask(func() {
		shot = remote.createFragment(subject{remote.createFragment(subject{fragment.RootID, "sequence"}, syscall.S_IFDIR), "shot"}, syscall.S_IFDIR)
		old, trash = remote.createFragment(subject{shot, "old"}, syscall.S_IFDIR), remote.createFragment(subject{fragment.RootID, "trash"}, syscall.S_IFDIR)
		for _, directory := range []uint64{shot, old, trash} {
			remote.moveFragments(2, directory)
		}
	})
	sim.runFor(2 * time.Minute) // Site 1 drops its unused pins.
	return remote, local, shot, old, trash
}

func (mount *mount) requireRename(from, to subject) {
	mount.runTask(func() {
		if reply := mount.renameEntry(from, to, false); reply == nil || reply.Code != pb.Code_CODE_OK {
			mount.sim.reportViolation("the rename of %v to %v returned %v, expected CODE_OK", from, to, reply)
		}
	})
}

func TestOwnDirectoryPassesRemoteAncestorInCut(t *testing.T) {
	for _, shardCount := range []uint32{1, 4} {
		runScenario(t, func(sim *simulation) {
			_, local, shot, _, trash := sim.startOwnDirectories(shardCount)
			heal := sim.network.cutSite(1)
			local.requireRename(subject{shot, "old"}, subject{trash, "old"})
			local.requireRename(subject{trash, "old"}, subject{shot, "old"})
			heal()
			sim.checkRecovery()
		})
	}
}

// Site 2 has begun to move old below sequence in a cut. Site 1 moves sequence below old just after the heal,
// while one step of the first rename is delayed.
func TestRenamePastPinnedAncestorFormsNoCycle(t *testing.T) {
	for _, isCheckDelayed := range []bool{false, true} {
		runScenario(t, func(sim *simulation) {
			remote, local, shot, old, trash := sim.startOwnDirectories(1)
			local.requireRename(subject{shot, "old"}, subject{trash, "old"})
			crossing := &pb.Rename{SourceDirectory: fragment.RootID, TargetDirectory: old, Target: makeEntry("sequence", 0)}
			remote.runTask(func() {
				crossing.Source = remote.lookUpEntry(subject{fragment.RootID, "sequence"})
				remote.addAncestors(crossing)
			})
			heal := sim.network.cutSite(1)
			sim.runFor(5 * time.Second)
			checkIDs := map[uint64]bool{}
			sim.network.isDropped = func(message *pb.Message) bool {
				if message.GetInspect().GetTestedOperation().GetCheckParent() != nil {
					checkIDs[message.RequestId] = true
					return isCheckDelayed
				}
				return message.To.Site == 2 && message.To.Mount == 0 && message.GetReply() != nil && checkIDs[message.RequestId]
			}
			var first, second *pb.Reply
			local.startTask(func() { first = local.renameEntry(subject{trash, "old"}, subject{shot, "old"}, false) })
			sim.runFor(100 * time.Millisecond)
			heal()
			sim.runFor(500 * time.Millisecond)
			remote.startTask(func() { second = remote.applyMutation(&pb.Mutation{Kind: &pb.Mutation_Rename{Rename: crossing}}) })
			sim.runFor(time.Second)
			sim.network.isDropped = nil
			sim.waitForSettlement()
			if (first.Code == pb.Code_CODE_OK) == (second.Code == pb.Code_CODE_OK) {
				sim.reportViolation("the crossed renames returned %v and %v, expected one success", first.Code, second.Code)
			}
		})
	}
}

// Site 3 owns a directory in the one that site 2 moves below sequence. It pins that only if it has another directory there.
func TestRenameInCutKeepsThePathOfThirdSite(t *testing.T) {
	for _, hasPin := range []bool{false, true} {
		runScenario(t, func(sim *simulation) {
			sim.startCluster(topology{siteCount: 3, shardCount: 4, oneWayDelay: 20 * time.Millisecond})
			remote, changer, walker := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes), sim.startMount(3, largeCacheBytes)
			var sequence, shot, incoming, owned uint64
			remote.runTask(func() { sequence = remote.createFragment(subject{fragment.RootID, "sequence"}, syscall.S_IFDIR) })
			changer.runTask(func() {
				shot = changer.createFragment(subject{sequence, "shot"}, syscall.S_IFDIR)
				incoming = changer.createFragment(subject{fragment.RootID, "incoming"}, syscall.S_IFDIR)
				owned = changer.createFragment(subject{changer.createFragment(subject{incoming, "plates"}, syscall.S_IFDIR), "comp"}, syscall.S_IFDIR)
				changer.moveFragments(3, owned)
			})
			expected := pb.Code_CODE_UNREACHABLE
			if hasPin {
				walker.runTask(func() { walker.createFragment(subject{sequence, "other"}, syscall.S_IFDIR) })
				expected = pb.Code_CODE_OK
			}
			sim.runFor(2 * time.Minute)
			heal := sim.network.cutSite(1)
			sim.runFor(5 * time.Second)
			changer.checkDuration("the rename", time.Second, func() {
				if reply := changer.renameEntry(subject{incoming, "plates"}, subject{shot, "plates"}, false); reply.GetCode() != expected {
					sim.reportViolation("the rename returned %v, expected %v", reply, expected)
				}
			})
			sim.runFor(5 * time.Second)
			walker.requireWalk(owned)
			heal()
			sim.checkRecovery()
		})
	}
}

func TestRefusalIsTimelyWhenOwnSiteFailsDuringCut(t *testing.T) {
	for _, crashDelay := range []time.Duration{time.Second, 2 * time.Second, 2600 * time.Millisecond} {
		runScenario(t, func(sim *simulation) {
			started := newFixture(sim)
			changer, failed := started.mounts[1], sim.getSite(2).nodes[:2]
			heal := sim.network.cutSite(1)
			sim.loop.Schedule(crashDelay, func() {
				for _, node := range failed {
					node.crashProcess()
				}
			})
			changer.checkDuration("the refusal", 5*time.Second, func() {
				if reply := changer.setAttributes(started.sourceFile, &pb.SetAttributes{Mode: new(uint32(syscall.S_IRUSR))}); reply.Code != pb.Code_CODE_UNREACHABLE {
					sim.reportViolation("the change returned %v, expected CODE_UNREACHABLE", reply)
				}
			})
			for _, node := range failed {
				node.startProcess()
			}
			heal()
			sim.checkRecovery()
		})
	}
}
