package test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestCutOffSiteKeepsWorkingOnItsShot(t *testing.T) {
	for name, transferShot := range map[string]func(*testing.T, *harness.Cluster){
		"after sustained use": func(t *testing.T, cluster *harness.Cluster) { useShotUntilOwned(t, cluster, "tokyo") },
		"after move": func(_ *testing.T, cluster *harness.Cluster) {
			cluster.RunCommand("move", cluster.GetPath("vancouver-1", shotPath), "--to", "tokyo", "--wait")
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := harness.StartCluster(t, buildTopology(3, 2))
			cluster.RunWorkload(buildWorkload(shotbench.Generate, cluster.GetPath("vancouver-1", shotPath)))
			transferShot(t, cluster)
			harness.RequireNoError(t, cluster.CheckOwner(cluster.GetPath("tokyo-1"), "vancouver"))
			checkCutAndHeal(t, cluster)
		})
	}
}

func TestPinnedDirectoryGivesNoStaleXattr(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	owned, pinned := cluster.GetPath("vancouver-1", "show"), cluster.GetPath("tokyo-1", "show")
	harness.RequireNoError(t, os.MkdirAll(owned+"/shot", 0o755))
	harness.RequireNoError(t, syscall.Setxattr(owned, "user.state", []byte("old"), 0))
	cluster.RunCommand("move", owned+"/shot", "--to", "tokyo", "--wait")
	harness.RequireNoError(t, syscall.Setxattr(owned, "user.state", []byte("new"), 0))
	cluster.RunSimCommand("partition", "tokyo", "vancouver")

	_, err := os.Stat(pinned + "/shot")
	harness.RequireNoError(t, err)
	value := make([]byte, 3)
	if _, err := syscall.Getxattr(pinned, "user.state", value); !errors.Is(err, syscall.EHOSTUNREACH) {
		t.Errorf("getxattr in the cut returned %q and error %v, expected EHOSTUNREACH", value, err)
	}
}

// checkCutAndHeal expects that tokyo owns the shot and that the mount tokyo-2 has not accessed it.
func checkCutAndHeal(t *testing.T, cluster *harness.Cluster) {
	files := listShotFiles()
	getScenePath := func(mountID string) string { return cluster.GetPath(mountID, shotPath, files[0]) }
	_, err := os.ReadFile(getScenePath("vancouver-1")) // vancouver now caches what will become stale.
	harness.RequireNoError(t, err)
	cluster.RunSimCommand("partition", "tokyo", "vancouver,london")

	cluster.RunWorkload(buildWorkload(shotbench.Read, cluster.GetPath("tokyo-2", shotPath)))
	expected := generateContent(2, 200<<10)
	harness.RequireNoError(t, saveFile(getScenePath("tokyo-2"), expected))
	for operation, call := range map[string]func() error{
		"read":  func() error { _, err := os.ReadFile(getScenePath("vancouver-1")); return err },
		"stat":  func() error { _, err := os.Stat(getScenePath("london-1")); return err },
		"write": func() error { return os.WriteFile(getScenePath("vancouver-2"), []byte("divergent"), 0o644) },
	} {
		if err := call(); !errors.Is(err, syscall.EHOSTUNREACH) {
			t.Errorf("%s on the other side of the cut: got error %v, expected EHOSTUNREACH", operation, err)
		}
	}
	// All leases from before the cut have now expired, on both sides.
	cluster.RunWorkload(buildWorkload(shotbench.Save, cluster.GetPath("tokyo-2", shotPath)))
	harness.RequireNoError(t, harness.CheckContent(getScenePath("tokyo-1"), expected))
	harness.RequireNoError(t, saveFile(cluster.GetPath("london-1", "elsewhere"), expected))

	cluster.RunSimCommand("heal")
	for _, mountID := range []string{"vancouver-1", "vancouver-2", "london-1", "tokyo-1"} {
		requireContentAfterHeal(t, getScenePath(mountID), expected)
		requireContentAfterHeal(t, cluster.GetPath(mountID, "elsewhere"), expected)
	}
	cluster.RequireCleanAudit("vancouver-1")
}

// requireContentAfterHeal allows refusals until the sites have reconnected, but no other result.
func requireContentAfterHeal(t *testing.T, path string, expected []byte) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("%s is reachable", path), func() error {
		err := harness.CheckContent(path, expected)
		if !errors.Is(err, syscall.EHOSTUNREACH) {
			harness.RequireNoError(t, err)
		}
		return err
	})
}

func TestThirdSiteRelaysWhenOneLinkIsDown(t *testing.T) {
	cluster := harness.StartCluster(t, sim.NewTopology(3))
	expected := generateContent(3, 5<<20)
	cluster.RunSimCommand("link", "vancouver", "tokyo", "--down")
	harness.RequireNoError(t, saveFile(cluster.GetPath("vancouver-1", "file"), expected))
	harness.RequireNoError(t, harness.CheckContent(cluster.GetPath("tokyo-1", "file"), expected))
	if link := cluster.ReadStatus().Links[0]; link.BytesAToB >= int64(len(expected)) {
		t.Fatalf("the file crossed the link that is down: %+v", link)
	}
}
