package test

import (
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/bench"
	"github.com/guhl-pictures/roamfs/internal/sim/operator"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func getScenarioArguments(cluster *harness.Cluster, command ...string) []string {
	return append(command, "--sites", "3", "--files", "100", "--duration", "500ms", "--dir", string(cluster.Directory))
}

func TestDemo(t *testing.T) {
	cluster := harness.NewCluster(t)
	output := string(cluster.RunCommand(getScenarioArguments(cluster, "demo")...))
	for _, expected := range []string{"tokyo owns every file", "no route to host", `"saved during the cut"`, "0 with two owners, 0 with none"} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
}

func TestBenchHandoverWithBackgroundLoad(t *testing.T) {
	arguments := getScenarioArguments(harness.NewCluster(t), "bench", "handover", "--background")
	report, err := operator.RunJSON[bench.HandoverReport](t.Context(), harness.Program, arguments...)
	harness.RequireNoError(t, err)
	// Physics bounds these figures from below on any machine.
	if report.LinkLimitSeconds <= 0 || report.ColdReadSeconds < report.LinkLimitSeconds ||
		report.WANBytesPerByteRead < 1 || report.OwnershipSeconds < report.ColdReadSeconds {
		t.Errorf("the report is impossible: %+v", report)
	}
	if len(report.Background) != 9 {
		t.Errorf("got %d background workloads, expected 3 at each of 3 sites", len(report.Background))
	}
	for _, workload := range report.Background {
		if workload.Operations == 0 {
			t.Errorf("%s at %s completed no operation", workload.Name, workload.Site)
		}
	}
}
