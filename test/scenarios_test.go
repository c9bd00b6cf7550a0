package test

import (
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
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

// runSuite runs "bench SUITE CASE..." on a short link and returns the results.
func runSuite(t *testing.T, scale string, suiteAndCases ...string) []bench.SuiteResult {
	t.Helper()
	arguments := append(append([]string{"bench"}, suiteAndCases...), "--sites", "2", "--rtt", "4ms", "--scale", scale,
		"--dir", string(harness.NewCluster(t).Directory))
	report, err := operator.RunJSON[bench.SuiteReport](t.Context(), harness.Program, arguments...)
	harness.RequireNoError(t, err)
	return report.Results
}

func TestBenchShapesReadAcrossTheLink(t *testing.T) {
	results := runSuite(t, "0.01", "shapes", "scatter", "huge", "mmap", "published")
	for _, result := range results {
		if result.Bytes == 0 || result.WANBytes < result.Bytes {
			t.Errorf("a cold read reports %+v", result)
		}
	}
	if len(results) != 4 {
		t.Errorf("got %d results, expected 4", len(results))
	}
}

func TestBenchToolsRunAtBothSites(t *testing.T) {
	if results := runSuite(t, "0.0005", "tools", "git", "cp", "move", "rm", "chmod", "rm-read", "tiles"); len(results) != 14 {
		t.Errorf("got results %+v, expected each program at both sites", results)
	}
}

func TestBenchTakeoverMovesEachShotAndNoOther(t *testing.T) {
	report := runFailureScenario[bench.Verdicts](t, "takeover", "link", "rsync", "rm", "import", "--sites", "2", "--scale", "0.02", "--rtt", "60ms")
	if len(report.Requirements) != 6 {
		t.Errorf("got %+v, expected one target for each of 3 tools and 3 imports", report.Requirements)
	}
}
