package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func buildRandomContent(index, length int) []byte {
	content := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8), byte(index >> 16)}).Read(content)
	return content
}

// waitForPlacement returns once the first site has no missing or moving replica, and no rack violation.
func waitForPlacement(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	harness.WaitUntil(t, "the replicas are in place", func() error {
		status, err := operator.RunJSON[admin.Status](t.Context(), harness.Program, "status", cluster.GetPath("vancouver-1"))
		if err != nil {
			return err
		}
		if site := status.Sites[0]; !site.IsReachable || status.UnderReplicatedShards+site.RebalancingShardCount+len(site.RackViolations) > 0 {
			return fmt.Errorf("the status is %+v", site)
		}
		return nil
	})
}

// TestLossOfARackCausesNoError loses the rack of the first nodes, which has the gateway and the root, while another site reads.
func TestLossOfARackCausesNoError(t *testing.T) {
	const writerCount, length = 3, 100_000
	topology := sim.NewTopology(2)
	topology.Sites[0].NodeCount, topology.Sites[0].MountCount, topology.Sites[0].RackCount = new(uint32(9)), new(uint32(2)), 3
	topology.SetRTT(2 * time.Millisecond)
	cluster := harness.StartCluster(t, topology)
	getPath := func(mount string, index int) string {
		return cluster.GetPath(mount, fmt.Sprint("shot-", index), "file")
	}
	cluster.RunCommand("hold", cluster.GetPath("vancouver-1"), "--at", "vancouver")

	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var writers errgroup.Group
	savedIndexes := make([][]int, writerCount)
	for writer := range writerCount {
		writers.Go(func() error {
			for index := writer; ctx.Err() == nil; index += writerCount {
				content := buildRandomContent(index, length)
				err := errors.Join(os.Mkdir(cluster.GetPath("vancouver-1", fmt.Sprint("shot-", index)), 0o755), os.WriteFile(getPath("vancouver-1", index), content, 0o644))
				if err := errors.Join(err, harness.CheckContent(getPath([]string{"vancouver-2", "tokyo-1"}[writer%2], index), content)); err != nil {
					return err
				}
				savedIndexes[writer] = append(savedIndexes[writer], index)
				time.Sleep(20 * time.Millisecond)
			}
			return nil
		})
	}
	changeFirstRack := func(actions ...string) {
		var changes errgroup.Group
		for node := 1; node <= 3; node++ {
			changes.Go(func() error {
				for _, action := range actions {
					if _, err := harness.Program.RunCommand(t.Context(), cluster.GetSimArguments("node", action, sim.FormatProcessID("vancouver", node))...); err != nil {
						return err
					}
				}
				return nil
			})
		}
		harness.RequireNoError(t, changes.Wait())
	}
	time.Sleep(time.Second)
	changeFirstRack("kill")
	time.Sleep(3 * time.Second)
	changeFirstRack("wipe", "start")
	waitForPlacement(t, cluster)
	// A rack that loses its power or its switch closes no connection.
	changeFirstRack("pause")
	time.Sleep(5 * time.Second)
	stopLoad()
	harness.RequireNoError(t, writers.Wait())

	indexes := slices.Concat(savedIndexes...)
	cluster.RunSimCommand("mount", "kill", "vancouver-2")
	cluster.RunSimCommand("mount", "start", "vancouver-2")
	for _, index := range indexes {
		harness.RequireNoError(t, harness.CheckContent(getPath("vancouver-2", index), buildRandomContent(index, length)))
	}
	t.Logf("%d saves", len(indexes))
	// The command dials the paused nodes first.
	privatePath := filepath.Join(string(cluster.Directory), "private")
	status, err := operator.RunJSON[admin.Status](t.Context(), harness.Program, "status", "--cluster", privatePath+"/admin.toml", "--cert", privatePath+"/admin.pem")
	if err != nil || !status.Sites[0].IsReachable || len(status.Sites[0].LeaderlessShards) > 0 {
		t.Errorf("the status is %+v with the error %v, expected a reachable site with all leaders", status, err)
	}
	changeFirstRack("resume")
	waitForPlacement(t, cluster)
	cluster.RequireCleanAudit("vancouver-1")
}

func TestUnequalNodesAreFilledByCapacity(t *testing.T) {
	const length, capacityMiB = 256 << 10, 250
	topology := sim.NewTopology(1)
	topology.Sites[0].CapacitiesMiB = []uint32{50, 50, 50, 200, 200, 200}
	cluster := harness.StartCluster(t, topology)
	savedCount := 0
	for ; ; savedCount++ {
		err := os.WriteFile(cluster.GetPath("vancouver-1", fmt.Sprint(savedCount)), bytes.Repeat([]byte{byte(savedCount)}, length), 0o644)
		if errors.Is(err, syscall.ENOSPC) {
			break
		}
		harness.RequireNoError(t, err)
	}
	percent := 100 * savedCount * length / (capacityMiB << 20)
	t.Logf("the first ENOSPC came at %d%% of the capacity", percent)
	if percent < 85 {
		t.Error("expected at least 85%")
	}
}
