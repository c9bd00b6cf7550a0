package protosim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// backupFixture has the sealed tree /library/oak, with a confirmed copy at site 2. Site 1 owns its root and one extent, site 2
// the other extent, and site 3 the directory /library. No ordinary file has these extents.
type backupFixture struct {
	*fixture
	library, root uint64
	name          subject
	extents       []*pb.Extent
}

// newSplitSource returns a backupFixture whose tree is not sealed yet.
func newSplitSource(sim *simulation) *backupFixture {
	started := &backupFixture{fixture: newFixture(sim)}
	owner, librarian := started.mounts[0], started.mounts[2]
	librarian.runTask(func() {
		started.library = librarian.createFragment(subject{fragment.RootID, "library"}, syscall.S_IFDIR)
		started.name = subject{started.library, "oak"}
	})
	owner.runTask(func() {
		owner.renameEntry(subject{started.target, "a"}, subject{started.source, "b"}, false)
		owner.renameEntry(subject{fragment.RootID, "source"}, started.name, false)
	})
	sim.extents.runSweeps()
	sim.waitForSettlement()
	return started
}

func newBackupFixture(sim *simulation) *backupFixture {
	started := newSplitSource(sim)
	owner := started.mounts[0]
	owner.runTask(func() {
		started.root = owner.sealTree(started.source, started.name, 1<<2)
		owner.waitForCopies(started.root)
	})
	sim.waitUntil("the source is deleted", 5*time.Minute, func() bool { return sim.findOwner(started.sourceFile)+sim.findOwner(started.targetFile) == 0 })
	sim.waitForSettlement()
	if started.extents = sim.model.sealed[started.root].extents; len(started.extents) != 2 || started.extents[0].Site == started.extents[1].Site {
		sim.reportViolation("the tree has the extents %v, expected two at different sites", started.extents)
	}
	return started
}

func (mount *mount) waitForCopies(root uint64) {
	for {
		pendingBytes, err := sealedtree.AdvanceCopies(treeCluster{mount: mount}, root)
		if mount.sim.requireSuccess(err); pendingBytes == 0 {
			return
		}
		mount.scheduler.Sleep(200 * time.Millisecond)
	}
}

// recoverFromLoss returns when the recovery has ended, and all that it has left without a name is deleted.
func (sim *simulation) recoverFromLoss(lost uint32) {
	sim.destroySite(sim.getSite(lost))
	sim.stopMounts()
	sim.model.sealedRoots = nil // Their checks assume that a root is at its home.
	sim.runRecoveries()
	sim.waitForNoError(quiescenceTimeout, sim.findUnfinishedTree)
	sim.runFor(10 * time.Second)
	sim.network.isDropped, sim.isRecovering = nil, false
}

// findStored follows the stored entries of path, and returns the inode at its end or the sealed root on it, or nil.
func (sim *simulation) findStored(path string) *pb.Inode {
	stored, id := sim.listStored(), fragment.RootID
	for name := range strings.SplitSeq(path, "/") {
		if stored[id] == nil || fragment.IsSealed(id) {
			break
		}
		id = sim.getSite(sim.findOwner(id)).getGroup(id).view.GetEntry(id, []byte(name)).Child
	}
	return stored[id]
}

// requireContent checks that one of paths has a sealed or an ordinary tree with both files, and that their extents are stored.
func (fixture *backupFixture) requireContent(paths ...string) {
	sim := fixture.sim
	index := slices.IndexFunc(paths, func(path string) bool { return sim.findStored(path+"/a") != nil && sim.findStored(path+"/b") != nil })
	if index < 0 {
		sim.reportViolation("none of %q has the tree", paths)
	}
	extents := fixture.extents
	if first, second := sim.findStored(paths[index]+"/a"), sim.findStored(paths[index]+"/b"); first.Seal == nil {
		extents = []*pb.Extent{first.Slices[0].Extent, second.Slices[0].Extent} // Their owner may have compacted them.
	}
	for _, extent := range extents {
		if !slices.ContainsFunc(sim.sites, func(site *site) bool { return sim.extents.getReplica(site.number, extent) != nil }) {
			sim.reportViolation("no site has the extent %v", extent)
		}
	}
}

