package test

import (
	"context"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// saveDuringFaults saves at both sites of the cluster while injectFaults runs. Every save must succeed.
func saveDuringFaults(t *testing.T, cluster *harness.Cluster, injectFaults func(waitForSaves func())) []*saver {
	ctx, stopSaves := context.WithCancel(t.Context())
	var group errgroup.Group
	defer func() {
		stopSaves()
		harness.RequireNoError(t, group.Wait())
	}()
	var savers []*saver
	for index, mountID := range []string{"vancouver-1", "tokyo-1", "tokyo-1"} {
		s := &saver{id: uint64(index)}
		savers = append(savers, s)
		group.Go(func() error { return s.saveFiles(ctx, cluster.GetPath(mountID)) })
	}
	waitForSaves := func() {
		for _, s := range savers {
			s.waitForSaves(t)
		}
	}
	waitForSaves()
	injectFaults(waitForSaves)
	return savers
}

func verifyAllSaves(t *testing.T, cluster *harness.Cluster, savers []*saver) {
	t.Helper()
	for _, mountID := range []string{"tokyo-1", "vancouver-1"} {
		for _, s := range savers {
			harness.RequireNoError(t, s.verifySaves(cluster.GetPath(mountID)))
		}
	}
	cluster.RequireCleanAudit("tokyo-1")
}

func TestSavesSurviveEachNodeKillAndRestart(t *testing.T) {
	topology := sim.NewTopology(2)
	cluster := harness.StartCluster(t, topology)
	savers := saveDuringFaults(t, cluster, func(waitForSaves func()) {
		for _, site := range cluster.ReadStatus().Sites {
			for _, node := range site.Nodes {
				cluster.RunSimCommand("node", "kill", node.ID)
				waitForSaves()
				cluster.RunSimCommand("node", "start", node.ID)
				waitForSaves()
			}
		}
	})
	verifyAllSaves(t, cluster, savers)

	cluster.RunSimCommand("down")
	cluster.StartProcesses(topology)
	verifyAllSaves(t, cluster, savers)
}

func TestSavesSurviveTheKillOfAllProcesses(t *testing.T) {
	cluster := harness.NewCluster(t)
	cluster.RunSimCommand("up", "--detach", "--sites", "2")
	status := cluster.ReadStatus()
	savers := saveDuringFaults(t, cluster, func(waitForSaves func()) { waitForSaves() })
	harness.RequireNoError(t, syscall.Kill(status.PID, syscall.SIGKILL))

	cluster.RunSimCommand("up", "--detach")
	verifyAllSaves(t, cluster, savers)
}
