package test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func countWANBytes(cluster *harness.Cluster) (byteCount int64) {
	for _, link := range cluster.ReadStatus().Links {
		byteCount += link.BytesAToB + link.BytesBToA
	}
	return byteCount
}

func TestShotFollowsTheSiteThatUsesIt(t *testing.T) {
	topology := sim.NewTopology(sim.DefaultSiteCount)
	cluster := harness.StartCluster(t, topology)
	source, destination := cluster.GetPath("vancouver-1", shotPath), cluster.GetPath("tokyo-1", shotPath)
	written := cluster.RunWorkload(buildWorkload(shotbench.Generate, source))
	harness.RequireNoError(t, cluster.CheckOwner(destination+"/"+listShotFiles()[0], "vancouver"))

	for _, command := range []string{shotbench.Read, shotbench.Hot, shotbench.Save} {
		cluster.RunWorkload(buildWorkload(command, destination))
	}
	if byteCount := countWANBytes(cluster); byteCount < written.Bytes {
		t.Fatalf("the links carried %d bytes, fewer than the shot's %d", byteCount, written.Bytes)
	}
	useShotUntilOwned(t, cluster, "tokyo")
	location, err := harness.Program.LocateFragment(t.Context(), source+"/"+listShotFiles()[0])
	if err != nil || location.Owner != "tokyo" || location.Epoch < 2 || len(location.Replicas) != 3 {
		t.Fatalf("where at vancouver reports %+v and error %v, expected three replicas at tokyo with a raised epoch", location, err)
	}

	// With this round-trip time, an operation that waits for another site is slower than any other.
	const rttMillis = 1500
	for _, site := range slices.DeleteFunc(topology.GetSiteNames(), func(site string) bool { return site == "tokyo" }) {
		cluster.RunSimCommand("link", "tokyo", site, "--rtt", fmt.Sprintf("%dms", rttMillis))
	}
	for _, command := range []string{shotbench.Read, shotbench.Hot, shotbench.Save} {
		if result := cluster.RunWorkload(buildWorkload(command, destination)); result.MaxMillis >= rttMillis {
			t.Errorf("%s after the move waited for the WAN: %+v", command, result)
		}
	}
	// A tenfold jump in latency looks like a cut, so the other sites may be reconnecting.
	for _, site := range slices.DeleteFunc(topology.GetSiteNames(), func(site string) bool { return site == "tokyo" }) {
		cluster.RunSimCommand("link", "tokyo", site, "--rtt", "150ms")
	}
	cluster.RequireCleanAudit("vancouver-1")
	cluster.RunWorkload(buildWorkload(shotbench.Read, source))
}

func TestPrefetchCopiesAndHoldKeepsOwnership(t *testing.T) {
	cluster := harness.StartCluster(t, sim.NewTopology(2))
	source, destination := cluster.GetPath("vancouver-1", shotPath), cluster.GetPath("tokyo-1", shotPath)
	written := cluster.RunWorkload(buildWorkload(shotbench.Generate, source))
	cluster.RunCommand("hold", source, "--at", "vancouver")
	cluster.RunCommand("prefetch", destination, "--wait")

	startBytes := countWANBytes(cluster)
	cluster.RunWorkload(buildWorkload(shotbench.Read, destination))
	if byteCount := countWANBytes(cluster) - startBytes; byteCount > written.Bytes/20 {
		t.Errorf("the read after the prefetch moved %d bytes over the link, for a shot of %d", byteCount, written.Bytes)
	}
	harness.RequireNoError(t, os.WriteFile(destination+"/scene.usda", nil, 0o644))
	sustainedUse := buildWorkload(shotbench.Hot, destination)
	sustainedUse.Duration, sustainedUse.Rate = 6*sustainedUse.Duration, 1000
	cluster.RunWorkload(sustainedUse)
	if location, err := harness.Program.LocateSubtree(t.Context(), destination); err != nil || !location.HasAllBytesAt("vancouver") {
		t.Fatalf("where -r reports %+v and error %v, expected the hold to keep the shot at vancouver", location, err)
	}
	cluster.RunCommand("hold", source, "--clear")
	useShotUntilOwned(t, cluster, "tokyo")
	cluster.RunCommand("status", destination, "--json")
}

func TestUnlinkedOpenFileStaysReadableAtAnotherSite(t *testing.T) {
	cluster := harness.StartCluster(t, sim.NewTopology(2))
	expected := generateContent(1, 3<<20)
	harness.RequireNoError(t, os.WriteFile(cluster.GetPath("vancouver-1", "file"), expected, 0o644))
	file, err := os.Open(cluster.GetPath("tokyo-1", "file"))
	harness.RequireNoError(t, err)
	defer file.Close()
	harness.RequireNoError(t, os.Remove(cluster.GetPath("vancouver-1", "file")))
	actual := make([]byte, len(expected))
	if _, err := file.ReadAt(actual, 0); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("the read after the unlink returned other content, with error %v", err)
	}
}
