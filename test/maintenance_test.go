package test

import (
	"os"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/internal/lab/history/nemesis"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// TestPromisesHoldDuringMaintenance checks a history in which each site drains a node, replaces a dead one and has full disks.
// Only two full disks may give ENOSPC.
func TestPromisesHoldDuringMaintenance(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can create a tmpfs")
	}
	faults := nemesis.ListMaintenanceFaultNames()
	report, err := operator.RunJSON[bench.PromisesReport](t.Context(), harness.Program, "bench", "promises", "--dir", string(harness.NewCluster(t).Directory),
		"--clients", "2", "--groups", "1", "--profiles", "general", "--faults", strings.Join(faults, ","))
	harness.RequireNoError(t, err)
	if !report.IsValid || report.Handoffs == 0 || report.ErrorCounts["ENOSPC"] == 0 {
		t.Errorf("got valid=%t after %d handoffs with the errors %v, expected a valid history with handoffs and ENOSPC", report.IsValid, report.Handoffs, report.ErrorCounts)
	}
	for _, name := range faults {
		if report.FaultCounts[name] == 0 {
			t.Errorf("the fault %s was not injected", name)
		}
	}
}
