package test

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// checkCoherence writes through one mount and checks through another until ctx or duration ends.
func checkCoherence(ctx context.Context, writerPath, readerPath string, threadCount int, duration time.Duration) error {
	workload := buildWorkload(shotbench.Coherence, writerPath, readerPath)
	workload.KeepOpen, workload.ThreadCount, workload.Duration = true, threadCount, duration
	if result, err := shotbench.Run(ctx, workload); err != nil || result.Operations == 0 {
		return fmt.Errorf("from %s to %s: got %+v and error %v", writerPath, readerPath, result, err) //nolint:errorlint // err may be nil.
	}
	return nil
}

func TestNothingIsStaleBetweenAnyTwoMounts(t *testing.T) {
	topology := sim.NewTopology(sim.DefaultSiteCount)
	topology.Sites[1].MountCount = new(uint32(2))
	cluster := harness.StartCluster(t, topology)
	var paths []string
	for _, site := range cluster.ReadStatus().Sites {
		for _, mount := range site.Mounts {
			paths = append(paths, mount.Path)
		}
	}
	var group errgroup.Group
	for _, writerPath := range paths {
		for _, readerPath := range paths {
			if writerPath != readerPath {
				group.Go(func() error { return checkCoherence(t.Context(), writerPath, readerPath, 1, 8*time.Second) })
			}
		}
	}
	harness.RequireNoError(t, group.Wait())
}

func TestNothingIsStaleDuringMoves(t *testing.T) {
	cluster := harness.StartCluster(t, sim.NewTopology(3))
	vancouver, tokyo, london := cluster.GetPath("vancouver-1", "work"), cluster.GetPath("tokyo-1", "work"), cluster.GetPath("london-1", "work")
	harness.RequireNoError(t, os.Mkdir(vancouver, 0o755))
	ctx, stopWorkloads := context.WithCancel(t.Context())
	var group errgroup.Group
	defer func() {
		stopWorkloads()
		if err := group.Wait(); err != nil {
			t.Error(err)
		}
	}()
	for _, pair := range [][2]string{{vancouver, tokyo}, {tokyo, london}, {london, vancouver}} {
		group.Go(func() error { return checkCoherence(ctx, pair[0], pair[1], 2, time.Hour) })
	}
	for _, site := range []string{"tokyo", "london", "vancouver", "london", "tokyo"} {
		time.Sleep(2 * time.Second) // The workloads complete rounds between the moves too.
		cluster.RunCommand("move", vancouver, "--to", site, "--wait")
	}
	stopWorkloads()
	if group.Wait() == nil {
		cluster.RequireCleanAudit("london-1")
	}
}
