package test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// The lock keeps the move unfinished until its source has been cut off and restarted.
func TestAcceptedMoveIsShownAndSurvivesRestart(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	shot := cluster.GetPath("vancouver-1", "shot")
	harness.RequireNoError(t, errors.Join(os.Mkdir(shot, 0o755), os.WriteFile(shot+"/locked", []byte("content"), 0o644)))
	locked := openTestFile(t, shot+"/locked", os.O_RDONLY)
	harness.RequireNoError(t, syscall.Flock(int(locked.Fd()), syscall.LOCK_EX))
	cluster.RunCommand("move", shot, "--to", "tokyo")
	harness.WaitUntil(t, "only the locked file remains", func() error {
		if output := string(cluster.RunCommand("where", "-r", shot)); !strings.Contains(output, "still moving to tokyo: 1 fragment\n") {
			return fmt.Errorf("where -r printed %q", output)
		}
		return nil
	})
	cluster.RunSimCommand("partition", "tokyo", "vancouver")
	harness.RequireNoError(t, syscall.Flock(int(locked.Fd()), syscall.LOCK_UN))
	for _, action := range []string{"kill", "start"} {
		for _, node := range []string{"vancouver-1", "vancouver-2", "vancouver-3"} {
			cluster.RunSimCommand("node", action, node)
		}
	}
	cluster.RunSimCommand("heal")
	harness.WaitUntil(t, "the file has moved", func() error { return cluster.CheckOwner(cluster.GetPath("tokyo-1", "shot/locked"), "tokyo") })
	harness.RequireNoError(t, harness.CheckContent(cluster.GetPath("tokyo-1", "shot/locked"), []byte("content")))
}
