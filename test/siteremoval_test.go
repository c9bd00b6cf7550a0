package test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// requireRefusedRemoval runs "site remove london" without --accept-loss.
func requireRefusedRemoval(t *testing.T, cluster *harness.Cluster, expectedCause string, expectedLines ...string) {
	t.Helper()
	if difference := cmp.Diff(expectedLines, listRefusedLosses(t, cluster, expectedCause)); difference != "" {
		t.Fatalf("the list differs (-expected +actual):\n%s", difference)
	}
}

// listRefusedLosses returns the lines of a removal of london that must fail with expectedCause.
func listRefusedLosses(t *testing.T, cluster *harness.Cluster, expectedCause string) []string {
	t.Helper()
	output, err := runSiteRemove(t, cluster, "london")
	if err == nil || !strings.Contains(err.Error(), expectedCause) {
		t.Fatalf("the removal gave %v, expected %q", err, expectedCause)
	}
	return strings.Split(strings.TrimSpace(string(output)), "\n")
}

func TestRetiredSiteIsRemovedOnlyOnceNothingWouldBeLost(t *testing.T) {
	cluster := startRecoveryCluster(t, 1)
	tokyo := func(path string) string { return cluster.GetPath("tokyo-1", path) }
	harness.RequireNoError(t, os.Mkdir(tokyo("sealed"), 0o755))
	paths := []string{"sealed/frames/large", "work/shot/small", "uncopied/large", "copied/large"}
	writeRecoveryFiles(t, cluster, "london-1", paths...)
	cluster.RunCommand("seal", tokyo("sealed"))
	cluster.RunCommand("seal", cluster.GetPath("london-1", "uncopied"))
	cluster.RunCommand("seal", cluster.GetPath("london-1", "copied"), "--copy-at", "tokyo", "--wait")
	const ownedTree, storedTree = `owned by the site: "/uncopied"`, `has bytes only at the site: "/sealed"`
	requireRefusedRemoval(t, cluster, "still reachable",
		ownedTree, `owned by the site: "/work"`, `owned by the site: "/work/shot"`, `owned by the site: "/work/shot/small"`, storedTree)
	harness.RequireNoError(t, cluster.ControlProcess(sim.KindNode, "london-1", sim.ActionKill))
	requireRefusedRemoval(t, cluster, "--accept-loss", ownedTree, `owned by the site: "/work"`, storedTree)

	cluster.RunSimCommand("node", "start", "london-1")
	harness.WaitUntil(t, "london serves again", func() error { return checkRecoveryFiles(cluster, "tokyo-1", paths...) })
	cluster.RunCommand("move", tokyo("work"), "--to", "tokyo", "--wait")
	for _, tree := range []string{"sealed", "uncopied"} {
		cluster.RunCommand("seal", tokyo(tree), "--copy-at", "tokyo", "--wait")
	}
	cluster.RunSimCommand("site", "destroy", "london")
	if output, err := runSiteRemove(t, cluster, "london"); err != nil || len(output) > 0 {
		t.Fatalf("the removal printed %q and gave %v, expected neither", output, err)
	}
	requireRepair(t, cluster, "tokyo-1", repairOutput{Restored: []string{"/copied", "/uncopied"}})
	harness.RequireNoError(t, checkRecoveryFiles(cluster, "vancouver-1", paths...))
}

func TestRemovalListsAHandoffThatTheSiteHasNotAcknowledged(t *testing.T) {
	cluster := startRecoveryCluster(t, 1)
	writeRecoveryFiles(t, cluster, "tokyo-1", "small")
	cluster.RunSimCommand("link", "london", "tokyo", "--rtt", "1s")
	time.Sleep(5 * time.Second) // The gateways measure the delay, and then need several seconds to notice a failure.
	cluster.RunSimCommand("node", "pause", "london-1")
	cluster.RunCommand("move", cluster.GetPath("tokyo-1", "small"), "--to", "london")
	cluster.RunSimCommand("site", "destroy", "london")
	requireRefusedRemoval(t, cluster, "--accept-loss", `in a handoff or transaction: "/small"`)
}

func TestRepairNamesLostDirectoriesWhoseParentWasLostToo(t *testing.T) {
	cluster := startRecoveryCluster(t, 1)
	writeRecoveryFiles(t, cluster, "london-1", "show/kept/small", "show/returned/shot/small", "show/unknown/small")
	tokyo := func(path string) string { return cluster.GetPath("tokyo-1", path) }
	cluster.RunCommand("quota", "set", cluster.GetPath("london-1", "show"), "--files", "1000")
	cluster.RunCommand("move", tokyo("show/kept"), "--to", "tokyo", "--wait")
	// The first of these leaves a pin on "returned" at tokyo.
	cluster.RunCommand("move", tokyo("show/returned/shot"), "--to", "tokyo", "--wait")
	cluster.RunCommand("move", tokyo("show/returned/shot"), "--to", "london", "--wait")
	cluster.RunSimCommand("site", "destroy", "london")
	requireRefusedRemoval(t, cluster, "--accept-loss", `owned by the site: "/show"`)
	harness.RequireNoError(t, removeSite(t, cluster, "london"))
	requireRepair(t, cluster, "tokyo-1", repairOutput{Lost: []string{"/show/returned"}, Rebuilt: []string{"/show"}})
	requireRepair(t, cluster, "tokyo-1", repairOutput{})
	harness.RequireNoError(t, checkRecoveryFiles(cluster, "vancouver-1", "show/kept/small"))
	harness.WaitUntil(t, "the rebuilt directory has its quota", func() error {
		usage, err := operator.RunJSON[control.TreeUsage](t.Context(), harness.Program, "usage", tokyo("show"))
		if err == nil && usage.Quota == nil {
			err = fmt.Errorf("its usage is %+v, expected a quota", usage)
		}
		return err
	})
}
