package extent

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
)

// TestStalledReadsAreMeasured replaces the segments by FIFOs, whose open blocks until they have a writer.
func TestStalledReadsAreMeasured(t *testing.T) {
	t.Parallel()
	var meter diskio.ReadMeter
	site := startCluster(t, 1, func(config *ServiceConfig) { config.ReadMeter = &meter }).sites[1]
	extent, node := site.putExtent(100), site.nodes[1]
	waitUntil(t, "all replicas are stored", func() bool { return site.countReplicas(extent) == 3 })
	paths, err := filepath.Glob(filepath.Join(node.directory, "segments", "*"))
	requireError(t, err, nil)
	for _, path := range paths {
		requireError(t, os.Remove(path), nil)
		requireError(t, syscall.Mkfifo(path, 0o600), nil)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = node.service.Load().useReplica(extent.claim.Extent, newWholeRun(extent.claim.Extent)) // A FIFO has no extent.
	}()
	defer func() {
		for _, path := range paths {
			writer, err := os.OpenFile(path, os.O_RDWR, 0)
			requireError(t, err, nil)
			defer writer.Close()
		}
		<-done
	}()
	meter.TakeDelay()
	waitUntil(t, "the read in progress has lasted for 100 ms", func() bool { return meter.TakeDelay() > 100*time.Millisecond })
}
