package test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestOpeningASceneLooksUpTheMissingNamesOfItsWorkingSet(t *testing.T) {
	const layerCount, missingCount = 40, 1000
	t.Setenv("GOMAXPROCS", "4") // A mount with fewer cores looks up no names.
	topology := buildTopology(1, 3)
	topology.HasMetrics = true
	cluster := harness.StartCluster(t, topology)
	harness.RequireNoError(t, os.MkdirAll(cluster.GetPath("vancouver-1", "shot", "textures"), 0o755))
	for index := range layerCount {
		harness.RequireNoError(t, os.WriteFile(cluster.GetPath("vancouver-1", "shot", fmt.Sprint("layer", index)), []byte("x"), 0o644))
	}
	readLayers := func(mountID string, count int) {
		for index := range count {
			harness.RequireNoError(t, harness.CheckContent(cluster.GetPath(mountID, "shot", fmt.Sprint("layer", index)), []byte("x")))
		}
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readLayers("vancouver-2", layerCount)
	for number := range missingCount {
		if _, err := os.Stat(cluster.GetPath("vancouver-2", "shot", "textures", fmt.Sprintf("tile.%04d.tx", number))); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("stat of tile %d has the error %v, expected ENOENT", number, err)
		}
	}
	time.Sleep(6 * time.Second) // A recording is stored after a pause of 3 s.

	readLayers("vancouver-3", 1)
	harness.WaitUntil(t, "the third mount has looked the names up", func() error {
		metrics, err := cluster.ReadStatus().Sites[0].Mounts[2].ReadMetrics(t.Context())
		if err != nil {
			return err
		}
		count, err := metrics.SumValues("roamfs_mount_fuse_requests_total")
		if err == nil && count < missingCount {
			return fmt.Errorf("it has had %v requests, expected at least %d", count, missingCount)
		}
		return err
	})
}
