package test

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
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
