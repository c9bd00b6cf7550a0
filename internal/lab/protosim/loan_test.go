package protosim

import (
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// testLoanID is that of placementFixture.borrowAll.
const testLoanID = 7

func (fixture *placementFixture) endLoans(loanID uint64) {
	fixture.far.runTask(func() {
		fixture.far.callShard(&pb.Message{Fragment: fixture.directory, Body: &pb.Message_Move{Move: &pb.Move{LoanId: loanID, EndsLoans: true}}})
	})
}

func (fixture *placementFixture) requireBackupCount(expected int, when string) {
	if count := len(fixture.getSite(1).getGroup(fixture.directory).view.ListLoans(0, 100)); count != expected {
		fixture.reportViolation("%s, the lender has %d backups, expected %d", when, count, expected)
	}
}

func TestLoansReturnWhenTheirRunEnds(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		fixture.borrowAll()
		fixture.endLoans(testLoanID + 1)
		fixture.runFor(6 * time.Second)
		fixture.requireOwner(2, "after the end of another run")
		fixture.requireBackupCount(1+len(fixture.files), "during the loan")
		fixture.endLoans(testLoanID)
		fixture.runFor(time.Second)
		fixture.requireOwner(1, "a second after the end of the run")
		fixture.requireBackupCount(0, "after the return")
	})
}

func TestChangedFileReturnsToItsExtentsDuringTheRun(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		fixture.borrowAll()
		fixture.far.runTask(func() {
			fixture.far.setAttributes(fixture.files[0], &pb.SetAttributes{Mode: new(uint32(0o600))})
		})
		fixture.runFor(2 * time.Second)
		if changed, unchanged := fixture.findOwner(fixture.files[0]), fixture.findOwner(fixture.files[1]); changed != 1 || unchanged != 2 {
			fixture.reportViolation("sites %d and %d own the changed and the unchanged file, expected 1 and 2", changed, unchanged)
		}
	})
}

func TestBackupOfAKeptOrUnlinkedLoanIsDropped(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		fixture.borrowAll()
		fixture.far.runTask(func() { fixture.far.requestMove(fixture.files[:3], 2, true) })
		fixture.far.runTask(func() { fixture.far.removeEntry(subject{fixture.directory, "8"}) })
		fixture.runFor(10 * time.Second)
		fixture.requireBackupCount(1+len(fixture.files)-4, "after three files were kept and one unlinked")
	})
}

// The fragments are at the borrower, or in its outbox for the lender.
func TestLenderRestoresTheLoansOfALostBorrower(t *testing.T) {
	for name, isReturning := range map[string]bool{"lent": false, "returning": true} {
		t.Run(name, func(t *testing.T) {
			runPlacementScenario(t, func(fixture *placementFixture) {
				fixture.borrowAll()
				if isReturning {
					fixture.network.isDropped = func(message *pb.Message) bool { return message.GetDeliver() != nil }
					fixture.endLoans(testLoanID)
				}
				fixture.runFor(10 * time.Second)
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
