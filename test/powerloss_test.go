package test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	topology "github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/test/harness"
)

const powerLossMount, faultyNode = "vancouver-1", "vancouver-3"

// powerLossTest is one site whose nodes are all killed, during saves, at the first healthy status after each fault
// or change of members. One of the nodes then loses its disk. Most shards are idle meanwhile.
type powerLossTest struct {
	*harness.Cluster
	t *testing.T
	// runningNodes are those of the simulation that run at the end of the current round.
	runningNodes []string
	// addedNode, if not nil, is a running node that the simulation does not know.
	addedNode *exec.Cmd
	savers    []*saver
}

func startPowerLossTest(t *testing.T, cluster *harness.Cluster, nodeCount uint32, configure func(*sim.Topology)) *powerLossTest {
	test, layout := &powerLossTest{Cluster: cluster, t: t}, buildTopology(1, 1)
	layout.Sites[0].NodeCount = &nodeCount
	configure(layout)
	cluster.StartProcesses(layout)
	for index := range int(nodeCount) {
		test.runningNodes = append(test.runningNodes, sim.FormatProcessID("vancouver", index+1))
	}
	return test
}

// waitForSaves returns once the saver of the current round has made progress.
func (test *powerLossTest) waitForSaves() { test.savers[len(test.savers)-1].waitForSaves(test.t) }

// runActions runs "sim node" with each of actions for faultyNode, with saves after each.
func (test *powerLossTest) runActions(actions ...string) {
	for _, action := range actions {
		test.RunSimCommand("node", action, faultyNode)
		test.waitForSaves()
	}
}

func (test *powerLossTest) runAdminCommand(arguments ...string) {
	status := test.ReadStatus()
	test.RunCommand(append(arguments, "--cluster", status.AdminClusterPath, "--cert", status.AdminCertificatePath)...)
}

func (test *powerLossTest) waitForNode(name, description string, check func(admin.NodeStatus) bool) {
	waitForSiteStatus(test.t, test.Cluster, "vancouver", name+" "+description, func(site admin.SiteStatus) bool {
		return slices.ContainsFunc(site.Nodes, func(node admin.NodeStatus) bool { return node.Name == name && check(node) })
	})
}