// backupCommand is run by the mount of site 2 on a backupFixture. The tree may have any of paths afterwards.
type backupCommand struct {
	run   func(fixture *backupFixture, user *mount)
	paths []string
	// endsBackup states that the command, once it has taken effect, leaves the content at site 2 alone.
	endsBackup bool
}

var backupCommands = map[string]backupCommand{
	"rename": {paths: []string{"library/oak", "target/elm"}, run: func(fixture *backupFixture, user *mount) {
		user.renameEntry(fixture.name, subject{fixture.target, "elm"}, false)
	}},
	"rename of the parent": {paths: []string{"library/oak", "archive/oak"}, run: func(_ *backupFixture, user *mount) {
		user.renameEntry(subject{fragment.RootID, "library"}, subject{fragment.RootID, "archive"}, false)
	}},
	"seal of the parent": {paths: []string{"library/oak"}, run: func(fixture *backupFixture, user *mount) {
		user.sealTree(fixture.library, subject{fragment.RootID, "library"}, 1<<2)
	}},
	"copy": {paths: []string{"library/oak"}, run: func(fixture *backupFixture, user *mount) {
		_ = sealedtree.AddCopies(treeCluster{mount: user, source: fixture.root}, nil, fixture.root, 1<<3)
	}},
	"unseal": {paths: []string{"library/oak"}, endsBackup: true, run: func(fixture *backupFixture, user *mount) {
		user.unsealTree(fixture.name, unsealWithoutHolds)
	}},
}

func TestBackupSurvivesSiteLossAtEachStep(t *testing.T) {
	const siteCount = 3
	for name, command := range backupCommands {
		t.Run(name, func(t *testing.T) {
			startCommand := func(sim *simulation) *backupFixture {
				started := newBackupFixture(sim)
				started.mounts[1].startTask(func() { command.run(started, started.mounts[1]) })
				return started
			}
			stepCount := 0
			if _, err := runSimulation(*firstSeed, nil, func(sim *simulation) {
				for startCommand(sim); sim.runUntilStep(1, time.Second) && (sim.findPendingWork() != nil || sim.countMountTasks() > 0); {
					stepCount++
				}
			}); err != nil {
				t.Fatal(err)
			}
			t.Logf("%d steps", stepCount)
			runInParallel(t, uint64((stepCount+1)*siteCount), func(index uint64) error {
				step, lost := int(index/siteCount)+1, uint32(index%siteCount)+1
				if _, err := runSimulation(*firstSeed, nil, func(sim *simulation) {
					started := startCommand(sim)
					sim.runUntilStep(step, time.Second)
					if sim.recoverFromLoss(lost); !command.endsBackup || lost != 2 || sim.model.isLinked(started.root) {
						started.requireContent(command.paths...)
					}
				}); err != nil {
					return fmt.Errorf("loss of site %d after step %d: %w", lost, step, err)
				}
				return nil
			})
		})
	}
}

// Site 3 coordinates. Its commit reaches only the site of the draft, only that of the sealed root, or neither.
func TestUnsealIsDecidedOnceAfterLossOfCoordinator(t *testing.T) {
	for _, informedSite := range []uint32{0, 1, 2} {
		runScenario(t, func(sim *simulation) {
			started := newBackupFixture(sim)
			sim.dropResolves(informedSite)
			started.mounts[1].startTask(func() { started.mounts[1].unsealTree(started.name, unsealWithoutHolds) })
			sim.waitUntil("site 3 has committed", time.Minute, func() bool { return !sim.model.isLinked(started.root) })
			sim.runFor(time.Second)
			sim.recoverFromLoss(3)
			if started.requireContent("library/oak"); sim.findOwner(started.root) != 0 {
				sim.reportViolation("the sealed tree exists beside its successor")
			}
		})
	}
}

// dropResolves keeps the decisions of site 3 from all sites but informedSite.
func (sim *simulation) dropResolves(informedSite uint32) {
	sim.network.isDropped = func(message *pb.Message) bool {
		return (message.GetResolve() != nil || message.GetReply().GetResolve() != nil) && message.From.Site == 3 && message.To.Site != informedSite
	}
}

