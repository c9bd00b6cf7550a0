package test

import (
	"strconv"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// runFailureScenario fails the test if the scenario reports a broken promise.
func runFailureScenario[Report any](t *testing.T, scenario string, arguments ...string) Report {
	t.Helper()
	report, err := operator.RunJSON[Report](t.Context(), harness.Program, append([]string{"bench", scenario}, arguments...)...)
	harness.RequireNoError(t, err)
	return report
}

func TestContendedFilesStayUntilOneSiteStops(t *testing.T) {
	report := runFailureScenario[bench.PingPongReport](t, "ping-pong", "--files", "400", "--rate", "200", "--turns", "0s,2s")
	demand, onAccess := report.Policies[0], report.Policies[1]
	if demand.Settled.HandoffCount != 0 || onAccess.Settled.HandoffCount == 0 || onAccess.Settled.MigrationBytes == 0 {
		t.Errorf("got %+v by demand and %+v on access, expected handoffs only on access", demand.Settled, onAccess.Settled)
	}
	for _, turn := range demand.Turns {
		if turn.TakenFragmentCount < turn.FileCount || turn.SharedFileCount == 0 {
			t.Errorf("got %+v, expected shared files, and a takeover of all files", turn)
		}
		for site, load := range turn.Sites {
			if load.Succeeded == 0 {
				t.Errorf("%s completed no operation with turns of %g s", site, turn.TurnSeconds)
			}
		}
	}
}

func TestStalePointersAreRepairedInBulk(t *testing.T) {
	const fileCount = 2000
	report := runFailureScenario[bench.PointerStormReport](t, "pointer-storm",
		"--pointers", strconv.Itoa(fileCount), "--rate", "100", "--unrelated-rate", "50")
	for moveCount := uint64(1); moveCount <= 3; moveCount++ {
		if staleCount := report.StaleByMoveCount[moveCount]; staleCount < fileCount/4 {
			t.Errorf("%d pointers lacked %d moves, expected at least %d", staleCount, moveCount, fileCount/4)
		}
	}
	if report.LocationMessageCount == 0 || report.LocationMessageCount > fileCount/2 {
		t.Errorf("the repair of %d pointers took %d messages, expected 1 to %d", fileCount, report.LocationMessageCount, fileCount/2)
	}
	if report.Outcomes.Refused == 0 {
		t.Error("no read was refused, so the partition had no effect")
	}
}

func TestCutHandoffsKeepOneOwner(t *testing.T) {
	for _, name := range bench.ListSplitRounds() {
		t.Run(name, func(t *testing.T) {
			round := runFailureScenario[bench.SplitOwnershipReport](t, "split-ownership", "--handoffs", "64", "--rounds", name).Rounds[0]
			if isRelayed := name == "link"; isRelayed != (round.During.Refused == 0) {
				t.Errorf("%d operations were refused, expected refusals exactly if there is no relay", round.During.Refused)
			}
			if name == "released" && round.AuditDuring.InTransfer < round.Steps.Released {
				t.Errorf("fsck found %d fragments in transfer, expected the %d released ones", round.AuditDuring.InTransfer, round.Steps.Released)
			}
		})
	}
}
