package protosim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// runLossAtEachStep calls run for each of three sites and each step up to stepCount. run reports whether its
// command had finished before the loss, which it must have at the last step.
func runLossAtEachStep(t *testing.T, stepCount int, run func(sim *simulation, step int, lost uint32) (isFinished bool)) {
	const siteCount = 3
	runInParallel(t, uint64(stepCount*siteCount), func(index uint64) error {
		step, lost := int(index/siteCount)+1, uint32(index%siteCount)+1
		if _, err := runSimulation(*firstSeed, nil, func(sim *simulation) {
			if !run(sim, step, lost) && step == stepCount {
				sim.reportViolation("the command has more than %d steps", stepCount)
			}
		}); err != nil {
			return fmt.Errorf("loss of site %d after step %d: %w", lost, step, err)
		}
		return nil
	})
}

// startSealWithCopy runs "seal --copy-at --wait" for site 3 at site 2.
func (fixture *backupFixture) startSealWithCopy(name subject, isConfirmed *bool) {
	user := fixture.mounts[1]
	user.startTask(func() {
		fixture.root = user.sealTree(fixture.source, name, 1<<3)
		for fixture.root != 0 && !*isConfirmed {
			pendingBytes, err := sealedtree.AdvanceCopies(treeCluster{mount: user}, fixture.root)
			if *isConfirmed = err == nil && pendingBytes == 0; !*isConfirmed {
				user.scheduler.Sleep(200 * time.Millisecond)
			}
		}
	})
}

// Site 2 takes a snapshot of a tree whose files and parent are at three sites, and waits for a copy at site 3.
func TestSiteLossAtEachStepOfSnapshotWithCopy(t *testing.T) {
	runLossAtEachStep(t, 200, func(sim *simulation, step int, lost uint32) (isConfirmed bool) {
		started := newSplitSource(sim)
		started.startSealWithCopy(subject{started.library, "monday"}, &isConfirmed)
		sim.runUntilStep(step, 3*time.Second)
		wasConfirmed := isConfirmed
		sim.recoverFromLoss(lost)
		for owner, file := range []uint64{1: started.sourceFile, 2: started.targetFile} {
			if owner != 0 && uint32(owner) != lost && len(sim.listStored()[file].GetLinks()) == 0 {
				sim.reportViolation("%s of the source has no name, although site %d remains", fragment.Format(file), owner)
			}
		}
		if wasConfirmed {
			started.extents = sim.model.sealed[started.root].extents
			started.requireContent("library/monday")
		}
		return wasConfirmed
	})
}

// Site 2 seals that tree in place, with a copy at site 3. Until the copy is confirmed, the tree depends on its owner, site 1.
func TestSiteLossAtEachStepOfSealInPlace(t *testing.T) {
	runLossAtEachStep(t, 230, func(sim *simulation, step int, lost uint32) (isConfirmed bool) {
		started := newSplitSource(sim)
		started.startSealWithCopy(started.name, &isConfirmed)
		sim.runUntilStep(step, 3*time.Second)
		wasConfirmed := isConfirmed
		sim.recoverFromLoss(lost)
		if lost != 1 && sim.findStored("library/oak/a") == nil && sim.findStored("library/oak/b") == nil {
			sim.reportViolation("the tree has lost its path, although its owner remains")
		}
		if wasConfirmed {
			started.extents = sim.model.sealed[started.root].extents
			started.requireContent("library/oak")
		}
		return wasConfirmed
	})
}

// Site 2 returns a loan of format version 2. The lender has the extents throughout.
func TestSiteLossAtEachStepOfReturningALoan(t *testing.T) {
	runLossAtEachStep(t, 40, func(sim *simulation, step int, lost uint32) bool {
		started := newFixture(sim)
		sim.lendFragments(started.source, started.sourceFile)
		sim.runUntilStep(step, 10*time.Second)
		isReturned := sim.findOwner(started.sourceFile) == 1
		sim.recoverFromLoss(lost)
		if file := sim.findStored("source/a"); lost != 1 && (file == nil || file.Slices[0].Extent.IsLost || sim.extents.getReplica(file.Slices[0].Extent.Site, file.Slices[0].Extent) == nil) {
			sim.reportViolation("the lent file is {%v} although its lender remains, or its extent has no replica", file)
		}
		return isReturned
	})
}

// The pointers to a lost fragment are its tombstones: they neither multiply nor cause messages, and answer that it is gone.
func TestPointersToLostFragmentsAreIdle(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		started.mounts[0].runTask(func() { started.mounts[0].moveFragments(2, started.sourceFile) })
		sim.waitForSettlement()
		listPointers := func() (pointers []string) {
			for _, site := range []uint32{1, 3} {
				for _, id := range []uint64{started.sourceFile, started.target, started.targetFile} {
					if pointer := sim.getSite(site).getGroup(id).view.GetPointer(id); pointer != nil {
						pointers = append(pointers, fmt.Sprint(site, pointer.Fragment, pointer.Site, pointer.Epoch))
					}
				}
			}
			return pointers
		}
		before := listPointers()
		sim.destroySite(sim.getSite(2))
		sim.recoverCluster()
		messageCount := 0
		sim.network.isDropped = func(message *pb.Message) bool {
			if message.Fragment == started.sourceFile {
				messageCount++
			}
			return false
		}
		sim.runFor(10 * time.Minute)
		if after := listPointers(); len(before) == 0 || !slices.Equal(after, before) || messageCount > 0 {
			sim.reportViolation("the pointers %q have become %q and caused %d messages, expected no change and none", before, after, messageCount)
		}
		user := sim.startMount(3, largeCacheBytes)
		user.runTask(func() {
			if reply := user.callShard(&pb.Message{Fragment: started.sourceFile, Body: &pb.Message_Read{Read: &pb.Read{}}}); reply.GetCode() != pb.Code_CODE_GONE {
				sim.reportViolation("the read of the lost file gave {%v}, expected CODE_GONE", reply)
			}
		})
	})
}

// A read of site 3 waits at site 1 for the decision of a rename, which arrives only after the removal of site 3.
func TestOwnerSurvivesTheRemovalOfAWaitingReader(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		sim.network.isDropped = func(message *pb.Message) bool {
			return (message.GetResolve() != nil || message.GetReply().GetResolve() != nil) && message.To.Site == 1
		}
		renamer, reader := started.mounts[1], started.mounts[2]
		renamer.startCommittedRename(subject{started.source, "a"}, subject{started.target, "b"})
		reader.startTask(func() { reader.lookUpEntry(subject{started.source, "a"}) })
		sim.runFor(time.Second)
		sim.destroySite(sim.getSite(3))
		isDropped := sim.network.isDropped
		sim.network.isDropped = func(message *pb.Message) bool {
			return isDropped(message) && sim.getSite(1).groups[0].view.GetRemovedSites() == 0
		}
		sim.repairWithHook(func(time.Duration) {})
		if sim.findStored("target/b").GetId() != started.sourceFile {
			sim.reportViolation("the renamed file lacks its new name")
		}
	})
}