// Site 3 coordinates a rename of the file of site 1 onto that of site 2.
func TestReplacingRenameIsCommittedOrReportedAfterLossOfCoordinator(t *testing.T) {
	for _, informedSite := range []uint32{0, 1, 2} {
		runScenario(t, func(sim *simulation) {
			started := newFixture(sim)
			renamer := started.mounts[0]
			renamer.runTask(func() { renamer.moveFragments(3, started.target) })
			sim.waitForSettlement()
			sim.dropResolves(informedSite)
			renamer.startCommittedRename(subject{started.source, "a"}, subject{started.target, "a"})
			sim.runFor(time.Second)
			sim.destroySite(sim.getSite(3))
			report := sim.repairWithHook(func(time.Duration) {})
			expectedFile, expectedUndone := started.sourceFile, []string{}
			if informedSite == 0 {
				expectedFile, expectedUndone = started.targetFile, []string{"/source/a", "/target/a"}
			}
			if file := sim.findStored("target/a").GetId(); file != expectedFile || !slices.Equal(report.Undone, expectedUndone) || len(report.Relinked) > 0 {
				sim.reportViolation("target/a is %s and the report %+v, expected %s and %q undone", fragment.Format(file), report, fragment.Format(expectedFile), expectedUndone)
			}
		})
	}
}

func TestParticipantDeletesItsCopiesOfCompletedDecisions(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		var transactions []*pb.TransactionID
		sim.network.isDropped = func(message *pb.Message) bool {
			if resolve := message.GetResolve(); len(resolve.GetParticipants()) > 0 && message.From.Site == 2 {
				transactions = append(transactions, resolve.Transaction)
			}
			return false
		}
		renamer, first, second := started.mounts[0], subject{started.source, "a"}, subject{started.target, "b"}
		for _, names := range [][2]subject{{first, second}, {second, first}, {first, second}} {
			renamer.runTask(func() { renamer.renameEntry(names[0], names[1], false) })
			sim.runFor(2 * time.Second)
		}
		if view := sim.getSite(1).groups[0].view; view.GetDecisionCopy(transactions[0]) != nil || view.GetDecisionCopy(transactions[len(transactions)-1]) == nil {
			sim.reportViolation("site 1 has a copy of the first of %v, or none of the last", transactions)
		}
	})
}

func TestRefusedRenameLeavesThePinOfACopy(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newBackupFixture(sim)
		sim.runFor(5 * time.Second)
		cutOutboundLinks(sim.getSite(2))
		started.mounts[0].runTask(func() { started.mounts[0].renameEntry(started.name, subject{started.library, "elm"}, false) })
		if sim.getSite(2).getGroup(started.root).view.GetPin(started.root).GetInode() == nil {
			sim.reportViolation("site 2 has lost its pin on the root")
		}
	})
}

// The snapshot names an extent at site 2, which site 1 stores only for the source file.
func TestRepairKeepsSurvivingExtentsOfASnapshot(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		owner := started.mounts[0]
		var root uint64
		owner.runTask(func() {
			owner.moveFragments(2, started.sourceFile)
			root = owner.sealTree(started.source, subject{fragment.RootID, "snapshot"}, 0)
			owner.moveFragments(1, started.sourceFile)
		})
		extent := sim.model.sealed[root].extents[0]
		sim.extents.runSweeps()
		sim.recoverFromLoss(2)
		if references := sim.getSite(1).getGroup(extent.ClaimFile).view.ListExtentReferences(extent); extent.Site != 2 || len(references) != 1 || sim.counts["incomplete"] > 0 {
			sim.reportViolation("site 1 has the references %v to %v and %d trees are incomplete, expected one and none", references, extent, sim.counts["incomplete"])
		}
	})
}

