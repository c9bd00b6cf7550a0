package test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// entryChange changes whether path exists. source is a file beside it that no other call uses.
type entryChange struct {
	isRemoval bool
	apply     func(source, path string) error
}

var entryChanges = map[string]entryChange{
	"create":  {apply: func(_, path string) error { return os.WriteFile(path, []byte("frame"), 0o644) }},
	"mkdir":   {apply: func(_, path string) error { return os.Mkdir(path, 0o755) }},
	"link":    {apply: os.Link},
	"symlink": {apply: os.Symlink},
	"rename":  {apply: os.Rename},
	"unlink":  {isRemoval: true, apply: func(source, _ string) error { return os.Remove(source) }},
}

// TestChangesOfCachedNamesWaitForNoTimeout has the threads of three mounts at two sites queue for the lock of one directory,
// all of whose names each mount has cached. Each change must be visible at once on all of them.
func TestChangesOfCachedNamesWaitForNoTimeout(t *testing.T) {
	topology := buildTopology(2, 2)
	topology.HasMetrics = true
	cluster := harness.StartCluster(t, topology)
	cluster.RunSimCommand("link", "vancouver", "tokyo", "--rtt", "10ms")
	mountIDs := []string{"vancouver-1", "vancouver-2", "tokyo-1"}
	const changeCount, threadCount = 36, 18
	formatNames := func(index int) (source, target string) {
		return fmt.Sprint("source", index), fmt.Sprint("target", index)
	}
	for directory := range entryChanges {
		harness.RequireNoError(t, os.Mkdir(cluster.GetPath("vancouver-1", directory), 0o755))
		for index := range changeCount {
			source, _ := formatNames(index)
			harness.RequireNoError(t, os.WriteFile(cluster.GetPath("vancouver-1", directory, source), nil, 0o644))
		}
	}
	time.Sleep(3 * time.Second) // The names of a directory that has just changed get no timeouts.
	checkExistence := func(name string, isExpected bool) error {
		for _, mountID := range mountIDs {
			_, err := os.Lstat(cluster.GetPath(mountID, name))
			if (err == nil) != isExpected || err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("lstat of %q on %s has the error %w, expected existence to be %t", name, mountID, err, isExpected)
			}
		}
		return nil
	}
	for directory, change := range entryChanges {
		var lookups, changes errgroup.Group
		for index := range changeCount {
			source, target := formatNames(index)
			lookups.Go(func() error {
				return errors.Join(checkExistence(filepath.Join(directory, source), true), checkExistence(filepath.Join(directory, target), false))
			})
		}
		harness.RequireNoError(t, lookups.Wait())
		changes.SetLimit(threadCount)
		for index := range changeCount {
			changes.Go(func() error {
				source, target := formatNames(index)
				mountID, changed := mountIDs[index%len(mountIDs)], target
				if change.isRemoval {
					changed = source
				}
				if err := change.apply(cluster.GetPath(mountID, directory, source), cluster.GetPath(mountID, directory, target)); err != nil {
					return err
				}
				return checkExistence(filepath.Join(directory, changed), !change.isRemoval)
			})
		}
		harness.RequireNoError(t, changes.Wait())
	}
	for _, site := range cluster.ReadStatus().Sites {
		for _, mount := range site.Mounts {
			metrics, err := mount.ReadMetrics(t.Context())
			harness.RequireNoError(t, err)
			if count, err := metrics.SumValues("roamfs_mount_wait_timeouts_total"); count != 0 || err != nil {
				t.Errorf("a timeout has ended %v waits on %s (error %v), expected none", count, mount.ID, err)
			}
		}
	}
}
