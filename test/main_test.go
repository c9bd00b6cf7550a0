// Package test holds the end-to-end tests. They use roamfs as its users do: through FUSE mounts and
// commands, on clusters of real processes.
package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

const (
	// shotPath is deep, so that walking it depends on several directories of another site.
	shotPath      = "shows/alpha/sh0420"
	shotSeed      = 1
	shotFileCount = 200
)

// TestMain names the longest tests, longest first, so that none of them runs alone at the end.
func TestMain(m *testing.M) {
	os.Exit(harness.RunTests(m,
		"TestReportedBugsAreAbsent", "TestPromisesHoldUnderEveryFault", "TestCutHandoffsKeepOneOwner", "TestFileSemanticsAcrossSites",
		"TestRollingUpgradeFailsNoCall", "TestCutOffSiteKeepsWorkingOnItsShot", "TestWorkloadsStayWithinTheirCounts", "TestFullDisksRefuseWritesAndRecover"))
}

func buildTopology(siteCount int, mountCount uint32) *sim.Topology {
	topology := sim.NewTopology(siteCount)
	topology.SetMountCount(mountCount)
	return topology
}

// buildWorkload returns a workload that is small enough for two cores.
func buildWorkload(command string, directories ...string) shotbench.Options {
	workload := shotbench.NewOptions(command, directories...)
	workload.Seed, workload.FileCount, workload.ThreadCount, workload.Duration = shotSeed, shotFileCount, 4, 2*time.Second
	return workload
}

func listShotFiles() []string { return shotbench.ListShotFiles(shotSeed, shotFileCount) }

// useShotUntilOwned saves a file in the shot through the site's first mount, and reads the shot until the
// site owns all its files and the directories that contain them.
func useShotUntilOwned(t *testing.T, cluster *harness.Cluster, site string) {
	t.Helper()
	shot := cluster.GetPath(sim.FormatProcessID(site, 1), shotPath)
	saveAndLoad := func() {
		harness.RequireNoError(t, os.WriteFile(filepath.Join(shot, "scene.usda"), nil, 0o644))
		cluster.RunWorkload(buildWorkload(shotbench.Read, shot))
	}
	harness.WaitUntil(t, site+" owns the shot's bytes", func() error {
		saveAndLoad()
		location, err := harness.Program.LocateSubtree(t.Context(), shot)
		harness.RequireNoError(t, err)
		if !location.HasAllBytesAt(site) {
			return fmt.Errorf("where -r reports %+v", location)
		}
		return nil
	})
	pendingPaths := map[string]bool{".": true}
	for _, file := range listShotFiles() {
		pendingPaths[file], pendingPaths[filepath.Dir(file)] = true, true
	}
	harness.WaitUntil(t, site+" owns each file and its directory", func() error {
		saveAndLoad()
		for path := range pendingPaths {
			if err := cluster.CheckOwner(filepath.Join(shot, path), site); err != nil {
				return err
			}
			delete(pendingPaths, path)
		}
		return nil
	})
}
