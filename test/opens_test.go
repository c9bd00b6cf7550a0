package test

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
)

func TestOpensAreVerifiedWhileShotsMove(t *testing.T) {
	report := runFailureScenario[bench.OpensReport](t, "opens", "--sites", "2", "--files", "200", "--library-files", "100", "--clients", "5",
		"--rates", "400", "--lookup-rates", "400", "--save-rate", "50", "--duration", "8s", "--move-interval", "100ms", "--readers", "20", "--idle-duration", "100ms")
	stage := report.Stages[0]
	if report.ClientCount != 10 || report.MountCount != 2 || stage.Rate != 800 {
		t.Errorf("got %d clients, %d mounts and %g opens/s, expected the sums of two generators", report.ClientCount, report.MountCount, stage.Rate)
	}
	if len(stage.Classes) != 8 || stage.Moves.Succeeded == 0 || stage.CacheHits == 0 || stage.CacheMisses == 0 {
		t.Errorf("got %+v, expected 8 classes, moves, cache hits and cache misses", stage)
	}
	if stage.MountHits == 0 || stage.MountMisses == 0 {
		t.Errorf("the mounts had %d cache hits and %d misses, expected both", stage.MountHits, stage.MountMisses)
	}
	if nodes := report.LoadUsage.Nodes; report.IdleUsage.Nodes.Count != 6 || nodes.MeanCPUPercent <= 0 || nodes.MaxCPUPercent < nodes.MeanCPUPercent {
		t.Errorf("the nodes used %+v when idle and %+v under load, expected 6 nodes and CPU time", report.IdleUsage.Nodes, nodes)
	}
	if requests := report.NodeRequests; requests == nil || requests.MeanRate <= 0 || requests.MaxRate < requests.MeanRate {
		t.Errorf("the nodes got the requests %+v, expected positive rates", requests)
	}
	for name, record := range stage.Classes {
		if record.Succeeded == 0 || record.Refused != 0 || record.P50Millis > record.P99Millis || record.P99Millis == 0 {
			t.Errorf("%s has %+v, expected only successes and ordered percentiles", name, record.LoadSummary)
		}
	}
	if copyCount := report.Replacement.MaxCopiesPerLink; copyCount < 0.9 || copyCount > 1.5 {
		t.Errorf("%g copies of the replacing file crossed the link, expected 1", copyCount)
	}
}

func TestPromisesHoldUnderLoadAndFaults(t *testing.T) {
	report := runFailureScenario[bench.PeakFaultsReport](t, "peak-faults", "--sites", "2", "--files", "200", "--library-files", "100",
		"--clients", "5", "--rates", "200", "--lookup-rates", "200", "--duration", "17s")
	for _, fault := range []string{"node-kill", "partition", "heal", "node-start"} {
		if report.History.LongestCalls[fault] == 0 {
			t.Errorf("the history has no call around the fault %s: %v", fault, report.History.LongestCalls)
		}
	}
	for index, stage := range report.Load.Stages {
		if name, library := report.StageNames[index], stage.Classes["open_library"]; (library.Refused > 0) != (name == "partition") {
			t.Errorf("stage %s has %+v for the library, expected refusals exactly during the partition", name, library.Outcomes)
		}
	}
}