func (test *powerLossTest) startAddedNode(arguments ...string) {
	test.addedNode = exec.CommandContext(test.t.Context(), string(harness.Program), arguments...)
	log, err := os.OpenFile(filepath.Join(test.Directory.GetLogDirectory(), "node-added.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	harness.RequireNoError(test.t, err)
	test.addedNode.Stderr = log
	harness.RequireNoError(test.t, errors.Join(test.addedNode.Start(), log.Close()))
}

func (test *powerLossTest) saveFiles(ctx context.Context, current *saver) {
	root := test.GetPath(powerLossMount)
	err := os.Mkdir(current.getDirectory(root), 0o755)
	for ctx.Err() == nil && err == nil {
		if err = saveFile(current.getFile(root, current.savedCount.Load())); err == nil {
			current.savedCount.Add(1)
		}
	}
	current.failure.Store(&err)
}

func (test *powerLossTest) runRound(name string, inject func()) {
	t := test.t
	t.Log("round:", name)
	test.ResetHangTimeout()
	var group, saves errgroup.Group
	current := &saver{id: uint64(len(test.savers))}
	test.savers = append(test.savers, current)
	saves.Go(func() error { test.saveFiles(t.Context(), current); return nil })
	test.waitForSaves()
	inject()
	waitForSiteStatus(t, test.Cluster, "vancouver", "the site is healthy", isHealthy)
	if failure := current.failure.Load(); failure != nil {
		t.Fatalf("a save failed before the power loss: %v", *failure)
	}

	controlNodes := func(action sim.Action) {
		for _, node := range test.runningNodes {
			group.Go(func() error { return test.ControlProcess(sim.KindNode, node, action) })
		}
		harness.RequireNoError(t, group.Wait())
	}
	if test.addedNode != nil {
		group.Go(test.addedNode.Process.Kill)
	}
	controlNodes(sim.ActionKill)
	test.RunSimCommand("mount", "kill", powerLossMount)
	harness.RequireNoError(t, saves.Wait())
	// The node that was faulty keeps its disk, so the site depends on what it has recovered.
	otherNodes := slices.DeleteFunc(slices.Clone(test.runningNodes), func(node string) bool { return node == faultyNode })
	test.RunSimCommand("node", "wipe", otherNodes[len(test.savers)%len(otherNodes)])
	if test.addedNode != nil {
		_ = test.addedNode.Wait() // It reports the signal.
		test.startAddedNode(test.addedNode.Args[1:]...)
	}
	controlNodes(sim.ActionStart)
	test.RunSimCommand("mount", "start", powerLossMount)
	waitForSiteStatus(t, test.Cluster, "vancouver", "the site is rebuilt", func(site admin.SiteStatus) bool { return isHealthy(site) && isFullyReplicated(site) })
	interruptedPath, _ := current.getFile(test.GetPath(powerLossMount), current.savedCount.Load())
	harness.RequireNoError(t, errors.Join(os.RemoveAll(interruptedPath), os.RemoveAll(interruptedPath+".tmp")))
	harness.RequireNoError(t, current.verifySaves(test.GetPath(powerLossMount)))
}

func (test *powerLossTest) verifyAllRounds() {
	for _, finished := range test.savers {
		harness.RequireNoError(test.t, finished.verifySaves(test.GetPath(powerLossMount)))
	}
	test.RequireCleanAudit(powerLossMount)
}

func TestHealthySiteSurvivesPowerLossAfterEachNodeFault(t *testing.T) {
	test := startPowerLossTest(t, harness.NewCluster(t), 3, func(layout *sim.Topology) { layout.HasLANFaults = true })
	test.runRound("restart", func() { test.runActions("kill", "start") })
	test.runRound("pause", func() { test.runActions("pause", "resume") })
	test.runRound("isolation", func() { test.runActions("isolate", "reconnect") })
	test.runRound("empty disk", func() { test.runActions("kill", "wipe", "start") })
	directory := test.Directory.GetDataDirectory(faultyNode)
	test.runRound("outdated disk", func() {
		test.runActions("kill")
		harness.RequireNoError(t, os.CopyFS(directory+".backup", os.DirFS(directory)))
		test.runActions("start")
		waitForSiteStatus(t, test.Cluster, "vancouver", "the site is healthy", isHealthy)
		test.runActions("kill")
		harness.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".backup", directory)))
		test.runActions("start")
	})
	test.runRound("remedy for a damaged database", func() {
		test.runActions("kill")
		harness.RequireNoError(t, os.RemoveAll(directory+"/raft"))
		test.runActions("start")
	})
	test.runRound("damaged file data", func() {
		paths, _ := filepath.Glob(directory + "/extents/segments/*") // The pattern is valid.
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil && info.Size() > 1<<20 {
				harness.RequireNoError(t, writeAt(openTestFile(t, path, os.O_WRONLY), make([]byte, 512<<10), 256<<10))
			}
		}
		if audit, _ := harness.Program.AuditCluster(t.Context(), test.GetPath(powerLossMount)); audit.Corrupt+audit.UnderReplicated == 0 {
			t.Fatalf("fsck reports %+v, expected damaged replicas", audit)
		}
	})
	for name, slowdown := range map[string]sim.Slowdown{
		"slow disk": {DiskDelay: 400 * time.Millisecond}, "slow network": {NetworkDelay: 300 * time.Millisecond},
		"slow CPU": {StopDuration: 1400 * time.Millisecond, RunDuration: 100 * time.Millisecond},
	} {
		test.runRound(name, func() {
			harness.RequireNoError(t, test.SetSlowdown(faultyNode, slowdown))
			time.Sleep(2 * time.Second)
			test.waitForSaves()
			harness.RequireNoError(t, test.SetSlowdown(faultyNode, sim.Slowdown{}))
		})
	}
	test.verifyAllRounds()
}

