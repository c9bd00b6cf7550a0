package test

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
)

func TestReadersSeeTheFilesOfManyWriters(t *testing.T) {
	report := runFailureScenario[bench.SharedDirectoryReport](t, "shared-directory", "--writers", "20", "--readers", "8", "--duration", "2s")
	if report.CreateRateWithReaders == 0 || report.LocalReads.Succeeded == 0 || report.RemoteReads.Succeeded == 0 {
		t.Errorf("got %+v, expected creates, local reads and remote reads", report)
	}
}

func TestKilledNodeCausesNoError(t *testing.T) {
	if report := runFailureScenario[bench.NodeKillReport](t, "node-kill", "--files", "100", "--duration", "2s"); len(report.Rounds) != 3 {
		t.Errorf("got %d rounds, expected one for each of 3 nodes", len(report.Rounds))
	}
}

func TestOtherWorkContinuesDuringMove(t *testing.T) {
	report := runFailureScenario[bench.InterferenceReport](t, "move-interference", "--files", "100", "--duration", "1s")
	if reads := report.Moving.RemoteReads; reads.Succeeded == 0 || reads.P50Millis < 150 {
		t.Errorf("got %+v, expected reads that cross the link of 150 ms", reads)
	}
}

func TestSaveCostIsMeasured(t *testing.T) {
	report := runFailureScenario[bench.SaveCostReport](t, "save-cost", "--threads", "4", "--duration", "1s")
	if len(report.Phases) != 1 || report.Phases[0].Operations == 0 || report.Phases[0].NodeCPUMillis <= 0 {
		t.Errorf("the phases are %+v, expected one with saves and CPU time", report.Phases)
	}
}
