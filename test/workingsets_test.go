package test

import (
	"fmt"
	"maps"
	"os/exec"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// No guess leads from one subtree of the root to another, so only the working set can bring the assets.
func TestOpeningSceneFetchesWhatItsLoadUsedAtAnotherSite(t *testing.T) {
	topology := sim.NewTopology(2)
	topology.SetMountCount(2)
	cluster := harness.StartCluster(t, topology)
	const scenePath = "shot/0/file 0"
	shot := writeLibrary(t, cluster, "shot", 1, 1000)
	assets := writeLibrary(t, cluster, "assets", 24, 30_000, 300_000)
	load := exec.CommandContext(t.Context(), "cat", cluster.GetPath("vancouver-2", scenePath))
	for path := range maps.Keys(assets) {
		load.Args = append(load.Args, cluster.GetPath("vancouver-2", path))
	}
	harness.RequireNoError(t, load.Run())

	startBytes := countWANBytes(cluster)
	harness.WaitUntil(t, "the assets have crossed the link", func() error {
		// A set is stored after a pause of 3 s. It is asked for at a miss that follows such a pause.
		shot.changeFile(t, cluster, scenePath)
		time.Sleep(4 * time.Second)
		harness.RequireNoError(t, shot.visitFiles(cluster, "tokyo-1", harness.CheckContent))
		time.Sleep(time.Second)
		if byteCount := countWANBytes(cluster) - startBytes; byteCount < assets.countBytes() {
			return fmt.Errorf("the link has carried %d bytes, and the assets have %d", byteCount, assets.countBytes())
		}
		return nil
	})
	assets.requireCached(t, cluster, "tokyo-2")
}
