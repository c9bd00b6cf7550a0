package protosim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// startCommittedRename returns when the coordinator has committed the rename. The call itself also waits for a participant.
func (mount *mount) startCommittedRename(from, to subject) {
	sim := mount.sim
	mount.startTask(func() { mount.renameEntry(from, to, false) })
	sim.waitUntil("the coordinator has committed", time.Minute, func() bool {
		return len(sim.getSite(sim.findOwner(to.id)).getGroup(to.id).view.ListDecisions(1)) > 0
	})
}

// Site 1 owns the directory and site 2 the file. The coordinator's first commits are lost, and its site right after the call.
func TestReturnedRemovalSurvivesLossOfCoordinator(t *testing.T) {
	for callerIndex := range 3 {
		for _, losesReply := range []bool{false, true} {
			t.Run(fmt.Sprintf("caller %d, losesReply %t", callerIndex+1, losesReply), func(t *testing.T) {
				runScenario(t, func(sim *simulation) {
					started := newFixture(sim)
					caller := started.mounts[callerIndex]
					caller.runTask(func() { caller.moveFragments(2, started.sourceFile) })
					sim.waitForSettlement()
					lossEnd := sim.loop.GetElapsedTime() + 2500*time.Millisecond
					sim.network.isDropped = func(message *pb.Message) bool {
						isCommit := message.GetResolve() != nil && message.From.Site != message.To.Site || message.GetQueryDecision() != nil
						if losesReply && message.GetResolve() != nil { // The next leader answers a duplicate.
							losesReply = false
							sim.loop.Schedule(0, func() { crashNode(sim.getSite(1).groups[0].leader.node)() })
						}
						return isCommit && sim.loop.GetElapsedTime() < lossEnd
					}
					caller.runTask(func() { caller.removeEntry(subject{started.source, "a"}) })
					sim.destroySite(sim.getSite(1))
					if sim.recoverCluster(); sim.model.isLinked(started.sourceFile) {
						sim.reportViolation("the removed file has a name again")
					}
				})
			})
		}
	}
}

// Site 3 pins a directory of site 1, which renames it into a path that site 3 has not pinned.
func TestRenamedDirectoryHasEitherPathAfterLossOfOwner(t *testing.T) {
	const stepCount = 16
	runInParallel(t, stepCount, func(index uint64) error {
		_, err := runSimulation(*firstSeed, nil, func(sim *simulation) {
			started := newFixture(sim)
			renamer := started.mounts[0]
			renamer.runTask(func() { renamer.moveFragments(3, started.sourceFile) })
			newPath := []uint64{renamer.createDeepPath(4)}
			renamer.runTask(func() { newPath = renamer.listAncestors(newPath[0]) })
			sim.waitForSettlement()
			isFinished := false
			renamer.startTask(func() {
				renamer.renameEntry(subject{fragment.RootID, "source"}, subject{newPath[0], "source"}, false)
				isFinished = true
			})
			if sim.runFor(time.Duration(index) * 35 * time.Millisecond); !isFinished && index == stepCount-1 {
				sim.reportViolation("the rename has more than %d steps", stepCount)
			}
			sim.destroySite(sim.getSite(1))
			sim.recoverCluster()
			var path []uint64
			stored := sim.listStored()
			for id := started.source; id != fragment.RootID; path = append(path, id) {
				id = stored[id].Links[0].Directory
			}
			if !slices.Equal(path, newPath) && (isFinished || len(path) != 1) {
				sim.reportViolation("the directory has the ancestors %v, expected %v or, unless the rename has returned (%t), the root", path, newPath, isFinished)
			}
		})
		if err != nil {
			return fmt.Errorf("loss after step %d: %w", index, err)
		}
		return nil
	})
}

// Site 3 keeps searching for the owner of its revoked pin, which must not fail the repair that makes site 2 that owner.
func TestRepairRestoresCopyWithRevokedPin(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newSplitSource(sim)
		owner := started.mounts[0]
		owner.runTask(func() {
			started.root = owner.sealTree(started.source, started.name, 1<<3)
			owner.waitForCopies(started.root)
		})
		sim.waitForSettlement()
		owner.startTask(func() { owner.renameEntry(started.name, subject{started.target, "oak"}, false) })
		sim.waitUntil("the pin is revoked", time.Minute, func() bool { return sim.getSite(3).groups[0].view.GetPin(started.root).GetInode() == nil })
		sim.destroySite(sim.getSite(1))
		sim.model.sealedRoots = nil // Their checks assume that a root is at its home.
		if sim.repairWithHook(func(time.Duration) {}); sim.findStored("library/oak").GetId() != started.root {
			sim.reportViolation("the tree is not at its previous path")
		}
	})
}
