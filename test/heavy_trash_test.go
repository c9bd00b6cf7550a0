//go:build heavy

package test

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// The versions are in the shards' databases, and total twice the size of a disk.
func TestHeavyTrashOfSmallFilesYieldsItsSpace(t *testing.T) {
	const fileLength, writerCount = 60 << 10, 8
	cluster := newClusterForSmallDisks(t)
	for _, node := range firstSiteNodes {
		attachSmallDisk(t, cluster, node)
	}
	cluster.StartProcesses(buildTrashTopology(1))
	var writers errgroup.Group
	for writer := range writerCount {
		writers.Go(func() error {
			directory, content := cluster.GetPath("vancouver-1", fmt.Sprint(writer)), generateContent(uint64(writer), fileLength)
			err := os.Mkdir(directory, 0o755)
			for version := 0; version < 2*smallDiskMiB<<20/fileLength/writerCount && err == nil; version++ {
				err = os.WriteFile(directory+"/file", content, 0o644)
				cluster.ResetHangTimeout()
			}
			return err
		})
	}
	harness.RequireNoError(t, writers.Wait())
	if len(listTrash(t, cluster.GetPath("vancouver-1"))) == 0 {
		t.Error("the trash is empty, expected the latest versions")
	}
}
