package test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// TestFileTimesFollowClockJumps shows that the simulator's jumps reach running nodes and mounts.
func TestFileTimesFollowClockJumps(t *testing.T) {
	cluster := harness.StartCluster(t, sim.NewTopology(1))
	requireOffset := func(path string, offset time.Duration) {
		t.Helper()
		info, err := os.Stat(path)
		harness.RequireNoError(t, err)
		if actual := time.Until(info.ModTime()).Round(time.Hour); actual != offset {
			t.Fatalf("the modification time of %s is %s from now, expected %s", path, actual, offset)
		}
	}
	for _, offset := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
		cluster.RunSimCommand("mount", "set-clock", "vancouver-1", "--offset", offset.String())
		for number := 1; number <= 3; number++ {
			cluster.RunSimCommand("node", "set-clock", fmt.Sprintf("vancouver-%d", number), "--offset", (2 * offset).String())
		}
		file, directory := cluster.GetPath("vancouver-1", "file"), cluster.GetPath("vancouver-1", offset.String())
		harness.RequireNoError(t, os.WriteFile(file, []byte("saved"), 0o644))
		harness.RequireNoError(t, os.Mkdir(directory, 0o755))
		requireOffset(file, offset)
		requireOffset(directory, 2*offset)
	}
}
