package test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestGeneratorReadsTheShotThatAnotherHasSaved(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(1, 1))
	mount := cluster.ReadStatus().Sites[0].Mounts[0]
	runGenerator := func(arguments ...string) []byte {
		return cluster.RunCommand(slices.Concat([]string{
			"bench", "opens", "run", "--cluster", mount.ClusterPath, "--cert", mount.CertificatePath, "--files", "20", "--library-files", "20",
			"--clients", "2", "--rates", "0", "--lookup-rates", "0", "--save-rate", "100", "--duration", "2s", "--move-interval", "1h",
		}, arguments)...)
	}
	runGenerator("--create")
	var writer, reader bench.OpensReport
	harness.RequireNoError(t, json.Unmarshal(runGenerator(), &writer))
	harness.RequireNoError(t, json.Unmarshal(runGenerator("--index", "1", "--shot", "0", "--concurrency", "4"), &reader))
	if classes := writer.Stages[0].Classes; classes["save_shot"].Succeeded == 0 || classes["open_shot"] != nil {
		t.Errorf("the writer has the classes %+v, expected saves and no opens", classes)
	}
	classes := reader.Stages[0].Classes
	if reader.FileCount != 0 || classes["save_shot"] != nil || classes["open_shot"].Succeeded == 0 || classes["lan_round_trip"].Succeeded == 0 {
		t.Errorf("the reader has %d files and the classes %+v, expected no files, no saves, opens and LAN probes", reader.FileCount, classes)
	}
}
