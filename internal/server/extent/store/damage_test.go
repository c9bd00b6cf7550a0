package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// flipBit changes the last file that matches pattern at offset, which counts from the end if it is negative.
func flipBit(t *testing.T, pattern string, offset int) {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	requireError(t, err, nil)
	content, err := os.ReadFile(slices.Max(paths))
	requireError(t, err, nil)
	content[(len(content)+offset)%len(content)] ^= 1
	requireError(t, os.WriteFile(slices.Max(paths), content, 0o600), nil)
}

func loseFirstTable(t *testing.T, config Config) {
	store := openStore(t, config)
	requireError(t, errors.Join(putExtent(store, 1), store.Close()), nil)
	store = openStore(t, config) // It flushes the first row.
	requireError(t, errors.Join(putExtent(store, 2), store.Close()), nil)
	flipBit(t, filepath.Join(config.Directory, "index", "MANIFEST-*"), -20)
}

func TestOpenDetectsTableThatManifestHasLost(t *testing.T) {
	config := newConfig(NewLocalFileSystem(nil), t.TempDir())
	loseFirstTable(t, config)
	for range 2 {
		_, err := Open(config)
		requireError(t, err, diskio.ErrDamaged)
	}
}

func TestOpenAddsSequenceSumToOlderFormat(t *testing.T) {
	config := newConfig(NewLocalFileSystem(nil), t.TempDir())
	store := openStore(t, config)
	requireError(t, errors.Join(putExtent(store, 1), putExtent(store, 2), store.closeDisks()), nil)
	requireError(t, store.updateIndex(func(update *indexUpdate) {
		update.state.SequenceSum = nil
		update.DeleteRow([]byte{prefixCatchUps})
	}), nil)
	for sequence := range uint64(2) {
		requireError(t, store.Close(), nil)
		store = openStore(t, config)
		requireError(t, errors.Join(readExtent(store, sequence+1), freeExtent(store, sequence+1)), nil)
	}
	requireError(t, store.Close(), nil)
}

func TestOpenQueuesMissingRecordsForRepair(t *testing.T) {
	for missingCount, changeSegment := range []func(path string, dataEnd int64) error{
		os.Truncate,
		func(path string, dataEnd int64) error { return os.Truncate(path, dataEnd-1) },
		func(path string, _ int64) error { return os.RemoveAll(filepath.Dir(path)) },
	} {
		config := newConfig(NewLocalFileSystem(nil), t.TempDir())
		store := openStore(t, config)
		requireError(t, errors.Join(putExtent(store, 1), putExtent(store, 2)), nil)
		last, err := store.GetReplica(block.ID{Mount: 1, Sequence: 2})
		requireError(t, errors.Join(err, store.Close()), nil)
		requireError(t, changeSegment(store.getSegmentPath(last.Segment), getDataEnd(last)), nil)
		store = openStore(t, config)
		claims, err := store.ScanClaims(ScanRepair, 10)
		requireError(t, errors.Join(err, store.Close()), nil)
		if len(claims) != missingCount {
			t.Errorf("the repair queue has %d extents, expected %d", len(claims), missingCount)
		}
	}
}

func TestScrubFindsDamagedIndex(t *testing.T) {
	config, fatalErr := newConfig(NewLocalFileSystem(nil), t.TempDir()), error(nil)
	config.OnDamage = func(err error) { fatalErr = err }
	store := openStore(t, config)
	defer store.index.Close()
	requireError(t, errors.Join(putExtent(store, 1), store.index.Flush(), store.ScrubIndex(t.Context())), nil)
	flipBit(t, filepath.Join(config.Directory, "index", "*.sst"), 10)
	requireError(t, store.ScrubIndex(t.Context()), diskio.ErrDamaged)
	requireError(t, fatalErr, diskio.ErrDamaged)
}

func TestDamagedLogIsListedFromTheReplicaRows(t *testing.T) {
	const extentCount = 3 * maxPageLength
	config, isDamaged := newConfig(NewLocalFileSystem(nil), t.TempDir()), atomic.Bool{}
	config.OnDamage = func(error) { isDamaged.Store(true) }
	store := openStore(t, config)
	var puts errgroup.Group
	for sequence := range uint64(extentCount) {
		puts.Go(func() error { return putExtent(store, sequence+1) })
	}
	requireError(t, errors.Join(puts.Wait(), store.index.Flush()), nil)
	defer store.index.Close()
	// The log follows the identity row, and fills several blocks.
	flipBit(t, filepath.Join(config.Directory, "index", "*.sst"), 5000)
	listed, cursor := map[uint64]bool{}, new(pb.ExtentLogCursor)
	for _, expectedCount := range []int{extentCount, extentCount + 1} {
		for hasMore := true; hasMore; {
			page, err := store.ListLog(cursor, 0)
			requireError(t, err, nil)
			for _, claim := range page.Claims {
				listed[claim.Extent.Sequence] = true
			}
			cursor, hasMore = page.Cursor, page.HasMore
		}
		if len(listed) != expectedCount || !isDamaged.Load() {
			t.Fatalf("the log has %d extents, expected %d; damage was reported: %v", len(listed), expectedCount, isDamaged.Load())
		}
		requireError(t, putExtent(store, extentCount+1), nil)
	}
}
