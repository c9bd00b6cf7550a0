package protosim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/fsck"
)

// repairWithHook runs one uninterrupted recovery, calls onSleep before each of its pauses, and checks the result.
func (sim *simulation) repairWithHook(onSleep func(time.Duration)) *fsck.RepairReport {
	sim.stopMounts()
	before := sim.listSurvivors()
	sim.isRecovering, sim.lostSites[len(sim.lostSites)-1].isRemoved = true, true
	recovery := sim.newRecovery(1 << 30)
	recovery.Sleep = func(_ context.Context, duration time.Duration) error {
		onSleep(duration)
		sim.runFor(duration)
		return nil
	}
	err := recovery.DetachSites(context.Background())
	if err == nil {
		err = recovery.RepairNames(context.Background(), new(pb.Credentials))
	}
	if err != nil {
		sim.reportViolation("the recovery failed: %v", err)
	}
	sim.delaysTransfers = false
	sim.finishRecovery(before)
	sim.checkDetachment()
	return recovery.GetReport()
}

// The epoch of the directory differs between the last two readings of its dangling entry.
func TestRepairFreesNameInDirectoryThatMovesDuringRecheck(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		started.mounts[0].runTask(func() { started.mounts[0].moveFragments(3, started.sourceFile) })
		sim.waitForSettlement()
		sim.destroySite(sim.getSite(3))
		report := sim.repairWithHook(func(duration time.Duration) {
			if duration >= time.Second && sim.findOwner(started.source) == 1 {
				mover := sim.startMount(1, largeCacheBytes)
				mover.runTask(func() { mover.moveFragments(2, started.source) })
				mover.crashProcess()
			}
		})
		if owner := sim.findOwner(started.source); owner != 2 || !slices.Equal(report.Lost, []string{"/source/a"}) {
			sim.reportViolation("site %d owns the directory and %q is lost, expected site 2 and /source/a", owner, report.Lost)
		}
	})
}

// One end of a name is lost. The other is in transfer during the detachment and the first scan.
func TestRepairWaitsForFragmentInTransfer(t *testing.T) {
	for name, isDirectoryLost := range map[string]bool{"lost file": false, "lost directory": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(sim *simulation) {
				started := newFixture(sim)
				mover, lost, moving := started.mounts[0], started.sourceFile, started.source
				if isDirectoryLost {
					lost, moving = moving, lost
				}
				mover.runTask(func() { mover.moveFragments(3, lost) })
				sim.waitForSettlement()
				sim.delaysTransfers = true
				sim.network.isDropped = func(message *pb.Message) bool { return message.GetDeliver() != nil }
				mover.runTask(func() { mover.requestMove([]uint64{moving}, 2, false) })
				sim.waitUntil("site 1 has released the fragment", time.Minute, func() bool { return !sim.getSite(1).getGroup(moving).view.IsOwned(moving) })
				sim.destroySite(sim.getSite(3))
				sim.repairWithHook(func(duration time.Duration) {
					sim.delaysTransfers = sim.delaysTransfers && duration < time.Second
				})
				if sim.model.isLinked(started.sourceFile) != isDirectoryLost {
					sim.reportViolation("isLinked of the file is %t, expected %t", !isDirectoryLost, isDirectoryLost)
				}
			})
		})
	}
}

// Site 1 has lent a directory and its files to site 2, and has kept the extents. The report must name each loss.
func TestSiteLossDuringLoan(t *testing.T) {
	for name, expected := range map[string]struct {
		lostSite         uint32
		lost, incomplete []string
	}{
		"lender":   {lostSite: 1, incomplete: []string{"/source/a"}},
		"borrower": {lostSite: 2},
	} {
		t.Run(name, func(t *testing.T) {
			runPlacementScenario(t, func(fixture *placementFixture) {
				fixture.borrowAll()
				fixture.destroySite(fixture.getSite(expected.lostSite))
				report := fixture.repairWithHook(func(time.Duration) {})
				if !slices.Equal(report.Lost, expected.lost) || !slices.Equal(report.Incomplete, expected.incomplete) {
					fixture.reportViolation("the report is %+v, expected %+v", report, expected)
				}
				fixture.runFor(time.Minute)
				for id, inode := range fixture.listStored() {
					if inode.LastMove.GetIsLoan() {
						fixture.reportViolation("%s is still on loan from the lost site", fragment.Format(id))
					}
				}
			})
		})
	}
}

// Site 1 never got the acknowledgement of a loan, so it reclaims the file. The borrower may have freed its extent.
func TestReclaimedFileIsIncompleteOnlyIfItsExtentWasFreed(t *testing.T) {
	for name, isFreed := range map[string]bool{"stored": false, "freed": true} {
		t.Run(name, func(t *testing.T) {
			runPlacementScenario(t, func(fixture *placementFixture) {
				file := fixture.files[0]
				fixture.network.isDropped = func(message *pb.Message) bool {
					return message.To.Site == 1 && (message.GetReply().GetReleaseWindow() != 0 || len(message.GetReply().GetMoves()) > 0)
				}
				fixture.lendFragments(file)
				extent := fixture.getSite(2).getGroup(file).view.GetInode(file).Slices[0].Extent
				far := fixture.startMount(2, largeCacheBytes)
				far.runTask(func() { far.setLock(file, pb.LockType_LOCK_TYPE_SHARED) }) // The lock keeps the file from returning.
				var expected []string
				if isFreed {
					expected = []string{"/source/a"}
					far.runTask(func() { far.setAttributes(file, &pb.SetAttributes{Size: new(uint64)}) })
					fixture.waitUntil("site 1 has freed the extent", time.Minute, func() bool { return fixture.extents.getReplica(1, extent) == nil })
				}
				fixture.destroySite(fixture.getSite(2))
				report := fixture.repairWithHook(func(time.Duration) {})
				if !slices.Contains(report.Reclaimed, "/source/a") || !slices.Equal(report.Incomplete, expected) {
					fixture.reportViolation("the report is %+v, expected /source/a reclaimed and %q incomplete", report, expected)
				}
			})
		})
	}
}
