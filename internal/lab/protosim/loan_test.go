package protosim

import (
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// lendFragments stops all mounts, and has site 1 log a loan of ids to site 2 as a program of format version 2 did.
// It returns when site 2 has installed them.
func (sim *simulation) lendFragments(ids ...uint64) {
	sim.stopMounts()
	lender, release := sim.getSite(1).getGroup(ids[0]), &pb.Release{DestinationSite: 2}
	for _, id := range ids {
		release.Candidates = append(release.Candidates, &pb.ReleaseCandidate{Fragment: id, Epoch: lender.view.GetHeader(id).Epoch, StartsLoan: true})
	}
	lender.leader.Post(func() {
		lender.leader.raftGroup.Propose(lender.term, state.Encode(&pb.Command{Kind: &pb.Command_Release{Release: release}}), func(any, error) {})
	})
	sim.waitUntil("site 1 has released the loan", time.Minute, func() bool { return !lender.view.IsOwned(ids[0]) })
	crashSite(lender.site)() // The next leader finds the outbox.
	sim.waitUntil("site 2 has installed the loan", time.Minute, func() bool { return sim.findOwner(ids[0]) == 2 })
}

func (fixture *placementFixture) borrowAll() {
	fixture.lendFragments(append([]uint64{fixture.directory}, fixture.files...)...)
	fixture.requireOwner(2, "during the loan")
}

func (fixture *placementFixture) requireBackupCount(expected int, when string) {
	if count := len(fixture.getSite(1).getGroup(fixture.directory).view.ListLoans(0, 100)); count != expected {
		fixture.reportViolation("%s, the lender has %d backups, expected %d", when, count, expected)
	}
}

func TestStoredLoansReturnToTheirExtents(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		fixture.borrowAll()
		fixture.requireExtentSite(2, 1)
		fixture.requireBackupCount(1+len(fixture.files), "during the loan")
		fixture.runFor(7 * time.Second)
		fixture.requireOwner(1, "after the loan")
		fixture.requireExtentSite(1, 1)
		if move := fixture.getSite(1).getGroup(fixture.directory).view.GetInode(fixture.directory).LastMove; move != nil {
			fixture.reportViolation("the loan left the record {%v}", move)
		}
		fixture.requireBackupCount(0, "after the return")
		fixture.extents.runSweeps()
		fixture.checkRecovery()
	})
}

func TestStoredLoanThatIsLockedStaysWithItsExtents(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		fixture.borrowAll()
		user, file := fixture.startMount(2, largeCacheBytes), fixture.files[0]
		user.runTask(func() { user.setLock(file, pb.LockType_LOCK_TYPE_SHARED) })
		fixture.runFor(15 * time.Second)
		fixture.requireExtentSite(2, 2)
		fixture.requireBackupCount(0, "after one file was kept and the others returned")
	})
}

// The fragments are at the borrower, or in its outbox for the lender.
func TestLenderRestoresTheLoansOfALostBorrower(t *testing.T) {
	for name, isReturning := range map[string]bool{"lent": false, "returning": true} {
		t.Run(name, func(t *testing.T) {
			runPlacementScenario(t, func(fixture *placementFixture) {
				fixture.borrowAll()
				if isReturning {
					fixture.network.isDropped = func(message *pb.Message) bool { return message.GetDeliver() != nil && message.To.Site == 1 }
					fixture.runFor(10 * time.Second)
				}
				fixture.destroySite(fixture.getSite(2))
				report := fixture.repairWithHook(func(time.Duration) {})
				if len(report.Lost)+len(report.Incomplete)+len(report.Relinked) > 0 || len(report.Reclaimed) != 1+len(fixture.files) || !slices.Contains(report.Reclaimed, "/source/a") {
					fixture.reportViolation("the report is %+v, expected only the directory and its files, as reclaimed", report)
				}
				for _, file := range fixture.files {
					if !fixture.model.isLinked(file) {
						fixture.reportViolation("%s has no name", fragment.Format(file))
					}
				}
				fixture.requireExtentSite(1, 1)
				fixture.requireBackupCount(0, "after the repair")
			})
		})
	}
}
