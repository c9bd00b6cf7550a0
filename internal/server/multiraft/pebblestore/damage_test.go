package pebblestore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// openFilledStore returns a store with 100 flushed rows of 10,000 bytes in group 1, and the path of its file with suffix.
func openFilledStore(t *testing.T, suffix string) (*Store, string) {
	t.Helper()
	store, err := Open(t.TempDir(), slog.New(slog.DiscardHandler), nil, nil)
	requireNoError(t, err)
	group := store.OpenGroup(1)
	for index := range byte(100) {
		value := make([]byte, 10_000)
		rand.Read(value)
		group.Set([]byte{index}, value)
	}
	group.Commit(&pb.RaftReplicaState{Group: 1})
	requireNoError(t, store.database.Flush())
	paths, err := filepath.Glob(filepath.Join(store.directory, "*"+suffix))
	requireNoError(t, err)
	return store, paths[0]
}

func flipBit(t *testing.T, path string, offset int) {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	content[offset] ^= 1
	requireNoError(t, os.WriteFile(path, content, 0o600))
}

func requireDamage(t *testing.T, err error, path string) {
	t.Helper()
	if !errors.Is(err, diskio.ErrDamaged) || !strings.Contains(err.Error(), path) {
		t.Fatalf("error is %v, expected ErrDamaged with %q", err, path)
	}
}

func TestViewKeepsRowsThatAnIngestionReplaces(t *testing.T) {
	store, _ := openFilledStore(t, ".sst")
	defer store.Close()
	store.ViewGroup(1, func(state *pb.RaftReplicaState, rows kv.Reader) {
		expected := listRows(rows, nil, nil)
		ingestion, err := store.StartIngestion(1)
		requireNoError(t, err)
		ingestion.Commit(state)
		requireNoError(t, ingestion.Close())
		_, isFound := rows.Get([]byte{7})
		if actual := listRows(rows, nil, nil); len(actual) != 100 || !slices.Equal(actual, expected) || !isFound {
			t.Fatalf("the view has %d rows after the ingestion, expected the same 100", len(actual))
		}
	})
}

func TestScrubFindsDamage(t *testing.T) {
	for suffix, offset := range map[string]int{".sst": 10, ".blob": 900_000} {
		store, path := openFilledStore(t, suffix)
		requireNoError(t, errors.Join(store.Scrub(t.Context()), store.GetDamage()))
		flipBit(t, path, offset)
		requireDamage(t, store.Scrub(t.Context()), path)
		requireDamage(t, store.GetDamage(), path)
		requireNoError(t, store.Close())
	}
}

func TestScanRowsReturnsDamage(t *testing.T) {
	store, path := openFilledStore(t, ".blob")
	defer store.Close()
	flipBit(t, path, 5000)
	view, _, err := store.OpenView(1)
	requireNoError(t, err)
	defer view.Close()
	if view.ScanRows(nil, func(_, _ []byte) bool { return true }) == nil {
		t.Error("ScanRows succeeded")
	}
	requireDamage(t, store.GetDamage(), strings.TrimSuffix(filepath.Base(path), ".blob"))
}

func TestOpenRefusesTruncatedOrMissingBlobFile(t *testing.T) {
	for _, damage := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 500_000) }} {
		store, path := openFilledStore(t, ".blob")
		requireNoError(t, errors.Join(store.Close(), damage(path)))
		_, err := Open(store.directory, slog.New(slog.DiscardHandler), nil, nil)
		requireDamage(t, err, path)
	}
}

func TestUnrelatedFileIsNoDamage(t *testing.T) {
	for name, cause := range map[string]string{"marker.txt": "marker", "marker.format-version.000099.999": "format major version"} {
		store, _ := openFilledStore(t, ".sst")
		requireNoError(t, errors.Join(store.Close(), os.WriteFile(filepath.Join(store.directory, name), nil, 0o600)))
		if _, err := Open(store.directory, slog.New(slog.DiscardHandler), nil, nil); err == nil || errors.Is(err, diskio.ErrDamaged) || !strings.Contains(err.Error(), cause) {
			t.Errorf("with file %q the error is %v, expected one with %q that is not ErrDamaged", name, err, cause)
		}
	}
}

func TestOpenNamesTruncatedTableAndTheRemedy(t *testing.T) {
	store, path := openFilledStore(t, ".sst")
	requireNoError(t, errors.Join(store.Close(), os.Truncate(path, 100)))
	_, err := Open(store.directory, slog.New(slog.DiscardHandler), nil, nil)
	if text := fmt.Sprint(err); !strings.Contains(text, path) || !strings.Contains(text, "move the data directory aside") || strings.Contains(text, "\n") {
		t.Errorf("error is %q, expected one line with %q and the remedy", text, path)
	}
}

func TestReadsOfRowsAreMeasured(t *testing.T) {
	filled, _ := openFilledStore(t, ".sst")
	requireNoError(t, filled.Close())
	var meter diskio.ReadMeter
	store, err := Open(filled.directory, slog.New(slog.DiscardHandler), nil, &meter)
	requireNoError(t, err)
	defer store.Close()
	meter.TakeDelay()
	if _, isFound := store.OpenGroup(1).Get([]byte{50}); !isFound || meter.TakeDelay() == 0 {
		t.Errorf("the read of a flushed row (found: %v) has no duration", isFound)
	}
}
