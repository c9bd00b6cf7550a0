package test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestFarmLosesNoSaveInARestartAndWhileClientsVanish(t *testing.T) {
	report := runFailureScenario[bench.FarmReport](t, "farm", "--clients", "17", "--mounts", "1", "--nodes", "3", "--shards", "8",
		"--directories", "20", "--read-rate", "100", "--save-rate", "30", "--duration", "3s", "--stages", "restart,vanish")
	if len(report.Stages) != 2 {
		t.Fatalf("got the stages %+v, expected two", report.Stages)
	}
	for _, stage := range report.Stages {
		if stage.Reads.Succeeded == 0 || stage.Saves.Succeeded == 0 {
			t.Errorf("got %+v, expected reads and saves", stage)
		}
	}
}

func TestJobSavesTheFramesOfVanishedMachinesAndItsReportFindsALostOne(t *testing.T) {
	fixture, program, directory := newRootMountFixture(t), string(harness.Program), t.TempDir()
	fixture.startProcess()
	expectOutput(t, fixture.newShellCommand(0, nil, "mkdir renders; $0 bench launch run --create . --scale 0.01"), true, "")
	record, err := exec.Command(program, "bench", "launch", "job", "--cluster", fixture.clusterPath, "--cert", fixture.certificatePath,
		"--dir", directory, "--machines", "12", "--scale", "0.01", "--frames", "4", "--render-time", "50ms", "--shared-log").Output()
	recordPath := filepath.Join(directory, "record.jsonl")
	harness.RequireNoError(t, errors.Join(err, os.WriteFile(recordPath, record, 0o644)))
	newReportCommand := func() *exec.Cmd {
		return exec.Command(program, "bench", "launch", "report", "--verify", fixture.mountPoint, recordPath)
	}
	expectOutput(t, newReportCommand(), true, "takeover")
	expectOutput(t, newReportCommand(), true, "1 killed, 1 paused and 1 disconnected")
	expectOutput(t, fixture.newShellCommand(0, nil, "ls renders/*.exr | wc -l; rm renders/beauty.3.3.exr"), true, "48")
	expectOutput(t, newReportCommand(), false, "beauty.3.3.exr")
}
