package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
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

func TestOpenDetectsTableThatManifestHasLost(t *testing.T) {
	config := newConfig(NewLocalFileSystem(nil), t.TempDir())
	store := openStore(t, config)
	requireError(t, errors.Join(putExtent(store, 1), store.Close()), nil)
	store = openStore(t, config) // It flushes the first row.
	requireError(t, errors.Join(putExtent(store, 2), store.Close()), nil)
	flipBit(t, filepath.Join(config.Directory, "index", "MANIFEST-*"), -20)
	for range 2 {
		_, err := Open(config)
		requireError(t, err, diskio.ErrDamaged)
	}
}

func TestOpenAddsSequenceSumToOlderFormat(t *testing.T) {
	config := newConfig(NewLocalFileSystem(nil), t.TempDir())
	store := openStore(t, config)
	requireError(t, errors.Join(putExtent(store, 1), putExtent(store, 2), store.lanes.sealAll()), nil)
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
