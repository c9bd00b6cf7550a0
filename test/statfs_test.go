package test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestStatfsCountsSmallFilesAndInodes(t *testing.T) {
	const fileCount, fileSize, maxInodeBytes = 100, 16 << 10, 512
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	checkUsage := func(mountID string, inodeCount, byteCount uint64) error {
		var status unix.Statfs_t
		err := unix.Statfs(cluster.GetPath(mountID), &status)
		blockSize := uint64(status.Frsize)
		usedInodes, usedBytes := status.Files-status.Ffree, (status.Blocks-status.Bfree)*blockSize
		if err != nil || usedInodes != inodeCount || usedBytes < byteCount || usedBytes > byteCount+inodeCount*maxInodeBytes+blockSize {
			return errors.Join(err, fmt.Errorf("%s uses %d inodes and %d bytes, expected %d and about %d", mountID, usedInodes, usedBytes, inodeCount, byteCount))
		}
		return nil
	}
	for _, directory := range []string{"kept", "moved"} {
		harness.RequireNoError(t, os.Mkdir(cluster.GetPath("vancouver-1", directory), 0o755))
		for index := range fileCount {
			path := cluster.GetPath("vancouver-1", directory, fmt.Sprint(index))
			harness.RequireNoError(t, errors.Join(os.WriteFile(path, make([]byte, 2*fileSize), 0o644), os.Truncate(path, fileSize)))
		}
	}
	// This node counts the files from its disk, and the later changes from its commands.
	cluster.RunSimCommand("node", "kill", "vancouver-2")
	cluster.RunSimCommand("node", "start", "vancouver-2")
	cluster.RunCommand("move", cluster.GetPath("vancouver-1", "moved"), "--to", "tokyo", "--wait")
	harness.WaitUntil(t, "statfs has the files of each site", func() error {
		return errors.Join(checkUsage("vancouver-1", fileCount+2, fileCount*fileSize), checkUsage("tokyo-1", fileCount+1, fileCount*fileSize))
	})
}