func TestSecondRecoveryKeepsACopyThatWasAddedAfterTheFirst(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newBackupFixture(sim)
		sim.recoverFromLoss(1)
		user := sim.startMount(3, largeCacheBytes)
		user.runTask(func() {
			sim.requireSuccess(sealedtree.AddCopies(treeCluster{mount: user, source: started.root}, nil, started.root, 1<<3))
			user.waitForCopies(started.root)
		})
		sim.recoverFromLoss(2)
		started.requireContent("library/oak")
		if seal := sim.findStored("library/oak").Seal; seal.CompleteSites != 1<<3 || state.LacksExtents(seal, sim.getLostSiteMask()) {
			sim.reportViolation("the seal has the complete sites %#b, expected site 3", seal.CompleteSites)
		}
	})
}

// The first recovery is interrupted at each step in turn, with that step in flight.
func TestInterruptedRecoveriesReportEveryChange(t *testing.T) {
	runInParallel(t, 10, func(index uint64) error {
		_, err := runSimulation(*firstSeed, nil, func(sim *simulation) {
			started := newFixture(sim)
			started.mounts[0].runTask(func() { started.mounts[0].moveFragments(3, started.sourceFile, started.target) })
			sim.waitForSettlement()
			sim.destroySite(sim.getSite(3))
			sim.stopMounts()
			sim.isRecovering, sim.lostSites[0].isRemoved = true, true
			var output bytes.Buffer
			for _, stepCount := range []int{int(index) + 1, 1 << 30} {
				recovery := sim.newRecovery(stepCount)
				if recovery.Output = &output; recovery.DetachSites(context.Background()) == nil {
					_ = recovery.RepairNames(context.Background(), new(pb.Credentials))
				}
				sim.runFor(2 * time.Second)
			}
			for _, line := range []string{`lost: "/source/a"`, `rebuilt without its lost entries: "/target"`} {
				if !strings.Contains(output.String(), line) {
					sim.reportViolation("the output %q lacks %s", output.String(), line)
				}
			}
		})
		return err
	})
}

// The tree of /source, and then its only copy, is at site 1.
func TestCopyAtTheOwnerGetsASecondSite(t *testing.T) {
	for _, isAddedLater := range []bool{false, true} {
		runScenario(t, func(sim *simulation) {
			started := newFixture(sim)
			owner, name := started.mounts[0], subject{fragment.RootID, "snapshot"}
			var root uint64
			owner.runTask(func() {
				if isAddedLater {
					root = owner.sealTree(started.source, name, 0)
					sim.requireSuccess(sealedtree.AddCopies(treeCluster{mount: owner, source: root}, nil, root, 1<<1))
				} else {
					root = owner.sealTree(started.source, name, 1<<1)
				}
				owner.waitForCopies(root)
			})
			if sim.recoverFromLoss(1); sim.findStored("snapshot").GetId() != root || sim.counts["incomplete"] > 0 {
				sim.reportViolation("the snapshot is lost or incomplete")
			}
		})
	}
}

func TestSnapshotOfARestoredTreeCopiesNothing(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newBackupFixture(sim)
		sim.recoverFromLoss(1)
		user := sim.startMount(3, largeCacheBytes)
		user.runTask(func() {
			options := sealedtree.SealOptions{Source: started.library, Directory: started.target, Name: "snapshot"}
			_, err := sealedtree.Seal(treeCluster{mount: user, source: started.library}, options)
			sim.requireSuccess(err)
		})
		if shares := sim.findStored("target/snapshot").GetSeal().GetShares(); len(shares) != 1 || shares[0].Site != 2 || shares[0].ExtentCount != 2 {
			sim.reportViolation("the snapshot has the shares %v, expected both extents at site 2, which has the copy", shares)
		}
	})
}

