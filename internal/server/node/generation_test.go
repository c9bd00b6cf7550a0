package node_test

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/node"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// startRestorableCluster returns a cluster whose nodes start in the generation that missedGenerations has for their name, if any.
func startRestorableCluster(t *testing.T, options testcluster.Options) (c *testcluster.Cluster, missedGenerations map[string]string) {
	missedGenerations = map[string]string{}
	options.ConfigureNode = func(_ uint32, config *node.Config) {
		if generation, hasMissed := missedGenerations[config.Name]; hasMissed {
			config.Cluster.Generation = generation
		}
	}
	return testcluster.Start(t, options), missedGenerations
}

func TestBackupOfAllSitesServesOnlyInANewGeneration(t *testing.T) {
	t.Parallel()
	c, numbers := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 1}), []uint32{1, 2, 3, 4, 5, 6}
	files := newTestMount(c, 1).saveFiles(t, 3)
	stopNodes(t, c, copyToBackup, numbers...)
	startNodes(c, numbers...)
	c.WaitUntilHealthy()
	oldAdmin, oldMount := c.Admin, dialSite(t, c, 1)
	requireNoError(t, oldMount.WriteFile(t.Context(), "/abandoned", nil, 0o644))
	time.Sleep(2 * time.Second) // Each node stores its witness file.
	stopNodes(t, c, func(path string) error { return errors.Join(restoreBackup(path), copyToBackup(path)) }, numbers...)
	startNodes(c, numbers...)
	requireSuspension(t, c, "roamfs generation begin", 3*time.Second)

	stopNodes(t, c, keepDisk, numbers...)
	c.BeginGeneration(numbers...)
	startNodes(c, numbers...)
	newTestMount(c, 2).verifyFiles(t, files)
	c.WaitUntilHealthy()
	if _, err := oldAdmin.GetSiteMap(t.Context(), 1); err == nil || !strings.Contains(err.Error(), transport.ErrGenerationMismatch.Error()) {
		t.Errorf("a command of the previous generation has error %v, expected %v", err, transport.ErrGenerationMismatch)
	}
	if err := oldMount.Mkdir(t.Context(), "/directory", 0o755); !errors.Is(err, syscall.EHOSTUNREACH) {
		t.Errorf("a mount of the previous generation has error %v, expected EHOSTUNREACH", err)
	}

	// A second restore that only joins the generation which has served is not declared.
	stopNodes(t, c, restoreBackup, numbers...)
	config := c.GetConfig(0)
	for _, number := range numbers {
		directory, err := node.OpenRestoredDirectory(c.GetDataDirectory(number), config, false)
		requireNoError(t, err)
		requireNoError(t, errors.Join(directory.SetGeneration(config.Generation), directory.Close()))
	}
	startNodes(c, numbers...)
	requireSuspension(t, c, "roamfs generation begin", 3*time.Second)
}

func TestDirectoryOfAnotherGenerationIsRefused(t *testing.T) {
	t.Parallel()
	var config node.Config
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 1, ConfigureNode: func(_ uint32, started *node.Config) { config = *started }})
	c.StopNode(1)
	config.Cluster.Generation, config.Listener = strings.Repeat("a", cluster.GenerationLength), nil
	started, err := node.Start(config)
	if err == nil {
		err = started.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "empty it if it has missed that restore") {
		t.Errorf("error is %v, expected a refusal of the directory's generation", err)
	}
}

// Nodes 4 and 5 are a majority of their own site map, which has removed nodes 1 and 2.
func TestMajorityThatMissedARestoreDisturbsNobody(t *testing.T) {
	t.Parallel()
	c, missedGenerations := startRestorableCluster(t, testcluster.Options{NodesPerSite: 5, ShardCount: 1})
	stopNodes(t, c, copyToBackup, 1, 2, 3, 4, 5)
	startNodes(c, 1, 2, 3, 4, 5)
	c.WaitUntilHealthy()
	for number := uint32(1); number <= 2; number++ {
		requireNoError(t, errors.Join(c.Admin.DrainNode(t.Context(), 1, number, func(int) {}), c.Admin.RemoveNode(t.Context(), 1, number)))
		_ = c.WaitForNodeExit(number) // It reports its removal.
	}
	stopNodes(t, c, keepDisk, 3, 4, 5)
	stopNodes(t, c, restoreBackup, 1, 2, 3)
	c.BeginGeneration(1, 2, 3)
	missedGenerations["site1-4"], missedGenerations["site1-5"] = "", ""
	startNodes(c, 4, 5, 1, 2, 3)
	requireNoError(t, c.Admin.AcceptDisks(t.Context(), 1))
	files := newTestMount(c, 1).saveFiles(t, 3)
	stopNodes(t, c, keepDisk, 1, 2, 3)
	startNodes(c, 1, 2)
	files = append(files, newTestMount(c, 1).saveFiles(t, 3)...)

	stopNodes(t, c, os.RemoveAll, 4, 5)
	clear(missedGenerations)
	startNodes(c, 3, 4, 5)
	c.WaitUntilHealthy()
	if removedNodes := c.Admin.GetSiteStatus(t.Context(), 1).Map.RemovedNodes; len(removedNodes) > 0 {
		t.Errorf("the restored site has removed the nodes %v", removedNodes)
	}
	newTestMount(c, 1).verifyFiles(t, files)
}
