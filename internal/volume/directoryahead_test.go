package volume

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/testcluster"
)

// waitForDirectoriesAhead returns how many of directories the volume then knows.
func (volume testVolume) waitForDirectoriesAhead(directories []uint64) (knownCount int) {
	volume.ahead.mutex.Lock()
	defer volume.ahead.mutex.Unlock()
	for _, directory := range directories {
		if inode, _ := volume.session.GetRetained(directory); inode != nil {
			knownCount++
		}
	}
	return knownCount
}

func TestWalkLoadsDirectoriesAheadWithinItsCredit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2})
	creator := startVolume(t, cluster, 1, Config{})
	walked, unrelated := creator.makeDirectory("walked"), creator.makeDirectory("unrelated")
	children := []uint64{unrelated}
	for index := range 6 {
		entry, err := creator.MakeNode(t.Context(), nil, walked, fmt.Sprint(index), syscall.S_IFDIR|0o755, 0)
		requireErrno(t, err, 0)
		children = append(children, entry.Attributes.ID)
	}
	for _, test := range []struct {
		name                              string
		site                              uint32
		listingCount, expectedLoadedCount int
	}{
		{"no credit", 1, 0, 0},
		{"one listing", 1, 1, listingCredit / directoryCost},
		{"more credit than directories below the common ancestor", 1, 5, 4},
		{"cold site", 2, 5, 0},
	} {
		walker := startVolume(t, cluster, test.site, Config{})
		walker.lookUpName(fragment.RootID, "walked")
		first := walker.lookUpName(walked, "0").ID
		for range test.listingCount {
			_, err := walker.ListDirectory(t.Context(), first)
			requireErrno(t, err, 0)
		}
		walker.ahead.lastMissTime = walker.ahead.lastMissTime.Add(siteWarmDelay) // The test may be slower than walkTimeout.
		walker.lookUpName(walked, "1")
		if loadedCount := walker.waitForDirectoriesAhead(children) - 2; loadedCount != test.expectedLoadedCount {
			t.Errorf("%s: %d directories were loaded ahead, expected %d", test.name, loadedCount, test.expectedLoadedCount)
		}
	}
}

func TestScatteredOpensLoadDirectoriesAheadAfterTheFirstReturn(t *testing.T) {
	t.Parallel()
	const countPerReturn = returnCredit / directoryCost
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 1, ShardCount: 2})
	creator := startVolume(t, cluster, 1, Config{})
	library := creator.makeDirectory("library")
	var children []uint64
	for index := range 3 + maxAheadCount {
		entry, err := creator.MakeNode(t.Context(), nil, library, fmt.Sprint(index), syscall.S_IFDIR|0o777, 0)
		requireErrno(t, err, 0)
		children = append(children, entry.Attributes.ID)
	}
	for _, directory := range children[:2] {
		for _, name := range []string{"0", "1", "2"} {
			requireErrno(t, creator.createFile(directory, name, nil).Release(t.Context()), 0)
		}
	}
	for _, test := range []struct {
		name                string
		directoryNames      []string
		missGap             time.Duration
		loadedEntryCount    uint64
		expectedLoadedCount int
	}{
		// A negative gap keeps a slow test within maxScatterGap.
		{"no return", []string{"0", "1", "1"}, -time.Hour, 0, 0},
		{"one return", []string{"0", "1", "0"}, -time.Hour, 0, countPerReturn},
		{"infrequent misses", []string{"0", "1", "0"}, 2 * maxScatterGap, 0, 0},
		{"full cache", []string{"0", "1", "0"}, -time.Hour, DefaultMetadataCacheBytes / cacheBytesPerRecentFile, 0},
	} {
		reader := startVolume(t, cluster, 1, Config{})
		reader.lookUpName(fragment.RootID, "library")
		for index, name := range test.directoryNames {
			file := reader.lookUpName(reader.lookUpName(library, name).ID, fmt.Sprint(index)).ID
			requireErrno(t, reader.openFile(file, syscall.O_RDONLY).Release(t.Context()), 0)
		}
		reader.ahead.lastMissTime = clock.Now().Add(-test.missGap)
		reader.ahead.loadedEntryCount.Store(test.loadedEntryCount)
		reader.lookUpName(library, "2")
		if loadedCount := reader.waitForDirectoriesAhead(children) - 3; loadedCount != test.expectedLoadedCount {
			t.Errorf("%s: %d directories were loaded ahead, expected %d", test.name, loadedCount, test.expectedLoadedCount)
		}
	}
}