// The copy starts before the parent's seal, and after each of its steps in turn. The model rejects the absorption of a tree with a copy.
func TestSealAbsorbsNoTreeThatGetsACopy(t *testing.T) {
	runInParallel(t, 30, func(stepCount uint64) error {
		_, err := runSimulation(1, nil, func(sim *simulation) {
			started := newFixture(sim)
			owner, sealer := started.mounts[0], started.mounts[2]
			var inner uint64
			owner.runTask(func() { inner = owner.sealTree(started.source, subject{started.source, "inner"}, 0) })
			var err error
			addCopies := func() { err = sealedtree.AddCopies(treeCluster{mount: owner, source: inner}, nil, inner, 1<<1|1<<2) }
			if stepCount == 0 {
				owner.runTask(addCopies)
			}
			sealer.startTask(func() { sealer.sealTree(started.source, subject{fragment.RootID, "source"}, 1<<1|1<<2) })
			if stepCount > 0 {
				sim.runUntilStep(int(stepCount), time.Second)
				owner.runTask(addCopies)
			}
			if sim.waitForIdleMounts(); (err == nil) != sim.model.isReachable(inner) {
				sim.reportViolation("the copy ended with %v, and isReachable of its tree is %t", err, sim.model.isReachable(inner))
			}
		})
		return err
	})
}

func TestCopyCommandStartsNothingIfASiteIsCutOff(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		owner := started.mounts[0]
		owner.runTask(func() {
			root := owner.sealTree(started.source, subject{fragment.RootID, "snapshot"}, 0)
			cutSite(sim.getSite(3))
			err := sealedtree.AddCopies(treeCluster{mount: owner, source: root}, nil, root, 1<<2|1<<3)
			if references := sim.getSite(2).groups[0].view.ListHeldReferences(root, nil, 1); err == nil || len(references) > 0 {
				sim.reportViolation("the command ended with %v and site 2 has %v, expected an error and no reference", err, references)
			}
		})
	})
}

// The file has a link in /source, which is sealed, and one in /target.
func TestFileWithLinksOnlyInReplacedTreesIsReadOnly(t *testing.T) {
	for _, isSecondSealed := range []bool{false, true} {
		runScenario(t, func(sim *simulation) {
			started := newFixture(sim)
			user, link := started.mounts[0], subject{started.target, "b"}
			user.runTask(func() {
				entry := &pb.Entry{Name: []byte(link.name), Child: started.sourceFile, FileType: syscall.S_IFREG}
				user.applyMutation(&pb.Mutation{Kind: &pb.Mutation_Link{Link: &pb.Link{Directory: link.id, Entry: entry}}})
				user.sealTree(started.source, subject{fragment.RootID, "source"}, 0)
				if reply := user.saveFile(started.sourceFile, true); reply.Code != pb.Code_CODE_OK {
					sim.reportViolation("a save through the remaining link gives %v", reply)
				}
				if isSecondSealed {
					user.sealTree(started.target, subject{fragment.RootID, "target"}, 0)
				} else {
					user.removeEntry(link)
				}
				if reply := user.saveFile(started.sourceFile, true); syscall.Errno(reply.Errno) != syscall.EROFS {
					sim.reportViolation("a save of the file without a name gives %v, expected EROFS", reply)
				}
			})
		})
	}
}

// The copy at site 3 starts before site 2, which alone has one of the two extents, is lost.
func TestCopyOfAnIncompleteTreeTakesTheRestAndFails(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		owner, copySite := started.mounts[0], sim.getSite(3)
		var root uint64
		copySite.stageError = syscall.ETIMEDOUT
		owner.runTask(func() {
			owner.renameEntry(subject{started.target, "a"}, subject{started.source, "b"}, false)
			root = owner.sealTree(started.source, subject{fragment.RootID, "snapshot"}, 1<<3)
		})
		sim.recoverFromLoss(2)
		copySite.stageError = nil
		sim.runFor(10 * time.Minute)
		if pending := copySite.groups[0].view.ListPendingReferences(root, nil, 2); len(pending) != 1 || pending[0].Extent.Site != 2 {
			sim.reportViolation("site 3 lacks %v, expected only the lost extent", pending)
		}
		user := sim.startMount(1, largeCacheBytes)
		user.runTask(func() {
			advance := &pb.TreeRequest{Kind: &pb.TreeRequest_AdvanceCopies{AdvanceCopies: true}}
			_, waitErr := user.session.Call(t.Context(), &pb.Message{Fragment: root, Body: &pb.Message_TreeRequest{TreeRequest: advance}})
			if addErr := sealedtree.AddCopies(treeCluster{mount: user, source: root}, nil, root, 1<<1); !errors.Is(waitErr, syscall.EIO) || !errors.Is(addErr, syscall.EIO) {
				sim.reportViolation("waiting gives %v and adding a copy %v, expected EIO", waitErr, addErr)
			}
		})
	})
}

