package test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/simhook/simhooktest"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestOpeningASceneLooksUpTheMissingNamesOfItsWorkingSet(t *testing.T) {
	const layerCount, missingCount = 40, 1000
	t.Setenv("GOMAXPROCS", "4") // A mount with fewer cores looks up no names.
	simhooktest.SetRunnableCount(t, simhooktest.IdleMachine)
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
		if count := readRequestCount(t, cluster, 2); count < missingCount {
			return fmt.Errorf("it has had %v requests, expected at least %d", count, missingCount)
		}
		return nil
	})
}

func TestRepeatedVisitsFetchTheNextAttributesInAdvance(t *testing.T) {
	const fileCount, visitedCount, minRequestCount = 100, 6, 15
	t.Setenv("GOMAXPROCS", "4")
	simhooktest.SetRunnableCount(t, simhooktest.IdleMachine)
	topology := buildTopology(1, 2)
	topology.HasMetrics = true
	cluster := harness.StartCluster(t, topology)
	for index := range fileCount {
		harness.RequireNoError(t, os.WriteFile(cluster.GetPath("vancouver-1", fmt.Sprint("file", index)), nil, 0o644))
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	statFiles := func(count int) (requestCount float64) {
		time.Sleep(time.Second) // The kernel's attributes expire.
		initialCount := readRequestCount(t, cluster, 1)
		for index := range count {
			_, err := os.Stat(cluster.GetPath("vancouver-2", fmt.Sprint("file", index)))
			harness.RequireNoError(t, err)
		}
		time.Sleep(200 * time.Millisecond)
		return readRequestCount(t, cluster, 1) - initialCount
	}
	time.Sleep(2 * time.Second) // A directory that has just changed gives no timeouts, and its visits do not count.
	harness.WaitUntil(t, "a visit of the first files fetches their successors", func() error {
		statFiles(fileCount)
		if count := statFiles(visitedCount); count < minRequestCount {
			return fmt.Errorf("%d calls of stat caused %v requests, expected at least %d", visitedCount, count, minRequestCount)
		}
		return nil
	})
}

// readRequestCount returns the number of FUSE requests of a mount of the first site.
func readRequestCount(t *testing.T, cluster *harness.Cluster, mountIndex int) float64 {
	metrics, err := cluster.ReadStatus().Sites[0].Mounts[mountIndex].ReadMetrics(t.Context())
	harness.RequireNoError(t, err)
	count, err := metrics.SumValues("roamfs_mount_fuse_requests_total")
	harness.RequireNoError(t, err)
	return count
}