func TestHealthySiteSurvivesPowerLossAfterAFullDisk(t *testing.T) {
	cluster := newClusterForSmallDisks(t)
	disk := attachSmallDisk(t, cluster, faultyNode)
	test := startPowerLossTest(t, cluster, 3, func(*sim.Topology) {})
	fillDisk := func(freeBytes int64) {
		harness.RequireNoError(t, disk.FillSpace(freeBytes))
		test.waitForNode(faultyNode, "has no space", func(node admin.NodeStatus) bool { return node.AvailableBytes == 0 })
	}
	test.runRound("only the reserve is free", func() {
		fillDisk(200 << 20)
		test.waitForSaves()
		harness.RequireNoError(t, disk.FreeSpace())
	})
	test.runRound("nothing is free", func() {
		fillDisk(0)
		_ = test.ControlProcess(sim.KindNode, faultyNode, sim.ActionKill) // It may have exited by itself.
		harness.RequireNoError(t, disk.FreeSpace())
		test.runActions("start")
	})
	test.verifyAllRounds()
}

func TestHealthySiteSurvivesPowerLossAfterEachChangeOfMembers(t *testing.T) {
	test := startPowerLossTest(t, harness.NewCluster(t), 4, func(layout *sim.Topology) { layout.ReplacementTimeout.Duration = 10 * time.Second })
	allNodes, otherNodes := test.runningNodes, []string{"vancouver-1", "vancouver-2", "vancouver-4"}
	hasReplicas := func(node admin.NodeStatus) bool { return node.ReplicaCount > 0 }
	test.runRound("drain", func() {
		test.runAdminCommand("node", "drain", faultyNode)
		test.RunSimCommand("node", "kill", faultyNode)
		test.runningNodes = otherNodes
	})
	test.runRound("cancelled drain", func() {
		test.runActions("start")
		test.runAdminCommand("node", "drain", faultyNode, "--cancel")
		test.waitForNode(faultyNode, "has replicas", hasReplicas)
		test.runningNodes = allNodes
	})
	test.runRound("death", func() {
		test.runActions("kill")
		test.waitForNode(faultyNode, "has no replica", func(node admin.NodeStatus) bool { return !hasReplicas(node) })
		test.runningNodes = otherNodes
	})
	test.runRound("removal", func() { test.runAdminCommand("node", "remove", faultyNode) })
	test.runRound("addition", func() {
		const name = "vancouver-5"
		clusterPath := test.ReadStatus().AdminClusterPath
		config, err := topology.Load(clusterPath)
		harness.RequireNoError(t, err)
		// The simulation has reserved this subnet and port.
		sibling, privateDirectory := netip.MustParseAddrPort(config.Sites[0].Nodes[0].Address), filepath.Dir(clusterPath)
		octets, certificatePath := sibling.Addr().As4(), filepath.Join(privateDirectory, name+".pem")
		test.runAdminCommand("node", "add", name, "--site", "vancouver", "--address", fmt.Sprintf("127.%d.%d.200:%d", octets[1], octets[2], sibling.Port()))
		test.RunCommand("cert", "issue", "--role", "node", "--name", name, "--out", certificatePath, "--cluster", clusterPath, "--authority", privateDirectory+"/authority.pem")
		test.startAddedNode("node", "--name", name, "--data", test.Directory.GetDataDirectory(name), "--cluster", clusterPath, "--cert", certificatePath)
		t.Cleanup(func() { _ = test.addedNode.Wait() }) // The end of the test's context kills it.
		test.waitForNode(name, "has replicas", hasReplicas)
	})
	test.verifyAllRounds()
}