// The nodes refuse each extent after its transfer, although the site reports free space.
func TestCopyWithoutSpaceBacksOffUntilItsCommandIsRepeated(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		owner, copySite := started.mounts[0], sim.getSite(3)
		var root uint64
		copySite.stageError = syscall.ENOSPC
		owner.runTask(func() { root = owner.sealTree(started.source, subject{fragment.RootID, "snapshot"}, 1<<3) })
		if sim.runFor(10 * time.Minute); sim.counts["failed staging"] > 12 {
			sim.reportViolation("the extent was transferred %d times in 10 minutes, expected at most 12", sim.counts["failed staging"])
		}
		copySite.stageError = nil
		if duration := owner.measureTask(func() {
			sim.requireSuccess(sealedtree.AddCopies(treeCluster{mount: owner, source: root}, nil, root, 1<<3))
			owner.waitForCopies(root)
		}); duration > 5*time.Second {
			sim.reportViolation("the repeated command took %v", duration)
		}
	})
}

// Site 3 owns only the directory that has the source.
func TestLossOfCoordinatorAtEachStepOfSealKeepsTheContent(t *testing.T) {
	runInParallel(t, 60, func(stepCount uint64) error {
		_, err := runSimulation(*firstSeed, nil, func(sim *simulation) {
			started := newSplitSource(sim)
			started.mounts[1].startTask(func() { started.mounts[1].sealTree(started.source, started.name, 1<<2) })
			sim.runUntilStep(int(stepCount)+1, time.Second)
			sim.recoverFromLoss(3)
			if root := sim.findStored("library/oak"); root.GetSeal() != nil {
				tree, err := sealedtree.LoadInline(root)
				sim.requireSuccess(err)
				started.extents, err = tree.ListExtents()
				sim.requireSuccess(err)
			}
			started.requireContent("library/oak")
		})
		return err
	})
}

// Site 2 has borrowed the file, and site 3 has the only other replica of its extent.
func TestRecoveryFailsWhileAnOwnerLacksSpaceForSurvivingExtents(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		sim.lendFragments(started.sourceFile)
		extent := sim.getSite(2).groups[0].view.GetInode(started.sourceFile).Slices[0].Extent
		sim.destroySite(sim.getSite(1))
		sim.extents.storeReplica(3, &pb.ExtentClaim{Extent: extent, File: started.sourceFile})
		sim.isRecovering, sim.lostSites[0].isRemoved, sim.getSite(2).isFull = true, true, true
		if err := sim.newRecovery(1 << 30).DetachSites(context.Background()); err == nil {
			sim.reportViolation("the recovery has succeeded without the extent")
		}
		sim.getSite(2).isFull = false
		if report := sim.repairWithHook(func(time.Duration) {}); len(report.Incomplete) > 0 {
			sim.reportViolation("%q is incomplete", report.Incomplete)
		}
	})
}

// Site 1 owns the snapshot, site 2 has one of its extents, and site 3 its copy.
func TestBackupIsAtTwoSitesAgainAfterLossOfItsExtents(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := &backupFixture{fixture: newFixture(sim)}
		owner := started.mounts[0]
		owner.runTask(func() {
			owner.renameEntry(subject{started.target, "a"}, subject{started.source, "b"}, false)
			started.root = owner.sealTree(started.source, subject{fragment.RootID, "snapshot"}, 1<<3)
			owner.waitForCopies(started.root)
		})
		started.extents = sim.model.sealed[started.root].extents
		sim.extents.runSweeps()
		sim.recoverFromLoss(2)
		sim.recoverFromLoss(3)
		if started.requireContent("snapshot"); sim.counts["incomplete"] > 0 {
			sim.reportViolation("the snapshot is incomplete")
		}
	})
}
